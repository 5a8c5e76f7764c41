package admit

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A site is a guarded server on pipes, under a fake clock. It has one place.
type site struct {
	*testing.T
	room  *Room
	lane  *Lane
	conns chan net.Conn
}

func (s *site) Accept() (net.Conn, error) {
	if conn, ok := <-s.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (s *site) Close() error   { close(s.conns); return nil }
func (s *site) Addr() net.Addr { return &net.TCPAddr{} }

// ServeHTTP does what the query says, in a fixed order.
func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	seat, query := SeatOf(r.Context()), r.URL.Query()
	number := func(name string) int64 {
		n, _ := strconv.ParseInt(query.Get(name), 10, 64)
		return n
	}
	seat.Identify(query.Get("as"))
	if !seat.Admitted() || seat.Take(r.Context(), s.lane) != nil || seat.Reserve(r.Context(), number("reserve")) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if query.Has("read") {
		cost := Cost{Factor: number("factor"), MaxBytes: 80 << 20}
		if _, err := io.Copy(io.Discard, seat.Reserving(r.Context(), r.Body, cost)); err != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
	}
	time.Sleep(time.Duration(number("work")) * time.Second)
	w.Write(make([]byte, number("write")))
}

func onSite(t *testing.T, capacity Capacity, story func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane(Limits{Running: 1, Waiting: 9, MaxWait: time.Second, Yield: true})
		s := &site{T: t, room: NewRoom(capacity), lane: lane, conns: make(chan net.Conn)}
		web := &http.Server{Handler: s}
		s.room.Guard(web)
		go web.Serve(s)
		defer web.Close()
		story(s)
	})
}

// dial sends some text, and lets the server do what it can with it.
func (s *site) dial(text string) net.Conn {
	client, server := net.Pipe()
	s.conns <- server
	io.WriteString(client, text)
	s.pass(10 * graceTime)
	return client
}

func (s *site) begin(query string, headers ...string) net.Conn {
	return s.dial("POST /?" + query + " HTTP/1.1\r\nHost: x\r\n" + strings.Join(append(headers, "\r\n"), "\r\n"))
}

func (s *site) pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// status reads a whole answer. It returns zero if the connection broke.
func status(from io.Reader) int {
	response, err := http.ReadResponse(bufio.NewReader(from), nil)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

func (s *site) expect(what string, from io.Reader, want int) {
	s.Helper()
	if got := status(from); got != want {
		s.Errorf("%s: got status %d, want %d", what, got, want)
	}
}

func (s *site) expectOpen(want int) {
	s.Helper()
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.room.requests != want {
		s.Errorf("%d requests are open, want %d", s.room.requests, want)
	}
}

func TestStalledClientHoldsNoPlaceAndIsDropped(t *testing.T) {
	for name, request := range map[string][]string{
		"a body that is read":                {"read", "Content-Length: 9"},
		"a body that is ignored":             {"", "Content-Length: 9"},
		"a body ignored by a long answer":    {"write=99999", "Content-Length: 9"},
		"a body of unknown length":           {"read", "Transfer-Encoding: chunked"},
		"an unread invitation to send":       {"read", "Content-Length: 9", "Expect: 100-continue"},
		"an answer that is not read":         {"write=99999"},
		"an answer that was built in memory": {"write=9999999"},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, DefaultCapacity, func(s *site) {
				stalled := s.begin(request[0], request[1:]...)
				s.expect("another request", s.begin(""), http.StatusOK)
				s.expectOpen(1)
				s.pass(StallTime)
				s.expectOpen(0)
				s.expect("the stalled request", stalled, 0)
			})
		})
	}
}

func TestTrickleHoldsNoPlaceAndIsDropped(t *testing.T) {
	for _, gap := range []time.Duration{graceTime * 3 / 4, StallTime / 3} {
		onSite(t, DefaultCapacity, func(s *site) {
			conn, ended := s.dial(""), make(chan struct{})
			go func() {
				defer close(ended)
				_, err := io.WriteString(conn, "POST /?read HTTP/1.1\r\nHost: x\r\nContent-Length: 9999999\r\n\r\n")
				for err == nil {
					time.Sleep(gap)
					_, err = conn.Write([]byte{0})
				}
			}()
			s.pass(time.Second)
			s.expect("another request", s.begin(""), http.StatusOK)
			s.pass(3 * StallTime)
			s.expectOpen(0)
			conn.Close()
			<-ended
		})
	}
}

