package maintain

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func TestLongerRetentionHoldsUntilItIsShortenedOnPurpose(t *testing.T) {
	const longer = 100 * testRetain
	inWorld(t, func(w *world) {
		publish := func(retain, shortenFrom, want time.Duration) {
			t.Helper()
			kept := must(PublishRetention(w.Context(), w.bucket, retain, shortenFrom))
			if read := must(ReadRetention(w.Context(), w.bucket)); kept != want || read != want {
				t.Errorf("after a start with %v, the retention is %v and %v, not %v", retain, kept, read, want)
			}
		}
		publish(testRetain, 0, testRetain)
		s := w.start()
		publish(longer, 0, longer)
		publish(testRetain, 0, longer)
		publish(testRetain, longer/2, longer)

		deleted := s.on("was/here")
		deleted.push("main", git.ID{}, adding(blob(1, 10)))
		deleted.log(wal.Entry{Delete: &wal.Delete{}})
		time.Sleep((deletedWindows - 1) * w.retain)
		l := s.litter()
		for _, r := range []*server{s, deleted} {
			if dry := must(s.GC(w.Context(), r.repo, Options{DryRun: true}, nil)); dry.Purged || dry.GarbageObjects > 0 {
				t.Errorf("a dry run found %+v", dry)
			}
		}
		s.log(wal.Entry{Revoke: &wal.Revoke{}})
		s.runRound()
		w.outliveRetention()
		s.log(wal.Entry{Revoke: &wal.Revoke{}})
		s.log(wal.Entry{Revoke: &wal.Revoke{}})
		s.tend(order{})
		s.gc()
		if report := deleted.gc(); !s.stores(l.garbage) || report.Purged {
			t.Fatal("what was within the longer window is gone")
		}

		publish(testRetain, longer, testRetain)
		s.gc()
		if report := deleted.gc(); s.stores(l.garbage) || !report.Purged {
			t.Error("what is beyond the shortened window stays")
		}
	})
}
