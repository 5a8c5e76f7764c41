package admin

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
)

// finished returns an export of one branch, for which a server has sent the pack.
func finished(t *testing.T, tip git.ID, pack []byte) *exporter {
	x := &exporter{ExportOptions: ExportOptions{Dir: filepath.Join(t.TempDir(), "web.git"), Progress: func(string) {}}}
	for _, step := range []func() error{
		func() error { return x.create(t.Context(), hashtest.Hash, "", nil) },
		func() error {
			return x.git.run(t.Context(), bytes.NewReader(pack), io.Discard, "index-pack", "--stdin")
		},
		func() error {
			return os.WriteFile(x.git.path(draftRefs), packedRefs([]git.Ref{{Name: git.DefaultBranch, ID: tip}}), 0o600)
		},
		func() error { return x.finish(t.Context()) },
	} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
	}
	return x
}

func TestExportThatLacksAnObjectIsKeptButNotCalledWhole(t *testing.T) {
	source := gittest.New(t)
	tip := source.Commit(map[string]string{"a": "1"})
	x := finished(t, tip, source.Pipe([]byte(source.Git("rev-parse", "main", "main^{tree}")+"\n"), "pack-objects", "-q", "--stdout"))
	if !x.done.LeftOut.Any() || source.Git("-C", x.Dir, "rev-parse", "main") != tip.String() {
		t.Errorf("without its blob, the export gives %+v", x.done)
	}
}

func TestAllOfAnExportIsSynced(t *testing.T) {
	synced, original := map[string]bool{}, syncPath
	defer func() { syncPath = original }()
	syncPath = func(path string) error {
		synced[strings.Replace(path, "/"+draftFolder+"/", "/", 1)] = true
		return original(path)
	}
	source := gittest.New(t)
	x := finished(t, source.Commit(map[string]string{"a": "1"}), source.Pack("main"))
	err := filepath.WalkDir(filepath.Dir(x.Dir), func(path string, _ fs.DirEntry, err error) error {
		if !synced[path] {
			t.Errorf("%s was not synced", path)
		}
		return err
	})
	if err != nil || x.done.LeftOut.Any() {
		t.Errorf("%v, %+v", err, x.done.LeftOut)
	}
}
