// Package reply writes the answers of the API, the console and LFS, and translates between HTTP and package access.
package reply

import (
	"bufio"
	"net/http"
	"sync"
)

// ChunkBytes is how much of a long answer is worth gathering for one write.
const ChunkBytes = 64 << 10

// A Writer is the answer to one request.
type Writer struct {
	http.ResponseWriter
	control *http.ResponseController
	begun   bool
	// status, unless zero, is to be sent with the first bytes.
	status int
}

// NewWriter returns a Writer whose answer has not begun.
func NewWriter(w http.ResponseWriter) *Writer {
	return &Writer{ResponseWriter: w, control: http.NewResponseController(w)}
}

// Write sends part of the answer.
func (w *Writer) Write(p []byte) (int, error) {
	if !w.begun && w.status != 0 {
		w.WriteHeader(w.status)
	}
	w.begun = true
	return w.ResponseWriter.Write(p)
}

// gatherBytes fills a TLS record.
const gatherBytes = 16 << 10

var gatherers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, gatherBytes) }}

// Gather sends what write produces in small pieces, as it is produced. So the answer is never
// whole in memory, and other requests get their turns between the pieces.
func (w *Writer) Gather(write func(out *bufio.Writer) error) error {
	out := gatherers.Get().(*bufio.Writer)
	defer gatherers.Put(out)
	defer out.Reset(nil)
	out.Reset(w)
	if err := write(out); err != nil {
		return err
	}
	return out.Flush()
}

// Begun reports whether the answer can no longer become an error.
func (w *Writer) Begun() bool { return w.begun }

// Stream sets the headers of a streamed answer, which proxies must not buffer.
func (w *Writer) Stream(contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Accel-Buffering", "no")
}

// Send writes one part of a stream, or the end of one, and flushes it.
func (w *Writer) Send(part []byte) error {
	if _, err := w.Write(part); err != nil {
		return err
	}
	return w.control.Flush()
}

// Retract prepares to send an error instead. If the answer has begun, it aborts the
// connection and does not return, so that the client cannot take a part for the whole.
func (w *Writer) Retract() {
	if w.begun {
		panic(http.ErrAbortHandler)
	}
	w.Header().Del("Content-Length")
	w.Header().Del("Content-Disposition")
}
