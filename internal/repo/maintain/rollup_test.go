package maintain

import (
	"bytes"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/rollup"
)

// rollUp writes the rollup, as the last committer does after a quiet minute.
func (s *server) rollUp() {
	head := must(commit.ReadHead(s.Context(), s.bucket, s.repo, commit.Head{}))
	must(0, rollup.Write(s.Context(), s.client, s.repo, head.Version, head.Index.Generation))
}

// leak leaves a file in the log's records whose retention window has passed.
func (s *server) leak() object {
	secret := blob(1000, 100)
	s.pushMany(git.ID{}, 0, 3)
	s.delete("leak", s.push("leak", git.ID{}, adding(secret)))
	s.pushMany(s.tipOf("main"), 3, 3)
	s.outliveRetention()
	return secret
}

func (w *world) keysWith(o object) (keys []string) {
	for _, info := range must(bucket.ListAll(w.Context(), w.bucket, "")) {
		if data, _, _ := w.bucket.Get(w.Context(), info.Key, bucket.Absent); bytes.Contains(data, o.body) {
			keys = append(keys, info.Key)
		}
	}
	return keys
}

func TestRollupDoesNotLandAfterItsSweep(t *testing.T) {
	inWorld(t, func(w *world) {
		s, collector := w.start(), w.start()
		secret := s.leak()
		s.pauseAt(0, isWrite, func() { collector.sweepAll() })
		s.rollUp()
		if keys := w.keysWith(secret); len(keys) > 0 {
			t.Errorf("what was collected is still in %v", keys)
		}
		for range 3 {
			w.outliveRetention()
			collector.sweepAll()
		}
		collector.rollUp()
		w.outliveRetention()
		if report := collector.sweepAll(); report.Collected > 0 {
			t.Errorf("a rollup that is up to date made the sweep do %+v", report)
		}
	})
}

func TestRollupThatIsWrittenAtAnyStepOfACollectionKeepsNoGarbage(t *testing.T) {
	atEveryStep(t, func(w *world, n int) bool {
		s, collector := w.start(), w.start()
		secret := s.leak()
		reached := collector.pauseAt(n, func(c buckettest.Call) bool { return c.Op == buckettest.Swap }, s.rollUp)
		collector.gc()
		if keys := w.keysWith(secret); len(keys) > 0 {
			w.Errorf("what was collected is still in %v", keys)
		}
		return reached()
	})
}

func TestRollupThatIsPausedOverAPurgeKeepsNoSecret(t *testing.T) {
	t.Parallel()
	for _, isFirst := range []bool{true, false} {
		atEveryStep(t, func(w *world, n int) bool {
			s, purger := w.start(), w.start()
			l := s.leakAndRewrite(100)
			s.pushMany(l.main, 10, 4)
			if !isFirst {
				s.rollUp()
			}
			reached := s.pauseAt(n, anyCall, func() { purger.purgeWholly(l.request()) })
			head := must(commit.ReadHead(w.Context(), w.bucket, testRepo, commit.Head{}))
			_ = rollup.Write(w.Context(), s.client, testRepo, head.Version, head.Index.Generation) // What it reads may be gone.
			wasPaused := reached()
			if keys := w.keysWithPartOf(l.secret); wasPaused && len(keys) > 0 {
				w.Errorf("the secret is still in %v", keys)
			}
			return wasPaused
		})
	}
}
