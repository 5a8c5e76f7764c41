package maintain

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

func (s *server) collectRoutinely() {
	s.runRound()
	for range 2 { // The first finds when the drops were made.
		s.date()
		s.outliveRetention()
		s.date()
		s.runJob(func(ctx context.Context, j *job) error {
			_, err := routine{job: j}.collectIfDue(ctx)
			return err
		})
	}
}

// The sweep passes over a repository that is busy, as a mirror is.
func TestRoutineCollectionWithholdsWhatAMirrorHasDropped(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		_, pointer := s.dropLFS()
		secret := adding(blob(2, 100_000))
		s.push("leak", git.ID{}, secret)
		s.dropByMirror("refs/heads/leak", secret.id)
		s.collectRoutinely()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if snap.Withheld == nil {
				w.Fatal("nothing is withheld")
			}
			must(0, snap.WithheldFile().Open(s.Context()))
			for _, id := range []git.ID{secret.id, pointer.id} {
				_, isServed, _ := snap.Objects(s.Context()).Find(id)
				if _, isKept, err := snap.WithheldFile().Find(id); isServed || !isKept {
					w.Errorf("%s is served: %t, and kept: %t, %v", id, isServed, isKept, err)
				}
			}
		})
		if s.showsLogo() {
			w.Error("the LFS object is still shown")
		}
	})
}

func TestSweepWithholdsInAForkThatHasOnlyGrown(t *testing.T) {
	for pushes := range 2 {
		inWorld(t, func(w *world) {
			s := w.start()
			main, _ := s.dropLFS()
			fork := s.fork(child)
			fork.pushMany(main, 1, pushes)
			for range 2 {
				w.outliveRetention()
				s.sweepAll()
			}
			if s.showsLogo() || fork.showsLogo() {
				w.Errorf("after %d pushes the parent shows the object: %t, and the fork: %t", pushes, s.showsLogo(), fork.showsLogo())
			}
		})
	}
}

func TestSweepWithholdsWhatAnEarlierOneCouldNot(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.dropLFS()
		s.gc()
		secret := adding(blob(2, 100_000))
		s.push("leak", git.ID{}, secret)
		s.gc() // The sweep then has no other pack to write.
		s.dropByMirror("refs/heads/leak", secret.id)
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isWrite(call) && strings.HasSuffix(call.Key, ".pack") {
				return errors.New("over its quota")
			}
			return apply()
		})
		for range 3 {
			s.sweepAll()
			w.outliveRetention()
		}
		s.client.Intercept(nil)
		s.sweepAll()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if _, isServed, err := snap.Objects(s.Context()).Find(secret.id); isServed || err != nil {
				w.Errorf("it is still served: %t, %v", isServed, err)
			}
		})
	})
}

// Each quiet closes its generation, so that is never open for long.
func TestRepositoryThatOftenFallsQuietIsCollected(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("main", git.ID{}, adding(blob(9, 10)))
		garbage := adding(blob(1, 2*duePackBytes))
		s.push("gone", git.ID{}, garbage)
		s.runRound()
		s.log(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/heads/gone", Old: garbage.id}}}})
		s.date()
		for i := 0; i < 4 && s.state().Expired == 0; i++ {
			w.outlive(w.retain + maxClosingGap)
			s.push(fmt.Sprint("b", i), git.ID{}, adding(blob(2+i, duePackBytes)))
			s.runRound()
			s.date()
			s.runJob(func(ctx context.Context, j *job) error {
				_, err := routine{job: j}.closeIfChanged(ctx)
				return err
			})
		}
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if _, isServed, err := snap.Objects(s.Context()).Find(garbage.id); isServed || err != nil || snap.Expired == 0 {
				w.Errorf("the garbage is served: %t, and the log has expired up to %d, %v", isServed, snap.Expired, err)
			}
		})
	})
}

func TestSweepWithholdsInAForkThatWasCollectedBeforeTheRaise(t *testing.T) {
	inWorldAt(t, wal.Format9, func(w *world) {
		s := w.start()
		s.dropLFS()
		fork := s.fork(child)
		for range 3 {
			fork.gc()
			w.outliveRetention()
		}
		must(0, w.level.Raise(w.Context(), wal.Format10))
		s.sweepAll()
		if fork.showsLogo() {
			w.Error("the fork still shows the object")
		}
	})
}

func TestRoutineCollectionWithholdsASmallValueAmongLiveOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100_000)))
		secret := adding(blob(2, 10))
		s.push("leak", git.ID{}, secret)
		s.dropByMirror("refs/heads/leak", secret.id)
		s.collectRoutinely()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if err := read(snap.OrWithheld(w.Context(), snap.Objects(w.Context())), secret.id); err != nil || s.stores(secret.id) {
				w.Errorf("an administrator's read gives %v, and readers have it: %t", err, s.stores(secret.id))
			}
		})
		w.check(main)
	})
}

func TestSweepWithholdsInAForkWhoseBorrowedPackIsMostlyLive(t *testing.T) {
	var isShown bool
	inWorld(t, func(w *world) {
		s := w.start()
		s.push("large", git.ID{}, adding(blob(3, 100_000)))
		s.dropLFS()
		s.runRound()
		fork := s.fork(child)
		for range 2 {
			w.outliveRetention()
			s.sweepAll()
		}
		isShown = fork.showsLogo()
		fork.gc()
		if fork.showsLogo() {
			w.Error("the fork shows the object even after gc")
		}
	})
	knownbug.ShowsIf(t, "fork-of-a-large-mirror-never-withholds", isShown, "the sweep leaves the object shown")
}
