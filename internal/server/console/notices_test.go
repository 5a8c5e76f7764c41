package console_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// change sends a request to the repository's API, which must succeed.
func (s *site) change(method, path string) {
	s.t.Helper()
	if status, body := s.Do(method, "/api/v1/repos/acme/web"+path, s.Token, nil); status >= http.StatusMultipleChoices {
		s.t.Fatalf("%s %s: got %d %s", method, path, status, body)
	}
}

func TestLogSaysThatEventsHaveExpired(t *testing.T) {
	const notice = "Earlier events have expired."
	t.Run("whole", func(t *testing.T) {
		if strings.Contains(newSite(t, testcluster.Config{}).page(home+"/log"), notice) {
			t.Error("a whole log says that events have expired")
		}
	})
	s := newSite(t, testcluster.Config{Flags: []string{"--retain=1s"}})
	testcluster.Eventually(t, "the log says that events have expired", func() bool {
		s.change(http.MethodPost, "/gc")
		return strings.Contains(s.page(home+"/log"), notice)
	})
}

func TestCommitSaysThatItMayMissRenames(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	for lines, want := range map[int]bool{10: false, 1 << 20: true} {
		name, content := fmt.Sprint(lines), strings.Repeat("0123456789abcde\n", lines)
		s.repo.Commit(map[string]string{name: content})
		s.repo.Git("rm", name)
		s.repo.Commit(map[string]string{name + "-moved": content + "more\n"})
		s.push("main")
		page := s.page(home + "/commits/" + s.repo.ID("HEAD").String())
		if got := strings.Contains(page, "to find every rename"); got != want {
			t.Errorf("a file of %d lines moved; the notice is shown: %t, want %t", lines, got, want)
		}
	}
}

func TestBrowserSaysThatANameIsInUseAgain(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home+"/log")
	b.await(`text("#pulse") == "live"`)
	b.change(http.MethodDelete, "")
	b.change(http.MethodPut, "")
	b.await(`trouble.checkVisibility() && text("#trouble").includes("its name is in use again")`)
	b.open(home + "/log")
	b.await(`text("#pulse") == "live" && trouble.hidden`)
}

func TestBrowserSaysThatFilesAreLost(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, "/-/cluster")
	b.await(`text("#summary").startsWith("1 of 1") && !all(".tag.trouble").length`)
	noise := make([]byte, 1<<20)
	rand.Read(noise)
	b.repo.Commit(map[string]string{"large": string(noise)})
	b.push("main")
	store := buckettest.Open(t, b.Cluster.Bucket, "test")
	for o, err := range bucket.Objects(t.Context(), store, "data/acme/web/", "") {
		if err == nil && o.Size > int64(len(noise)) {
			err = store.Delete(t.Context(), o.Key)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	b.repo.Fails("data/acme/web/", "clone", b.Add().Remote("acme/web"), t.TempDir())
	b.await(`text(".tag.trouble").includes("1 file lost from the bucket")`)
}
