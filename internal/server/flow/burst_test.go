package flow

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestBurstOfLongBodiesIsServedSideBySide(t *testing.T) {
	const requests, step = 60, 64 << 10
	var took time.Duration
	onSite(t, func(s *site) {
		// Each needs 7 MiB for a second, so four fit. Their first steps alone would fill the pool.
		s.setCapacity(largeMemory, 28*mib)
		s.diskBytes.Store(requests * mib)
		var clients []client
		for range requests {
			c := s.begin("as=a&whole&factor=4&sleep=1", fmt.Sprint("Content-Length: ", mib))
			clients = append(clients, c)
			s.running.Go(func() {
				for range mib / step {
					c.Write(make([]byte, step))
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		begun := time.Now()
		for _, c := range clients {
			s.expect("a request", c, http.StatusOK)
		}
		took = time.Since(begun)
	})
	if took > requests*time.Second*2/5 {
		t.Errorf("they took %v, want about four to be served in each second", took)
	}
}
