package flow

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	api "kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/base/cost"
)

func TestStalledClientHoldsNoPlaceAndIsDropped(t *testing.T) {
	for name, request := range map[string][]string{
		"a body that is read":                {"read", "Content-Length: 9"},
		"a body that is ignored":             {"", "Content-Length: 9"},
		"a body ignored by a long answer":    {long, "Content-Length: 9"},
		"a body ignored by a health check":   {"/health", "Content-Length: 9"},
		"a body of unknown length":           {"read", chunked},
		"an unread invitation to send":       {"read", "Content-Length: 9", "Expect: 100-continue"},
		"an answer that is not read":         {long},
		"an answer that was built in memory": {"write=9999999"},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(s *site) {
				stalled := s.begin(request[0], request[1:]...)
				s.expectAtOnce("another request", "as=other")
				s.expectOpen(1)
				s.pass(StallTime)
				s.expectOpen(0)
				s.pass(time.Second)
				if _, err := stalled.Write([]byte("x")); err == nil {
					t.Error("its connection is open")
				}
			})
		})
	}
}

func TestTrickleHoldsNoPlaceAndIsDropped(t *testing.T) {
	for _, gap := range []time.Duration{10 * time.Millisecond, StallTime / 3} {
		onSite(t, func(s *site) {
			c := s.begin("read", "Content-Length: 9999999")
			s.running.Go(func() {
				for err := error(nil); err == nil; _, err = c.Write([]byte{0}) {
					time.Sleep(gap)
				}
			})
			s.pass(time.Second)
			s.expectAtOnce("another request", "as=other")
			s.expectOpen(1)
			s.pass(2 * StallTime)
			s.expectOpen(0)
		})
	}
}

func TestHonestClientsMayBeSlow(t *testing.T) {
	onSite(t, func(s *site) {
		s.expect("a slow reader", s.begin("write=9000000").slowly(), http.StatusOK)

		pausing := s.begin("read", chunked)
		fmt.Fprintf(pausing, "%x\r\n%s\r\n", mib, make([]byte, mib))
		s.pass(maxSavedTime)
		io.WriteString(pausing, "0\r\n\r\n")
		s.expect("a sender that pauses", pausing, http.StatusOK)

		patient := s.begin("read&sleep=999&"+long, "Content-Length: 1")
		io.WriteString(patient, "x")
		s.expect("a client of slow work", patient, http.StatusOK)
		s.expect("a client of an answer that pauses", s.begin("first=300000&sleep=999&write=9"), http.StatusOK)
	})
}

func TestConnectionOutlastsAnIgnoredBodyAndALongAnswer(t *testing.T) {
	onSite(t, func(s *site) {
		c := s.dial("")
		for _, query := range []string{"", long, "reserve=1", "read", ""} {
			io.WriteString(c, post(query, "Content-Length: 1")+"x")
			s.expect(query, c, http.StatusOK)
			s.pass(StallTime + time.Second)
		}
		io.WriteString(c, post("", chunked)+"1\r\nx\r\n0\r\n\r\n"+post("")+post(long))
		for range 3 {
			s.expect("a request in a pipeline", c, http.StatusOK)
		}
		s.pass(idleTimeout + 1)
		if _, err := c.Write([]byte("x")); err == nil {
			t.Error("an idle connection is kept for ever")
		}
	})
}

func TestWhatIsLeftOfABodyIsNeverTakenForARequest(t *testing.T) {
	smuggled := post("smuggled")
	for name, request := range map[string]string{
		"too long to drain":  post("", "Content-Length: 99999999") + smuggled,
		"not invited":        post("", "Content-Length: 999", "Expect: 100-continue") + smuggled,
		"sent uninvited":     post("", fmt.Sprint("Content-Length: ", len(smuggled)), "Expect: 100-continue") + smuggled,
		"after a bad chunk":  post("", chunked) + "zz\r\n" + smuggled,
		"after the drain":    post("", chunked) + fmt.Sprintf("%x\r\n", mib) + strings.Repeat(smuggled, mib/len(smuggled)),
		"that stalled first": post("", "Content-Length: 999") + smuggled,
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(s *site) {
				c := s.dial(request)
				s.expect("the request", c, http.StatusOK)
				io.WriteString(c, smuggled)
				c.SetReadDeadline(time.Now().Add(time.Second))
				if rest, err := io.ReadAll(c.in); len(rest) > 0 || err != nil || s.handled.Load() != 1 {
					t.Errorf("%d were handled; want the connection closed, got %q, %v", s.handled.Load(), rest, err)
				}
			})
		})
	}
}

