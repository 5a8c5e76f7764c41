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

	"kedge.dev/kedge/internal/git/scratch"
)

func noiseOf(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// bufferAnswer buffers an answer while the clock stands still.
func bufferAnswer(t *testing.T, answer io.Reader, tempDir string) (h *relayBuffer, err error) {
	h = &relayBuffer{allBlocks: new(atomic.Int64)}
	t.Cleanup(h.close)
	synctest.Test(t, func(*testing.T) { err = h.fill(answer, tempDir) })
	return h, err
}

func TestBufferedAnswerIsSentAsItCame(t *testing.T) {
	for _, size := range []int{0, 9, bufferHeapBytes, bufferHeapBytes + bufferBlockBytes, bufferHeapBytes + 3*bufferBlockBytes + 9} {
		for tempDir, works := range map[string]bool{t.TempDir(): true, filepath.Join(t.TempDir(), "gone"): false} {
			var sent bytes.Buffer
			want := noiseOf(size)
			rest := bytes.NewReader(want)
			h, err := bufferAnswer(t, rest, tempDir)
			if err != nil || h.send(&sent) != nil || (works && !h.whole) {
				t.Fatalf("%d bytes: whole is %v, %v", size, h.whole, err)
			}
			rest.WriteTo(&sent)
			if !bytes.Equal(sent.Bytes(), want) {
				t.Errorf("of %d bytes, %d other ones were sent", size, sent.Len())
			}
		}
	}
}

func TestAnswerThatBreaksWhileItIsBufferedIsAnError(t *testing.T) {
	for _, size := range []int{9, 2 * bufferHeapBytes} {
		broken := io.MultiReader(bytes.NewReader(noiseOf(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
		if _, err := bufferAnswer(t, broken, t.TempDir()); err == nil {
			t.Errorf("%d bytes passed for an answer", size)
		}
	}
}

func TestEndlessAnswerIsBufferedOnlyInPart(t *testing.T) {
	h, err := bufferAnswer(t, rand.NewChaCha8([32]byte{}), t.TempDir())
	if buffered := len(h.first) + len(h.crcs)*bufferBlockBytes + len(h.last); err != nil || h.whole || buffered != maxBufferedBytes {
		t.Errorf("%d bytes are buffered: %v", buffered, err)
	}
}

func TestBufferedAnswersShareTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &relayBuffer{allBlocks: new(atomic.Int64)}
		h.allBlocks.Store(maxBufferBlocks - 2)
		err := h.fill(bytes.NewReader(noiseOf(2*bufferHeapBytes)), t.TempDir())
		h.close()
		if err != nil || len(h.crcs) != 2 || h.allBlocks.Load() != maxBufferBlocks-2 {
			t.Errorf("it buffered %d blocks, and left %d counted: %v", len(h.crcs), h.allBlocks.Load(), err)
		}
	})
}

func TestCorruptBufferedAnswerIsNotSent(t *testing.T) {
	h, _ := bufferAnswer(t, bytes.NewReader(noiseOf(2*bufferHeapBytes)), t.TempDir())
	h.disk.WriteAt([]byte("bad"), bufferBlockBytes)
	var sent bytes.Buffer
	if err := h.send(&sent); err == nil || sent.Len() != bufferHeapBytes+bufferBlockBytes {
		t.Errorf("%d bytes were sent: %v", sent.Len(), err)
	}
}

func TestBufferedAnswerKeepsToItsSubjectsShareOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := scratch.NewBudget(t.TempDir(), 2*bufferBlockBytes)
		h := &relayBuffer{allBlocks: new(atomic.Int64), account: scratch.Account{Budget: budget}}
		err := h.fill(bytes.NewReader(noiseOf(2*bufferHeapBytes)), t.TempDir())
		h.close()
		if err != nil || len(h.crcs) != 2 || budget.UsedBytes() != 0 {
			t.Errorf("it buffered %d blocks, and left %d bytes charged: %v", len(h.crcs), budget.UsedBytes(), err)
		}
	})
}
