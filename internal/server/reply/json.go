package reply

import (
	"bufio"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// The text is what package encoding/json writes, but for "<", ">" and "&", which it makes six times as long.
var jsonOptions = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false))

// WriteJSON writes a value on one line, and holds no more of the text than its longest string.
func WriteJSON(w io.Writer, value any) error {
	if err := json.MarshalWrite(w, value, jsonOptions); err != nil {
		return err
	}
	_, err := io.WriteString(w, "\n")
	return err
}

// JSON sends a value as the whole answer.
func (w *Writer) JSON(status int, contentType string, value any) error {
	w.Header().Set("Content-Type", contentType)
	// The status waits for the first bytes, so that a value which cannot be written can still become an error.
	w.status = status
	defer func() { w.status = 0 }()
	return w.Gather(func(out *bufio.Writer) error { return WriteJSON(out, value) })
}
