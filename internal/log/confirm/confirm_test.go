package confirm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const testRepo wal.Repo = "acme/app"

// A world is servers that have no share of reads, so each asks the last.
type world struct {
	t       *testing.T
	store   *buckettest.Memory
	servers []*server
}

// A server is a Reader with its follower and its end of the network.
type server struct {
	*Reader
	*world
	member  cluster.Member
	rank    []cluster.Member
	handler func(context.Context, cluster.Member, []byte) ([]byte, error)
	// around, unless nil, stands between a call to this server and its answer.
	around       func(ctx context.Context, answer func() ([]byte, error)) ([]byte, error)
	reads, calls atomic.Int64
	// readTime passes after the store has decided its answer.
	readTime  atomic.Int64
	head      atomic.Pointer[commit.Head]
	suspected atomic.Bool
}

func inWorld(t *testing.T, servers int, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, store: buckettest.NewMemory()}
		var (
			work sync.WaitGroup
			rank []cluster.Member
		)
		defer work.Wait()
		for i := range servers {
			rank = append(rank, cluster.Member{Name: fmt.Sprint("s", i)})
		}
		for _, member := range rank {
			s := &server{world: w, member: member, rank: rank}
			s.head.Store(new(commit.Head))
			store := w.store.Client()
			store.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
				s.reads.Add(1)
				defer time.Sleep(time.Duration(s.readTime.Load()))
				return apply()
			})
			s.Reader = New(Config{
				Bucket: store, Peers: s, Watchdog: cluster.NewWatchdog(t.Context(), s), Work: &work,
				Open: func(wal.Repo) (*Reader, func()) { return s.Reader, func() {} },
			}).Reader(t.Context(), testRepo, s)
			defer s.Stop()
			w.servers = append(w.servers, s)
		}
		story(w)
	})
}

func (s *server) Latest() commit.Head           { return *s.head.Load() }
func (s *server) Confirmed(_, head commit.Head) { s.head.Store(&head) }
func (s *server) Self() cluster.Member          { return s.member }
func (s *server) Rank(string) []cluster.Member  { return s.rank }
func (s *server) Isolated() bool                { return false }
func (s *server) Suspect(m cluster.Member)      { s.serverOf(m).suspected.Store(true) }

func (s *server) Handle(_ string, h func(context.Context, cluster.Member, []byte) ([]byte, error)) {
	s.handler = h
}

func (s *server) Call(ctx context.Context, to cluster.Member, _ string, body []byte) ([]byte, error) {
	peer := s.serverOf(to)
	peer.calls.Add(1)
	answer := func() ([]byte, error) { return peer.handler(ctx, s.member, body) }
	if peer.around != nil {
		return peer.around(ctx, answer)
	}
	return answer()
}

func (s *server) Ping(ctx context.Context, to cluster.Member) (err error) {
	if around := s.serverOf(to).around; around != nil {
		_, err = around(ctx, func() ([]byte, error) { return nil, nil })
	}
	return err
}

func (w *world) serverOf(m cluster.Member) *server {
	return w.servers[slices.IndexFunc(w.servers, func(s *server) bool { return s.member == m })]
}

func (w *world) swap() { w.change(func(*wal.Index) {}) }

