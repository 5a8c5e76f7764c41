// Package reply writes the answers of the API, the console and LFS.
package reply

import "net/http"

// ChunkBytes is how much of a long answer is worth gathering for one write.
const ChunkBytes = 64 << 10

// A Writer is the answer to one request.
type Writer struct {
	http.ResponseWriter
	control *http.ResponseController
	begun   bool
}

// NewWriter returns a Writer whose answer has not begun.
func NewWriter(w http.ResponseWriter) *Writer {
	return &Writer{ResponseWriter: w, control: http.NewResponseController(w)}
}

// Write sends part of the answer.
func (w *Writer) Write(p []byte) (int, error) {
	w.begun = true
	return w.ResponseWriter.Write(p)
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

// Scheme returns the scheme by which the client came, for links that lead back.
// It believes a proxy's header, as a false one misleads only its sender.
func Scheme(r *http.Request) string {
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		return "https"
	}
	return "http"
}
