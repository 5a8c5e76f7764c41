package smarthttp

import (
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
)

// A pack is compressed already, so an honest push gains little from gzip beyond its commands.
// A body may inflate to gzipFreeBytes, plus gzipRatio times the bytes received.
const (
	gzipFreeBytes = 64 << 20
	gzipRatio     = 8
	// Bytes that inflate to nothing are no progress. A body may be gzipSlackBytes longer than twice its content.
	gzipSlackBytes = 80 << 10
)

var (
	errGzipRatio = errors.New("the body inflates far more than a pack can; send it without gzip")
	errGzipEmpty = errors.New("the body inflates to almost nothing")
)

// decodePush is decode for a body that will be written to disk.
func (x *exchange) decodePush(raw io.Reader) (io.Reader, error) {
	sent := &countingReader{source: raw}
	body, err := x.decode(sent)
	return &boundedReader{countingReader{source: body}, func() int64 { return gzipFreeBytes + gzipRatio*sent.bytes }, errGzipRatio}, err
}

// decode undoes the request's Content-Encoding.
func (x *exchange) decode(body io.Reader) (io.Reader, error) {
	switch encoding := x.r.Header.Get("Content-Encoding"); encoding {
	case "", "identity":
		return body, nil
	case "gzip", "x-gzip":
		decoded := new(countingReader)
		sent := &boundedReader{countingReader{source: body}, func() int64 { return gzipSlackBytes + 2*decoded.bytes }, errGzipEmpty}
		var err error
		if decoded.source, err = gzip.NewReader(sent); err != nil {
			return nil, badRequest("the body is not gzip: %v", err)
		}
		return decoded, nil
	default:
		return nil, badRequest("unknown Content-Encoding %.40q", encoding)
	}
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

// A boundedReader fails once it has read more than a bound that may grow.
type boundedReader struct {
	countingReader
	bound func() int64
	err   error
}

func (r *boundedReader) Read(p []byte) (int, error) {
	if r.bytes > r.bound() {
		return 0, r.err
	}
	return r.countingReader.Read(p)
}
