package flow

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// Behind a load balancer all have one address, so the one that is cut off could be anybody's.
func TestNewConnectionsWaitForMemoryAndDoNotCutEachOtherOff(t *testing.T) {
	onSite(t, func(s *site) {
		s.setCapacity(smallMemory, 2*connBytes)
		var clients []client
		for range 6 {
			clients = append(clients, s.dial(strings.TrimSuffix(post("", "Connection: close"), "\r\n")))
		}
		for _, c := range clients {
			if _, err := io.WriteString(c, "\r\n"); err != nil {
				t.Fatalf("a connection was cut off: %v", err)
			}
			s.expect("each in its turn", c, http.StatusOK)
		}
	})
}

func TestFloodFromItsOwnAddressNeitherCutsOffNorDelaysANewConnection(t *testing.T) {
	for name, flood := range map[string]string{
		"long headers":                   strings.TrimSuffix(post("", "a: "+strings.Repeat("x", 30_000)), "\r\n"),
		"long headers on a health check": post("/health?sleep=99", "a: "+strings.Repeat("x", 7000)),
		"health checks with a body":      post("/health", "Content-Length: 9"),
		"knocks that are not read":       post("/knock?" + long),
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(s *site) {
				s.setCapacity(smallMemory, 9*connBytes)
				slow := s.dial(strings.TrimSuffix(post("as=innocent"), "\r\n"))
				for range 10 {
					for range 20 {
						s.dial(flood)
					}
					s.expectAtOnce("a knock", "/knock")
					s.expectAtOnce("a request with a token", "as=innocent")
					s.pass(time.Second)
				}
				io.WriteString(slow, "\r\n")
				s.expect("headers that took ten seconds", slow, http.StatusOK)
			})
		})
	}
}

func TestLongHeadersStayCountedUntilTheirRequestBegins(t *testing.T) {
	onSite(t, func(s *site) {
		s.setCapacity(smallMemory, 3*connBytes)
		long := s.dial(strings.TrimSuffix(post("as=a&sleep=9", "a: "+strings.Repeat("x", 30_000)), "\r\n"))
		s.mu.Lock()
		before := s.root.memory()
		s.pools[smallMemory].capacity = 0
		s.mu.Unlock()
		io.WriteString(long, "\r\n")
		s.pass(time.Millisecond)
		s.mu.Lock()
		defer s.mu.Unlock()
		if held := s.root.memory(); held < before || before < 30_000 {
			t.Errorf("the headers were charged %d bytes, and their request %d", before, held)
		}
	})
}

func TestTimeThatHeadersWaitForAProcessorIsNotTheClients(t *testing.T) {
	onSite(t, func(s *site) {
		s.mu.Lock()
		s.queues[processors].lease = time.Hour
		s.mu.Unlock()
		hog := s.request("hog")
		hog.Work(0)
		start := strings.TrimSuffix(post(""), "\r\n")
		honest, stalled := s.dial(start), s.dial(start)
		s.pass(2 * headerTimeout)
		hog.Pause()
		s.pass(time.Second)
		io.WriteString(honest, "\r\n")
		s.expect("headers that were kept waiting", honest, http.StatusOK)
		s.pass(2 * headerTimeout)
		if _, err := io.WriteString(stalled, "\r\n"); err == nil {
			t.Error("headers that never end are waited for")
		}
	})
}

// Under TLS, these bytes need never become headers.
func TestHandshakeIsChargedOnceItIsLongerThanARecord(t *testing.T) {
	onRig(t, func(r *rig) {
		near, far := socketPair(t, net.IPv4(192, 0, 2, 1))
		conn := &Conn{Conn: far, c: r.Controller, socket: far}
		ticket := conn.renew(r.ctx, conn.byAddress(newcomers), true)
		defer conn.Close()
		for i, size := range []int{recordBytes + usualHeaderBytes, 1} {
			near.Write(make([]byte, size))
			io.ReadFull(conn, make([]byte, size))
			r.mu.Lock()
			if held := ticket.held[smallMemory]; (held > 0) != (i == 1) {
				t.Errorf("after read %d it is charged %d bytes", i, held)
			}
			r.mu.Unlock()
		}
	})
}

func TestConnectionThatHasBegunPassesNewOnes(t *testing.T) {
	onSite(t, func(s *site) {
		begun := s.dial("POST")
		s.mu.Lock()
		s.queues[processors].lease = time.Minute
		for ticket := range s.root.tickets() {
			ticket.used[processors] = slice / 8 // A handshake's.
		}
		s.mu.Unlock()
		s.request("hog").Work(0)
		s.dial("POST")
		io.WriteString(begun, " /")
		s.pass(time.Millisecond)
		s.mu.Lock()
		defer s.mu.Unlock()
		share := &s.root.leaf([]string{newcomers, s.from + "/32"}).shares[processors]
		if len(share.turns) != 2 || share.nextTurn().ticket.used[processors] == 0 {
			t.Errorf("want the one that has begun ahead, of %d that wait", len(share.turns))
		}
	})
}

func TestRefusedHeadersHoldNoProcessorWhileTheConnectionCloses(t *testing.T) {
	onSite(t, func(s *site) {
		s.expect("headers that are too long", s.begin("", "a: "+strings.Repeat("x", http.DefaultMaxHeaderBytes+5000)), http.StatusRequestHeaderFieldsTooLarge)
		s.expectAtOnce("another request", "as=other")
	})
}

func TestLongBodyIsReadInTurnsAndAShortAnswerNeedsNone(t *testing.T) {
	onSite(t, func(s *site) {
		const size = 4 * freeWriteBytes
		short, long := s.begin("as=a&sleep=1&write=99"), s.begin("as=a&read&factor=0", fmt.Sprint("Content-Length: ", 8*size))
		s.mu.Lock()
		s.queues[processors].lease = time.Minute
		s.mu.Unlock()
		s.request("hog").Work(0)
		short.SetReadDeadline(time.Now().Add(2 * time.Second))
		s.expect("a short answer", short, http.StatusOK)
		long.Write(make([]byte, size-1))
		s.pass(time.Second)
		s.mu.Lock()
		defer s.mu.Unlock()
		if waiting := s.root.shares[processors].waiting; waiting != 1 {
			t.Errorf("%d wait for a processor, want the long body", waiting)
		}
	})
}

func TestHandshakeCountsOnceAgainstTheTenantThatItWasFor(t *testing.T) {
	onSite(t, func(s *site) {
		const took = time.Second
		c := s.dial("")
		s.mu.Lock()
		for ticket := range s.root.tickets() {
			ticket.used[processors] = took
		}
		s.mu.Unlock()
		for _, target := range []string{"/knock", "as=a", "as=a"} {
			io.WriteString(c, post(target))
			s.expect(target, c, http.StatusOK)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if used := s.root.child("a").shares[processors].used; used < took || used >= 2*took {
			t.Errorf("the tenant has used %v, want its handshake's %v", used, took)
		}
	})
}