func (w *world) change(edit func(next *wal.Index)) {
	head, err := commit.ReadHead(w.t.Context(), w.store, testRepo, commit.Head{})
	if err == nil {
		next := head.Index.Next()
		edit(next)
		_, err = w.store.Swap(w.t.Context(), testRepo.IndexKey(), head.Version, next.Encode())
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

// sees fails unless a read that begins now finds at least so many swaps.
func (s *server) sees(swaps uint64) {
	s.t.Helper()
	head, err := s.Next().Head(s.t.Context())
	if err != nil {
		s.t.Error(err)
	} else if head.Index.Swaps < swaps {
		s.t.Errorf("%s confirms swap %d after swap %d", s.member.Name, head.Index.Swaps, swaps)
	}
}

// The first read has its answer, but has not returned it, when the index changes.
func TestNoStepJoinsWhatIsInFlight(t *testing.T) {
	const servers = 2 * groupSize
	const leaf, sibling, leader, otherLeader, root = 0, 1, groupSize - 1, groupSize, servers - 1
	for _, first := range []int{leaf, sibling, leader, otherLeader, root} {
		inWorld(t, servers, func(w *world) {
			w.swap()
			w.servers[root].readTime.Store(int64(patience / 2))
			w.servers[first].Next()
			synctest.Wait()
			w.swap()
			w.servers[leaf].sees(2)
			if reads := w.servers[root].reads.Load(); reads != 2 || w.servers[leader].calls.Load() == 0 {
				t.Errorf("the root has read %d times, want twice, by way of the leader", reads)
			}
		})
	}
}

func TestServerReadsForItselfIfItsPeerFails(t *testing.T) {
	type answer = func() ([]byte, error)
	for name, fail := range map[string]func(w *world, peer *server){
		"is paused or cut off": func(_ *world, peer *server) {
			peer.around = func(ctx context.Context, _ answer) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
		},
		"dies after it has read": func(_ *world, peer *server) {
			peer.around = func(_ context.Context, answer answer) ([]byte, error) {
				_, err := answer()
				return nil, errors.Join(err, cluster.ErrUnreachable)
			}
		},
		"answers nonsense": func(_ *world, peer *server) {
			peer.around = func(context.Context, answer) ([]byte, error) { return []byte("nonsense"), nil }
		},
		"answers nothing that is known": func(_ *world, peer *server) {
			peer.around = func(context.Context, answer) ([]byte, error) { return []byte{0xa0}, nil }
		},
		"cannot reach the store": func(_ *world, peer *server) { peer.readTime.Store(int64(time.Hour)) },
		"reads a copy that lags": func(_ *world, peer *server) {
			peer.service.config.Bucket = buckettest.NewMemory()
			peer.service.config.BucketAddress = "the copy"
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				s, peer := w.servers[0], w.servers[1]
				fail(w, peer)
				w.swap()
				s.sees(1)
				w.swap()
				s.sees(2)
				if s.reads.Load() != 2 || peer.calls.Load() != 1 {
					t.Errorf("%d reads and %d calls, want 2 reads and the peer passed over after 1 call", s.reads.Load(), peer.calls.Load())
				}
				time.Sleep(shunTime)
				s.sees(2)
				if peer.calls.Load() != 2 {
					t.Error("the peer is not asked again")
				}
				if name == "is paused or cut off" && !peer.suspected.Load() {
					t.Error("the silent peer is not suspected")
				}
			})
		})
	}
}

func TestEveryPeerThatFailsIsPassedOver(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		const failing = 3
		for _, peer := range w.servers[len(w.servers)-failing:] {
			peer.service.config.BucketAddress = "the copy"
		}
		s := w.servers[0]
		for range 10 * failing {
			s.sees(0)
		}
		if s.reads.Load() != failing {
			t.Errorf("%d reads of its own, want one for each of %d peers that failed", s.reads.Load(), failing)
		}
	})
}

// A late answer is right for the requests that were waiting when its call left, and for no others.
func TestLateAnswerServesOnlyItsOwnCall(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		s, peer := w.servers[0], w.servers[1]
		var delays atomic.Int64
		peer.around = func(_ context.Context, answer func() ([]byte, error)) ([]byte, error) {
			defer time.Sleep(time.Duration(delays.Add(1)) * time.Minute) // Not even its timeout ends the call.
			return answer()
		}
		w.swap()
		s.Next()
		time.Sleep(time.Second)
		w.swap()
		s.sees(2)
	})
}

// The index changes, is deleted and is put back, while servers disagree on the ranking, and calls are late or lost.
func TestEveryAnswerWasTheIndexDuringItsRequest(t *testing.T) {
	inWorld(t, 2*groupSize+5, func(w *world) {
		pause := func(most time.Duration) { time.Sleep(rand.N(most)) }
		for i, s := range w.servers {
			s.readTime.Store(int64(rand.N(patience)))
			if i%3 == 0 {
				s.rank = slices.Clone(s.rank)
				rand.Shuffle(len(s.rank), reflect.Swapper(s.rank))
				s.rank = s.rank[:1+rand.N(len(s.rank))]
			}
			s.around = func(_ context.Context, answer func() ([]byte, error)) ([]byte, error) {
				pause(patience / 10)
				if rand.N(50) == 0 {
					return nil, cluster.ErrUnreachable
				}
				defer pause(patience)
				return answer()
			}
		}
		var (
			mu sync.Mutex
			// states has the number of swaps of each index in turn.
			states  = []uint64{0}
			clients sync.WaitGroup
		)
		since := func(first int) []uint64 {
			mu.Lock()
			defer mu.Unlock()
			return states[first:]
		}
		for _, s := range slices.Concat(w.servers, w.servers) {
			clients.Go(func() {
				for range 50 {
					pause(patience)
					first := len(since(0)) - 1
					if head, err := s.Next().Head(w.t.Context()); err != nil {
						w.t.Error(err)
					} else if !slices.Contains(since(first), head.Index.Swaps) {
						w.t.Errorf("%s confirms swap %d, and the index was at %v", s.member.Name, head.Index.Swaps, since(first))
					}
				}
			})
		}
		for n := range uint64(200) {
			pause(patience)
			mu.Lock()
			if n%20 < 19 {
				w.swap()
			} else if err := w.store.Delete(w.t.Context(), testRepo.IndexKey()); err != nil {
				w.t.Error(err)
			}
			states = append(states, (n+1)%20)
			mu.Unlock()
		}
		clients.Wait()
	})
}

