package commit

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// submitMany submits pushes at once. The first to be gathered gives up before it can have left.
func (s *server) submitMany(pushes, size int) {
	known := s.w.head()
	var all sync.WaitGroup
	for i := range pushes {
		all.Go(func() {
			time.Sleep(time.Duration(i) * time.Microsecond)
			patience := time.Minute
			if i == manyUnderWay {
				patience = time.Millisecond
			}
			ctx, cancel := context.WithTimeout(s.w.Context(), patience)
			defer cancel()
			p := newPush(size, nil)
			head, _, err := s.Submit(ctx, testRepo, p, known)
			if i != manyUnderWay && (err != nil || !slices.Contains(s.w.logOf(head), p.ID)) {
				s.w.Errorf("push %d is not in the head that it got: %v", i, err)
			}
		})
	}
	all.Wait()
}

const gathered = 10

func TestPushesShareACallOnceManyAreUnderWay(t *testing.T) {
	for size, throughCommitter := range map[int]int{100: manyUnderWay + gathered, wal.MinStoredBytes / gathered: manyUnderWay} {
		inWorld(t, 2, func(w *world) {
			var calls, proposals atomic.Int64
			committer := w.servers[0]
			committer.Handle(commitCall, func(ctx context.Context, from cluster.Member, body []byte) ([]byte, error) {
				_, _, p, _ := parseCommitCall(body)
				calls.Add(1)
				proposals.Add(int64(len(p.proposals)))
				return committer.serveCommit(ctx, from, body)
			})
			committer.warmUp()
			w.servers[1].submitMany(manyUnderWay+gathered, size)
			if swaps := w.servers[1].swaps.Load(); swaps > 0 {
				t.Errorf("pushes of %d bytes: their receiver made %d swaps, want all made by the committer", size, swaps)
			}
			if calls.Load() != manyUnderWay+1 || proposals.Load() != int64(throughCommitter) {
				t.Errorf("pushes of %d bytes: %d calls with %d proposals, want %d with %d", size, calls.Load(), proposals.Load(), manyUnderWay+1, throughCommitter)
			}
		})
	}
}

func TestSharedCallPassesOverASilentCommitter(t *testing.T) {
	for _, size := range []int{100, wal.MinStoredBytes / gathered} {
		inWorld(t, 3, func(w *world) {
			w.servers[0].silent.Store(true)
			w.servers[2].submitMany(manyUnderWay+gathered, size)
		})
	}
}

func TestStoredRecordThatMayNotBeLinkedIsReplaced(t *testing.T) {
	for name, spoil := range map[string]func(w *world, key string){
		"its generation closes": func(w *world, _ string) { w.servers[0].submit(proposalOf(wal.Entry{Condemn: &wal.Condemn{}})) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				w.servers[0].warmUp()
				var stored string
				w.servers[1].once(is(buckettest.Put), func(_ context.Context, call buckettest.Call, apply func() error) error {
					defer spoil(w, call.Key)
					stored = call.Key
					return apply()
				})
				w.servers[1].submitMany(manyUnderWay+gathered, wal.MinStoredBytes/gathered)
				if stored == "" || slices.ContainsFunc(w.head().Index.Tail, func(r wal.RecordRef) bool { return r.Link(testRepo).Key == stored }) {
					t.Errorf("the receiver's record is %q, want one that the index does not link", stored)
				}
			})
		})
	}
}

func TestCommitterThatYieldsDeclinesAStoredRecord(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.servers[1].peerless.Store(true)
		defer w.servers[0].keepBusy()()
		ctx, cancel := context.WithCancel(w.Context())
		defer cancel()
		record, data := wal.NewRecord(0, []wal.Proposal{newPush(100, nil)})
		_, err := w.servers[1].storeOf(testRepo, bucket.HedgeIf(false)).putRecord(ctx, record, data)
		head, err := w.servers[1].commit(ctx, testRepo, w.head(), &request{stored: &wal.StoredRecord{Record: must(record, err)}})
		if err != nil || head.Known() {
			t.Errorf("got %+v, %v; want the record declined", head.Index, err)
		}
	})
}