// A slowReader reads at 20 KB/s.
type slowReader struct{ io.Reader }

func (r slowReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	time.Sleep(time.Duration(n) * time.Second / 20_000)
	return n, err
}

func TestHonestClientsMayBeSlow(t *testing.T) {
	onSite(t, DefaultCapacity, func(s *site) {
		s.expect("a slow reader", slowReader{s.begin("write=9000000")}, http.StatusOK)

		pausing := s.begin("read", "Transfer-Encoding: chunked")
		fmt.Fprintf(pausing, "%x\r\n%s\r\n", 1<<20, make([]byte, 1<<20))
		s.pass(maxSavedTime)
		io.WriteString(pausing, "0\r\n\r\n")
		s.expect("a sender that pauses", pausing, http.StatusOK)

		patient := s.begin("read&work=999&write=99999", "Content-Length: 1")
		io.WriteString(patient, "x")
		s.expect("a client of slow work", patient, http.StatusOK)
	})
}

func TestConnectionOutlastsAnIgnoredBody(t *testing.T) {
	onSite(t, DefaultCapacity, func(s *site) {
		conn := s.dial("")
		for _, query := range []string{"", "write=99999", "reserve=1"} {
			io.WriteString(conn, "POST /?"+query+" HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\nx")
			s.expect(query, conn, http.StatusOK)
			s.pass(StallTime + time.Second)
		}
	})
}

func TestBegunAnswerMayWaitLongerThanMaxWait(t *testing.T) {
	onSite(t, DefaultCapacity, func(s *site) {
		begun := s.begin("write=999999")
		s.begin("work=999")
		s.expect("a new request", s.begin(""), http.StatusServiceUnavailable)
		s.expect("the begun answer", begun, http.StatusOK)
	})
}

func TestFullRoomDropsFromTheLargestAccount(t *testing.T) {
	onSite(t, Capacity{Requests: 3, Idle: 9, Bytes: 1 << 30}, func(s *site) {
		innocent := s.begin("as=innocent&write=99999")
		older, newer := s.begin("", "Content-Length: 1"), s.begin("write=99999")
		s.expect("a new request", s.begin(""), http.StatusOK)
		s.expectOpen(2)
		s.expect("the older stranger", older, 0)
		s.expect("the newer stranger", newer, http.StatusOK)
		s.expect("the innocent", innocent, http.StatusOK)
	})
}

func TestMemoryOfWaitingAnswersIsBounded(t *testing.T) {
	onSite(t, Capacity{Requests: 99, Idle: 99, Bytes: 80, Queue: 1}, func(s *site) {
		var held []net.Conn
		for _, account := range "aaaabbbb" {
			held = append(held, s.begin("reserve=10&write=99999&as="+string(account)))
		}
		queued := s.begin("reserve=10&as=a")
		s.expect("a request beyond the queue", s.begin("reserve=10&as=a"), http.StatusServiceUnavailable)
		s.expect("a light request", s.begin("as=a"), http.StatusOK)
		s.expectOpen(len(held) + 1)
		s.expect("another account", s.begin("reserve=10&as=c"), http.StatusOK)
		dropped := 0
		for _, conn := range held {
			if status(conn) == 0 {
				dropped++
			}
		}
		if dropped != 1 {
			s.Errorf("%d were dropped to make room for one", dropped)
		}
		s.expect("the queued request", queued, http.StatusOK)
	})
}

func TestAnswersBuiltInMemoryAreCounted(t *testing.T) {
	onSite(t, Capacity{Requests: 99, Idle: 99, Bytes: 3_000_000}, func(s *site) {
		for range 9 {
			s.begin("write=1000000")
		}
		s.expectOpen(3)
	})
}

func TestConnectionsWithNoRequestAreBounded(t *testing.T) {
	onSite(t, Capacity{Requests: 9, Idle: 1, Bytes: 1 << 30}, func(s *site) {
		busy := s.begin("write=99999")
		oldest, newest := s.dial("GET /"), s.dial("GET /")
		if _, err := io.WriteString(oldest, "x"); err == nil {
			s.Error("the oldest connection is open")
		}
		s.pass(headerTimeout)
		if got := status(newest); got == http.StatusOK {
			s.Error("headers that never ended were answered")
		}
		s.expect("a request under way", busy, http.StatusOK)
	})
}

