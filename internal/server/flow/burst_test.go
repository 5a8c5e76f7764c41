package flow

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
)

func TestBurstOfLongBodiesIsServedSideBySide(t *testing.T) {
	const requests, step = 60, 64 << 10
	var took time.Duration
	onSite(t, func(s *site) {
		// Each needs 7 MiB for a second, so four fit. Their first steps alone would fill the pool.
		s.setCapacity(largeMemory, 28*mib)
		var clients []client
		for range requests {
			c := s.begin("as=a&read&factor=4&sleep=1", fmt.Sprint("Content-Length: ", mib))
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
	knownbug.ShowsIf(t, "burst-of-large-commits", took > requests*time.Second*2/5, fmt.Sprint("they took ", took))
}