func TestTailHasRoomForAllTheRecordsThatReceiversWrite(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.servers[0]
		s.warmUp()
		var all sync.WaitGroup
		for range 2 * time.Second / gatherTime {
			all.Go(func() {
				record, _ := wal.NewRecord(0, []wal.Proposal{newProposal()})
				record.Size = wal.MinStoredBytes // Only its key is looked for.
				must(0, w.bucket.Put(w.Context(), record.Link(testRepo).Key, strings.NewReader("x"), 1))
				must(s.commit(w.Context(), testRepo, Head{}, &request{stored: &wal.StoredRecord{Record: record}}))
			})
			time.Sleep(gatherTime)
			if index := w.head().Index; index.TailRoom() < 2000 { // Proposers suspect a loss at 1,536.
				t.Errorf("the tail is nearly full, with %d records", len(index.Tail))
				break
			}
		}
		all.Wait()
	})
}

// A large fleet can write records faster than pages take them from the tail.
func TestStoredRecordsLeaveRoomForOtherEntries(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.warmUp()
		ctx, cancel := context.WithCancel(w.Context())
		var load sync.WaitGroup
		defer load.Wait()
		defer cancel()
		for range 1000 {
			load.Go(func() {
				record, data := wal.NewRecord(0, []wal.Proposal{newPush(10, nil)})
				_, err := a.storeOf(testRepo, bucket.HedgeIf(false)).putRecord(ctx, record, data)
				a.commit(ctx, testRepo, Head{}, &request{stored: &wal.StoredRecord{Record: must(record, err)}})
			})
		}
		time.Sleep(15 * writeTime)
		head := must(a.commit(ctx, testRepo, Head{}, &request{proposal: newProposal()}))
		t.Log(head.Index.Position)
		if head.Index.Position >= 700 {
			t.Errorf("the entry has waited until position %d, behind the records", head.Index.Position)
		}
	})
}

// submitFast has each of some servers submit a push of a fast log every gap, which is too few for any of them to gather.
func submitFast(servers []*server, pushesEach int, gap time.Duration) {
	var all sync.WaitGroup
	for i := range pushesEach * len(servers) {
		all.Go(func() {
			s := servers[i%len(servers)]
			time.Sleep(time.Duration(i) * gap / time.Duration(len(servers)))
			push := &wal.Push{Updates: []wal.Update{{Name: "refs/heads/x", New: git.SHA1.Sum(git.TypeBlob, nil)}}, Lead: fastLead}
			p := proposalOf(wal.Entry{Push: push, Inline: make([]byte, 2400)})
			if head, _, err := s.Submit(s.w.Context(), testRepo, p, Head{}); err != nil || !head.Known() {
				s.w.Errorf("push %d got no head: %v", i, err)
			}
		})
	}
	all.Wait()
}

func distinct(ids []wal.EntryID) int {
	seen := map[wal.EntryID]bool{}
	for _, id := range ids {
		seen[id] = true
	}
	return len(seen)
}

func TestLargeFleetSendsAFastLogsPushesThroughGatherers(t *testing.T) {
	const servers, pushesEach = 400, 10
	inWorld(t, servers, func(w *world) {
		var calls, bytes atomic.Int64
		committer := w.servers[0]
		committer.Handle(commitCall, func(ctx context.Context, from cluster.Member, body []byte) ([]byte, error) {
			calls.Add(1)
			bytes.Add(int64(len(body)))
			return committer.serveCommit(ctx, from, body)
		})
		committer.warmUp()
		submitFast(w.servers, pushesEach, time.Second*servers/20_000)
		if logged := distinct(w.logOf(w.head())); logged != servers*pushesEach+busyWins {
			t.Errorf("%d entries are logged, want %d", logged, servers*pushesEach+busyWins)
		}
		if calls.Load() > servers*pushesEach/10 || bytes.Load() > 2400*servers*pushesEach/10 {
			t.Errorf("the committer got %d calls of %d bytes in all, want under a tenth of the pushes' own", calls.Load(), bytes.Load())
		}
	})
}

