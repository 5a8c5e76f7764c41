package memo

import (
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/git/scratch"
)

func TestNothingIsWrittenToAStalledDisk(t *testing.T) {
	var stalled atomic.Bool
	dir := t.TempDir()
	defer scratch.Watch(dir, func() {}, stalled.Load).Close()
	d := NewDisk(dir, 1<<20)
	defer d.Close()
	for i, isStalled := range []bool{true, false, true} {
		stalled.Store(isStalled)
		key := Key{byte(i)}
		d.Put(key, []byte("value"))
		if _, found := d.Get(key); found == isStalled {
			t.Errorf("with the disk stalled: %v, a value is kept: %v", isStalled, found)
		}
	}
}
