package maintain

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// upkeepsKinds returns every kind of file, but for those that have a reason here.
func upkeepsKinds(t *testing.T) (kinds []wal.Kind) {
	others := map[wal.Kind]string{
		wal.KindRecord: "the committer stores it again", wal.KindPage: "the committer stores it again",
		wal.KindRollup: "nothing rests on it", wal.KindSnapshot: "nothing rests on it", wal.KindPaths: "nothing rests on it",
		wal.KindGraph: "it is no longer written", wal.KindTrunk: "it is no longer written",
	}
	for _, m := range regexp.MustCompile(`\sKind = "(\w+)"`).FindAllSubmatch(must(os.ReadFile("../../log/wal/key.go")), -1) {
		if kind := wal.Kind(m[1]); others[kind] == "" {
			kinds = append(kinds, kind)
		}
	}
	if !slices.Contains(kinds, wal.KindPack) {
		t.Fatalf("the kinds of file are read as %v", kinds)
	}
	return kinds
}

// pushForEveryKind leaves a repository whose upkeep writes each kind of file.
func (w *world) pushForEveryKind() (tips []git.ID) {
	s := w.start()
	defer s.shutDown()
	first := s.push("main", git.ID{}, adding(blob(1, 100)))
	second := s.push("other", git.ID{}, adding(blob(2, 2*wal.MaxInlinePackBytes), first))
	key := s.state().NewLFSKey(oidOf("logo"))
	must(bucket.Write(s.Context(), s.bucket, key.String(), []byte("logo")))
	s.log(wal.Entry{AddLFS: &wal.AddLFS{Key: key, Folder: s.state().LFSFolder()}})
	s.log(wal.Entry{Request: wal.Request{ID: wal.RequestID{1}, Key: new(wal.Key)}, Refuse: &wal.Refuse{Answer: []byte("no")}})
	s.log(wal.Entry{Configure: &wal.Configure{Settings: wal.Settings{
		Revision: s.state().Settings.Revision, Protections: []wal.Protection{{Pattern: "refs/heads/" + strings.Repeat("x", 4<<10)}},
	}}})
	return []git.ID{first, second}
}

// A dropper removes the nth file of a kind that a server writes.
type dropper struct {
	kind wal.Kind
	nth  int
	// late waits until the next swap is about to land. Otherwise the file goes as it is confirmed.
	late bool
	// dies ends the server as that swap lands.
	dies bool

	mu            sync.Mutex
	written       int
	key           string
	swapped, dead bool
}

func (d *dropper) intercept(s *server, kill func()) {
	s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.dead {
			return errors.New("killed")
		}
		err := apply()
		if call.Op == buckettest.Put && wal.KindOf(call.Key) == d.kind {
			d.written++
			if d.written == d.nth {
				d.key = call.Key
			}
			if d.written == d.nth && !d.late {
				must(0, s.bucket.Delete(ctx, d.key))
			}
		} else if call.Op == buckettest.Swap && call.Key == s.repo.IndexKey() && d.key != "" && !d.swapped {
			d.swapped = true
			must(0, s.bucket.Delete(ctx, d.key))
			d.dead = d.dies
			if d.dead {
				kill()
			}
		}
		return err
	})
}

func TestUpkeepLosesNothingThoughTheStoreDropsOneOfItsFiles(t *testing.T) {
	t.Parallel()
	for _, kind := range upkeepsKinds(t) {
		for _, way := range []struct{ late, dies bool }{{}, {dies: true}, {late: true}} {
			t.Run(fmt.Sprintf("%s/%+v", kind, way), func(t *testing.T) {
				t.Parallel()
				for nth, dropped := 1, true; dropped; nth++ {
					inWorld(t, func(w *world) {
						dropped = w.keepUpWith(&dropper{kind: kind, nth: nth, late: way.late, dies: way.dies})
						if !dropped && nth == 1 {
							w.Error("no such file was written: have pushForEveryKind lead to one, or give upkeepsKinds a reason")
						}
					})
				}
			})
		}
	}
}

func TestUpkeepLosesNothingThoughItsFileIsDroppedAtTheSwapAndItsWriterDies(t *testing.T) {
	t.Parallel()
	for _, kind := range upkeepsKinds(t) {
		for _, swept := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/swept=%t", kind, swept), func(t *testing.T) {
				t.Parallel()
				for nth, dropped := 1, true; dropped; nth++ {
					inWorld(t, func(w *world) {
						dropped = w.repairAfter(&dropper{kind: kind, nth: nth, late: true, dies: true}, swept)
						if !dropped && nth == 1 {
							w.Error("no such file was written")
						}
					})
				}
			})
		}
	}
}

