package maintain

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A wrongClock is a store that misdates what is read from it, in every answer.
type wrongClock struct {
	bucket.Bucket
	by atomic.Int64
}

func (c *wrongClock) set(by time.Duration) { c.by.Store(int64(by)) }

func (c *wrongClock) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	data, info, err := c.Bucket.Get(ctx, key, known, opts...)
	if err == nil {
		info.Modified = info.Modified.Add(time.Duration(c.by.Load()))
	}
	return data, info, err
}

// startMisdated returns a server whose own clock is off by skew, and the clock of its store.
func (w *world) startMisdated(skew time.Duration) (*server, *wrongClock) {
	store := new(wrongClock)
	s := w.startWith(func(_ *server, c *replica.Config) {
		store.Bucket, c.Bucket = c.Bucket, store
		c.Now = func() time.Time { return time.Now().Add(skew) }
	})
	s.config.Bucket = store
	return s, store
}

// date has the store's clock date all changes so far.
func (s *server) date() {
	for range 2 {
		time.Sleep(2 * replica.RecentAge)
		s.log(wal.Entry{Revoke: &wal.Revoke{}})
	}
	if state := s.state(); state.Timeline.Latest.Position < state.Changed {
		s.Fatal("the last change has no date")
	}
}

func TestStoreWhoseClockIsWrongEndsNoRetention(t *testing.T) {
	const day = 25 * time.Hour
	routinely := func(s *server) {
		s.date()
		j := s.newJob(s.repo, jobs.BackgroundAttempts, nil)
		defer j.Close()
		must(routine{job: j}.collectIfDue(s.Context()))
	}
	for name, c := range map[string]struct {
		before, after time.Duration
		unasked       bool
	}{
		"was slow":            {before: -day},
		"jumps":               {after: day},
		"was slow, in upkeep": {before: -day, unasked: true},
		"jumps, in upkeep":    {after: day, unasked: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s, clock := w.startMisdated(0)
				clock.set(c.before)
				s.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
				main := s.push("main", git.ID{}, adding(blob(1, 10)))
				s.push("young", git.ID{}, change{id: main})
				gone := s.push("gone", git.ID{}, adding(blob(2, litterBytes), main))
				s.delete("gone", gone)
				for range 10 { // Upkeep waits until half of the log has expired.
					s.date()
				}
				clock.set(c.after)
				time.Sleep(w.retain - 5*time.Minute)
				if c.unasked {
					routinely(s)
				} else if report := s.gc(); !slices.Equal(report.HeldBack, []string{heldByTicks}) {
					w.Errorf("held back: %q", report.HeldBack)
				}
				if expired := s.state().Expired; expired > 0 || !s.stores(gone) {
					w.Errorf("%d positions have expired within the window, or a deleted branch has", expired)
				}
				s.checkBranches("main", "young")

				time.Sleep(3 * time.Hour)
				if report := s.gc(); s.stores(gone) || len(report.HeldBack) > 0 {
					w.Errorf("a deleted branch has outlived the window; held back: %q", report.HeldBack)
				}
				s.checkBranches("main")
			})
		})
	}
}

func TestStoreWhoseClockIsWrongPurgesNoRepository(t *testing.T) {
	for _, nameIsUsed := range []bool{false, true} {
		inWorld(t, func(w *world) {
			s, clock := w.startMisdated(0)
			s.push("main", git.ID{}, adding(blob(1, 10)))
			s.log(wal.Entry{Delete: &wal.Delete{}})
			if nameIsUsed {
				s.log(wal.Entry{Create: &wal.Create{}})
			}
			s.date()
			clock.set(deletedWindows * 25 * time.Hour)
			if report := s.gc(); report.Purged || len(s.state().Log.Recoverable) != 1 || !slices.Contains(report.HeldBack, heldByTicks) {
				w.Errorf("a repository that has just been deleted is gone, or gc does not say why not: %+v", report)
			}
			w.outliveDeletion()
			s.gc()
			if len(s.state().Log.Recoverable) > 0 {
				w.Error("a deleted repository has outlived the window")
			}
		})
	}
}

