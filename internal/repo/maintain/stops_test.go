package maintain

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

func TestSweepDeletesOnlyLapsedStops(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		lapsed, fresh := testRepo.StopKey("early"), testRepo.StopKey("late")
		must(bucket.Write(w.Context(), w.bucket, lapsed, nil))
		time.Sleep(2 * wal.StopLife)
		s.litter()
		must(bucket.Write(w.Context(), w.bucket, fresh, nil))
		s.gc()
		for key, want := range map[string]int{lapsed: 0, fresh: 1} {
			if keys, _ := w.usage(key); keys != want {
				w.Errorf("%s: %d keys are left, want %d", key, keys, want)
			}
		}
	})
}

// Any writer can leave stops under a name that has once been deleted, and they bring no entry that would make a collection due.
func TestSweepAllDeletesLapsedStopsWhereItCollectsNothing(t *testing.T) {
	for name, story := range map[string]func(*server){
		"purged":       (*server).destroy,
		"in use again": func(s *server) { s.reuseName(); s.outliveAndCollect() },
	} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.litter()
			story(s)
			for range 3 {
				w.outliveRetention()
				s.sweepAll()
			}
			lapsed, fresh, foreign := testRepo.StopKey("early"), testRepo.StopKey("late"), testRepo.StopKey("other")+".txt"
			must(bucket.Write(w.Context(), w.bucket, lapsed, nil))
			must(bucket.Write(w.Context(), w.bucket, foreign, nil))
			time.Sleep(2 * wal.StopLife)
			must(bucket.Write(w.Context(), w.bucket, fresh, nil))
			s.sweepAll()
			for key, want := range map[string]int{lapsed: 0, fresh: 1, foreign: 1} {
				if keys, _ := w.usage(key); keys != want {
					w.Errorf("%s: %s: %d keys are left, want %d", name, key, keys, want)
				}
			}
		})
	}
}
