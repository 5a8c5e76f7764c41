package bucketcopy_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// ofRepos says what becomes of each folder among a repository's data. Unlike any other key, those are copied only on purpose.
var ofRepos = map[string]string{
	"lfs":      "copied, by the catalog",
	"uploaded": "copied, with format 4's objects",
	"pins":     "written from what the forks use",
	"holds":    "written from what the forks use",
	"answers":  "left out: they are about the source's servers",
	"stopped":  "left out: they are about requests to the source's servers",
	"dates":    "left out: what has no date ages from the next collection",
}

func TestEveryFolderOfARepositoryIsDecided(t *testing.T) {
	folder, found, tree := regexp.MustCompile(`DataPrefix\(\) ?\+ ?"([^"/]+)`), map[string]bool{}, os.DirFS("..")
	must(0, fs.WalkDir(tree, ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			for _, match := range folder.FindAllStringSubmatch(string(must(fs.ReadFile(tree, path))), -1) {
				found[match[1]] = true
				if ofRepos[match[1]] == "" {
					t.Errorf("%s has keys under data/OWNER/NAME/%s/: copy them, or say here why not", path, match[1])
				}
			}
		}
		return err
	}))
	if !found["lfs"] {
		t.Errorf("the pattern finds only %v", found)
	}
}

// After a collection, all that is left is needed.
func TestEveryKeyIsCopiedOrLeftOutOnPurpose(t *testing.T) {
	t.Parallel()
	leftOut := regexp.MustCompile(`^(cluster|announce)/|^maintain/(spellings|listed)$|/(answers|stopped|dates)/|\.rollup$`)
	source, to := newSource(t), buckettest.NewMemory()
	life[0](source)
	life[1](source)
	source.do("POST", "/api/v1/tokens/revoke", `{"id": "leaked", "exact": true}`)
	source.collect("dan/web", "cat/web", "bob/web", "acme/web")
	pass(t, open(t, source.bucket, to))
	copied := keysOf(to, "")
	for key := range keysOf(source.bucket, "") {
		if _, ok := copied[key]; ok == leftOut.MatchString(key) {
			t.Errorf("%s: copied is %v", key, ok)
		}
	}
}

// Servers read the log of each marker whenever their members change, and would never delete one of a shared hook.
func TestSharedHooksAreCopiedWithoutMarkers(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.do("POST", "/api/v1/hooks", `{"repos": "acme/*", "url": "http://example.com/"}`)
	source.commit("acme/web", "one")
	pass(t, open(t, source.bucket, to))
	s := serve(t, to)
	defer s.Close()
	hooksOf := func(s *site) string {
		_, hooks, _ := strings.Cut(s.do("GET", "/api/v1/hooks", ""), `"hooks"`) // The position before them has skipped.
		return hooks
	}
	if got, want := hooksOf(s), hooksOf(source); got != want || want == "" {
		t.Errorf("the copy has the hooks %s, want %s", got, want)
	}
	if markers := keysOf(to, wal.HookPrefix); len(markers) > 0 {
		t.Errorf("the copy has the markers %v, want none", markers)
	}
}
