package replica

import (
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
)

func TestLargeBlobsInMemoryAreBounded(t *testing.T) {
	var (
		c    blobBudget
		held []byte
	)
	load := func(t *testing.T) ([]byte, error) {
		return c.load(t.Context(), maxBlobBudgetBytes/2+1, func() ([]byte, error) { return make([]byte, 1<<10), nil })
	}
	synctest.Test(t, func(t *testing.T) {
		held, _ = load(t)
		if _, err := load(t); held == nil || !errors.Is(err, errBlobBudgetFull) {
			t.Errorf("a second blob: %v", err)
		}
	})
	runtime.KeepAlive(held)
	for held = nil; c.bytes.Load() > 0; {
		runtime.GC()
	}
	if _, err := load(t); err != nil {
		t.Error(err)
	}
}