func TestPushPassesOverASilentGatherer(t *testing.T) {
	const receivers, pushesEach = 2, 100
	inWorld(t, smallFleet+receivers, func(w *world) {
		w.servers[firstGatherer].silent.Store(true)
		submitFast(w.servers[smallFleet:], pushesEach, time.Millisecond)
		if logged := distinct(w.logOf(w.head())); logged != receivers*pushesEach {
			t.Errorf("%d entries are logged, want %d", logged, receivers*pushesEach)
		}
	})
}

func TestHeavyPushOfAFastLogDoesNotCrossItsCommitter(t *testing.T) {
	for _, c := range []struct {
		lead          wal.Position
		size, crosses int
	}{{0, 12_000, 1}, {1, 1000, 1}, {1, 12_000, 0}} {
		inWorld(t, 2, func(w *world) {
			var crossed atomic.Int64
			committer := w.servers[0]
			committer.Handle(commitCall, func(ctx context.Context, from cluster.Member, body []byte) ([]byte, error) {
				_, _, p, _ := parseCommitCall(body)
				crossed.Add(int64(len(p.proposals)))
				return committer.serveCommit(ctx, from, body)
			})
			committer.warmUp()
			push := &wal.Push{Updates: []wal.Update{{Name: "refs/heads/x", New: git.SHA1.Sum(git.TypeBlob, nil)}}, Lead: c.lead}
			p := proposalOf(wal.Entry{Push: push, Inline: make([]byte, c.size)})
			head, _, err := w.servers[1].Submit(w.Context(), testRepo, p, Head{})
			if err != nil || !slices.Contains(w.logOf(head), p.ID) || crossed.Load() != int64(c.crosses) {
				t.Errorf("%+v: want it logged; it crossed %d times, and got %v", c, crossed.Load(), err)
			}
		})
	}
}

// Every replica reads every record, and an index can link only some hundreds a second.
func TestHeavyPushesOfALargeFleetShareRecords(t *testing.T) {
	const servers, perSecond = 400, 1500
	inWorld(t, servers, func(w *world) {
		w.servers[0].warmUp()
		var all sync.WaitGroup
		begun := time.Now()
		for i := range perSecond {
			time.Sleep(time.Second / perSecond)
			push := &wal.Push{Updates: []wal.Update{{Name: "refs/heads/x", New: git.SHA1.Sum(git.TypeBlob, nil)}}, Lead: fastLead / 2}
			p := proposalOf(wal.Entry{Push: push, Inline: make([]byte, heavyBytes)})
			all.Go(func() {
				if head, _, err := w.servers[i%servers].Submit(w.Context(), testRepo, p, Head{}); err != nil || !head.Known() {
					w.Errorf("push %d got no head: %v", i, err)
				}
			})
		}
		all.Wait()
		fetch := func(ctx context.Context, link bucket.Link) ([]byte, error) { return bucket.Read(ctx, w.bucket, link) }
		records, _, err := w.head().Index.RecordsAfter(w.Context(), wal.Fingerprint{}, fetch)
		if took := time.Since(begun); err != nil || len(records) > perSecond/3 || took > 1500*time.Millisecond {
			t.Errorf("a second's %d pushes took %v and made %d records (%v), want at most a third as many, and no queue", perSecond, took, len(records), err)
		}
	})
}

func TestRecordIsWrittenOnceThoughItsCommitterFails(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		a, sender := w.servers[0], w.servers[2]
		a.warmUp()
		a.silent.Store(true)
		var written atomic.Int64
		sender.config.OnStored = func(string, []byte) { written.Add(1) }
		push := &wal.Push{Updates: []wal.Update{{Name: "refs/heads/x", New: git.SHA1.Sum(git.TypeBlob, nil)}}, Lead: 1}
		if by := sender.submit(proposalOf(wal.Entry{Push: push, Inline: make([]byte, heavyBytes)})); by != "b" || written.Load() != 1 {
			t.Errorf("%s committed the push, of which %d records were written; want b, and one", by, written.Load())
		}
	})
}

