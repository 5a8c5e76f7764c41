package bucketcopy_test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/fork"
)

func format4Bucket() *buckettest.Memory {
	b, archive := buckettest.NewMemory(), must(zip.OpenReader("../../lab/e2e/testdata/format4/bucket.zip"))
	defer archive.Close()
	for _, f := range archive.File {
		if key, ok := strings.CutPrefix(f.Name, "bucket/"); ok && !f.FileInfo().IsDir() {
			write(b, key, string(must(fs.ReadFile(archive, f.Name))))
		}
	}
	return b
}

// A pass may be killed after any one repository, and may have listed the other keys before that was made.
func TestEachRepositoryIsWholeByItself(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	life[0](source)
	life[1](source)
	source.fork("acme/web", "fay/web")
	source.do("DELETE", "fay/web", "")
	source.do("DELETE", "acme/web", "")
	source.do("POST", "acme/web/undelete", `{"name": "eve/web"}`)
	// Until the checkpoint that follows this creation, a cold start replays the deleted fork.
	reused := sync.OnceValue(source.bucket.Copy)
	source.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		err := apply()
		if call == (buckettest.Call{Op: buckettest.Swap, Key: "index/fay/web"}) {
			reused()
		}
		return err
	})
	source.do("PUT", "fay/web", "")
	for _, whole := range []*buckettest.Memory{reused(), format4Bucket()} {
		all := factsOf(t, whole)
		if all["bob/web"] == "" {
			t.Fatalf("the source has %v, want the fork bob/web too", all)
		}
		for index := range keysOf(whole, wal.IndexPrefix) {
			repo, want := strings.TrimPrefix(index, wal.IndexPrefix), maps.Clone(all)
			maps.DeleteFunc(want, func(name, _ string) bool { return name != repo })
			from, to := whole.Copy(), buckettest.NewMemory()
			for key := range keysOf(from, "") {
				if key != index && !strings.HasPrefix(key, wal.DataPrefix) {
					must(0, from.Delete(t.Context(), key))
				}
			}
			loss := lostNothing
			if !passesVerify(t, from) { // A fork lacks its membership.
				loss = lostFiles
			} else if hasSignposts(whole, repo) {
				loss = lostEmptyKeys
			}
			t.Log("a pass of", repo)
			_ = pruneDespiteLosses(t, open(t, from, to), loss)
			wantSame(t, factsOf(t, to), want)
			if repo == "fay/web" {
				s := serve(t, to)
				s.do("POST", "fay/web/undelete", `{"name": "fay/old"}`)
				s.verified()
				s.Close()
			}
			if whole != reused() || repo != "bob/web" {
				continue
			}
			to = buckettest.NewMemory()
			_ = pruneDespiteLosses(t, open(t, from, to), loss)
			if len(keysOf(to, fork.ListPrefix+"acme/web/bob/web")) != 1 || len(keysOf(to, wal.ExpiryPrefix)) != 1 {
				t.Errorf("the copy has %v, want keys that list the fork and end its lifetime", keysOf(to, ""))
			}
		}
	}
}

// A pass lists the markers before it reads the logs, and servers find a waiting landing by its marker alone.
func TestWaitingLandingIsCopiedWithItsMarker(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	var main, fix struct{ ID string }
	must(0, json.Unmarshal([]byte(source.do("GET", "acme/web/refs/main", "")), &main))
	source.do("POST", "acme/web/refs", fmt.Sprintf(`{"updates": [{"ref": "fix", "new": %q}]}`, main.ID))
	must(0, json.Unmarshal([]byte(source.do("POST", "acme/web/commits", `{"branch": "fix", "message": "m", "files": [{"path": "f", "content": "c"}]}`)), &fix))
	source.do("PATCH", "acme/web/settings", `{"protections": [{"pattern": "main", "required_checks": [{"name": "test"}]}]}`)
	source.do("POST", "acme/web/checks", fmt.Sprintf(`{"commit": %q, "name": "test", "state": "pending"}`, fix.ID))
	source.do("POST", "acme/web/merges", `{"source": "fix", "target": "main", "wait_for_checks": true}`)
	from := source.bucket.Copy()
	markers := slices.Collect(maps.Keys(keysOf(from, wal.HookPrefix)))
	must(0, from.Delete(t.Context(), markers...))
	_ = pruneDespiteLosses(t, open(t, from, to), lostEmptyKeys)
	if got := slices.Collect(maps.Keys(keysOf(to, wal.HookPrefix))); len(got) != 1 || !slices.Equal(got, markers) {
		t.Errorf("the copy has the markers %v, want %v", got, markers)
	}
	s := serve(t, to)
	defer s.Close()
	for _, path := range []string{"acme/web/merges", "acme/web/checks?commit=fix"} {
		if answer := s.do("GET", path, ""); !strings.Contains(answer, `"ann"`) {
			t.Errorf("%s gives %s, want ann's", path, answer)
		}
	}
}

func hasSignposts(b *buckettest.Memory, repo string) bool {
	for _, prefix := range []string{wal.HookPrefix, wal.ExpiryPrefix, wal.ErasedPrefix} {
		for key := range keysOf(b, prefix) {
			if strings.Contains(key, repo) {
				return true
			}
		}
	}
	return false
}
