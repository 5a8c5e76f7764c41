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
