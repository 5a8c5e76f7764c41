package maintain

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

func (s *server) repairWithNoCopy() error {
	done, err := s.Repair(s.Context(), s.repo, backup{}, s.TempDir(), func(string) {})
	if err == nil && len(done.Lost) > 0 {
		return errors.New("lost: " + strings.Join(done.Lost, " "))
	}
	return err
}

func TestLFSObjectThatIsListedAndCannotBeReadIsDamaged(t *testing.T) {
	for _, fault := range []error{bucket.ErrNotFound, bucket.ErrMismatch} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.pointToLFS("model")
			key := s.uploadLFS("model")
			good := w.backUp()
			var mended atomic.Bool
			s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Key == key && isWrite(call) {
					mended.Store(true)
				}
				if call.Key == key && !mended.Load() {
					return fault
				}
				return apply()
			})
			if _, err := s.Verify(w.Context(), testRepo, nil); !errors.Is(err, jobs.ErrDamaged) || !strings.Contains(err.Error(), key) {
				t.Errorf("with %v, verify gives %v", fault, err)
			}
			if err := s.repairWithNoCopy(); err == nil || !strings.Contains(err.Error(), key) {
				t.Errorf("with %v, a repair with no copy gives %v", fault, err)
			}
			if done := s.repair(good); !slices.Equal(done.PutBack, []string{key}) {
				t.Errorf("with %v, a repair from a good copy gives %+v", fault, done)
			}
		})
	}
}

func TestRepairOfAParentPassesOverWhatAForkHasLostOfItsOwn(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		lose := func(s *server, content string) {
			s.pointToLFS(content)
			must(0, w.bucket.Delete(w.Context(), s.uploadLFS(content)))
		}
		lose(s.on(child), "earlier")
		s.on(child).log(wal.Entry{Delete: &wal.Delete{}})
		lose(s, "mended")
		s.uploadLFS("mended")
		borrowed := s.uploadLFS("borrowed")
		fork := s.fork(child)
		if err := s.repairWithNoCopy(); err != nil {
			t.Errorf("with a loss in an earlier repository of the fork's name, a repair of the parent gives %v", err)
		}
		lose(fork, "own")
		if err := s.repairWithNoCopy(); err != nil {
			t.Errorf("with a loss in the fork, a repair of the parent gives %v", err)
		}
		if err := fork.repairWithNoCopy(); !errors.Is(err, jobs.ErrDamaged) {
			t.Errorf("a repair of the fork gives %v", err)
		}

		fork.pointToLFS("borrowed")
		must(0, w.bucket.Delete(w.Context(), borrowed))
		if err := s.repairWithNoCopy(); err == nil || !strings.Contains(err.Error(), "such as "+oidOf("borrowed")+";") {
			t.Errorf("with a loss of what the fork borrows, a repair of the parent gives %v", err)
		}
		fork.deleteAndReuse()
		if err := s.repairWithNoCopy(); err == nil || !strings.Contains(err.Error(), "such as "+oidOf("borrowed")+";") {
			t.Errorf("with a loss of what a deleted fork borrows, a repair of the parent gives %v", err)
		}
	})
}

func TestRepairPassesOnceAnUndeletedRepositoryIsMendedByAPush(t *testing.T) {
	for _, as := range []wal.Repo{testRepo, "acme/undeleted"} {
		inWorld(t, func(w *world) {
			s := w.start()
			want := func(when string, lost, push bool) {
				t.Helper()
				err := s.repairWithNoCopy()
				if errors.Is(err, jobs.ErrDamaged) != lost || (err != nil && strings.Contains(err.Error(), "git lfs push") != push) {
					t.Errorf("%s (as %s), a repair gives %v", when, as, err)
				}
			}
			s.pointToLFS("model")
			must(0, w.bucket.Delete(w.Context(), s.uploadLFS("model")))
			s.log(wal.Entry{Delete: &wal.Delete{}})
			deleted := s.state().Log.Deleted
			want("before the undelete", true, false)
			if as != testRepo {
				s.pointToLFS("next")
				want("with the name in use again", true, false)
			}
			must(0, s.undelete(deleted, as))
			want("before the push", true, true)
			s.on(as).uploadLFS("model")
			want("after the push", false, false)
			s.on(as).deleteAndReuse()
			want("after another deletion", false, false)
		})
	}
}

