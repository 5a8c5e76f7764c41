package maintain

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	forks "kedge.dev/kedge/internal/repo/fork"
)

// forkPausedAtSnapshot runs meanwhile once, when the fork has chosen its files and has yet to pin them.
func (s *server) forkPausedAtSnapshot(ctx context.Context, name wal.Repo, meanwhile func()) error {
	s.with(func(c *propose.Proposer, snap *replica.Snapshot) {
		must(c.AwaitBase(s.Context(), snap.Head.Index.Checkpoint.Position)).Release()
	})
	parent, fork := accesstest.Admin(s.config.Replicas, s.repo, ""), accesstest.Admin(s.config.Replicas, name, "")
	defer parent.Close()
	defer fork.Close()
	var once sync.Once
	_, err := s.Forks.Fork(ctx, parent, fork, forks.Options{CheckRefs: func(*refs.Map) error {
		once.Do(meanwhile)
		return nil
	}})
	return err
}

// sweepAway is closeAndSweep in no time. It fails unless a file is swept.
func (s *server) sweepAway(key string) {
	s.hasty.Add(1)
	defer s.hasty.Add(-1)
	s.closeAndSweep()
	if left, _ := s.usage(key); left > 0 {
		s.Errorf("%s was not swept", key)
	}
}

// Two forks have chosen files that are then swept. One writes a pin on them, and ends before its check. The other finds that pin.
func TestForkJoinsNoPinThatWasNeverChecked(t *testing.T) {
	inWorld(t, func(w *world) {
		s, rival := w.start(), w.start()
		main := rival.pushMany(git.ID{}, 0, 3)
		record := rival.state().Packs[0].Link.Key
		doomed, kill := context.WithCancel(w.Context())
		defer kill()
		must(0, s.forkPausedAtSnapshot(w.Context(), child, func() {
			defer s.client.Intercept(nil)
			s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if strings.HasPrefix(call.Key, testRepo.PinPrefix()) && isWrite(call) {
					kill()
					return errors.Join(apply(), context.Canceled)
				}
				return apply()
			})
			_ = s.forkPausedAtSnapshot(doomed, grandchild, func() {
				rival.round()
				rival.sweepAway(record)
			})
			if pins, _ := w.usage(testRepo.PinPrefix()); pins != 1 {
				t.Errorf("there are %d pins; want the unchecked one", pins)
			}
		}))
		w.checkFork(child, main)
	})
}

// The inner fork's files are all still in use, but its generation has closed. A pin on that would vouch for the outer fork's records.
func TestForkPinsNoGenerationThatHasClosed(t *testing.T) {
	inWorld(t, func(w *world) {
		s, rival := w.start(), w.start()
		main := rival.pushMany(git.ID{}, 0, 1)
		s.fork(nthFork(0))
		main = rival.pushMany(main, 1, 1)
		record := rival.state().Packs[1].Link.Key
		for range 4 { // The record is settled, so no fork's entry needs it.
			rival.log(wal.Entry{Revoke: &wal.Revoke{}})
			time.Sleep(time.Second)
		}
		must(0, s.forkPausedAtSnapshot(w.Context(), child, func() {
			rival.round()
			must(0, s.forkPausedAtSnapshot(w.Context(), grandchild, func() { rival.sweepAway(record) }))
		}))
		w.checkFork(child, main)
		w.checkFork(grandchild, main)
	})
}

// A listing is no snapshot. This one passes the place of the second pin before that is made, and that of the first once it is gone.
func TestSweepThatListsNoPinStillNoticesFilesThatCameBack(t *testing.T) {
	inWorld(t, func(w *world) {
		owner, sweeper := w.start(), w.start()
		main := owner.pushMany(git.ID{}, 0, 1)
		fork := owner.fork(child)
		owner.destroy()
		var listed atomic.Bool
		sweeper.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key != testRepo.PinPrefix() || listed.Swap(true) {
				return apply()
			}
			w.hasty.Add(1)
			main = fork.fork(testRepo).pushMany(main, 1, 1)
			owner.fork(grandchild)
			fork.pushMany(fork.tipOf("main"), 2, 1)
			fork.round()
			owner.runJob(func(ctx context.Context, j *job) error {
				return errors.Join(j.Confirmed(ctx, merger{j}.fold), j.Forks.Release(ctx, j.Job, false))
			})
			return nil
		})
		j := sweeper.newJob(testRepo, 2, nil)
		defer j.Close()
		must(0, must(planSweep(w.Context(), j)).sweep(w.Context()))
		w.checkFork(grandchild, main)
	})
}
