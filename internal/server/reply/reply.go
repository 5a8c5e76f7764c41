// Package reply writes the answers of the API, the console and LFS. Each holds a
// place in a lane while it writes, so a client that stops reading is cut off.
package reply

import (
	"net/http"
	"time"
)

// ChunkBytes is how much of an answer a client must take within its patience.
const ChunkBytes = 64 << 10

// A Writer is the answer to one request.
type Writer struct {
	http.ResponseWriter
	control  *http.ResponseController
	patience time.Duration
	begun    bool
}

// NewWriter returns a Writer whose client has patience to take each chunk.
func NewWriter(w http.ResponseWriter, patience time.Duration) *Writer {
	return &Writer{ResponseWriter: w, control: http.NewResponseController(w), patience: patience}
}

// Write sends part of the answer, and gives up on a client that stalls.
func (w *Writer) Write(p []byte) (total int, err error) {
	for w.begun = true; total < len(p) && err == nil; {
		_ = w.control.SetWriteDeadline(time.Now().Add(w.patience)) // Only a test's recorder has no deadlines.
		var n int
		n, err = w.ResponseWriter.Write(p[total:min(len(p), total+ChunkBytes)])
		total += n
	}
	return total, err
}

// Begun reports whether the answer can no longer become an error.
func (w *Writer) Begun() bool { return w.begun }

// Stream heads an answer whose parts no proxy should hold back.
func (w *Writer) Stream(contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Accel-Buffering", "no")
}

// Send writes one part of a stream, and has it leave at once.
func (w *Writer) Send(part []byte) error {
	if _, err := w.Write(part); err != nil {
		return err
	}
	return w.control.Flush()
}

// Retract makes way for an error. If the answer has begun it does not return,
// since only breaking the connection keeps half an answer from passing for whole.
func (w *Writer) Retract() {
	if w.begun {
		panic(http.ErrAbortHandler)
	}
	w.Header().Del("Content-Length")
	w.Header().Del("Content-Disposition")
}

// SetReadDeadline bounds the wait for the request's body. The zero time lifts the
// bound, which must be done once the body is read, or it cancels the request.
func (w *Writer) SetReadDeadline(deadline time.Time) { _ = w.control.SetReadDeadline(deadline) }

// Scheme returns the scheme by which the client came, for links that lead back.
// It believes a proxy's header, as a false one misleads only its sender.
func Scheme(r *http.Request) string {
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		return "https"
	}
	return "http"
}
