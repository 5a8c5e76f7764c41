package maintain

import (
	"context"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// Each pack has a version of one file, as a delta on the version in the pack before. Every third version is garbage, so only the first that stays has to be whole.
func TestPacksThatAreStagedSideBySideKeepTheirDeltasOnEachOther(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		s := w.start()
		s.stagedPackBytes = 1
		var versions, tips []git.ID
		file := blob(1, 4<<10)
		for i := range 9 {
			tip := s.push(fmt.Sprint("branch", i), git.ID{}, adding(file))
			versions = append(versions, file.id())
			file = file.edited(fmt.Sprint(i))
			if i%3 == 0 {
				s.delete(fmt.Sprint("branch", i), tip)
			} else {
				tips = append(tips, tip)
			}
			s.runJob(func(ctx context.Context, j *job) error {
				j.fast = true
				return j.Step(ctx, jobs.TaskFold, merger{j}.fold)
			})
		}
		w.outliveRetention()
		s.runJob(func(ctx context.Context, j *job) error {
			defer j.unreserve()
			_, err := must(newCollector(ctx, j)).collectOnce(ctx)
			return err
		})
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if len(snap.Packs) != len(tips) {
				t.Errorf("there are %d packs, want one for each of %d branches", len(snap.Packs), len(tips))
			}
			for i, id := range versions {
				o, stored, err := snap.Objects(w.Context()).First(id)
				if err != nil || stored != (i%3 > 0) || (o.Depth > 0) != (stored && i > 1) {
					t.Errorf("version %d is stored: %t, at depth %d; %v", i, stored, o.Depth, err)
				}
			}
		})
		w.check(tips...)
	})
}
