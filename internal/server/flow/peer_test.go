package flow

import (
	"io"
	"net/http"
	"testing"
	"time"
)

func TestOnlyAPeerIsServedWithoutATurn(t *testing.T) {
	onSite(t, func(s *site) {
		peer, posing := s.begin("/peer?hijack&reserve=9999999"), s.begin("/peer")
		stranger := s.dial(post("/health?sleep=1") + post("/health"))
		s.expect("a request that is taken for a peer's", posing, http.StatusOK)
		s.mu.Lock()
		s.queues[processors].lease = time.Minute
		s.mu.Unlock()
		s.request("hog").Work(0)
		s.setCapacity(largeMemory, 0)
		io.WriteString(peer, "a call\n")
		io.WriteString(posing, post("/knock"))
		expect := func(what string, c client, want int) {
			c.SetReadDeadline(time.Now().Add(2 * time.Second))
			s.expect(what, c, want)
		}
		expect("a peer's call", peer, http.StatusOK)
		expect("a stranger's first", stranger, http.StatusOK)
		expect("a stranger's next, from a pipeline", stranger, broken)
		expect("a client's request on a peer's connection", posing, broken)
	})
}

func TestHijackedConnectionIsGivenBack(t *testing.T) {
	onSite(t, func(s *site) {
		s.begin("/health?hijack").Close()
		s.pass(time.Millisecond)
		s.mu.Lock()
		defer s.mu.Unlock()
		if held := s.root.held[sockets]; held != 0 {
			t.Errorf("%d sockets are counted, want none", held)
		}
	})
}