func TestRecordThatIsSentTwiceIsLinkedOnce(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.warmUp()
		record, data := wal.NewRecord(0, []wal.Proposal{newPush(100, nil)})
		must(a.storeOf(testRepo, bucket.HedgeIf(false)).putRecord(w.Context(), record, data))
		send := func() Head {
			return must(a.commit(w.Context(), testRepo, Head{}, &request{stored: &wal.StoredRecord{Record: record}}))
		}
		if first, second := send().Index.Position, send().Index.Position; first != second {
			t.Errorf("it is at %d and at %d", first, second)
		}
	})
}

type phase struct{ perSecond, length time.Duration }

// A tally is how many proposals were committed and held back in a phase, and the longest wait of those that were sent in it.
type tally struct {
	committed, held int
	longest         time.Duration
}

// offer sends proposals, as far as the credit goes.
func (s *server) offer(phases ...phase) []tally {
	var (
		all     sync.WaitGroup
		mu      sync.Mutex
		balance credit.Credit
		present atomic.Int64
		tallies = make([]tally, len(phases)+1)
	)
	for i, p := range phases {
		for end := time.Now().Add(p.length); time.Now().Before(end); time.Sleep(time.Second / p.perSecond) {
			balance += s.Credit(testRepo)
			if balance < credit.Full {
				tallies[i].held++
				continue
			}
			balance -= credit.Full
			all.Go(func() {
				begun := time.Now()
				_, _, err := s.Submit(s.w.Context(), testRepo, newProposal(), Head{})
				mu.Lock()
				defer mu.Unlock()
				tallies[i].longest = max(tallies[i].longest, time.Since(begun))
				if err == nil {
					tallies[present.Load()].committed++
				}
			})
		}
		present.Add(1)
	}
	all.Wait()
	return tallies
}

// Its link lets through a third of what is offered.
func TestCommitterThatFallsBehindIsKeptBusyAndItsWaitsShort(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		const perSecond = 500
		a, link := w.servers[0], make(chan struct{}, 1)
		a.Handle(commitCall, func(ctx context.Context, from cluster.Member, body []byte) ([]byte, error) {
			link <- struct{}{}
			time.Sleep(time.Second / perSecond)
			<-link
			return a.serveCommit(ctx, from, body)
		})
		phases := w.servers[1].offer(phase{3 * perSecond, 5 * time.Second}, phase{3 * perSecond, 4 * time.Second},
			phase{perSecond / 2, time.Second}, phase{perSecond / 2, 3 * time.Second})
		t.Logf("%+v", phases)
		onset, steady, after := phases[0], phases[1], phases[3]
		if onset.longest > 2*time.Second || steady.committed < perSecond*4*95/100 || steady.longest > time.Second {
			t.Error("want 2 s at most at the onset, and then 95% of what the link takes, in a second at most")
		}
		if after.held > 0 || w.servers[1].swaps.Load() > 0 {
			t.Error("want none held back a second after the overload, and no rival")
		}
	})
}

func TestSlowOrSilentStoreCostsNoCredit(t *testing.T) {
	for name, delay := range map[string]func(since time.Duration) time.Duration{
		"writes take 2 s":         func(time.Duration) time.Duration { return 2 * time.Second },
		"writes are held for 5 s": func(since time.Duration) time.Duration { return 5*time.Second - since },
	} {
		inWorld(t, 2, func(w *world) {
			w.servers[0].warmUp()
			begun := time.Now()
			for _, s := range w.servers {
				s.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
					if call.Op == buckettest.Put || call.Op == buckettest.Swap {
						time.Sleep(delay(time.Since(begun)))
					}
					return apply()
				}
			}
			got := w.servers[1].offer(phase{200, 8 * time.Second})[0]
			if rival := w.servers[1].swaps.Load(); got.held > 0 || got.longest > 7*time.Second || rival > 0 {
				t.Errorf("%s: %d were held back, the slowest took %v, and their sender made %d swaps", name, got.held, got.longest, rival)
			}
		})
	}
}
