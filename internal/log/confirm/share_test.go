package confirm

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const swapsPerSecond = 25

// grow adds so many entries in each second, and returns when the time is up.
func (w *world) grow(perSecond int, span time.Duration) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second / swapsPerSecond) {
		w.change(func(next *wal.Index) {
			next.Position += wal.Position(perSecond / swapsPerSecond)
			for _, s := range w.servers {
				if next.Swaps%3 == 0 { // A large fleet is not sent every head.
					s.NotePosition(next.Position)
				}
			}
		})
	}
}

func (w *world) giveShares(directReads int) {
	for _, s := range w.servers {
		s.service.config.DirectReads = directReads
	}
}

// totals counts the reads of the store, and the calls to peers.
func (w *world) totals() (reads, calls int64) {
	for _, s := range w.servers {
		reads, calls = reads+s.reads.Load(), calls+s.calls.Load()
	}
	return reads, calls
}

func TestServerSpendsItsSavingsOnlyWhileTheLogIsBusyAndNotRacing(t *testing.T) {
	const servers, share = 400, 7
	for _, c := range []struct {
		name                     string
		entries, wanted, seconds int
		least, most              int64
	}{
		{"a burst", 750, 16, 1, 16, 16},
		{"a long load", 750, 12, 20, 20 * share, 20*share + 3*share},
		{"a flood", 750, 200, 5, 1, loopReads + 2},
		{"a quiet log", 0, 18, 1, share, share},
		{"a racing log", 2250, 18, 1, 1, share},
	} {
		inWorld(t, servers, func(w *world) {
			w.giveShares(servers * share)
			var log sync.WaitGroup
			defer log.Wait()
			log.Go(func() { w.grow(c.entries, time.Duration(c.seconds+1)*time.Second) })
			s := w.servers[0]
			for range c.wanted * c.seconds {
				s.sees(0)
				time.Sleep(time.Second / time.Duration(c.wanted+1))
			}
			if reads := s.reads.Load(); reads < c.least || reads > c.most {
				t.Errorf("%s: %d reads of its own, want %d to %d", c.name, reads, c.least, c.most)
			}
		})
	}
}

// A load is so many of each in a second.
type load struct{ pushes, fetches int }

// offer makes the reads of a second. It returns those of the store, and the calls.
func (w *world) offer(clients *sync.WaitGroup, dice *rand.Rand, l load) (reads, calls int64) {
	command := func(confirms int, isPush bool) {
		s, after := w.servers[dice.IntN(len(w.servers))], time.Duration(dice.Int64N(int64(time.Second)))
		clients.Go(func() {
			time.Sleep(after)
			for range confirms {
				s.sees(0)
			}
			if isPush {
				s.ExpectSwap(0)
				if _, err := s.OwnHead(w.t.Context(), time.Now(), never); err != nil {
					w.t.Error(err)
				}
			}
		})
	}
	for range l.pushes {
		command(3, true)
	}
	for range l.fetches {
		command(2, false)
	}
	readsBefore, callsBefore := w.totals()
	w.grow(l.pushes, time.Second)
	reads, calls = w.totals()
	return reads - readsBefore, calls - callsBefore
}

func TestBurstsAreReadDirectlyAndGreaterLoadsThroughPeers(t *testing.T) {
	const storeReads = 5500
	calm, burst := load{200, 270}, load{750, 1000}
	for _, servers := range []int{400, 1000} {
		for _, peak := range []load{burst, {2250, 3000}, {200, 5000}} {
			inWorld(t, servers, func(w *world) {
				w.giveShares(DefaultDirectReads)
				for _, s := range w.servers {
					s.readTime.Store(int64(13 * time.Millisecond))
				}
				var clients sync.WaitGroup
				defer clients.Wait()
				dice := rand.New(rand.NewPCG(1, 1))
				for second, l := range []load{calm, calm, peak, peak} {
					reads, calls := w.offer(&clients, dice, l)
					t.Logf("%d servers, %+v: %d reads, %d calls", servers, l, reads, calls)
					if reads > storeReads || (second <= 2 && peak == burst && calls > reads/5) {
						t.Errorf("want at most %d reads, and few calls until a burst is over", storeReads)
					}
				}
			})
		}
	}
}

// A refusingDriver is throttled at each attempt.
type refusingDriver struct {
	retry.Driver
	attempts int
}

