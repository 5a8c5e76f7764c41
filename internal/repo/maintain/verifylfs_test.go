package maintain

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func oidOf(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

func (s *server) pointToLFS(content string) {
	text := fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oidOf(content), len(content))
	s.push(content, git.ID{}, adding(object{kind: git.TypeBlob, body: text}))
}

// uploadLFS writes no note, as earlier builds did not.
func (s *server) uploadLFS(content string) string {
	s.log(wal.Entry{BeginUpload: &wal.BeginUpload{}})
	key := wal.LFSKey{Incarnation: s.state().Incarnation(), OID: oidOf(content), Stamp: s.state().Position}
	must(bucket.Write(s.Context(), s.bucket, key.String(), []byte(content)))
	s.log(wal.Entry{FinishUpload: &wal.FinishUpload{Stamp: key.Stamp, Tag: wal.TagOf(key.OID)}})
	return key.String()
}

func TestVerifyFindsALostLFSObject(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		point, upload := s.pointToLFS, (*server).uploadLFS
		verify := func(repo wal.Repo, lost string) {
			t.Helper()
			_, err := w.start().Verify(w.Context(), repo, func(string) {})
			if named := errors.Is(err, ErrDamaged) && strings.Contains(err.Error(), oidOf(lost)); named != (lost != "") || (err != nil && !named) {
				t.Errorf("with %q lost, verify of %s gave %v", lost, repo, err)
			}
		}
		point("model")
		verify(testRepo, "") // It was never uploaded, as when objects are kept on another server.
		key := upload(s, "model")
		upload(s, "other")
		fork := s.fork(child)
		upload(s, "later")
		verify(testRepo, "")
		verify(child, "")

		must(0, w.bucket.Delete(w.Context(), key))
		verify(testRepo, "model")
		verify(child, "model")
		upload(s, "model")
		verify(testRepo, "")
		verify(child, "model")
		upload(fork, "model")
		verify(child, "")
	})
}

// verifyAfterMending loses some objects, and uploads all but the first few of them again. One other was never uploaded.
func verifyAfterMending(t *testing.T, lost, stillLost int) (err error) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("elsewhere")
		s.uploadLFS("kept")
		for i := range lost {
			content := fmt.Sprint("model", i)
			s.pointToLFS(content)
			must(0, w.bucket.Delete(w.Context(), s.uploadLFS(content)))
			if i >= stillLost {
				s.uploadLFS(content)
			}
		}
		_, err = s.Verify(w.Context(), testRepo, func(string) {})
	})
	return err
}

func TestVerifyPassesOnceALostLFSObjectIsUploadedAgain(t *testing.T) {
	for _, lost := range []int{1, 2, wal.MaxTallied, wal.MaxTallied + 1, 3 * wal.MaxTallied} {
		t.Run(fmt.Sprint(lost, " with one still lost"), func(t *testing.T) {
			if err := verifyAfterMending(t, lost, 1); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), oidOf("model0")) {
				t.Errorf("got %v", err)
			}
		})
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			if err := verifyAfterMending(t, lost, 0); err != nil {
				t.Error(err)
			}
		})
	}
}

func (s *server) uploadAndNoteLFS(content string) string {
	key, _ := s.repo.ParseLFSKey(s.uploadLFS(content))
	must(bucket.Write(s.Context(), s.bucket, key.NoteKey(), nil))
	return key.String()
}

// loseLFS deletes an object and any note of it, so that only the tally can name it.
func (s *server) loseLFS(object string) {
	key, _ := wal.OwnerOf(object).ParseLFSKey(object)
	must(0, s.bucket.Delete(s.Context(), object, key.NoteKey()))
}

// mendAmidOtherUploads loses many objects, and uploads all but the first again, each after a new one. One other was never uploaded.
func (s *server) mendAmidOtherUploads(upload func(*server, string) string) {
	s.pointToLFS("elsewhere")
	for i := range wal.MaxTallied + 8 {
		content := fmt.Sprint("model", i)
		s.pointToLFS(content)
		must(0, s.bucket.Delete(s.Context(), upload(s, content)))
		upload(s, fmt.Sprint("new", i))
		if i > 0 {
			upload(s, content)
		}
	}
}

func (s *server) wantLostLFS(content string) {
	s.Helper()
	_, err := s.Verify(s.Context(), s.repo, nil)
	named := errors.Is(err, ErrDamaged) && strings.Contains(err.Error(), "such as "+oidOf(content)+";")
	if named != (content != "") || (err != nil && !named) {
		s.Errorf("with only %q lost, verify of %s gave %v", content, s.repo, err)
	}
}

