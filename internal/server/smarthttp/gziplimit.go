package smarthttp

import (
	"errors"
	"io"
)

// A pack is compressed already, so an honest push gains little from gzip beyond its
// commands. It may inflate to gzipFreeBytes, plus gzipRatio times the bytes received.
const (
	gzipFreeBytes = 64 << 20
	gzipRatio     = 8
)

var errGzipRatio = errors.New("the body inflates far more than a pack can; send it without gzip")

// decodePush is decode for a body that will be written to disk.
func (x *exchange) decodePush(raw io.Reader) (io.Reader, error) {
	sent := &countingReader{source: raw}
	body, err := x.decode(sent)
	return &ratioReader{sent: sent, decoded: countingReader{source: body}}, err
}

type countingReader struct {
	source io.Reader
	bytes  int64
}

func (r *countingReader) Read(p []byte) (int, error) {
	n, err := r.source.Read(p)
	r.bytes += int64(n)
	return n, err
}

type ratioReader struct {
	sent    *countingReader
	decoded countingReader
}

func (r *ratioReader) Read(p []byte) (int, error) {
	if r.decoded.bytes > gzipFreeBytes+gzipRatio*r.sent.bytes {
		return 0, errGzipRatio
	}
	return r.decoded.Read(p)
}
