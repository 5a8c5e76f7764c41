package maintain

import (
	"context"
	"errors"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// A quietLog has had two pushes through one server, and has only the index's copy of one's record.
type quietLog struct {
	warm *server
	tip  git.ID
	pack bucket.Link
}

// quietGap outlasts a committer, but not a replica.
const quietGap = 6 * time.Second

// withoutRecord is what a rollback between a record's write and its swap leaves.
func (w *world) withoutRecord() quietLog {
	s := w.start()
	first := s.push("main", git.ID{}, adding(blob(1, 100)))
	time.Sleep(quietGap)
	q := quietLog{warm: s, tip: s.push("main", first, adding(blob(2, 100), first))}
	q.pack = s.state().Packs[1].Link
	must(0, w.bucket.Delete(w.Context(), q.pack.Key))
	time.Sleep(quietGap)
	return q
}

func (w *world) killBeforeRecord() quietLog {
	s, victim := w.start(), w.start()
	first := s.push("main", git.ID{}, adding(blob(1, 100)))
	time.Sleep(quietGap)
	victim.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Put && wal.KindOf(call.Key) == wal.KindRecord {
			return bucket.ErrUnavailable
		}
		return apply()
	})
	last := adding(blob(2, 100), first)
	if err := victim.tryPush("main", first, last.id, last.objects...); !errors.Is(err, replica.ErrUnknown) {
		w.Fatalf("a push whose record was not written got %v, want an unknown outcome", err)
	}
	victim.replicas.Close()
	return quietLog{warm: s, tip: last.id, pack: s.state().Packs[1].Link}
}

func TestQuietLogIsWholeWithARecordThatOnlyItsIndexHas(t *testing.T) {
	t.Parallel()
	causes := map[string]func(*world) quietLog{
		"killed":          (*world).killBeforeRecord,
		"carried is gone": (*world).withoutRecord,
	}
	uses := map[string]func(*server, quietLog) error{
		"clone": func(s *server, q quietLog) (err error) {
			s.with(func(_ *propose.Proposer, snap *replica.Snapshot) { err = read(snap.Objects(s.Context()), q.tip) })
			return err
		},
		"miss the file": func(s *server, q quietLog) (err error) {
			time.Sleep(2 * time.Minute) // The server forgets the records that it has sent.
			s.with(func(p *propose.Proposer, _ *replica.Snapshot) { _, err = p.ReadFile(s.Context(), q.pack) })
			if !loss.Is(err) {
				return nil
			}
			return err
		},
		"verify, and push": func(s *server, q quietLog) error {
			_, err := s.Verify(s.Context(), testRepo, func(string) {})
			next := adding(blob(3, 100), q.tip)
			return errors.Join(err, s.tryPush("main", q.tip, next.id, next.objects...))
		},
		"fork": func(s *server, q quietLog) error {
			s.fork(child)
			s.checkFork(child, q.tip)
			return nil
		},
		"collect": func(s *server, _ quietLog) error {
			s.gc()
			s.outliveRetention()
			s.gc()
			return nil
		},
	}
	for cause, stage := range causes {
		for name, use := range uses {
			for _, heat := range []string{"warm", "cold"} {
				t.Run(cause+"/"+name+"/"+heat, func(t *testing.T) {
					inWorld(t, func(w *world) {
						q := stage(w)
						s := q.warm
						if heat == "cold" {
							s = w.start()
						}
						if err := use(s, q); err != nil {
							w.Fatal(err)
						}
						w.check(q.tip)
					})
				})
			}
		}
	}
}

// Each push has a new committer, whose first read follows a head without the record's bytes.
func TestNextPushToAQuietLogWritesAMissingRecordAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		q := w.withoutRecord()
		q.warm.push("main", q.tip, adding(blob(3, 100), q.tip))
		if _, err := bucket.Read(w.Context(), w.bucket, q.pack); err != nil {
			w.Error(err)
		}
	})
}