// A table is written anew after every few uploads, so a backup seldom has the present one.
func TestRepairPutsBackLFSObjectsThatWereLostWithTheirTable(t *testing.T) {
	withEachUpload(t, func(w *world, upload func(*server, string) string) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 10)))
		key := upload(s, "model")
		older := w.backUp()
		s.uploadIntoTable("newer")
		s.gc()
		fork := s.fork(child)
		unshared := s.uploadLFS("unshared")
		older[unshared] = []byte("unshared")
		note, _ := testRepo.ParseLFSKey(key)
		note.Note = true
		s.loseLFS(append(s.state().LFS.TableKeys(), key, note.String(), unshared)...)
		for _, one := range []*server{fork, s} {
			if done := one.repair(older); len(done.Lost) > 0 {
				w.Errorf("the repair of %s gives %+v", one.repo, done)
			}
		}
		w.checkForkWithLFS(testRepo, main, 3)
		w.checkForkWithLFS(child, main, 2)
	})
}

// shownAfterARebuild returns which of Ann's uploads Bob finds once their table has been lost. She has confirmed "meant".
// He points to "early" before the repair, and to "late" after it. The server died before it had logged the unlogged ones.
func shownAfterARebuild(t *testing.T, unlogged ...string) (shown []string) {
	inWorld(t, func(w *world) {
		s, contents := w.start(), []string{"meant", "early", "late"}
		s.pointToLFS("meant")
		for _, content := range contents {
			key := s.state().NewLFSKey(oidOf(content))
			key.Private = wal.PrivateLFS{Uploader: wal.UploaderOf("ann"), Size: int64(len(content)), Unconfirmed: content != "meant"}
			must(bucket.Write(w.Context(), s.bucket, key.String(), []byte(content)))
			if !slices.Contains(unlogged, content) {
				s.log(wal.Entry{Actor: "ann", AddLFS: &wal.AddLFS{Key: key, Folder: s.state().LFSFolder()}})
			}
		}
		s.log(must(catalog.Flush(w.Context(), s.bucket, wal.NewestFormat, s.state())))
		s.pointToLFS("early")
		s.loseLFS(s.state().LFS.TableKeys()...)
		must(0, s.repairWithNoCopy())
		s.pointToLFS("late")
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			shown = slices.DeleteFunc(contents, func(content string) bool {
				return len(must(snap.FindLFS(w.Context(), replica.LFSReader{By: wal.UploaderOf("bob")}, []string{oidOf(content)}))) == 0
			})
		})
	})
	return shown
}

func TestRebuiltTableConfirmsNoUploadThatHadNoPointer(t *testing.T) {
	if shown := shownAfterARebuild(t); !slices.Contains(shown, "meant") || slices.Contains(shown, "late") {
		t.Errorf("Bob finds %q; want the one that Ann meant, and not the one that he points to afterwards", shown)
	}
}

func TestRebuiltTableConfirmsNoUploadThatHadAnothersPointer(t *testing.T) {
	if shown := shownAfterARebuild(t); !slices.Equal(shown, []string{"meant"}) {
		t.Errorf("Bob finds %q; want only the one that Ann meant", shown)
	}
}

func TestRebuiltTableConfirmsNoUploadThatWasNeverLogged(t *testing.T) {
	if shown := shownAfterARebuild(t, "early", "late"); !slices.Equal(shown, []string{"meant"}) {
		t.Errorf("Bob finds %q; want only the one that Ann meant", shown)
	}
}