func TestFloodsOfHeadersAreRefusedOrCharged(t *testing.T) {
	onSite(t, func(s *site) {
		lines := func(n int) []string { return strings.Fields(strings.Repeat("a: ", n)) }
		s.expect("as many as are allowed", s.begin("", lines(maxHeaders-1)...), http.StatusOK)
		s.expect("too many", s.begin("", lines(maxHeaders+1)...), http.StatusRequestHeaderFieldsTooLarge)
		unfinished := s.dial(strings.TrimSuffix(post("", lines(6000)...), "\r\n"))
		s.expect("thousands that never end", unfinished, http.StatusRequestHeaderFieldsTooLarge)

		s.pass(idleTimeout + 1)
		large := post("sleep=9", "a: "+strings.Repeat("x", 30_000))
		for _, text := range []string{large, strings.TrimSuffix(large, "\r\n")} {
			c := s.dial(text)
			s.mu.Lock()
			if held := s.root.memory(); held < connBytes+30_000 {
				t.Errorf("a long header is charged %d bytes", held)
			}
			s.mu.Unlock()
			c.Close()
			s.pass(time.Second)
		}
	})
}

func TestStartIsTurnedAwayClearlyAndABegunAnswerIsNot(t *testing.T) {
	onSite(t, func(s *site) {
		begun, fresh := s.begin("as=a&write=999999"), s.dial("")
		s.mu.Lock()
		s.queues[processors].lease = 3 * maxStartWait
		s.mu.Unlock()
		// The start's headers are read, and then another request has the only processor.
		io.WriteString(fresh, post("as=a&sleep=1")+post("as=a"))
		s.pass(time.Millisecond)
		s.request("a").Work(0)
		s.expect("the request before it", fresh, http.StatusOK)
		refusal, err := http.ReadResponse(fresh.in, nil)
		if err != nil || refusal.Close {
			t.Fatalf("want a refusal that keeps the connection, got %v, %v", refusal, err)
		}
		defer refusal.Body.Close()
		answer, _ := httputil.DumpResponse(refusal, true)
		for _, want := range []string{"HTTP/1.1 503", "Retry-After: 1", "too busy"} {
			if !strings.Contains(string(answer), want) {
				t.Errorf("want a new request to be told %q, got %q", want, answer)
			}
		}
		s.expect("the begun answer", begun, http.StatusOK)
	})
}