func TestStoreWhoseClockIsWrongExpiresNoBranch(t *testing.T) {
	inWorld(t, func(w *world) {
		s, clock := w.startMisdated(0)
		s.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
		s.push("young", git.ID{}, change{id: s.push("main", git.ID{}, adding(blob(1, 10)))})
		s.date()
		w.outliveRetention() // The branch lasts twice as long.
		clock.set(25 * time.Hour)
		s.gc()
		s.checkBranches("main", "young")
	})
}

func TestChangeDuringACollectionIsKeptWhateverItsDate(t *testing.T) {
	inWorld(t, func(w *world) {
		s, clock := w.startMisdated(0)
		clock.set(-25 * time.Hour)
		main := s.push("main", git.ID{}, adding(blob(1, 10)))
		gone := s.push("gone", git.ID{}, adding(blob(2, 10), main))
		w.outliveRetention()
		j := s.newJob(s.repo, jobs.RequestedAttempts, nil)
		defer j.Close()
		c := must(newCollector(w.Context(), j))
		c.storeTime = time.Now() // One gateway has the right time.
		s.delete("gone", gone)
		s.date()
		if state := s.state(); c.horizon(state) >= state.Changed {
			w.Error("a deletion that has just been made is out of the window")
		}
	})
}

func TestServersClockKeepsNoGarbage(t *testing.T) {
	for _, skew := range []time.Duration{testRetain / 2, 3 * testRetain / 2, 1000 * testRetain} {
		inWorld(t, func(w *world) {
			ahead, _ := w.startMisdated(skew)
			l, s := ahead.litter(), w.start()
			if report := s.gc(); s.stores(l.garbage) || len(report.HeldBack) > 0 {
				w.Errorf("with a skew of %v, garbage stays", skew)
			}
		})
	}
}

// dueDespiteClocks returns a server on which a deleted branch and an expiring one have had their time. Other clocks date the changes and the collection.
func (w *world) dueDespiteClocks(pusherSkew, collectorSkew time.Duration) (s *server, gone git.ID) {
	pusher, _ := w.startMisdated(pusherSkew)
	pusher.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
	main := pusher.push("main", git.ID{}, adding(blob(1, 10)))
	pusher.push("old", git.ID{}, change{id: main})
	gone = pusher.push("gone", git.ID{}, adding(blob(2, 10), main))
	pusher.date()
	time.Sleep(w.retain)
	pusher.delete("gone", gone)
	pusher.date()
	time.Sleep(w.retain + 2*time.Minute)
	s, _ = w.startMisdated(collectorSkew)
	return s, gone
}

func TestServersClockPutsNothingOff(t *testing.T) {
	for _, skews := range [][2]time.Duration{{10 * time.Minute, 0}, {0, -10 * time.Minute}, {testRetain, -testRetain / 2}} {
		inWorld(t, func(w *world) {
			s, gone := w.dueDespiteClocks(skews[0], skews[1])
			young := s.push("young", git.ID{}, adding(blob(3, 10)))
			s.delete("young", young)
			held := s.gc().HeldBack
			if s.stores(gone) || !s.stores(young) || len(held) > 0 {
				w.Errorf("with skews of %v, the window is miscounted; held back: %q", skews, held)
			}
			s.checkBranches("main")
		})
	}
}

// An inherited branch has the date of its push to the parent, and the fork's own has expired with its event.
func TestStoreWhoseClockIsWrongExpiresNoInheritedBranch(t *testing.T) {
	inWorld(t, func(w *world) {
		parent, clock := w.startMisdated(0)
		parent.push("old", git.ID{}, change{id: parent.push("main", git.ID{}, adding(blob(1, 10)))})
		time.Sleep(24 * time.Hour)
		s, settings := parent.fork(child), expiring
		settings.Revision = s.state().Settings.Revision
		s.log(wal.Entry{Configure: &wal.Configure{Settings: settings}})
		s.date()
		w.outliveRetention() // The branch lasts twice as long.
		s.gc()
		s.checkBranches("main", "old")
		clock.set(25 * time.Hour)
		s.gc()
		if _, kept, _ := s.state().Refs.Get("refs/heads/old"); !kept {
			w.Error("a fork's branch has expired after half of its time")
		}
	})
}

