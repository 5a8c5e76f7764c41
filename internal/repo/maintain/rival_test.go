package maintain

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

// slowWrites makes each of the server's writes take as long as latency says.
func (s *server) slowWrites(latency func(key string) time.Duration) {
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Put || call.Op == buckettest.Swap {
			time.Sleep(latency(call.Key))
		}
		return apply()
	})
}

// Entries are announced, but a checkpoint has to win a swap of its own. A server
// that never wins one must make do with the primary's, however long that takes.
func TestCollectionFinishesBesideACommitterThatNeverPauses(t *testing.T) {
	const write = 30 * time.Millisecond
	long(t)
	inWorld(t, func(w *world) {
		primary, outsider := w.startTending(), w.start()
		tip := primary.pushMany(git.ID{}, 0, 1)
		primary.slowWrites(func(key string) time.Duration {
			if strings.HasSuffix(key, string(wal.KindMemory)) {
				return 8 * time.Second
			}
			return write
		})
		outsider.slowWrites(func(string) time.Duration { return 2 * write })

		ctx, stop := context.WithCancel(w.Context())
		var load sync.WaitGroup
		defer load.Wait()
		defer stop()
		load.Go(func() {
			for clock.Sleep(ctx, write/3) {
				load.Go(func() { primary.log(wal.Entry{Revoke: &wal.Revoke{}}) })
			}
		})
		time.Sleep(roundGap)
		outsider.gc()
		w.check(tip)
	})
}

// The rival's horizon is earlier, so what it stages is partly garbage by the other's.
func TestCollectionDoesNotVouchForWhatARivalStaged(t *testing.T) {
	longest.Test(t)
	atEveryStep(t, func(w *world, n int) bool {
		s, rival := w.start(), w.start()
		l := s.litter()
		file := blob(7, 100)
		s.delete("late", s.push("late", git.ID{}, adding(file, l.main)))
		j := rival.newJob(rival.repo, 1, func(string) {})
		defer j.Close()
		early := must(newCollector(w.Context(), j))
		must(0, j.Step(w.Context(), jobs.TaskFold, merger{j}.fold))
		w.outliveRetention()
		snap := must(j.Replica.Confirm(w.Context()))
		defer snap.Release()
		v := must(early.survey(w.Context(), snap, 0, early.horizon(snap.State)))
		reached := s.pauseAt(n, isWrite, func() { _ = early.stage(w.Context(), v, every(snap.Packs)) })
		s.gc()
		staged := reached()
		s.gc()
		if s.stores(file.id()) {
			w.Errorf("with the rival at write %d, two collections left its garbage; want none", n)
		}
		return staged
	})
}