// repairAfter begins, if swept, with a checkpoint whose manifest is in the index alone, and whose records are gone.
func (w *world) repairAfter(d *dropper, swept bool) (dropped bool) {
	var tips []git.ID
	if swept {
		s := w.start()
		file := blob(7, 5000)
		tip := s.push("old", git.ID{}, adding(file))
		s.gc()
		tips = append(tips, s.push("old", tip, adding(file.edited("more"), tip)))
		s.shutDown()
	}
	tips = append(tips, w.pushForEveryKind()...)
	if err := w.collectWith(d); d.key == "" {
		return false
	} else if !d.dead {
		w.Fatalf("the writer outlived %s, and gives %v", d.key, err)
	}
	s := w.start()
	if err := s.repairWithNoCopy(); swept && d.kind == wal.KindMemory {
		// It alone had the earlier manifest. It holds no refs, so a rescue has them all.
		if rescued, _ := w.rescued(); err == nil || len(rescued) != len(tips) {
			w.Errorf("without %s, the repair gives %v, and a rescue has %v", d.key, err, rescued)
		}
		return true
	} else if err != nil {
		w.Fatalf("without %s, the repair gives %v", d.key, err)
	}
	w.check(tips...)
	s.gc()
	w.check(tips...)
	if !s.showsLogo() {
		w.Errorf("without %s, the LFS object is lost", d.key)
	}
	return true
}

// collectWith has a new server flush the catalog and collect.
func (w *world) collectWith(d *dropper) error {
	s := w.startWith(func(_ *server, c *replica.Config) {
		c.Bucket = fence.New(fence.Config{Bucket: c.Bucket, Store: w.bucket})
	})
	ctx, kill := context.WithCancel(w.Context())
	defer kill()
	d.intercept(s, kill)
	j := s.newJob(testRepo, jobs.RequestedAttempts, nil)
	err := j.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		e, err := catalog.Flush(ctx, j.Bucket, wal.NewestFormat, snap.State)
		if err != nil {
			return err
		}
		return j.Propose(ctx, snap.State, e)
	})
	if err == nil {
		err = gc(ctx, j)
	}
	j.Close()
	s.shutDown()
	return err
}

func (w *world) keepUpWith(d *dropper) (dropped bool) {
	tips := w.pushForEveryKind()
	err := w.collectWith(d)
	if d.key == "" {
		return false
	}
	if isHeld := w.isHeld(); isHeld != d.late || (!d.dies && (err != nil) != isHeld) {
		w.Errorf("without %s, upkeep gives %v, and the repository is held: %v", d.key, err, isHeld)
	} else if isHeld {
		data, info, _ := w.bucket.Get(w.Context(), testRepo.IndexKey(), bucket.Absent)
		hold, _ := wal.DecodeHeldIndex(data)
		must(w.bucket.Swap(w.Context(), testRepo.IndexKey(), info.Version, hold.Index))
	}
	w.check(tips...)
	next := w.start()
	next.gc()
	w.check(tips...)
	if !next.showsLogo() {
		w.Errorf("without %s, the LFS object is lost", d.key)
	}
	return true
}

func TestSweepKeepsWhatALostFileHasReplaced(t *testing.T) {
	t.Parallel()
	for _, kind := range []wal.Kind{wal.KindPack, wal.KindTable, wal.KindHistory} {
		inWorld(t, func(w *world) {
			w.pushForEveryKind()
			s := w.start()
			j := s.newJob(testRepo, 1, nil)
			defer j.Close()
			plan := must(planGC(w.Context(), j))
			keys := s.linkedKeys()
			lost := keys[slices.IndexFunc(keys, func(key string) bool { return wal.KindOf(key) == kind })]
			data, _, _ := w.bucket.Get(w.Context(), lost, bucket.Absent)
			must(0, w.bucket.Delete(w.Context(), lost))
			if err := plan.sweep(w.Context()); !loss.Is(err) || j.report.DeletedKeys > 0 {
				w.Errorf("without %s, the sweep deletes %d files, and gives %v", lost, j.report.DeletedKeys, err)
			}
			must(bucket.Write(w.Context(), w.bucket, lost, data))
			if report := s.gc(); report.DeletedKeys == 0 {
				w.Errorf("once %s is back, the sweep deletes nothing", lost)
			}
		})
	}
}