// The later change says nothing, since its server's clock is wrong too. The deletion has its own date.
func TestDeletedRepositoryIsItsOwnWitness(t *testing.T) {
	inWorld(t, func(w *world) {
		s, clock := w.startMisdated(0)
		s.push("main", git.ID{}, adding(blob(1, 10)))
		s.log(wal.Entry{Delete: &wal.Delete{}})
		slow, _ := w.startMisdated(-25 * time.Hour)
		slow.log(wal.Entry{Create: &wal.Create{}})
		s.date()
		clock.set(25 * time.Hour)
		s.gc()
		if len(s.state().Log.Recoverable) != 1 {
			w.Error("a repository that has just been deleted is gone")
		}
	})
}

// One clock serves both, as when the bucket is a folder on the server's machine.
func (w *world) startOnOneClock() (s *server, set func(by time.Duration)) {
	store := new(wrongClock)
	s = w.startWith(func(_ *server, c *replica.Config) {
		store.Bucket, c.Bucket = c.Bucket, store
		c.Now = func() time.Time { return time.Now().Add(time.Duration(store.by.Load())) }
	})
	s.config.Bucket = store
	return s, store.set
}

func TestServerThatRunsThroughAJumpOfEveryClockEndsNoRetention(t *testing.T) {
	const day = 25 * time.Hour
	for name, c := range map[string]struct{ before, after time.Duration }{
		"jumps":    {after: day},
		"was slow": {before: -day},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s, setClock := w.startOnOneClock()
				time.Sleep(2 * w.retain)
				setClock(c.before)
				s.log(wal.Entry{Create: &wal.Create{Settings: expiring}})
				main := s.push("main", git.ID{}, adding(blob(1, 10)))
				s.push("young", git.ID{}, change{id: main})
				gone := s.push("gone", git.ID{}, adding(blob(2, 10), main))
				s.delete("gone", gone)
				s.date()
				deleted := s.fork(child)
				deleted.deleteRepository()
				deleted.date()

				setClock(c.after)
				for range 2 {
					if report := s.gc(); !s.stores(gone) || !slices.Equal(report.HeldBack, []string{heldByTicks}) {
						w.Errorf("a branch that has just been deleted is gone, or gc does not say why not: %q", report.HeldBack)
					}
					if deleted.gc().Purged {
						w.Error("a repository that has just been deleted is gone")
					}
					s.checkBranches("main", "young")
					time.Sleep(w.retain - 5*time.Minute)
				}

				time.Sleep(w.retain)
				if report := s.gc(); s.stores(gone) || len(report.HeldBack) > 0 {
					w.Errorf("something has outlived the window; held back: %q", report.HeldBack)
				}
				s.checkBranches("main")
				time.Sleep((deletedWindows - 2) * w.retain)
				if !deleted.gc().Purged {
					w.Error("a deleted repository has outlived its time")
				}
			})
		})
	}
}

func TestClockThatWasPutRightPutsNothingOffForLong(t *testing.T) {
	inWorld(t, func(w *world) {
		s, setClock := w.startOnOneClock()
		setClock(w.retain / 2)
		l := s.litter()
		if report := s.gc(); s.stores(l.garbage) || len(report.HeldBack) > 0 {
			w.Errorf("what was deleted after the clock was set has outlived the window; held back: %q", report.HeldBack)
		}
	})
}

func TestServerThatStartsAfterAJumpOfEveryClockEndsNoRetention(t *testing.T) {
	inWorld(t, func(w *world) {
		before := w.start()
		gone := before.push("gone", git.ID{}, adding(blob(2, 10), before.push("main", git.ID{}, adding(blob(1, 10)))))
		before.delete("gone", gone)
		before.date()
		s, store := w.startMisdated(25 * time.Hour)
		store.set(25 * time.Hour)
		s.gc()
		if !s.stores(gone) {
			w.Error("a branch that has just been deleted is gone")
		}
	})
}

