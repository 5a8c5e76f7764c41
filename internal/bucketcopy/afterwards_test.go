package bucketcopy_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

// purgeLeak purges the secret of [site.leak].
func (s *site) purgeLeak(repo string) {
	s.Helper()
	answer := s.do("POST", repo+"/purge", fmt.Sprintf(`{"objects": ["%v"]}`, hashtest.Sum(git.TypeBlob, []byte(noise(7)))))
	if _, unreached, found := strings.Cut(answer, `"unreached"`); found {
		s.Errorf("the purge has not reached%s", unreached)
	}
}

func TestCheckpointIsTheFirstChangeAfterATakeBack(t *testing.T) {
	t.Parallel()
	s, to := newSource(t), buckettest.NewMemory()
	s.commit("acme/web", "one")
	s.fork("acme/web", "bob/web")
	pass(t, open(t, s.bucket, to))
	for i := range 8 {
		s.commit("acme/web", fmt.Sprint(i))
	}
	must(0, s.bucket.Delete(t.Context(), "index/acme/web"))
	must(0, takeBack(t, to, s.bucket, "index/acme/web", false))
	s.purgeLeak("bob/web")
}

func TestPurgeTakesTheFilesOfAForkThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for _, isUsedAgain := range []bool{false, true} {
		s := newSource(t)
		s.commit("acme/web", "one")
		s.fork("acme/web", "bob/web")
		files := s.leak("bob/web")
		must(0, s.bucket.Delete(t.Context(), "index/bob/web"))
		must(0, bucketcopy.BeginAgain(t.Context(), s.bucket, "bob/web"))
		if isUsedAgain {
			s.commit("bob/web", "anew")
		}
		s.purgeLeak("acme/web")
		if left := keysOf(s.bucket, files[0]); len(left) > 0 {
			t.Errorf("with the name used again: %v, the purge has left %v", isUsedAgain, left)
		}
		s.verified()
	}
}

func TestUndeleteAfterAMoveLeavesTheCopyAhead(t *testing.T) {
	t.Parallel()
	first, moved, to := newSource(t), buckettest.NewMemory(), buckettest.NewMemory()
	write(first.bucket, "maintain/retention", "1h")
	first.commit("acme/web", "before")
	first.commit("acme/old", "before")
	pass(t, open(t, first.bucket, moved))
	s := serve(t, moved)
	defer s.Close()
	for _, repo := range []string{"acme/web", "acme/old"} {
		s.commit(repo, "after")
		s.do("DELETE", repo, "")
	}
	pass(t, open(t, moved, to))
	s.do("POST", "acme/web/undelete", `{"name": "acme/old"}`)
	if events := s.do("GET", "acme/old/events", ""); strings.Count(events, `"push"`) != 2 {
		t.Errorf("the events are %s, want the pushes from before and after the move", events)
	}
	last := s.commit("acme/old", "lost")
	s.verified()
	onCopy := serve(t, to)
	defer onCopy.Close()
	next := onCopy.commit("acme/old", "on the copy")
	if status, _ := onCopy.try("GET", fmt.Sprint("acme/old/events?after=", last), ""); next <= last || status != http.StatusGone {
		t.Errorf("the copy goes on at %d, and the source's cursor %d gives %d; want a later position, and 410", next, last, status)
	}
}

func TestCopyKeepsARevocationsKeyUntilItsTokenHasExpired(t *testing.T) {
	t.Parallel()
	const expired = "revoked/0000000000000000001-0000000001000000000-00000000000000000000000000000000"
	s, to := newSource(t), buckettest.NewMemory()
	s.do("POST", "/api/v1/tokens/revoke", `{"id": "leaked", "exact": true}`)
	from := s.bucket.Copy()
	write(from, expired, "")
	c := open(t, from, to)
	pass(t, c)
	for key := range keysOf(from, "revoked/") {
		must(0, from.Delete(t.Context(), key))
	}
	_ = pruneDespiteLosses(t, c, lostEmptyKeys)
	if left := keysOf(to, "revoked/"); len(left) != 1 || left[expired] != "" {
		t.Errorf("the copy has %v, want only the key of the token that has not expired", left)
	}
}