func TestRequestsThatNeverWaitCannotFillTheRoom(t *testing.T) {
	onSite(t, Capacity{Requests: 8, Idle: 99, Bytes: 1 << 30}, func(s *site) {
		s.lane = NewLane(Limits{Running: 99})
		for range 8 {
			go status(s.begin("as=greedy&work=9"))
		}
		s.expect("another account", s.begin("as=innocent"), http.StatusOK)
		s.pass(9 * time.Second)
	})
}

func TestAnnouncedLengthCostsNothing(t *testing.T) {
	onSite(t, DefaultCapacity, func(s *site) {
		for range 9 {
			s.begin("read&factor=2", "Content-Length: 99999999").Write(make([]byte, 300_000))
		}
		s.expect("a heavy request", s.begin("reserve=200000000"), http.StatusOK)
		s.expectOpen(9)
		s.pass(2 * StallTime)
	})
}

func TestLaggardGivesWayToItsOwnAccount(t *testing.T) {
	for name, request := range map[string][]string{
		"a stalled sender":         {"read", "Content-Length: 9999999"},
		"a sender that has credit": {"read", "Transfer-Encoding: chunked"},
		"a stalled reader":         {"write=99999"},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, Capacity{Requests: 99, Idle: 99, Bytes: 60, Queue: 9}, func(s *site) {
				stall := func(query string) net.Conn {
					conn := s.begin(query+request[0], request[1:]...)
					if request[0] == "read" {
						fmt.Fprintf(conn, "%x\r\n%s\r\n", 1<<20, make([]byte, 1<<20))
					}
					s.pass(time.Second)
					return conn
				}
				stall("as=other&reserve=10&")
				oldest := stall("reserve=15&")
				stall("reserve=15&")
				begun := time.Now()
				s.expect("the newcomer", s.begin("reserve=10"), http.StatusOK)
				s.expect("the oldest", oldest, 0)
				if waited := time.Since(begun); waited > maxReaderLag {
					s.Errorf("the newcomer waited for %v", waited)
				}
				s.pass(graceTime)
				s.expectOpen(2)
				s.pass(maxSavedTime + 2*StallTime)
			})
		})
	}
}

func TestOnlyClientsBelowTheHonestRateGiveWay(t *testing.T) {
	onSite(t, Capacity{Requests: 99, Idle: 99, Bytes: 2 << 20, Queue: 9}, func(s *site) {
		// send gives a body to the server at a steady rate, and returns the status.
		send := func(bytesPerSecond int) int {
			conn := s.begin("read&reserve=1048576", fmt.Sprint("Content-Length: ", 40*bytesPerSecond))
			go status(s.begin("reserve=1"))
			for range 40 {
				time.Sleep(time.Second)
				conn.Write(make([]byte, bytesPerSecond))
			}
			return status(conn)
		}
		if honest, trickling := send(20_000), send(2_000); honest != http.StatusOK || trickling != 0 {
			s.Errorf("the honest sender got status %d, and the trickling one %d", honest, trickling)
		}
		reader := s.begin("write=9000000")
		go func() {
			for range 5 {
				status(s.begin("reserve=1"))
			}
		}()
		s.expect("a slow reader", slowReader{reader}, http.StatusOK)
	})
}

func TestGrowingRequestsDoNotWaitForEachOtherForEver(t *testing.T) {
	const length, count, share = 1 << 20, 8, 2 << 20
	onSite(t, Capacity{Requests: 99, Idle: 99, Bytes: 2 * share, Queue: 9}, func(s *site) {
		var clients sync.WaitGroup
		for range count {
			conn := s.begin("read&factor=1", fmt.Sprint("Content-Length: ", length))
			clients.Go(func() {
				for range length >> 14 {
					conn.Write(make([]byte, 1<<14))
					time.Sleep(time.Second / 20)
					s.room.mu.Lock()
					if s.room.bytes > share+length+reserveAheadBytes {
						s.Errorf("%d bytes are reserved", s.room.bytes)
					}
					s.room.mu.Unlock()
				}
				s.expect("a long request", conn, http.StatusOK)
			})
		}
		clients.Wait()
	})
}