func TestKeyLastsAnHourOfTicks(t *testing.T) {
	inWorld(t, func(w *world) {
		s, setClock := w.startOnOneClock()
		key := wal.Request{ID: wal.RequestID{1}, Key: new(wal.Key)}
		s.log(wal.Entry{Request: key, Refuse: &wal.Refuse{}})
		isKept := func() bool {
			s.log(wal.Entry{Revoke: &wal.Revoke{}})
			_, kept := s.state().Receipt(key.ID)
			return kept
		}
		setClock(25 * time.Hour)
		for _, wait := range []time.Duration{time.Minute, wal.KeyLifetime - time.Minute - time.Second} {
			time.Sleep(wait)
			if !isKept() {
				w.Error("the key is forgotten within its hour")
			}
		}
		setClock(-25 * time.Hour)
		w.outlive(time.Second)
		if isKept() {
			w.Error("the key has outlived its hour")
		}
	})
}

// discard pushes a branch and deletes it.
func (s *server) discard() git.ID {
	gone := s.push("gone", git.ID{}, adding(blob(2, 10), s.push("main", git.ID{}, adding(blob(1, 10)))))
	s.delete("gone", gone)
	return gone
}

func (s *server) checkKeptForAnotherWindow(gone git.ID) {
	s.Helper()
	if held := s.gc().HeldBack; !s.stores(gone) || !slices.Equal(held, []string{heldByTicks}) {
		s.Errorf("the branch is gone, or gc does not say why not: %q", held)
	}
	s.outliveRetention()
	if held := s.gc().HeldBack; s.stores(gone) || len(held) > 0 {
		s.Errorf("the branch has outlived the window; held back: %q", held)
	}
}

func TestTimeWithNoServerIsNotCounted(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		gone := s.discard()
		s.replicas.Close()
		time.Sleep(10 * w.retain)
		w.start().checkKeptForAnotherWindow(gone)
	})
}

func TestServerThatStopsLeavesItsDates(t *testing.T) {
	inWorld(t, func(w *world) {
		other, s := w.start(), w.start()
		time.Sleep(time.Minute + time.Second)
		gone := s.discard()
		s.replicas.Close()
		w.outlive(w.retain + time.Minute)
		if held := other.gc().HeldBack; other.stores(gone) || len(held) > 0 {
			w.Errorf("the branch has outlived the window; held back: %q", held)
		}
		if notes, _ := w.usage(testRepo.DatePrefix()); notes > 0 {
			w.Errorf("%d notes are left", notes)
		}
	})
}

func TestChangeWhoseServerDiedAgesFromTheNextCollection(t *testing.T) {
	inWorld(t, func(w *world) {
		other, s := w.start(), w.start()
		gone := s.discard()
		s.killAt(0)
		time.Sleep(10 * w.retain)
		other.checkKeptForAnotherWindow(gone)
	})
}

func TestChangeThatLandsLateAgesFromThen(t *testing.T) {
	inWorld(t, func(w *world) {
		other, s := w.start(), w.start()
		gone := s.push("gone", git.ID{}, adding(blob(2, 10), s.push("main", git.ID{}, adding(blob(1, 10)))))
		var land atomic.Pointer[func() error]
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op != buckettest.Swap {
				return apply()
			}
			land.CompareAndSwap(nil, &apply)
			return bucket.ErrUnavailable
		})
		if s.tryPush("gone", gone, git.ID{}) == nil {
			w.Fatal("the deletion was not held up")
		}
		time.Sleep(2 * w.retain)
		must(0, (*land.Load())())
		other.checkBranches("main")
		for range 2 {
			other.gc()
			w.check(gone)
			time.Sleep(w.retain - time.Minute)
		}
	})
}

func TestDateOfAnAbandonedLogAgesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		early := must(s.clock.Read(w.Context())).Tick()
		w.outliveRetention()
		gone := s.discard()
		abandoned := s.state().Fingerprint()
		abandoned.Sum++
		must(0, w.bucket.Put(w.Context(), testRepo.DateKey(wal.DateNote{Of: abandoned, Tick: early}), strings.NewReader(""), 0))
		s.gc()
		w.check(gone)
	})
}

func TestPushesThatDiscardNothingLeaveNoNotes(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start().pushMany(git.ID{}, 0, 3)
		time.Sleep(time.Hour)
		if notes, _ := w.usage(testRepo.DatePrefix()); notes > 0 {
			w.Errorf("they left %d", notes)
		}
	})
}
