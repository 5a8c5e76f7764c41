package maintain

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// revivals are the ways in which a push can come to need garbage.
var revivals = map[string]func(littered) change{
	"bare ref":   func(l littered) change { return change{id: l.garbage} },
	"parent":     func(l littered) change { return adding(blob(9, 100), l.garbage) },
	"tree entry": func(l littered) change { return naming(l.garbageFile, l.main) },
	"delta base": func(l littered) change { return adding(l.garbageFile.edited("more"), l.main) },
	"unreachable object": func(l littered) change {
		c := adding(blob(9, 100), l.main)
		c.objects = append(c.objects, naming(l.garbageFile).objects...)
		return c
	},
}

func TestPushRevivesGarbageAtEveryStep(t *testing.T) {
	longest.Test(t)
	for name, revive := range revivals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var whileCondemned, refused int
			atEveryStep(t, func(w *world, n int) bool {
				primary, other := w.start(), w.start()
				l := primary.litter()
				kept := []git.ID{l.main}
				reached := primary.pauseAt(n, isWrite, func() {
					c, open, there := revive(l), other.state().Collecting(), other.stores(l.garbage)
					switch err := other.tryPush("revived", git.ID{}, c.id, c.objects...); {
					case err == nil:
						kept = append(kept, c.id)
						if open {
							whileCondemned++
						}
					case there:
						w.Errorf("refused while its objects were stored: %v", err)
					default:
						refused++
					}
				})
				primary.gc()
				defer func() { w.check(kept...) }()
				return reached()
			})
			if whileCondemned == 0 || refused == 0 {
				t.Errorf("%d pushes landed during the collection, and %d were too late", whileCondemned, refused)
			}
		})
	}
}

// The push is verified while the garbage is live, and gets no further than its
// upload, its record or its swap until a whole collection has gone by.
func TestPushPausedForAWholeCollection(t *testing.T) {
	pushes := map[string]func(littered) change{
		"large and innocent": func(l littered) change { return adding(blob(9, litterBytes), l.main) },
		"small and innocent": func(l littered) change { return adding(blob(9, 100), l.main) },
		"large and reviving": func(l littered) change { return adding(blob(9, litterBytes), l.garbage) },
		"small and reviving": revivals["delta base"],
	}
	for name, makeChange := range pushes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(w *world, n int) bool {
				primary, paused := w.start(), w.start()
				l := primary.litter()
				c, kept := makeChange(l), []git.ID{l.main}
				reached := paused.pauseAt(n, isWrite, func() {
					primary.gc()
					primary.replicas.Close() // Or it might adopt the push, in a record of its own.
				})
				err := paused.tryPush("late", git.ID{}, c.id, c.objects...)
				if err == nil {
					kept = append(kept, c.id)
				} else if strings.HasSuffix(name, "innocent") {
					w.Errorf("the push needed nothing that was collected: %v", err)
				}
				defer w.check(kept...)
				return reached()
			})
		})
	}
}

func TestPrimaryKilledAtEveryStep(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		killed, successor := w.start(), w.start()
		l := killed.litter()
		ctx := killed.killAt(n)
		_, err := killed.GC(ctx, testRepo, Options{}, func(string) {})
		w.check(l.main)

		l.main = successor.push("main", l.main, adding(blob(9, 100), l.main))
		successor.gc()
		w.check(l.main)
		w.checkFreed()
		return err != nil
	})
}

func TestPrimaryPausedAtEveryStepWhileARivalCollects(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		paused, rival := w.start(), w.start()
		l := paused.litter()
		reached := paused.pauseAt(n, anyCall, func() {
			l.main = rival.push("main", l.main, adding(blob(9, 100), l.main))
			rival.gc()
			l.main = rival.push("main", l.main, adding(blob(10, 100), l.main))
		})
		paused.gc()
		defer w.checkFreed()
		defer func() { w.check(l.main) }()
		return reached()
	})
}

// A closing alone leaves the packs as they are, so only the generation can tell
// the primary that what it has uploaded is gone.
func TestPrimaryPausedAtEveryStepWhileARivalSweeps(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		paused, rival := w.start(), w.start()
		l := paused.litter()
		reached := paused.pauseAt(n, isWrite, rival.closeAndSweep)
		paused.gc()
		defer w.checkFreed()
		defer w.check(l.main)
		return reached()
	})
}

func (s *server) closeAndSweep() {
	s.log(wal.Entry{Condemn: &wal.Condemn{}})
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	if err := must(planSweep(s.Context(), j)).sweep(s.Context()); err != nil {
		s.Error(err)
	}
}

