package smarthttp

import (
	"bytes"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
)

func noiseOf(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// hold takes an answer while the clock stands still.
func hold(t *testing.T, answer io.Reader, tempDir string) (h *heldAnswer, err error) {
	h = &heldAnswer{allBlocks: new(atomic.Int64)}
	t.Cleanup(h.close)
	synctest.Test(t, func(*testing.T) { err = h.take(answer, tempDir) })
	return h, err
}

func TestHeldAnswerIsSentAsItCame(t *testing.T) {
	for _, size := range []int{0, 9, heldHeapBytes, heldHeapBytes + heldBlockBytes, heldHeapBytes + 3*heldBlockBytes + 9} {
		for tempDir, works := range map[string]bool{t.TempDir(): true, filepath.Join(t.TempDir(), "gone"): false} {
			var sent bytes.Buffer
			want := noiseOf(size)
			rest := bytes.NewReader(want)
			h, err := hold(t, rest, tempDir)
			if err != nil || h.send(&sent) != nil || works && !h.whole {
				t.Fatalf("%d bytes: whole is %v, %v", size, h.whole, err)
			}
			if rest.WriteTo(&sent); !bytes.Equal(sent.Bytes(), want) {
				t.Errorf("of %d bytes, %d other ones were sent", size, sent.Len())
			}
		}
	}
}

func TestAnswerThatBreaksWhileItIsHeldIsAnError(t *testing.T) {
	for _, size := range []int{9, 2 * heldHeapBytes} {
		broken := io.MultiReader(bytes.NewReader(noiseOf(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
		if _, err := hold(t, broken, t.TempDir()); err == nil {
			t.Errorf("%d bytes passed for an answer", size)
		}
	}
}

func TestEndlessAnswerIsHeldOnlyInPart(t *testing.T) {
	h, err := hold(t, rand.NewChaCha8([32]byte{}), t.TempDir())
	if held := len(h.first) + len(h.crcs)*heldBlockBytes + len(h.last); err != nil || h.whole || held != maxHeldBytes {
		t.Errorf("%d bytes are held: %v", held, err)
	}
}

func TestHeldAnswersShareTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &heldAnswer{allBlocks: new(atomic.Int64)}
		h.allBlocks.Store(maxHeldBlocks - 2)
		err := h.take(bytes.NewReader(noiseOf(2*heldHeapBytes)), t.TempDir())
		if h.close(); err != nil || len(h.crcs) != 2 || h.allBlocks.Load() != maxHeldBlocks-2 {
			t.Errorf("it held %d blocks, and left %d counted: %v", len(h.crcs), h.allBlocks.Load(), err)
		}
	})
}

func TestHeldAnswerThatRotsIsNotSent(t *testing.T) {
	h, _ := hold(t, bytes.NewReader(noiseOf(2*heldHeapBytes)), t.TempDir())
	h.disk.WriteAt([]byte("rot"), heldBlockBytes)
	var sent bytes.Buffer
	if err := h.send(&sent); err == nil || sent.Len() != heldHeapBytes+heldBlockBytes {
		t.Errorf("%d bytes were sent: %v", sent.Len(), err)
	}
}
