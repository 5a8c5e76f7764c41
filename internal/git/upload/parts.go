package upload

import "kedge.dev/kedge/internal/git/upload/memo"

// maxGatheredBytes bounds the remembered bytes that wait for one write.
const maxGatheredBytes = 2 << 20

// A Part is a piece of an answer: some bytes, and then a Value. Either may be empty.
type Part struct {
	Bytes []byte
	Value memo.Value
}

// A PartWriter can have the kernel send a Value straight from its file. Most of
// a long listing is Values.
type PartWriter interface {
	WriteParts([]Part) error
}

// parts is the start of what a response has gathered: its buffer up to
// bufferBytes, with Values in between.
type parts struct {
	list                    []Part
	bufferBytes, valueBytes int
}

// remembered is [response.lines] for packets that need not be copied.
func (r *response) remembered(v memo.Value) error {
	if _, ok := r.w.(PartWriter); !ok {
		_, err := v.WriteTo(r)
		return err
	}
	p := &r.parts
	p.list = append(p.list, Part{r.buffer[p.bufferBytes:], v})
	p.bufferBytes, p.valueBytes = len(r.buffer), p.valueBytes+v.Len()
	r.drainIfFull()
	return r.err
}

// sendParts sends all that is gathered.
func (r *response) sendParts() {
	list := append(r.parts.list, Part{Bytes: r.buffer[r.parts.bufferBytes:]})
	r.deliver(func() error { return r.w.(PartWriter).WriteParts(list) })
	r.parts = parts{list: list[:0]}
}
