package bucketcopy_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server"
	"kedge.dev/kedge/lab/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var quiet = slog.New(slog.DiscardHandler)

// A site is a server on a bucket.
type site struct {
	*testing.T
	*server.Local
	bucket *buckettest.Memory
}

// newSource retains nothing, so a collection sweeps all that it can.
func newSource(t *testing.T) *site {
	b := buckettest.NewMemory()
	write(b, cluster.IDKey, "source")
	write(b, "maintain/retention", "0s")
	s := serve(t, b)
	t.Cleanup(func() { s.Close() })
	return s
}

// serve promotes a copy, as an operator would.
func serve(t *testing.T, b *buckettest.Memory) *site {
	if must(bucketcopy.IsUnused(t.Context(), b)) {
		must(bucketcopy.Promote(t.Context(), b))
	}
	return must(tryServe(t, b))
}

func tryServe(t *testing.T, b *buckettest.Memory) (*site, error) {
	config := server.Config{Bucket: b, CacheDir: t.TempDir(), Log: quiet, LocalDataKey: auth.Sealer{make([]byte, 32)}}
	local, err := server.StartLocalWith(t.Context(), config, "ann")
	return &site{t, local, b}, err
}

func write(b bucket.Bucket, key, content string) {
	must(bucket.Write(context.Background(), b, key, []byte(content)))
}

func keysOf(b bucket.Bucket, prefix string) map[string]bucket.Version {
	keys := map[string]bucket.Version{}
	for _, o := range must(bucket.ListAll(context.Background(), b, prefix)) {
		keys[o.Key] = o.Version
	}
	return keys
}

