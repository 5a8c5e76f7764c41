package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A purged fork is put back by hand, after its parent has released its pin.
func TestForkThatWasPutBackOutlivesItsParent(t *testing.T) {
	c := start(t, config{Servers: 2, Flags: []string{"--retain=0s"}})
	s, store := c.Servers[0], buckettest.Open(t, c.Bucket, "test")
	call := func(method, path, body string) string {
		t.Helper()
		status, answer := s.Do(method, "/api/v1/repos/"+path, c.Token, strings.NewReader(body), "Content-Type", "application/json")
		if status >= http.StatusMultipleChoices {
			t.Fatalf("%s %s: %d %s", method, path, status, answer)
		}
		return answer
	}
	purge := func(name string) {
		t.Helper()
		call(http.MethodDelete, name, "")
		testcluster.Eventually(t, "the purge of "+name, func() bool { return strings.Contains(call(http.MethodPost, name+"/gc", ""), `"purged":true`) })
	}
	ann := seed(t, c, s.Remote("acme/parent"), files{"large": noise(1 << 20)})
	call(http.MethodPost, "acme/parent/gc", "") // So that its next replaces no file.
	call(http.MethodPost, "acme/parent/forks", `{"name": "acme/fork"}`)
	listed, err := store.List(t.Context(), "data/acme/fork/", "", 1000)
	if err != nil {
		t.Fatal(err)
	}
	listed = append(listed, bucket.Info{Key: "index/acme/fork"})
	backup := make([][]byte, len(listed))
	for i, o := range listed {
		if backup[i], _, err = store.Get(t.Context(), o.Key, bucket.Absent); err != nil {
			t.Fatal(err)
		}
	}
	purge("acme/fork")
	call(http.MethodPost, "acme/parent/gc", "")
	for _, server := range c.Servers { // One that remembered the later index would hold the fork.
		server.Kill()
		server.Wipe()
	}
	for i, o := range listed {
		if _, err := bucket.Write(t.Context(), store, o.Key, backup[i]); err != nil {
			t.Fatal(err)
		}
	}
	for _, server := range c.Servers {
		server.Start()
	}
	_, err = c.Kedge("verify", "acme/fork", "--bucket", c.Bucket)
	checkSays(t, fmt.Sprint(err), "lost its pin")

	ann.Commit(files{"after": "the restore"})
	ann.Git("push", c.Servers[1].Remote("acme/fork"), "main")
	purge("acme/parent")
	if _, err := c.Kedge("verify", "acme/fork", "--bucket", c.Bucket); err != nil {
		t.Error(err)
	}
	checkSame(t, c, ann, c.Add().Remote("acme/fork"))
}