func TestSweepPausedAtEveryStepWhilePushesLand(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		sweeper, other := w.start(), w.start()
		l := sweeper.litter()
		reached := sweeper.pauseAt(n, anyCall, func() {
			l.main = other.push("main", l.main, adding(blob(9, litterBytes), l.main))
		})
		sweeper.closeAndSweep()
		defer func() { w.check(l.main) }()
		return reached()
	})
}

// The reader has none of the clone's blocks, and all its packs are swept.
func TestSlowCloneOutlastsACollection(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, reader := w.start(), w.start()
		expired := primary.push("old", git.ID{}, adding(blob(3, litterBytes)))
		first := primary.push("main", git.ID{}, adding(blob(1, litterBytes)))
		reader.stores(first)
		reader.with(func(_ *propose.Proposer, clone *replica.Snapshot) {
			primary.push("old", expired, adding(blob(4, litterBytes)))
			w.outliveRetention()
			second := primary.push("main", first, adding(blob(2, litterBytes)))
			primary.gc()
			if reader.stores(expired) || !reader.stores(second) {
				w.Fatal("the reader's replica has not followed the collection")
			}
			time.Sleep(time.Minute)
			for _, p := range clone.Packs {
				if _, _, err := primary.client.Get(w.Context(), p.Link.Key, bucket.Absent); !errors.Is(err, bucket.ErrNotFound) {
					w.Fatalf("want %s swept, and got %v", p.Link.Key, err)
				}
			}
			if err := read(clone.Objects(w.Context()), first); err != nil {
				w.Errorf("what was replaced within the retention window: %v", err)
			}
			if err := read(clone.Objects(w.Context()), expired); !errors.Is(err, pack.ErrCollected) {
				w.Errorf("what has outlived it gave %v, want a clear error", err)
			}
		})
	})
}

// The servers' clocks are years out, in both directions.
func TestListedRefCanBeFetchedElsewhereForTheWholeWindow(t *testing.T) {
	inWorld(t, func(w *world) {
		skewed := func(by time.Duration) *server {
			return w.startWith(func(_ *server, c *replica.Config) {
				c.Now = func() time.Time { return time.Now().Add(by) }
			})
		}
		behind, ahead := skewed(-20000*time.Hour), skewed(20000*time.Hour)
		listed := behind.push("main", git.ID{}, adding(blob(1, 100)))
		w.outliveRetention()
		time.Sleep(900 * time.Millisecond) // The bucket rounds its times down.
		behind.push("main", listed, adding(blob(2, 100)))
		for _, wait := range []time.Duration{0, w.retain - 500*time.Millisecond} {
			time.Sleep(wait)
			ahead.gc()
			w.check(listed)
		}
		time.Sleep(3 * time.Second)
		ahead.gc()
		if ahead.stores(listed) {
			w.Error("the old commit has outlived the window")
		}
	})
}

// Every file that the reader has been told of is replaced and swept, just
// before one of its reads.
func (s *server) replaceEverything(l *littered) {
	l.main = s.push("main", l.main, adding(blob(9, 100), l.main))
	s.gc()
}

// halfMaintained leaves a checkpoint, history, records and expired garbage.
func (s *server) halfMaintained() littered {
	s.push("first", git.ID{}, adding(blob(7, 100)))
	s.gc()
	l := s.litter()
	l.main = s.push("main", l.main, adding(blob(8, 100), l.main))
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	if err := (routine{j}).round(s.Context()); err != nil {
		s.Fatal(err)
	}
	l.main = s.push("main", l.main, adding(blob(10, 100), l.main))
	return l
}

func TestColdRebuildRacesACollectionAtEveryRead(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		primary, cold := w.start(), w.start()
		l := primary.halfMaintained()
		reached := cold.pauseAt(n, anyCall, func() { primary.replaceEverything(&l) })
		cold.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			head, _, _ := snap.Refs.Get("refs/heads/main")
			if err := read(snap.Objects(w.Context()), head.ID); err != nil {
				w.Error(err)
			}
		})
		return reached()
	})
}

func TestWarmReplicaDownloadsWhileACollectionSweeps(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		primary, follower := w.start(), w.start()
		l := primary.halfMaintained()
		follower.stores(l.main)
		l.main = primary.push("main", l.main, adding(blob(11, litterBytes), l.main))
		pushed := l.main
		reached := follower.pauseAt(n, anyCall, func() { primary.replaceEverything(&l) })
		follower.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if err := read(snap.Objects(w.Context()), pushed); err != nil {
				w.Error(err)
			}
		})
		return reached()
	})
}

