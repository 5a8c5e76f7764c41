package gittest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"

	"kedge.dev/kedge/internal/git/hashtest"
)

// Grow gives an empty repository a history that the seed determines: commits
// with skewed dates on main, a merge of the branch side now and then, a
// submodule, and annotated tags. Each commit edits a few of the given number of
// files. The work tree is left alone.
func (r *Repo) Grow(seed uint64, files, commits int) {
	r.t.Helper()
	h := history{rand: rand.New(rand.NewPCG(seed, 0)), files: make([][]string, files)}
	h.commit("main", 1)
	for n := range files {
		h.edit(n)
	}
	fmt.Fprintf(&h.script, "M 160000 %0*x vendor/module\n", 2*hashtest.Hash.Size(), seed+1)
	for mark := 2; mark <= commits; mark++ {
		switch mark % 10 {
		case 4:
			h.commit("side", mark)
			fmt.Fprintf(&h.script, "from :%d\n", mark-2)
		case 7:
			h.commit("main", mark)
			fmt.Fprintf(&h.script, "merge :%d\n", mark-3)
		default:
			h.commit("main", mark)
		}
		for range 3 {
			h.edit(h.rand.IntN(files))
		}
		if mark%25 == 0 {
			fmt.Fprintf(&h.script, "tag v%d\nfrom :%[1]d\ntagger Ann <ann@example.com> 1700000000 +0000\ndata 0\n", mark)
		}
	}
	r.Pipe(h.script.Bytes(), "fast-import", "--quiet", "--force")
}

type history struct {
	rand   *rand.Rand
	files  [][]string
	script bytes.Buffer
}

func (h *history) commit(branch string, mark int) {
	fmt.Fprintf(&h.script, "commit refs/heads/%s\nmark :%d\ncommitter Ann <ann@example.com> %d +0000\ndata 7\nchange\n",
		branch, mark, 1700000000+mark*60-h.rand.IntN(600))
}

func (h *history) edit(n int) {
	const linesPerFile = 30
	line := func() string { return fmt.Sprintf("\tvalue%d := compute(%d)\n", h.rand.IntN(100), h.rand.Uint32()) }
	for len(h.files[n]) < linesPerFile {
		h.files[n] = append(h.files[n], line())
	}
	h.files[n][h.rand.IntN(linesPerFile)] = line()
	content := strings.Join(h.files[n], "")
	fmt.Fprintf(&h.script, "M 100644 inline src/d%d/e%d/file%d.go\ndata %d\n%s", n%7, n%11, n, len(content), content)
}
