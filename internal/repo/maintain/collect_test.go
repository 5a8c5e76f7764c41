package maintain

import (
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

func TestRoutineCollectionSeldomLooksFarBack(t *testing.T) {
	const tries = 10_000
	s := new(wal.State)
	for range 4 {
		s.Packs = append(s.Packs, &wal.Pack{Repacked: true, Link: bucket.Link{Size: minSurveyBytes}})
	}
	far := 0
	for range tries {
		if surveyStart(s.Mergeable(), s.Expired) == 0 {
			far++
		}
	}
	if far == 0 || far > tries/4 {
		t.Errorf("%d of %d collections look at the oldest pack; want a few", far, tries)
	}
}

func TestRoutineCollectionMarksNothingUntilMuchHasExpired(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		marks := func() (marked bool) {
			j := s.newJob(testRepo, 1, func(line string) { marked = marked || strings.HasPrefix(line, "Marking") })
			defer j.Close()
			must(0, j.Step(w.Context(), jobs.TaskCollect, must(newCollector(w.Context(), j)).collectYoung))
			return marked
		}
		tip := s.pushMany(git.ID{}, 0, 2)
		w.outliveRetention()
		s.pushMany(tip, 2, 20)
		s.fold()
		if marks() {
			w.Error("it marked for two expired pushes among twenty")
		}
		w.outliveRetention()
		if !marks() {
			w.Error("it did not mark when all had expired")
		}
	})
}
