package maintain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func oidOf(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

func (s *server) pointToLFS(content string) {
	text := fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oidOf(content), len(content))
	s.push(content, git.ID{}, adding(object{kind: git.TypeBlob, body: text}))
}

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
	for _, lost := range []int{1, 2, wal.MaxTallied, wal.MaxTallied + 1} {
		t.Run(fmt.Sprint(lost, " with one still lost"), func(t *testing.T) {
			if err := verifyAfterMending(t, lost, 1); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), oidOf("model0")) {
				t.Errorf("got %v", err)
			}
		})
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			if err := verifyAfterMending(t, lost, 0); lost > wal.MaxTallied {
				knownbug.Shows(t, "verify-after-lfs-upload-again", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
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

		must(0, w.bucket.Delete(w.Context(), key))
		verify(testRepo, false)
		for _, heir := range []*server{fork, s.on(undeleted)} {
			verify(heir.repo, true)
			heir.uploadLFS("model")
			verify(heir.repo, false)
		}
	})
}