func TestNotesNameAnyNumberOfLostLFSObjects(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("old")
		unnoted := s.uploadLFS("old")
		s.mendAmidOtherUploads((*server).uploadAndNoteLFS)
		s.gc()
		fork := s.fork(child)
		s.wantLostLFS("model0")
		s.uploadAndNoteLFS("model0")
		s.wantLostLFS("")

		// The fork's hold keeps its parent's notes, and no others.
		s.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveRetention()
		s.gc()
		fork.wantLostLFS("model0")
		fork.uploadAndNoteLFS("model0")
		fork.wantLostLFS("")
		fork.loseLFS(unnoted)
		fork.wantLostLFS("old")
	})
}

func TestNotesAreSweptWithTheirRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("model")
		s.uploadAndNoteLFS("model")
		prefix := s.state().Incarnation().NotePrefix()
		s.log(wal.Entry{Delete: &wal.Delete{}})
		w.outliveRetention()
		s.gc()
		if keys, _ := w.usage(prefix); keys > 0 {
			w.Errorf("%d notes are left", keys)
		}
	})
}

// A key that the log did not count, as after an older index was put back, makes up for the lost one in the count.
func TestStrayLFSObjectHidesNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("model")
		must(0, w.bucket.Delete(w.Context(), s.uploadAndNoteLFS("model")))
		stray := wal.LFSKey{Incarnation: s.state().Incarnation(), OID: oidOf("stray"), Stamp: s.state().Position}
		must(bucket.Write(w.Context(), w.bucket, stray.String(), []byte("stray")))
		s.wantLostLFS("model")
	})
}

// addStrayLFS stores objects that the log has not counted.
func (s *server) addStrayLFS(n int) {
	s.log(wal.Entry{Revoke: &wal.Revoke{}}) // With the first position for a stamp they would be copies.
	for i := range n {
		content := fmt.Sprint("stray", i)
		key := wal.LFSKey{Incarnation: s.state().Incarnation(), OID: oidOf(content), Stamp: s.state().Position}
		must(bucket.Write(s.Context(), s.bucket, key.String(), []byte(content)))
	}
}

func TestStrayLFSObjectsNeitherHideNorProlongALossWithNoNote(t *testing.T) {
	for _, c := range []struct{ lost, strays int }{{1, 1}, {1, 15}, {2, 1}, {15, 15}} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.pointToLFS("elsewhere")
			s.addStrayLFS(c.strays)
			s.wantLostLFS("")
			for i := range c.lost {
				content := fmt.Sprint("model", i)
				s.pointToLFS(content)
				s.loseLFS(s.uploadLFS(content))
				if i > 0 {
					s.uploadLFS(content)
				}
			}
			s.wantLostLFS("model0")
			s.uploadLFS("model0")
			s.wantLostLFS("")
		})
	}
}

func TestManyStrayLFSObjectsHideNoLossWithNoNote(t *testing.T) {
	var wrong error
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("model")
		s.addStrayLFS(wal.MaxTallied)
		s.loseLFS(s.uploadLFS("model"))
		if _, err := s.Verify(w.Context(), testRepo, nil); err == nil {
			wrong = errors.New("verify has passed")
		}
	})
	knownbug.Shows(t, "verify-after-lfs-upload-again", wrong)
}

func TestCollectionWritesTheNotesThatLFSObjectsLack(t *testing.T) {
	inWorld(t, func(w *world) {
		s, lost := w.start(), map[string]string{}
		s.pointToLFS("elsewhere")
		for i := range wal.MaxTallied + 8 {
			content := fmt.Sprint("model", i)
			s.pointToLFS(content)
			lost[content] = s.uploadLFS(content)
			s.uploadAndNoteLFS(fmt.Sprint("noted", i))
		}
		s.log(wal.Entry{BeginUpload: &wal.BeginUpload{}})
		unfinished := wal.LFSKey{Incarnation: s.state().Incarnation(), OID: oidOf("elsewhere"), Stamp: s.state().Position}
		must(bucket.Write(w.Context(), w.bucket, unfinished.String(), []byte("elsewhere")))
		var notes atomic.Int64
		s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isWrite(call) && strings.HasPrefix(call.Key, unfinished.NotePrefix()) {
				notes.Add(1)
			}
			return apply()
		})
		must(s.GC(w.Context(), testRepo, Options{DryRun: true}, func(string) {}))
		if notes.Load() > 0 {
			t.Error("a dry run has written notes")
		}
		s.gc()
		s.gc()
		if int(notes.Load()) != len(lost) {
			t.Errorf("%d notes were written, and %d were lacking", notes.Load(), len(lost))
		}
		for content, key := range lost {
			must(0, w.bucket.Delete(w.Context(), key))
			s.uploadLFS("after " + content)
			if content != "model0" {
				s.uploadLFS(content)
			}
		}
		s.wantLostLFS("model0")
		s.uploadLFS("model0")
		s.wantLostLFS("")
	})
}

