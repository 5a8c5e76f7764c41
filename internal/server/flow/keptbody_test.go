package flow

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

func TestBurstOfLongBodiesIsServedSideBySide(t *testing.T) {
	onSite(t, func(s *site) {
		// Each needs 7 MiB for a second, so four fit. Their first steps alone would fill the pool.
		const requests, step = 60, 64 << 10
		s.setCapacity(largeMemory, 28*mib)
		var clients []client
		for range requests {
			c := s.begin("as=a&keep&sleep=1", fmt.Sprint("Content-Length: ", mib))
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
		if took, want := time.Since(begun), requests*time.Second*2/5; took > want {
			t.Errorf("they took %v, want at most %v", took, want)
		}
	})
}

func TestKeptBodyThatIsOnlyAnnouncedTakesNoLargeMemory(t *testing.T) {
	onSite(t, func(s *site) {
		s.begin("as=a&keep", fmt.Sprint("Content-Length: ", 16*mib)).Write(make([]byte, earnestBytes-1))
		s.pass(time.Second)
		s.mu.Lock()
		defer s.mu.Unlock()
		if held := s.root.held[largeMemory]; held > 0 {
			t.Errorf("it holds %d bytes", held)
		}
	})
}
