package smarthttp

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestOnlyALongRelayedAnswerIsPassedOnBeforeItsEnd(t *testing.T) {
	if held, whole, err := hold(strings.NewReader("all of it")); string(held) != "all of it" || !whole || err != nil {
		t.Errorf("a short answer: %q, %v, %v", held, whole, err)
	}
	if held, _, err := hold(io.MultiReader(strings.NewReader("half"), iotest.ErrReader(io.ErrUnexpectedEOF))); held != nil || err == nil {
		t.Errorf("an answer that was cut off: %q, %v", held, err)
	}
	long := bytes.NewReader(make([]byte, 3*maxHeldBytes))
	if held, whole, err := hold(long); whole || err != nil || long.Len() == 0 || len(held)+long.Len() != 3*maxHeldBytes {
		t.Errorf("a long answer: %d bytes, %v, %v", len(held), whole, err)
	}
}
