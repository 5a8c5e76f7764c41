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
	s.log(wal.Entry{FinishUpload: &wal.FinishUpload{Stamp: key.Stamp}})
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

func TestVerifyPassesOnceALostLFSObjectIsUploadedAgain(t *testing.T) {
	var wrong error
	inWorld(t, func(w *world) {
		s := w.start()
		s.pointToLFS("model")
		s.pointToLFS("elsewhere")
		must(0, w.bucket.Delete(w.Context(), s.uploadLFS("model")))
		s.uploadLFS("model")
		_, wrong = s.Verify(w.Context(), testRepo, func(string) {})
	})
	knownbug.Shows(t, "verify-after-lfs-upload-again", wrong)
}