func TestOlderPositionIsReadWhileACollectionRuns(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		primary, exporter := w.start(), w.start()
		l := primary.halfMaintained()
		want := primary.push("topic", git.ID{}, adding(blob(11, litterBytes), l.main))
		at := primary.state().Position
		primary.push("topic", want, adding(blob(12, 100), l.main))
		reached := exporter.pauseAt(n, anyCall, func() { primary.replaceEverything(&l) })
		exporter.with(func(c *propose.Proposer, snap *replica.Snapshot) {
			got := must(history.Undo(w.Context(), snap.State, c.ReadFile, at))["refs/heads/topic"]
			if err := read(snap.Objects(w.Context()), got); got != want || err != nil {
				w.Errorf("topic was %v, not %v: %v", got, want, err)
			}
		})
		return reached()
	})
}

func TestImportOutlastsSeveralCollections(t *testing.T) {
	inWorld(t, func(w *world) {
		primary, importer := w.start(), w.start()
		l := primary.litter()
		c := adding(blob(9, litterBytes))
		received := must(ingest.Receive(w.Context(), bytes.NewReader(packOf(c.objects)), ingest.Options{Hash: hashtest.Hash, Live: pack.NewSet(nil)}))
		defer received.Close()
		upload := func() *wal.Pack {
			key := testRepo.NewKey(importer.state().Generation, wal.KindPack)
			importer.log(wal.Entry{Intend: &wal.Intend{Key: key}})
			return &wal.Pack{Link: must(bucket.Write(w.Context(), w.bucket, key, received.Bytes()))}
		}
		finish := func(p *wal.Pack) wal.Code {
			return importer.log(wal.Entry{Push: &wal.Push{Pack: p, Updates: []wal.Update{{Name: "refs/heads/imported", New: c.id}}}})
		}

		abandoned := upload()
		time.Sleep(abandonedAfter + time.Minute)
		primary.gc()
		w.checkFreed()
		if code := finish(abandoned); code != wal.Stale {
			w.Fatalf("an upload that was swept is %v", code)
		}

		slow := upload()
		for range 3 {
			w.outliveRetention()
			primary.gc()
		}
		if code := finish(slow); code != wal.Accepted {
			w.Fatalf("the import is %v", code)
		}
		w.check(l.main, c.id)
	})
}

func TestEachOfSeveralCollectionsFreesTheSpaceUnderPushes(t *testing.T) {
	inWorld(t, func(w *world) {
		// The pusher's replica outlasts this, so its first read after the lull has
		// nothing new to download, and must still learn how old the index is.
		w.retain = time.Minute
		pusher := w.start()
		l := pusher.litter()
		var collectors, pushing sync.WaitGroup
		var stop atomic.Bool
		pushing.Go(func() {
			for i := 0; !stop.Load(); i++ {
				l.main = pusher.push("main", l.main, adding(blob(100+i, 10), l.main))
				time.Sleep(200 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		for range 3 {
			s := w.start()
			s.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
				time.Sleep(rand.N(30 * time.Millisecond))
				return apply()
			})
			collectors.Go(func() {
				s.gc()
				if s.stores(l.garbage) || w.holdsBytes(l.garbageFile.body[1000:1032]) {
					w.Error("a collection returned and left the garbage")
				}
			})
		}
		collectors.Wait()
		stop.Store(true)
		pushing.Wait()
		w.check(l.main)
	})
}

// holdsBytes finds a piece of a blob that does not compress.
func (w *world) holdsBytes(piece []byte) bool {
	for _, o := range must(w.bucket.List(w.Context(), wal.DataPrefix, "", 1<<30)) {
		if data, _, _ := w.bucket.Get(w.Context(), o.Key, bucket.Absent); bytes.Contains(data, piece) {
			return true
		}
	}
	return false
}

// The rescue keeps garbage on which a later pack rests. The next collection must look at it again.
func TestCollectionDoesNotVouchForWhatItRescued(t *testing.T) {
	t.Parallel()
	atEveryStep(t, func(w *world, n int) bool {
		primary, other := w.start(), w.start()
		l := primary.litter()
		kept := []git.ID{l.main}
		reached := primary.pauseAt(n, isWrite, func() {
			if c := revivals["delta base"](l); other.tryPush("revived", git.ID{}, c.id, c.objects...) == nil {
				kept = append(kept, c.id)
			}
		})
		primary.gc()
		pushed := reached()
		other.gc()
		if other.stores(l.garbageFile.id()) {
			w.Error("two collections left the garbage on which a push rested; want none")
		}
		w.check(kept...)
		return pushed
	})
}
