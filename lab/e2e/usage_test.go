package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// usageOfBucket runs kedge usage until it agrees with the bucket, which upkeep may still be changing.
func usageOfBucket(t *testing.T, c *cluster, store bucket.Bucket) (got map[string]client.Usage) {
	t.Helper()
	testcluster.Eventually(t, "usage is what the bucket has", func() bool {
		files, err := bucket.ListAll(t.Context(), store, "data/")
		if err != nil {
			t.Fatal(err)
		}
		want := map[string]client.Usage{}
		for _, file := range files {
			parts := strings.Split(file.Key, "/")
			for _, name := range []string{parts[1], parts[1] + "/" + parts[2]} {
				u := client.Usage{Name: name, Bytes: want[name].Bytes + file.Size, LFSBytes: want[name].LFSBytes}
				if parts[3] == "lfs" {
					u.LFSBytes += file.Size
				}
				if parts[1] != "_kedge" {
					want[name] = u
				}
			}
		}
		got = map[string]client.Usage{}
		for _, where := range [][]string{{"--server", c.Servers[0].URL, "--token", c.Token}, {"--bucket", c.Bucket, "--by-owner"}} {
			out, err := c.Kedge(append([]string{"usage", "--json"}, where...)...)
			if err != nil {
				t.Fatal(err)
			}
			for line := range strings.Lines(out) {
				var u client.Usage
				json.Unmarshal([]byte(line), &u)
				got[u.Name] = u
			}
		}
		t.Logf("got %v, and the bucket has %v", got, want)
		return maps.Equal(got, want)
	})
	return got
}

func TestUsageIsWhatTheBucketHolds(t *testing.T) {
	const packBytes, lfsBytes = 1 << 20, 300_000
	c := start(t, config{Flags: []string{"--retain=0s"}})
	s, store := c.Servers[0], buckettest.Open(t, c.Bucket, "test")
	call := func(method, path, body string) string {
		t.Helper()
		status, answer := s.Do(method, path, c.Token, strings.NewReader(body))
		if status >= http.StatusMultipleChoices {
			t.Fatalf("%s %s: %d %s", method, path, status, answer)
		}
		return answer
	}
	const parent = "/api/v1/repos/acme/parent"
	r := seed(t, c, s.Remote("acme/parent"), files{"large": noise(packBytes)})
	large := noise(lfsBytes)
	call(http.MethodPut, fmt.Sprintf("/acme/parent.git/info/lfs/objects/%x", sha256.Sum256([]byte(large))), large)
	call(http.MethodPost, parent+"/gc", "")
	call(http.MethodPost, parent+"/forks", `{"name": "acme/fork"}`)
	call(http.MethodPost, parent+"/forks", `{"name": "ann/fork"}`)

	countedOnce := func(when string) {
		t.Helper()
		u := usageOfBucket(t, c, store)
		if u["acme/parent"].Bytes < packBytes+lfsBytes || u["acme"].LFSBytes != lfsBytes || u["acme/fork"].Bytes+u["ann"].Bytes > packBytes/10 {
			t.Errorf("%s: %v; want the pack and the LFS object to count for the parent alone", when, u)
		}
	}
	countedOnce("with two forks")
	r.Git("switch", "--orphan", "afresh")
	r.Commit(files{"small": "1"})
	r.Git("push", "--force", s.Remote("acme/parent"), "afresh:main")
	call(http.MethodPost, "/api/v1/repos/ann/fork/gc", "")
	call(http.MethodPost, parent+"/gc", "")
	countedOnce("once the parent has collected")
	call(http.MethodDelete, parent, "")
	testcluster.Eventually(t, "the parent's purge", func() bool { return strings.Contains(call(http.MethodPost, parent+"/gc", ""), `"purged":true`) })
	countedOnce("once the parent is gone")

	checkSays(t, call(http.MethodGet, "/api/v1/usage?by_owner&limit=1", ""), fmt.Sprintf(`"lfs_bytes":%d}],"next":"acme"`, lfsBytes))
	_, err := c.Kedge("usage", "acme", "--server", s.URL, "--token", c.Token)
	checkSays(t, fmt.Sprint(err), "such as OWNER/*")
}

func TestUsageListsNoNameThatWasOnlyClaimed(t *testing.T) {
	c := start(t, config{})
	where := []string{"--server", c.Servers[0].URL, "--token", c.Token}
	kedge := func(args ...string) string {
		t.Helper()
		out, err := c.Kedge(append(args, where...)...)
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	for _, name := range []string{"Acme/Web", "ann/Web", "ann/empty", "ann/gone"} {
		kedge("repo", "create", name)
	}
	kedge("repo", "delete", "ann/gone")
	for _, when := range []string{"at first", "after a sweep"} {
		for query, want := range map[string]string{"": "Acme/Web ann/Web ann/empty ann/gone", "--by-owner": "Acme ann", "acme/*": ""} {
			var names []string
			for line := range strings.Lines(kedge(strings.Fields("usage " + query)...)) {
				names = append(names, strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]))
			}
			if got := strings.Join(names, " "); got != want {
				t.Errorf("%s, kedge usage %s lists %q; want %q", when, query, got, want)
			}
		}
		kedge("repo", "sweep")
	}
}
