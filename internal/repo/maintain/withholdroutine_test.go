package maintain

import (
	"context"
	"errors"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// The sweep passes over a repository that is busy, as a mirror is.
func TestRoutineCollectionWithholdsWhatAMirrorHasDropped(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		_, pointer := s.dropLFS()
		secret := adding(blob(2, 100_000))
		s.push("leak", git.ID{}, secret)
		s.dropByMirror("refs/heads/leak", secret.id)
		s.runRound()
		for range 2 { // The first finds when the drops were made.
			s.date()
			w.outliveRetention()
			s.date()
			s.runJob(func(ctx context.Context, j *job) error {
				_, err := routine{job: j}.collectIfDue(ctx)
				return err
			})
		}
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