func TestVerifySaysWhenItCannotNameWhatIsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.mendAmidOtherUploads((*server).uploadLFS)
		s.uploadLFS("model0")
		_, err := s.Verify(w.Context(), testRepo, nil)
		if !errors.Is(err, ErrDamaged) || strings.Contains(err.Error(), ErrDamaged.Error()) || !strings.Contains(err.Error(), "cannot tell") {
			t.Errorf("with every lost object back, verify gave %v", err)
		}
		s.pointToLFS("noted")
		must(0, w.bucket.Delete(w.Context(), s.uploadAndNoteLFS("noted")))
		s.wantLostLFS("noted")
	})
}

func TestVerifyPassesOnceAForkHasAllThatItsAncestorsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		s, lost := w.start(), map[string]string{}
		s.pointToLFS("elsewhere")
		for _, heir := range []wal.Repo{child, "acme/grandchild"} {
			for i := range wal.MaxTallied + 8 {
				content := fmt.Sprint(heir, i)
				lost[content] = s.uploadLFS(content)
			}
			s = s.fork(heir)
		}
		s.pointToLFS("last")
		must(0, w.bucket.Delete(w.Context(), s.uploadLFS("last")))
		for content, key := range lost {
			must(0, w.bucket.Delete(w.Context(), key))
			s.uploadLFS(content)
		}
		s.wantLostLFS("last")
		s.uploadLFS("last")
		s.wantLostLFS("")
	})
}

func TestVerifyPassesAfterManyLFSObjectsWithNoNotesAreMendedAmidOtherUploads(t *testing.T) {
	var err error
	inWorld(t, func(w *world) {
		s := w.start()
		s.mendAmidOtherUploads((*server).uploadLFS)
		if _, err := s.Verify(w.Context(), testRepo, nil); !errors.Is(err, ErrDamaged) {
			w.Errorf("with one still lost, verify gave %v", err)
		}
		s.uploadLFS("model0")
		_, err = s.Verify(w.Context(), testRepo, nil)
	})
	knownbug.Shows(t, "verify-after-lfs-upload-again", err)
}

// Each verdict is a new server's, so the tally has been through a checkpoint or a record.
func TestTallyOutlastsCheckpointsForksAndUndeleting(t *testing.T) {
	inWorld(t, func(w *world) {
		const undeleted wal.Repo = "acme/undeleted"
		verify := func(repo wal.Repo, lost bool) {
			t.Helper()
			_, err := w.start().Verify(w.Context(), repo, func(string) {})
			named := errors.Is(err, ErrDamaged) && strings.Contains(err.Error(), oidOf("model")) && !strings.Contains(err.Error(), oidOf("elsewhere"))
			if named != lost || (err != nil && !named) {
				t.Errorf("verify of %s gave %v; is the object lost? %v", repo, err, lost)
			}
		}
		s := w.start()
		s.pointToLFS("elsewhere")
		s.pointToLFS("model")
		s.uploadLFS("before")
		key := s.uploadLFS("model")
		s.gc()
		s.uploadLFS("after")
		fork := s.fork(child)
		s.uploadLFS("after the fork")
		deleted := s.deleteAndReuse()
		s.pointToLFS("elsewhere")
		s.pointToLFS("model")
		s.uploadLFS("of the next repository")
		s.fold()
		must(0, s.undelete(deleted, undeleted))
		fork.gc()

		s.loseLFS(key)
		verify(testRepo, false)
		for _, heir := range []*server{fork, s.on(undeleted)} {
			verify(heir.repo, true)
			heir.uploadLFS("model")
			verify(heir.repo, false)
		}
	})
}

func TestCollectionWritesTheNotesOfAllThatARepositoryKeeps(t *testing.T) {
	for name, then := range map[string]func(*server) *server{
		"deleted": func(s *server) *server { s.log(wal.Entry{Delete: &wal.Delete{}}); return s },
		"reused":  func(s *server) *server { s.deleteAndReuse(); return s },
		"undeleted": func(s *server) *server {
			s.log(wal.Entry{Delete: &wal.Delete{}})
			must(0, s.undelete(s.state().Deleted, testRepo))
			return s
		},
		"fork of a purged parent": func(s *server) *server {
			fork := s.fork(child)
			s.log(wal.Entry{Delete: &wal.Delete{}})
			s.outliveRetention()
			s.gc()
			return fork
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.start()
				s.pointToLFS("model")
				key, _ := testRepo.ParseLFSKey(s.uploadLFS("model"))
				heir := then(s)
				heir.gc()
				s.gc()
				if keys, _ := w.usage(key.NotePrefix()); keys != 1 {
					t.Errorf("one object has %d notes", keys)
				}
				w.outliveRetention()
				heir.log(wal.Entry{Delete: &wal.Delete{}})
				w.outliveRetention()
				heir.gc()
				s.gc()
				if keys, _ := w.usage(key.NotePrefix()); keys > 0 {
					t.Error("the note has outlasted its object")
				}
			})
		})
	}
}
