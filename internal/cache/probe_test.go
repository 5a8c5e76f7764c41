package cache

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
