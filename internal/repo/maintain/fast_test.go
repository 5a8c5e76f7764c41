package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// fastPace is enough entries a second for a round in each.
const fastPace = urgentEntries

// pushFor logs so many entries in each of some seconds, two of which are pushes.
func (s *server) pushFor(tip git.ID, seed, seconds, perSecond int) git.ID {
	for i := range seconds {
		tip = s.pushMany(tip, seed+10*i, 2)
		var others sync.WaitGroup
		for range perSecond {
			others.Go(func() { s.log(wal.Entry{Revoke: &wal.Revoke{}}) })
		}
		others.Wait()
		time.Sleep(time.Second)
	}
	synctest.Wait()
	return tip
}

func TestRepacksOnlyCopyWhileTheLogIsFast(t *testing.T) {
	t.Parallel()
	for perSecond, copies := range map[int]bool{fastEntries / 2: false, 2 * fastEntries: true} {
		inWorld(t, func(w *world) {
			s := w.startTending()
			tip := s.pushFor(git.ID{}, 0, 3*urgentEntries/perSecond, perSecond)
			isCopy := func(p *wal.Pack) bool { return p.Verbatim }
			if got := slices.ContainsFunc(s.state().Packs, isCopy); got != copies {
				w.Errorf("at %d entries a second, want copies: %t", perSecond, copies)
			}
			time.Sleep(time.Minute)
			if slices.ContainsFunc(s.state().Packs, isCopy) || s.busy() {
				w.Error("a quiet repository still has a pack that was only copied, or work under way")
			}
			w.check(tip)
		})
	}
}

func TestFastLogIsCollectedOnTime(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.pushMany(git.ID{}, 10, 1)
		garbage := s.push("old", git.ID{}, adding(blob(1, litterBytes)))
		s.delete("old", garbage)
		w.outliveRetention()
		s.log(wal.Entry{Revoke: &wal.Revoke{}})
		s.runRound()
		time.Sleep(time.Minute) // The next entry then gives those a time.
		s.log(wal.Entry{Revoke: &wal.Revoke{}})
		s.tend(order{Fast: true}) // It logs their dates.
		w.outlive(2 * maxClosingGap)
		for range 2 { // The second entry gives a time to the first.
			s.start().log(wal.Entry{Revoke: &wal.Revoke{}})
		}
		s.tend(order{Fast: true})
		if s.stores(garbage) {
			t.Error("the garbage has stayed")
		}
	})
}

// Such packs are too large for a record, so the index does not show them, but replicas keep them in memory.
func TestPrimaryFoldsBeforeItMustRefusePushes(t *testing.T) {
	t.Parallel()
	const memoryBytes, pushBytes, pushesPerSecond = 128 << 20, 160 << 10, 32
	inWorld(t, func(w *world) {
		s := w.startWith(func(s *server, c *replica.Config) {
			c.MemoryBytes = memoryBytes
			s.tends = true
		})
		for i := range 10 * pushesPerSecond {
			s.push(fmt.Sprint("agent/", i), git.ID{}, adding(blob(i, pushBytes)))
			time.Sleep(time.Second / pushesPerSecond)
		}
	})
}

func TestFastFoldPutsBulkBeforeWhatAPreviewReads(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		const pushes, bulkBytes = 4, 12_000
		s := w.start()
		tip := s.push("main", git.ID{}, adding(blob(0, bulkBytes)))
		for i := 1; i < pushes; i++ {
			s.push(fmt.Sprint("agent/", i), git.ID{}, adding(blob(i, bulkBytes)))
		}
		s.runJob(func(ctx context.Context, j *job) error {
			j.fast = true
			return j.Step(ctx, jobs.TaskFold, merger{j}.fold)
		})
		s.runJob(func(ctx context.Context, j *job) error {
			return j.Step(ctx, jobs.TaskVerify, func(ctx context.Context, snap *replica.Snapshot) error {
				if first := must(must(snap.Objects(ctx).Complete()).Get(tip)); first.Offset < pushes*bulkBytes {
					w.Errorf("the first commit is at byte %d, want it after all the large files", first.Offset)
				}
				return nil
			})
		})
		w.check(tip)
	})
}

// Each live file is a delta on a dead one.
func TestCollectionOfAFastLogCopiesButKeepsNoDeadBase(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s, secret := w.start(), blob(1, 10<<10)
		old := s.push("old", git.ID{}, holding([]object{secret, blob(2, litterBytes)}))
		first := secret.shortened(10)
		tip := s.push("main", git.ID{}, holding([]object{first, first.shortened(10)}))
		s.runJob(func(ctx context.Context, j *job) error {
			j.fast = true
			return routine{j}.round(ctx)
		})
		s.delete("old", old)
		w.outliveRetention()
		s.runJob(func(ctx context.Context, j *job) error {
			c, err := newCollector(ctx, j)
			return errors.Join(err, j.Step(ctx, jobs.TaskCollect, c.collectYoung), j.Step(ctx, jobs.TaskRescue, c.drop))
		})
		if packs := s.state().Packs; s.stores(secret.id()) || len(packs) != 1 || !packs[0].Verbatim || packs[0].Link.Size > 12<<10 {
			w.Errorf("want one small copy, without the dead base; got %v", sizes(packs))
		}
		s.gc()
		if s.state().Packs[0].Verbatim {
			w.Error("gc has not searched the copy")
		}
		w.check(tip)
	})
}

func TestRoutineCollectionTakesOnlyWhatHasExpired(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.litter()
		s.delete("topic", s.push("topic", git.ID{}, adding(blob(8, litterBytes))))
		s.runRound()
		s.runJob(func(ctx context.Context, j *job) error { _, err := newCollector(ctx, j); return err })
		w.outliveRetention()
		l.main = s.pushMany(l.main, 10, 1)
		s.runRound()
		late := s.push("late", git.ID{}, naming(blob(3, 100), l.main))
		s.runRound()
		young := wal.PackNames(s.state().Packs[1:])
		s.tryCollect()
		if left := wal.PackNames(s.state().Packs[1:]); len(young) != 2 || !slices.Equal(left, young) || s.stores(l.garbage) {
			w.Errorf("want the garbage gone, and the last two of three packs left alone; of %v there are %v", young, left)
		}
		w.check(l.main, late)
	})
}

func TestLogIsFastByItsBytesTooAndThroughADip(t *testing.T) {
	for name, c := range map[string]struct {
		round         backlog
		took          time.Duration
		wasFast, want bool
	}{
		"pushes of 64 KiB":       {backlog{entries: 512, bytes: urgentBytes}, time.Second, false, true},
		"the same, slowly":       {backlog{entries: 512, bytes: urgentBytes}, roundGap - time.Second, true, false},
		"a dip":                  {backlog{entries: 300}, urgentGap, true, true},
		"a hurried, small round": {backlog{entries: 300}, urgentGap, false, false},
	} {
		if c.round.isFast(c.took, c.wasFast) != c.want {
			t.Errorf("%s: want fast: %t", name, c.want)
		}
	}
}