func (d *refusingDriver) Get(context.Context, *retry.Attempt, string, bucket.Version, int) ([]byte, bucket.Info, bucket.Tag, error) {
	d.attempts++
	return nil, bucket.Info{}, "", retry.ErrNotNow
}

func TestThrottledServerOfALargeFleetTurnsToAPeerAtOnce(t *testing.T) {
	inWorld(t, 2*groupSize, func(w *world) {
		w.giveShares(DefaultDirectReads)
		w.swap()
		s, store := w.servers[0], new(refusingDriver)
		s.service.config.Bucket = retry.Wrap(store)
		begun := time.Now()
		for range 10 {
			s.sees(1)
		}
		if took := time.Since(begun); store.attempts != 1 || took > 10*readGap {
			t.Errorf("ten reads took %v and %d attempts of its own, want one and no backoff", took, store.attempts)
		}
		time.Sleep(yieldTime)
		s.sees(1)
		if store.attempts != 2 {
			t.Error("it has not gone back to the store")
		}
	})
}

func TestNoRootServesMoreThanItsPartOfALargeFleet(t *testing.T) {
	for directReads, want := range map[int][]int64{DefaultDirectReads: {132, 132, 133}, 1: {399}} {
		inWorld(t, 400, func(w *world) {
			w.giveShares(directReads)
			for _, s := range w.servers {
				for range s.router.share() {
					s.sees(0)
				}
				s.sees(0)
			}
			var served []int64
			for _, s := range w.servers {
				if s.calls.Load() > 2*groupSize {
					served = append(served, s.calls.Load())
				}
			}
			if !slices.Equal(served, want) {
				t.Errorf("with %d direct reads the roots were called %v times, want %v", directReads, served, want)
			}
		})
	}
}

func TestRefreshesOfALargeFleetShareReadsAndDelayNoRequest(t *testing.T) {
	inWorld(t, 400, func(w *world) {
		w.giveShares(DefaultDirectReads)
		w.swap()
		for _, s := range w.servers {
			s.Refresh()
			time.Sleep(time.Second / 400)
		}
		time.Sleep(patientGap)
		for _, s := range w.servers {
			if s.SinceConfirmed() > time.Second+patientGap {
				t.Fatalf("%s has confirmed nothing", s.member.Name)
			}
		}
		if reads, _ := w.totals(); reads > int64(time.Second/patientGap)+2 {
			t.Errorf("%d reads in a second, want one in each %v", reads, patientGap)
		}
		s := w.servers[0]
		w.servers[len(w.servers)-1].sees(1)
		s.Refresh()
		time.Sleep(readGap)
		w.swap()
		begun := time.Now()
		s.sees(2)
		if time.Since(begun) > 0 {
			t.Error("a request has waited for a refresh")
		}
	})
}

func TestReadThatCameTooEarlyIsMadeAgainBeforeTheSwapsAnswer(t *testing.T) {
	const readTime, swapTime = 10 * time.Millisecond, 40 * time.Millisecond
	for late, wantReads := range map[time.Duration]int64{0: 1, 15 * time.Millisecond: 2, 25 * time.Millisecond: 3} {
		inWorld(t, 1, func(w *world) {
			w.giveShares(DefaultDirectReads)
			s := w.servers[0]
			s.readTime.Store(int64(readTime))
			s.sees(0)
			time.Sleep(time.Second)
			s.reads.Store(0)
			entry, sent := wal.NewNonce(), time.Now()
			record := wal.RecordRef{Nonce: wal.NewNonce(), Entries: 1, Size: int64(len(entry))}
			ended := s.ExpectSwapOf(entry, swapTime)
			s.NoteRecord(record.Link(testRepo).Key, entry[:])
			time.AfterFunc(swapTime/2+late, func() { w.change(func(next *wal.Index) { next.Carry(record, entry[:]) }) })
			time.Sleep(swapTime + late)
			ended()
			answered := time.Now()
			_, err := s.OwnHead(w.t.Context(), sent, func(h commit.Head) bool { return h.Index.Has(record) })
			if waited := time.Since(answered); err != nil || waited > 0 || s.reads.Load() != wantReads {
				t.Errorf("a swap is %v late: got %v, %v after its answer, by %d reads; want no wait, and %d", late, err, waited, s.reads.Load(), wantReads)
			}
		})
	}
}
