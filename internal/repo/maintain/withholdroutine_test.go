package maintain

import (
	"context"
	"testing"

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