func TestCallOfTheAPIIsTurnedAwayInJSON(t *testing.T) {
	onSite(t, func(s *site) {
		fresh := s.dial("")
		s.mu.Lock()
		s.queues[processors].lease = 3 * maxStartWait
		s.mu.Unlock()
		io.WriteString(fresh, post("as=a&sleep=1")+post("/api/v1/repos?as=a"))
		s.pass(time.Millisecond)
		s.request("a").Work(0)
		s.expect("the request before it", fresh, http.StatusOK)
		refusal, err := http.ReadResponse(fresh.in, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer refusal.Body.Close()
		var got api.Failure
		err = json.NewDecoder(refusal.Body).Decode(&got)
		if e := got.Error; err != nil || e == nil || e.Status != refusal.StatusCode || e.Code != "unavailable" || !strings.Contains(e.Message, "too busy") {
			t.Errorf("got %+v, %v; want the API's error for a server that is too busy", e, err)
		}
	})
}

func TestGitLFSIsTurnedAwayWithAStatusThatItRepeats(t *testing.T) {
	onSite(t, func(s *site) {
		fresh := s.dial("")
		s.mu.Lock()
		s.queues[processors].lease = 3 * maxStartWait
		s.mu.Unlock()
		io.WriteString(fresh, post("as=a&sleep=1")+post("as=a", "User-Agent: git-lfs/3.3.0"))
		s.pass(time.Millisecond)
		s.request("a").Work(0)
		s.expect("the request before it", fresh, http.StatusOK)
		refusal, err := http.ReadResponse(fresh.in, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer refusal.Body.Close()
		if refusal.StatusCode != http.StatusTooManyRequests || refusal.Header.Get("Retry-After") == "" {
			t.Errorf("got %s with %v, want 429 with Retry-After", refusal.Status, refusal.Header)
		}
	})
}

func TestStartThatIsTurnedAwayIsNotAwaitedForItsBody(t *testing.T) {
	onSite(t, func(s *site) {
		fresh := s.dial("")
		s.mu.Lock()
		s.queues[processors].lease = 3 * maxStartWait
		s.mu.Unlock()
		io.WriteString(fresh, post("as=a&sleep=1")+post("as=a", "Content-Length: 9"))
		s.pass(time.Millisecond)
		s.request("a").Work(0)
		s.expect("the request before it", fresh, http.StatusOK)
		fresh.SetReadDeadline(time.Now().Add(maxStartWait + time.Second))
		answer, _ := io.ReadAll(fresh.in)
		if !strings.Contains(string(answer), "HTTP/1.1 503") || !strings.Contains(string(answer), "Connection: close") {
			t.Errorf("want a refusal that ends the connection, got %q", answer)
		}
	})
}

func TestFullRoomDropsFromTheLargestAccount(t *testing.T) {
	for _, kind := range []poolKind{sockets, smallMemory} {
		onSite(t, func(s *site) {
			s.setCapacity(kind, map[poolKind]int64{sockets: 5, smallMemory: 5*connBytes + 1000}[kind])
			innocent, oldest := s.begin("as=innocent&"+long), s.begin("as=greedy&"+long)
			s.pass(time.Second / 2)
			newer := []client{s.begin("as=greedy&" + long), s.begin("as=greedy&sleep=9"), s.begin("as=greedy&work=1")}
			s.expect("a new request", s.begin("as=new"), http.StatusOK)
			s.expect("the innocent", innocent, http.StatusOK)
			lost := 0
			for _, c := range append(newer, oldest) {
				if c.status() != http.StatusOK {
					lost++
				}
			}
			if lost != 1 {
				t.Errorf("%d were dropped to make room for one", lost)
			}
		})
	}
}

func TestRequestsThatNeverWaitCannotFillTheRoom(t *testing.T) {
	onSite(t, func(s *site) {
		s.setCapacity(sockets, 8)
		for range 8 {
			s.begin("as=greedy&work=9")
			s.pass(10 * slice)
		}
		s.expect("another account", s.begin("as=innocent"), http.StatusOK)
	})
}

func TestAnswersBuiltInMemoryAreCounted(t *testing.T) {
	onSite(t, func(s *site) {
		s.setCapacity(largeMemory, 3*mib)
		for range 9 {
			s.begin(fmt.Sprint("write=", smallBytes+mib-1000))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if waiting := len(s.pools[largeMemory].waiters); waiting != 6 {
			t.Errorf("%d of 9 wait for memory, which has room for 3", waiting)
		}
	})
}

func TestConnectionsWithNoRequestAreBounded(t *testing.T) {
	onSite(t, func(s *site) {
		s.setCapacity(sockets, 9)
		busy := s.begin("as=a&" + long)
		oldest := s.dial("GET /")
		for range 7 {
			s.dial("")
		}
		newest := s.dial("GET /")
		if _, err := io.WriteString(oldest, "x"); err == nil {
			t.Error("the oldest connection is open")
		}
		if _, err := io.WriteString(newest, "x"); err != nil {
			t.Error("the newest connection did not get in")
		}
		s.pass(headerTimeout + time.Second)
		if _, err := io.WriteString(newest, "x"); err == nil {
			t.Error("headers that never end are waited for")
		}
		s.expect("a request under way", busy, http.StatusOK)
	})
}

func TestStrangersAreToldApartByAddress(t *testing.T) {
	onSite(t, func(s *site) {
		s.setCapacity(largeMemory, 10*mib)
		reserve := fmt.Sprint("sleep=99&reserve=", smallBytes+mib-1000)
		s.from = "2001:db8:1::1"
		innocent := s.begin(reserve)
		for n := range 30 {
			s.from = fmt.Sprint("2001:db8:2::", n) // One customer has all of these.
			s.begin(reserve)
		}
		s.from = "192.0.2.9"
		s.expectAtOnce("another address", fmt.Sprint("reserve=", smallBytes+mib-1000))
		s.expect("the innocent", innocent, http.StatusOK)
	})
}

// Behind a load balancer, health checks and Git's first requests have the same address as strangers.
func TestStrangersCannotCrowdOutAHealthCheckOrAKnock(t *testing.T) {
	for _, target := range []string{"/health", "/knock"} {
		onSite(t, func(s *site) {
			s.setCapacity(smallMemory, 9*connBytes+1000)
			c := s.begin(target)
			s.expect(target, c, http.StatusOK)
			for range 8 {
				s.begin("sleep=9")
			}
			io.WriteString(c, post(target, "a: "+strings.Repeat("x", 1000)))
			c.SetReadDeadline(time.Now().Add(time.Millisecond))
			s.expect(target, c, http.StatusOK)
		})
	}
}

func TestAnnouncedLengthCostsNothingAndSentBytesDo(t *testing.T) {
	onSite(t, func(s *site) {
		const sent = 300_000
		for _, query := range []string{"read", "read&factor=10"} {
			s.begin(query, "Content-Length: 99999999").Write(make([]byte, sent))
		}
		s.pass(time.Second)
		s.mu.Lock()
		defer s.mu.Unlock()
		if held, want := s.root.memory(), int64((2*cost.KeptFactor+10)*sent); held < want*9/10 || held > want*11/10 {
			t.Errorf("they are charged %d bytes, want about %d", held, want)
		}
	})
}

func TestLaggardGivesWayToItsOwnAccount(t *testing.T) {
	for name, request := range map[string][]string{
		"a stalled sender":         {"read", "Content-Length: 9999999"},
		"a sender that has credit": {"read", chunked},
		"a stalled reader":         {long},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(s *site) {
				s.setCapacity(largeMemory, 60*mib)
				stall := func(as string) client {
					c := s.begin(fmt.Sprint("as=", as, "&reserve=", 16*mib, "&", request[0]), request[1:]...)
					if request[0] == "read" {
						fmt.Fprintf(c, "%x\r\n%s\r\n", mib, make([]byte, mib))
					}
					s.pass(time.Second)
					return c
				}
				stall("other")
				oldest := stall("a")
				stall("a")
				newcomer := s.begin(fmt.Sprint("as=a&reserve=", 16*mib))
				newcomer.SetReadDeadline(time.Now().Add(maxLead + s.pools[largeMemory].patience))
				s.expect("the newcomer", newcomer, http.StatusOK)
				s.expect("the oldest", oldest, broken)
				s.expectOpen(2)
			})
		})
	}
}

