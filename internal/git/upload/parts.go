package upload

import (
	"fmt"

	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload/memo"
)

// maxGatheredBytes bounds the remembered bytes that wait for one write.
const maxGatheredBytes = 2 << 20

// A Part is a piece of an answer: some bytes, and then a Value. Either may be empty.
type Part struct {
	Bytes []byte
	Value memo.Value
}

// A PartWriter can have the kernel send a Value straight from its file. Most of
// a shallow clone or of a long listing is Values.
type PartWriter interface {
	WriteParts([]Part) error
}

// parts is the start of what a response has gathered: its buffer up to
// bufferBytes, with Values in between.
type parts struct {
	list                    []Part
	bufferBytes, valueBytes int
}

// WriteValue is Write for bytes that need not be copied. In a side band they get
// packets of their own, unless the client wants packets too small for that to pay.
func (r *response) WriteValue(v memo.Value) error {
	smallPackets := r.packetBytes != 0 && r.packetBytes != pktline.MaxPacketBytes
	if _, ok := r.w.(PartWriter); !ok || smallPackets {
		_, err := v.WriteTo(r)
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.packetBytes == 0 {
		r.gather(v)
		return r.err
	}
	r.endPacket()
	const headerBytes = len("0000") + 1
	for v.Len() > 0 {
		var data memo.Value
		data, v = v.Cut(r.packetBytes - headerBytes)
		r.buffer = fmt.Appendf(r.buffer, "%04x%c", headerBytes+data.Len(), pktline.BandData)
		r.gather(data)
	}
	return r.err
}

// gather puts v after what is in the buffer.
func (r *response) gather(v memo.Value) {
	p := &r.parts
	p.list = append(p.list, Part{r.buffer[p.bufferBytes:], v})
	p.bufferBytes, p.valueBytes = len(r.buffer), p.valueBytes+v.Len()
	r.drainIfFull()
}

// sendParts sends all that is gathered.
func (r *response) sendParts() {
	list := append(r.parts.list, Part{Bytes: r.buffer[r.parts.bufferBytes:]})
	if r.err == nil {
		r.err = r.w.(PartWriter).WriteParts(list)
		r.started, r.wroteRecently = true, true
	}
	r.parts = parts{list: list[:0]}
}
