package maintain

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

func TestRepairFailsWhileADeletedRepositorysLFSObjectIsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("elsewhere")
		s.pointToLFS("model")
		key := s.uploadLFS("model")
		s.deleteAndReuse()
		good := w.backUp()
		must(0, w.bucket.Delete(w.Context(), key))
		_, err := w.start().Repair(w.Context(), testRepo, backup{}, w.TempDir(), func(string) {})
		if !errors.Is(err, jobs.ErrDamaged) || !strings.Contains(err.Error(), "such as "+oidOf("model")+";") {
			t.Errorf("a repair from a copy that lacks the object gives %v", err)
		}
		if done := s.repair(good); !slices.Equal(done.PutBack, []string{key}) {
			t.Errorf("a repair from a good copy gives %+v", done)
		}
	})
}

func TestLFSObjectsThatAreSweptDuringACheckAreNotLost(t *testing.T) {
	verify := func(s *server) error { _, err := s.Verify(s.Context(), testRepo, nil); return err }
	repair := func(s *server) error {
		done, err := s.Repair(s.Context(), testRepo, backup{}, s.TempDir(), func(string) {})
		if len(done.Lost) > 0 {
			return jobs.ErrDamaged
		}
		return err
	}
	for name, c := range map[string]struct {
		check  func(*server) error
		reused bool
	}{"verify": {verify, false}, "repair": {repair, false}, "repair of a name that is in use again": {repair, true}} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, func(w *world, n int) bool {
				s, checker := w.start(), w.start()
				s.pointToLFS("model")
				must(0, w.bucket.Delete(w.Context(), s.uploadLFS("model")))
				s.uploadLFS("model")
				s.log(wal.Entry{Delete: &wal.Delete{}})
				if c.reused {
					s.log(wal.Entry{Create: &wal.Create{}})
				}
				isOfLFS := func(c buckettest.Call) bool {
					return strings.Contains(c.Key, "/lfs/") || strings.Contains(c.Key, "/uploaded/")
				}
				reached := checker.pauseAt(n, isOfLFS, func() {
					w.outliveRetention()
					s.gc()
				})
				if err := c.check(checker); err != nil {
					w.Error(err)
				}
				return reached()
			})
		})
	}
}

// A slowBackup runs a function before it gives a copy.
type slowBackup struct {
	backup
	meanwhile func()
}

func (b slowBackup) Copies(ctx context.Context, key string) iter.Seq2[io.Reader, error] {
	b.meanwhile()
	return b.backup.Copies(ctx, key)
}

// The replica looks for the file again just before it is put back, and hears that it is missing just after.
func TestRepairOutlastsALateReportOfWhatItHasPutBack(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 100)))
		s.gc()
		good := w.backUp()
		key := slices.DeleteFunc(s.linkedKeys(), func(key string) bool { return wal.KindOf(key) != wal.KindTable })
		must(0, w.bucket.Delete(w.Context(), key...))

		repairer := w.start()
		repairer.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			err := apply()
			if call.Key == key[0] && errors.Is(err, bucket.ErrNotFound) {
				time.Sleep(100 * time.Millisecond)
			}
			return err
		})
		r := repairer.replicas.Open(testRepo)
		defer r.Close()
		done := repairer.repair(slowBackup{good, func() {
			r.Preload()
			time.Sleep(150 * time.Millisecond)
		}})
		if !slices.Equal(done.PutBack, key) {
			t.Errorf("the repair gives %+v", done)
		}
		w.check(main)
	})
}

// The replica reads the damaged bytes just before the file is put back, and looks into them just after.
func TestRepairOutlastsALateReportOfDamageThatItHasMended(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.pushMany(git.ID{}, 0, 3)
		good := w.backUp()
		keys := slices.DeleteFunc(s.linkedKeys(), func(key string) bool { return wal.KindOf(key) != wal.KindRecord })
		key := keys[0]
		damaged := slices.Clone(good[key])
		damaged[len(damaged)/2] ^= 1
		must(bucket.Write(w.Context(), w.bucket, key, damaged))

		repairer := w.start()
		repairer.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			err := apply()
			if call.Key == key && !isWrite(call) {
				time.Sleep(100 * time.Millisecond)
			}
			return err
		})
		r := repairer.replicas.Open(testRepo)
		defer r.Close()
		done := repairer.repair(slowBackup{good, func() {
			r.Preload()
			time.Sleep(50 * time.Millisecond)
		}})
		if !slices.Equal(done.PutBack, []string{key}) {
			t.Errorf("the repair gives %+v", done)
		}
		w.check(main)
	})
}