func TestSlowStoreIsNotTakenForASlowPeer(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		for _, s := range w.servers {
			s.readTime.Store(int64(4 * patience))
		}
		s := w.servers[0]
		s.sees(0)
		time.Sleep(shunTime)
		s.sees(0)
		if s.reads.Load() != 1 {
			t.Errorf("%d reads of its own, want only the one that showed how slow the store is", s.reads.Load())
		}
	})
}

func TestServersThatDisagreeOnTheRankingDoNotCallInACircle(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		b.rank = []cluster.Member{b.member, a.member}
		w.swap()
		a.sees(1)
		if a.calls.Load() != 0 || b.reads.Load() != 1 {
			t.Errorf("the peer has called back %d times, and read %d times", a.calls.Load(), b.reads.Load())
		}
	})
}

func TestTimeOfTheIndexComesThroughAPeer(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		s := w.servers[0]
		w.swap()
		swapped := time.Now()
		time.Sleep(time.Hour)
		s.sees(1)
		if got := s.Dated().Modified; !got.Equal(swapped) {
			t.Errorf("the index is dated %v, want %v", got, swapped)
		}
	})
}

// With no time for a read, nothing but the gap holds the root back.
func TestShareAndGapBoundTheReadsOfAFastStore(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		const directReads = 660
		var clients sync.WaitGroup
		end := time.Now().Add(time.Second)
		for _, s := range w.servers {
			s.service.config.DirectReads = directReads
			clients.Go(func() {
				for ; time.Now().Before(end); time.Sleep(100 * time.Microsecond) {
					s.sees(0)
				}
			})
		}
		clients.Wait()
		var reads int64
		for _, s := range w.servers {
			reads += s.reads.Load()
		}
		if reads < directReads || reads > 1000 {
			t.Errorf("%d reads in a second, want each server's share, and at most 1,000", reads)
		}
	})
}

func TestPatientRequestsShareReadsAndDelayNoOther(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.servers[0]
		w.swap()
		for range 100 {
			s.NextPatiently()
			time.Sleep(patientGap / 10)
		}
		time.Sleep(time.Second)
		if reads := s.reads.Load(); reads > 12 {
			t.Errorf("it has read %d times in ten gaps", reads)
		}
		s.NextPatiently()
		time.Sleep(readGap)
		w.swap()
		before, patient := s.reads.Load(), s.NextPatiently()
		s.Next()
		synctest.Wait()
		if s.SinceSent() > 0 {
			t.Error("a request that is not patient has had to wait")
		}
		if head, err := patient.Head(context.Background()); err != nil || head.Index.Swaps != 2 || s.reads.Load() != before+1 {
			t.Errorf("it got %+v, %v; want the second swap, by one more read", head, err)
		}
	})
}

func TestSharesAddUpToTheDirectReads(t *testing.T) {
	inWorld(t, 400, func(w *world) {
		total := 0
		for _, s := range w.servers {
			s.service.config.DirectReads = DefaultDirectReads
			total += s.router.share()
		}
		if total != DefaultDirectReads {
			t.Errorf("the shares come to %d, want %d", total, DefaultDirectReads)
		}
	})
}

func TestServerJustBeyondItsShareDoesNotWaitForAPeerThatStalls(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		const share, readTime = 7, 10 * time.Millisecond
		s, peer := w.servers[0], w.servers[1]
		s.service.config.DirectReads = 2 * share
		s.readTime.Store(int64(readTime))
		peer.readTime.Store(int64(time.Second))
		for range share {
			s.sees(0)
		}
		w.swap()
		begun := time.Now()
		s.sees(1)
		if took := time.Since(begun); took > 2*readTime+detourTime || peer.calls.Load() != 1 {
			t.Errorf("a read took %v, after %d calls; want one call, and then a read", took, peer.calls.Load())
		}
	})
}

func TestServerAsksTheRootItselfUnlessItNeedsTwiceItsShare(t *testing.T) {
	const servers, share = 2 * groupSize, 4
	inWorld(t, servers, func(w *world) {
		s, leader := w.servers[0], w.servers[groupSize-1]
		s.service.config.DirectReads = share * servers
		for i := range 2*share + 1 {
			s.sees(0)
			if calls := leader.calls.Load(); calls != int64(i/(2*share)) {
				t.Errorf("after %d reads its group's leader has had %d calls", i+1, calls)
			}
		}
	})
}
