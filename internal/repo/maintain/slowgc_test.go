package maintain

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// deleteSteadily deletes a branch in each second. It returns their tips, and when the first one's window ends.
func (s *server) deleteSteadily(count int) (tips []git.ID, expiry time.Time) {
	s.push("main", git.ID{}, adding(blob(count, 10)))
	expiry = time.Now().Add(s.retain)
	for i := range count {
		tips = append(tips, s.push("topic", git.ID{}, adding(blob(i, 10))))
		s.delete("topic", tips[i])
		time.Sleep(time.Second)
	}
	return tips, expiry
}

// The waits are by the world's fake clock.
func TestCollectionThatWasQueuedDoesNotWaitForMarksToo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.precise = true
		s := w.start()
		tips, expiry := s.deleteSteadily(40)
		time.Sleep(time.Until(expiry))
		end := s.holdHeavy(testRepo)
		first := s.ask(Options{}, nil)
		time.Sleep(19 * time.Second)
		last := s.ask(Options{}, nil)
		time.Sleep(replica.MarkedWithin(w.retain) / 2)
		end()
		begun := time.Now()
		if first.wait() != nil || last.wait() != nil || time.Since(begun) > replica.MarkedWithin(w.retain)/2 {
			t.Errorf("%v after its turn came, the run gave %v", time.Since(begun), last.err)
		}
		if s.stores(tips[18]) {
			t.Error("a branch is kept that had expired before the last request")
		}
	})
}

// However long ago it was asked for, a collection takes what had expired by then, and nothing from under an answer that has no mark yet.
func TestLateCollectionIsCompleteAndSparesAnswersThatHaveJustBegun(t *testing.T) {
	for late := time.Duration(0); late <= 12*time.Second; late += 1500 * time.Millisecond {
		inWorld(t, func(w *world) {
			const shown = 20
			w.precise = true
			primary, reader := w.start(), w.startWith(func(_ *server, c *replica.Config) { c.Retain = w.retain })
			tips, expiry := primary.deleteSteadily(2 * shown)
			time.Sleep(time.Until(expiry.Add(shown*time.Second - time.Millisecond)))
			reader.answer()
			time.Sleep(4500 * time.Millisecond)
			must(primary.GCAskedAt(w.Context(), testRepo, Options{}, time.Now().Add(-late), nil))
			if !primary.stores(tips[shown]) {
				t.Errorf("%v late, it took a branch from under an answer", late)
			}
			if expired := min(shown-4, shown+2-int(late.Seconds())); primary.stores(tips[expired]) {
				t.Errorf("%v late, it kept a branch that had expired", late)
			}
		})
	}
}

// An idle repository's last changes are dated by the next entry. One that had no date for them would begin their window again.
func TestCollectionThatFailsAtAnyReadBeginsNoWindowAgain(t *testing.T) {
	for name, interrupts := range map[string]bool{"its client leaves": true, "the read fails": false} {
		t.Run(name, func(t *testing.T) {
			const firstReads = 8
			for n := range int64(firstReads) {
				inWorld(t, func(w *world) {
					s := w.start()
					secret := s.push("main", git.ID{}, adding(blob(1, 10)))
					s.push("main", secret, adding(blob(2, 10)))
					time.Sleep(2 * w.retain)
					ctx, leave := context.WithCancel(w.Context())
					defer leave()
					var reads atomic.Int64
					first := w.start()
					first.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
						if call.Key == testRepo.IndexKey() && !isWrite(call) && reads.Add(1) == n+1 {
							if !interrupts {
								return bucket.ErrUnavailable
							}
							leave()
							time.Sleep(storeCall)
						}
						return apply()
					})
					_, err := first.GC(ctx, testRepo, Options{}, nil)
					time.Sleep(time.Minute)
					if report := s.gc(); s.stores(secret) {
						t.Errorf("after a fault at read %d (%v), the next collection kept what had expired: %+v", n, err, report)
					}
				})
			}
		})
	}
}

// Undisturbed, it takes a minute, by the world's fake clock. Its first server dies just before the end of its one large upload.
func TestCollectionWhoseServerDiesEndsInTime(t *testing.T) {
	const upload, limit = 50 * time.Second, 90 * time.Second
	var err error
	inWorld(t, func(w *world) {
		first, second := w.start(), w.start()
		l := first.litter()
		first.runJob(func(ctx context.Context, j *job) error { return j.Step(ctx, jobs.TaskFold, merger{j}.fold) })
		time.Sleep(time.Minute)
		begun := time.Now()
		for _, s := range []*server{first, second} {
			s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
				if call.Op == buckettest.Put && strings.HasSuffix(call.Key, string(wal.KindPack)) {
					select {
					case <-time.After(upload):
					case <-ctx.Done():
						return ctx.Err()
					}
				}
				return apply()
			})
		}
		ctx, kill := context.WithTimeout(w.Context(), upload-time.Second)
		defer kill()
		if _, err := first.GC(ctx, testRepo, Options{}, nil); err == nil {
			t.Fatal("the first server was not interrupted")
		}
		again := time.Now()
		must(second.GCAskedAt(w.Context(), testRepo, Options{}, begun, nil))
		if second.stores(l.garbage) || time.Since(again) > limit {
			t.Fatalf("the second server took %v; the garbage is stored: %t", time.Since(again), second.stores(l.garbage))
		}
		if took := time.Since(begun); took > limit {
			err = fmt.Errorf("the collection took %v, of which the second server took %v", took, time.Since(again))
		}
	})
	knownbug.ShowsAs(t, "slow-gc", err, "the collection took")
}
