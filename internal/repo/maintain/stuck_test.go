package maintain

import (
	"context"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

func TestNobodyWaitsForACheckpointOfAnAbandonedLog(t *testing.T) {
	for name, wait := range map[string]func(context.Context, *job) error{
		"the next checkpoint": func(ctx context.Context, j *job) error { return j.Checkpoint(ctx) },
		"a request whose file was replaced": func(ctx context.Context, j *job) error {
			next := bucket.ErrNotFound
			return j.Replica.WithSnapshot(ctx, j.Take, nil, func(*replica.Snapshot) (err error) {
				err, next = next, nil
				return err
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s, other := w.start(), w.start()
				main := s.pushMany(git.ID{}, 0, 2)
				restore := s.backUp()
				s.pushMany(main, 10, 2)
				s.client.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
					if strings.HasSuffix(call.Key, string(wal.KindTable)) && !isWrite(call) {
						time.Sleep(2 * time.Second)
					}
					return apply()
				})
				other.runJob(func(ctx context.Context, j *job) error { return j.Checkpoint(ctx) })
				other.log(wal.Entry{Revoke: &wal.Revoke{}})
				time.AfterFunc(time.Second, func() {
					restore()
					s.state()
				})
				ctx, cancel := context.WithTimeout(w.Context(), time.Hour)
				defer cancel()
				j := s.newJob(testRepo, jobs.BackgroundAttempts, nil)
				defer j.Close()
				if err := wait(ctx, j); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Minute)
				w.check(main)
			})
		})
	}
}
