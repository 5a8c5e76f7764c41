package cluster

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"
)

// A roomMeter notes the largest buffer that it is asked to fill.
type roomMeter struct {
	io.Reader
	largest int
}

func (m *roomMeter) Read(p []byte) (int, error) {
	m.largest = max(m.largest, cap(p))
	return m.Reader.Read(p)
}

func TestClaimedLengthAllocatesLittle(t *testing.T) {
	header := binary.BigEndian.AppendUint32([]byte{byte(frameLast)}, maxBodyBytes)
	body := &roomMeter{Reader: bytes.NewReader(header)}
	if _, _, err := requestSeal([]byte("key")).readFrame(body, nil, maxBodyBytes); err == nil || body.largest > 1<<20 {
		t.Errorf("%d bytes were allocated for an empty body; error %v", body.largest, err)
	}
}
