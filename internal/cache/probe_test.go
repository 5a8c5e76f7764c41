package cache

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestProbeReportsAStalledDiskWithoutWaitingForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p probe
		thawed, tries := make(chan struct{}), 0
		try := func() error {
			tries++
			<-thawed
			return nil
		}
		if err := p.test(try); err != nil {
			t.Errorf("a disk that is only slow so far gives %v", err)
		}
		time.Sleep(stallTime)
		if err := p.test(try); !errors.Is(err, ErrStalled) || tries != 1 {
			t.Errorf("after %d tries a stalled disk gives %v; want one try, and %v", tries, err, ErrStalled)
		}
		close(thawed)
		if err := p.test(try); err != nil {
			t.Errorf("a disk that works again gives %v", err)
		}
	})
}
