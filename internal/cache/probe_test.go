package cache

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/git/scratch"
)

func TestProbeReportsAStalledDiskWithoutWaitingForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p probe
		var tries atomic.Int32
		thawed := make(chan struct{})
		try := func() error {
			tries.Add(1)
			<-thawed
			return nil
		}
		if err := p.test(try); err != nil {
			t.Errorf("a disk that is only slow so far gives %v", err)
		}
		time.Sleep(stallTime)
		if err := p.test(try); !errors.Is(err, ErrStalled) || tries.Load() != 1 {
			t.Errorf("after %d tries a stalled disk gives %v; want one try, and %v", tries.Load(), err, ErrStalled)
		}
		close(thawed)
		if err := p.test(try); err != nil {
			t.Errorf("a disk that works again gives %v", err)
		}
	})
}

func TestNoScratchFileIsMadeOnAStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, thawed := open(t, t.TempDir(), 0), make(chan struct{})
		write := func(size int) error {
			space := scratch.NewSpaceFor(t.Context(), c.TempDir, 1<<30)
			defer space.Close()
			_, err := space.Spool().Write(make([]byte, size))
			return err
		}
		must(t, c.probe.test(func() error {
			<-thawed
			return nil
		}))
		must(t, write(2*scratch.HeapBytes))
		time.Sleep(stallTime)
		if small, large := write(100), write(2*scratch.HeapBytes); small != nil || !errors.Is(large, scratch.ErrStalled) {
			t.Errorf("a small spool gets %v, and a large one %v; want only that refused", small, large)
		}
		close(thawed)
		synctest.Wait()
		must(t, write(2*scratch.HeapBytes))
	})
}