func TestOnlyClientsBelowTheHonestRateGiveWay(t *testing.T) {
	for _, kind := range []poolKind{smallMemory, largeMemory} {
		onSite(t, func(s *site) {
			// There is room for one such request, and not for two.
			query := fmt.Sprint("as=a&reserve=", map[poolKind]int{smallMemory: smallBytes, largeMemory: 99 * mib}[kind])
			s.setCapacity(kind, map[poolKind]int64{smallMemory: smallBytes + 4*connBytes, largeMemory: 2 * mib}[kind])
			if kind == largeMemory {
				s.request("other").Reserve("test", 99*mib)
			}
			rival := func(done *atomic.Bool) {
				for ; !done.Load(); time.Sleep(time.Second) {
					t := s.request("a")
					t.Reserve("test", map[poolKind]int64{smallMemory: smallBytes, largeMemory: 99 * mib}[kind])
					end(t)
				}
			}
			beside := func(exchange func() int) int {
				var done atomic.Bool
				defer s.pass(2 * time.Minute)
				defer done.Store(true)
				s.running.Go(func() { rival(&done) })
				return exchange()
			}
			send := func(bytesPerSecond int) int {
				c := s.begin(query+"&read", fmt.Sprint("Content-Length: ", 40*bytesPerSecond))
				return beside(func() int {
					for range 80 {
						time.Sleep(time.Second / 2)
						c.Write(make([]byte, bytesPerSecond/2))
					}
					return c.status()
				})
			}
			honest, trickling := send(20_000), send(2_000)
			reading := beside(s.begin(query + "&write=500000").slowly().status)
			if honest != http.StatusOK || trickling != broken || reading != http.StatusOK {
				t.Errorf("in pool %d, an honest sender got status %d, a trickling one %d, and a slow reader %d", kind, honest, trickling, reading)
			}
		})
	}
}

func TestOnlyLongAnswersWaitForTheLink(t *testing.T) {
	onSite(t, func(s *site) {
		s.mu.Lock()
		s.link = link{rate: mib, began: now() + forever}
		s.mu.Unlock()
		begun, bulk := time.Now(), s.begin("as=a&write=9000000")
		result := s.start(func() error {
			s.expect("a long answer", bulk, http.StatusOK)
			return nil
		})
		s.expectAtOnce("a short answer", fmt.Sprint("as=a&write=", StepBytes/8))
		s.expect("a peer's", s.begin("/peer?write=9000000"), http.StatusOK)
		if time.Since(begun) > time.Second {
			t.Error("a peer's answer was paced")
		}
		s.pass(7 * time.Second)
		s.expectResult("a long answer, before its time", result(), errWaiting)
		s.pass(2 * time.Second)
		s.expectResult("a long answer", result(), nil)
	})
}

func TestRepeatedChecksDoNotPassNewConnections(t *testing.T) {
	for _, target := range []string{"/health", "/knock"} {
		onSite(t, func(s *site) {
			s.dial(post(target+"?sleep=1") + post(target+"?sleep=9"))
			s.mu.Lock()
			s.queues[processors].lease = time.Minute
			s.mu.Unlock()
			hog := s.request("hog")
			hog.Work(0)
			fresh := s.dial(post(target))
			s.pass(time.Second)
			s.mu.Lock()
			turns := s.root.leaf([]string{newcomers, s.from + "/32"}).shares[processors].turns
			if len(turns) != 2 || turns[1].rank < turns[0].rank {
				t.Errorf("want the repeated %s behind the new connection, of %d that wait", target, len(turns))
			}
			s.mu.Unlock()
			hog.Pause()
			s.expect("the new connection", fresh, http.StatusOK)
		})
	}
}
