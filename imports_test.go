// Package kedge_test holds the tests that are about the tree as a whole.
package kedge_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "kedge.dev/kedge/"

// layers lists the parts of Kedge from the top down. A part is a folder with all
// that is below it. It may import itself and the layers under its own, but not
// its neighbours.
var layers = [][]string{
	{"cmd/kedge", "cmd/kedge-lab", "clients"},
	{"lab", "internal/dev"},
	{"internal/server", "internal/admin", "internal/clone"},
	{"internal/server/api", "internal/server/console", "internal/server/lfs", "internal/server/smarthttp"},
	{"internal/bucketcopy", "internal/server/webhook", "internal/server/revocation"},
	{"internal/server/duty", "internal/server/flow", "internal/server/reply", "internal/server/tracing"},
	{"internal/repo/browse", "internal/repo/maintain", "internal/repo/usage"},
	{"internal/repo/verify"},
	{"internal/repo/derive", "internal/repo/fork", "internal/repo/rescue"},
	{"internal/repo/access"},
	{"internal/repo/land"},
	{"internal/repo/push", "internal/repo/limit", "internal/repo/spelling"},
	{"internal/repo/jobs", "internal/repo/trail"},
	{"internal/propose"},
	{"internal/replica"},
	{"internal/log/loss", "internal/log/confirm", "internal/log/rollup"},
	{"internal/log/commit", "internal/blocks"},
	{"internal/log/fence"},
	{"internal/cluster"},
	{"internal/log/history", "internal/log/level", "internal/log/age", "internal/log/catalog", "internal/datakey"},
	{"internal/log/wal"},
	{"internal/log/refs", "internal/log/legacy", "internal/cache", "internal/auth"},
	{"internal/git"},
	{"internal/bucket/buckettest"},
	{"internal/bucket", "internal/dev/standin"},
	{"internal/base"},
	{"client"},
	{"token"},
	{"internal/keyfile", "internal/redirect"},
}

// partOf returns the innermost part that holds a package, and its layer.
func partOf(pkg string) (part string, layer int) {
	for i, parts := range layers {
		for _, p := range parts {
			if strings.HasPrefix(pkg+"/", p+"/") && len(p) > len(part) {
				part, layer = p, i
			}
		}
	}
	return part, layer
}

// objection says why one package may not import another, or nothing if it may.
func objection(importer, imported string) string {
	from, fromLayer := partOf(importer)
	to, toLayer := partOf(imported)
	switch {
	case from == to:
		return ""
	case toLayer <= fromLayer:
		return "imports must point down the layers"
	case from == "internal/git" && to != "internal/base":
		return "the Git packages know nothing of the rest"
	case to == "lab" && from != "cmd/kedge-lab":
		return "the lab is not linked into the product"
	}
	return ""
}

func knowsNoHTTP(pkg string) bool {
	parts := []string{"internal/repo/", "internal/propose/", "internal/replica/", "internal/log/", "internal/git/"}
	return slices.ContainsFunc(parts, func(part string) bool { return strings.HasPrefix(pkg+"/", part) })
}

func TestImportsPointDown(t *testing.T) {
	files := 0
	check := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		files++
		pkg := filepath.ToSlash(filepath.Dir(path))
		if part, _ := partOf(pkg); part == "" {
			t.Errorf("%s belongs to no layer; add it to the list", pkg)
			return fs.SkipDir
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if why := objection(pkg, imported); ours && why != "" {
				t.Errorf("%s imports %s: %s", path, imported, why)
			}
			if strings.HasPrefix(imported, "net/http") && knowsNoHTTP(pkg) {
				t.Errorf("%s imports %s: requests, headers and statuses belong in internal/server", path, imported)
			}
		}
		return nil
	}
	for _, root := range []string{"cmd", "internal", "lab", "client", "clients", "token"} {
		if err := filepath.WalkDir(root, check); err != nil {
			t.Fatal(err)
		}
	}
	if files == 0 {
		t.Error("no files were checked")
	}
}

func TestObjections(t *testing.T) {
	forbidden := [][2]string{
		{"internal/log/wal", "internal/cluster"},
		{"internal/dev/standin/control", "internal/bucket"},
		{"internal/bucket", "internal/dev/standin"},
		{"internal/git/pack", "internal/bucket"},
		{"cmd/kedge", "lab/gen"},
		{"internal/dev", "lab/gen"},
	}
	if i := slices.IndexFunc(forbidden, func(pair [2]string) bool { return objection(pair[0], pair[1]) == "" }); i >= 0 {
		t.Errorf("%s may import %s", forbidden[i][0], forbidden[i][1])
	}
}