func tryOpen(t *testing.T, from, to bucket.Bucket) (*bucketcopy.Copier, error) {
	c, err := bucketcopy.Open(t.Context(), bucketcopy.Config{From: from, To: to, Dir: t.TempDir(), Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	if err == nil {
		t.Cleanup(c.Close)
	}
	return c, err
}

func open(t *testing.T, from, to bucket.Bucket) *bucketcopy.Copier { return must(tryOpen(t, from, to)) }

func pass(t *testing.T, c *bucketcopy.Copier) bucketcopy.Report {
	t.Helper()
	report, err := c.Pass(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// prune makes as many passes and prunings as a deletion can take.
func prune(t *testing.T, c *bucketcopy.Copier) (deleted int64) {
	t.Helper()
	for range 3 {
		pass(t, c)
		deleted += must(c.Prune(t.Context()))
	}
	return deleted
}

// What a pass says of each kind of loss.
var (
	lostNothing   = regexp.MustCompile(`^<nil>$`)
	lostFiles     = regexp.MustCompile(`^the source has lost or damaged files `)
	lostEmptyKeys = regexp.MustCompile(`^the source has lost \d+ empty keys `)
)

// pruneDespiteLosses wants every pass to copy everything, and to report that kind of loss.
func pruneDespiteLosses(t *testing.T, c *bucketcopy.Copier, loss *regexp.Regexp) (err error) {
	t.Helper()
	for range 3 {
		asOf := c.AsOf()
		_, err = c.Pass(t.Context())
		if !c.AsOf().After(asOf) || !loss.MatchString(fmt.Sprint(err)) {
			t.Fatalf("a pass gives %v, want it to copy everything, and to match %s", err, loss)
		}
		must(c.Prune(t.Context()))
	}
	return err
}

// try takes a path after /api/v1/repos/, unless it starts with a slash.
func (s *site) try(method, path, body string) (int, string) {
	if !strings.HasPrefix(path, "/") {
		path = "/api/v1/repos/" + path
	}
	request := must(http.NewRequestWithContext(s.Context(), method, s.URL+client.AnySince(method, path), strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.Token)
	request.Close = true
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func (s *site) do(method, path, body string) string {
	s.Helper()
	status, answer := s.try(method, path, body)
	if status >= http.StatusBadRequest || strings.Contains(answer, `"error"`) {
		s.Errorf("%s %s: %d %s", method, path, status, answer)
	}
	return answer
}

func (s *site) commit(repo, content string) wal.Position {
	s.Helper()
	s.try("PUT", repo, fmt.Sprintf(`{"object_format": "%v"}`, hashtest.Hash)) // It may exist.
	var logged struct{ Position wal.Position }
	answer := s.do("POST", repo+"/commits", fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": "%.8s", "content": %[1]q}]}`, content))
	must(0, json.Unmarshal([]byte(answer), &logged))
	return logged.Position
}

// settle commits until the index no longer has the bytes of the earlier records.
func (s *site) settle(repo wal.Repo) {
	index := func() *wal.Index { return must(commit.ReadHead(s.Context(), s.bucket, repo, commit.Head{})).Index }
	for at := index().Position; index().Stored() < at; {
		s.commit(string(repo), fmt.Sprint(index().Position))
	}
}

// noise is too large to ride in a record.
func noise(seed byte) string {
	data := make([]byte, wal.MaxInlinePackBytes+1)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return fmt.Sprintf("%x", data)
}

func lfsPath(repo, content string) string {
	return fmt.Sprintf("/%s.git/info/lfs/objects/%x", repo, sha256.Sum256([]byte(content)))
}

func (s *site) upload(repo, content string) { s.do("PUT", lfsPath(repo, content), content) }

// tableLFS moves a repository's latest LFS objects into a table.
func (s *site) tableLFS(repo wal.Repo) {
	log := s.Open(repo)
	defer log.Close()
	snap := must(log.Confirm(s.Context()))
	defer snap.Release()
	must(log.Propose(s.Context(), snap.State, must(catalog.Flush(s.Context(), s.bucket, wal.NewestFormat, snap.State))))
}

func (s *site) fork(parent, name string) {
	s.do("POST", parent+"/forks", fmt.Sprintf(`{"name": %q}`, name))
}

func (s *site) collect(repos ...string) {
	s.Helper()
	for _, repo := range repos {
		s.do("POST", repo+"/gc", "")
	}
}

// erase leaves what the end of a deleted repository's window does.
func (s *site) erase(repo string) {
	s.commit(repo, "last")
	s.do("DELETE", repo, "")
	s.do("POST", repo+"/purge", fmt.Sprintf(`{"objects": ["%v"], "forget_deleted": true}`, hashtest.Sum(git.TypeBlob, []byte("last"))))
	for key := range keysOf(s.bucket, wal.PurgedPrefix) {
		must(0, s.bucket.Delete(s.Context(), key))
	}
}

func (s *site) names() (names []string) {
	for _, o := range must(bucket.ListAll(s.Context(), s.bucket, wal.IndexPrefix)) {
		if name := strings.TrimPrefix(o.Key, wal.IndexPrefix); !wal.Repo(name).Reserved() {
			names = append(names, name)
		}
	}
	return names
}

// verified verifies each living repository, and describes it without its positions.
func (s *site) verified() map[string]string {
	s.Helper()
	facts := map[string]string{}
	for _, repo := range s.names() {
		status, refs := s.try("GET", repo+"/refs", "")
		if status == http.StatusNotFound {
			continue
		}
		var v struct {
			Refs   []struct{ Name, ID string }
			Hooks  []struct{ ID, URL string }
			Report struct {
				LFS int `json:"lfs_objects"`
			}
		}
		lines := strings.Split(strings.TrimSpace(s.do("POST", repo+"/verify", "")), "\n")
		for _, answer := range []string{refs, s.do("GET", repo+"/hooks", ""), lines[len(lines)-1]} {
			must(0, json.Unmarshal([]byte(answer), &v))
		}
		for _, hook := range v.Hooks {
			if err := bucket.Look(s.Context(), s.bucket, wal.Repo(repo).HookKey(hook.ID)); err != nil {
				s.Errorf("a webhook of %s has no marker: %v", repo, err)
			}
		}
		facts[repo] = fmt.Sprint(v)
	}
	return facts
}

// factsOf leaves the bucket as it is.
func factsOf(t *testing.T, b *buckettest.Memory) map[string]string {
	t.Helper()
	s := serve(t, b.Copy())
	defer s.Close()
	return s.verified()
}

// life is what happens to a source between passes.
var life = []func(*site){
	func(s *site) {
		s.commit("acme/web", "one")
		s.commit("acme/web", noise(1))
		s.upload("acme/web", "tabled")
		s.tableLFS("acme/web")
		s.upload("acme/web", "recent")
		s.do("POST", "acme/web/hooks", `{"url": "http://example.com/"}`)
		s.do("POST", "acme/web/forks", `{"name": "bob/web", "lifetime_seconds": 86400}`)
	},
	func(s *site) {
		s.collect("acme/web")
		s.commit("bob/web", "two")
		s.fork("bob/web", "cat/web")
		s.fork("acme/web", "dan/web")
		s.do("DELETE", "dan/web", "")
		s.commit("dan/web", "three")
	},
	func(s *site) {
		s.do("DELETE", "acme/web", "")
		s.do("POST", "acme/web/undelete", "{}")
	},
	func(s *site) {
		s.do("DELETE", "bob/web", "")
		s.do("DELETE", "cat/web", "")
		s.commit("acme/web", "four")
		s.collect("cat/web", "bob/web", "dan/web", "acme/web")
	},
}

// checkGoesOn checks what only the keys outside the logs provide: that the fork is listed, and outlasts its parent's collection.
func (s *site) checkGoesOn() {
	s.Helper()
	if forks := s.do("GET", "acme/web/forks", ""); !strings.Contains(forks, "bob/web") {
		s.Errorf("the copy lists the forks %s", forks)
	}
	s.commit("acme/web", "on the copy")
	s.collect("acme/web", "eve/other")
	s.commit("bob/web", "on the copy")
	for _, content := range []string{"tabled", "recent"} {
		if got := s.do("GET", lfsPath("bob/web", content), ""); got != content {
			s.Errorf("the LFS object %q is %q", content, got)
		}
	}
	s.verified()
}

// isLost reports whether a server has held a repository because its index is missing.
func isLost(b bucket.Bucket, repo wal.Repo) bool {
	hold, isHeld := wal.DecodeHeldIndex([]byte(read(b, repo.IndexKey())))
	return isHeld && len(hold.Index) == 0
}
