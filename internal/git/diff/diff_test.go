package diff_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/diff"
	"kedge.dev/kedge/internal/git/gittest"
)

var (
	// history compares patches with Git's on a real project. The gain was not measured. It is off because it needs a
	// repository at hand. Give it after a change to this package. See journal/decisions/diffs.md.
	history = flag.String("history", "", "a repository whose patches TestRealHistory makes again")
	cases   = flag.Int("cases", 1000, "how many small files TestPatchesAreGits makes, or commits TestRealHistory reads")
	seed    = flag.Uint64("seed", 1, "the seed of TestPatchesAreGits")
)

func patch(ctx context.Context, old, new []byte) (string, error) {
	d := diff.New(ctx)
	defer d.Close()
	texts, err := d.Split(old, new)
	if err != nil {
		return "", err
	}
	hunks, err := d.Myers(texts[0], texts[1])
	return diff.Unified(texts[0], texts[1], hunks), err
}

var filePatch = regexp.MustCompile(`(?m)^index (\w+)\.\.(\w+).*\n--- .*\n\+\+\+ .*\n((?:[-+@ \\].*\n)+)`)

// compare makes again each patch of a modified file in a repository's log.
func compare(t *testing.T, repo *gittest.Repo) {
	set := repo.Set()
	read := func(name string) []byte {
		id, _ := git.ParseID(name)
		_, content, _ := set.Read(id)
		return content
	}
	log := repo.Pipe(nil, "log", "-p", "--format=", "--full-index", "--diff-filter=M", "--ignore-submodules", fmt.Sprint("-", *cases))
	files := filePatch.FindAllStringSubmatch(string(log), -1)
	for _, file := range files {
		if got, err := patch(t.Context(), read(file[1]), read(file[2])); err != nil || got != file[3] {
			t.Errorf("from %s to %s: %v, got\n%.2000s\nwant\n%.2000s", file[1], file[2], err, got, file[3])
		}
	}
	t.Logf("compared %d files", len(files))
	if len(files) == 0 {
		t.Error("Git showed no patch")
	}
}

func TestPatchesAreGits(t *testing.T) {
	t.Parallel()
	g, before, after := gittest.NewGenerator(*seed), gittest.Files{}, gittest.Files{}
	add := func(old, new string) {
		name := fmt.Sprint(len(before))
		before[name] = gittest.File{Mode: "100644", Content: old + g.Pick("", "", "", "", "no newline")}
		after[name] = gittest.File{Mode: "100644", Content: new + g.Pick("", "", "", "", "no newline")}
	}
	allKinds := []int{2, 3, 6, 20, 300, 1_000_000}
	for n := range *cases {
		kinds := allKinds[n%len(allKinds)]
		odd := g.Pick("", "", strings.Repeat("\n", 25), "x"+strings.Repeat("é", 50)+"\n", "caf\xe9 au lait\n", "_a \r\n\f\n", strings.Repeat("\t", 30)+"x\n")
		text := g.Text(g.IntN(20), kinds) + odd + g.Text(g.IntN(200), kinds)
		add(text, g.Edit(text, 1+g.IntN(12), kinds))
	}
	// Git's shortcuts begin at 256 edits, and one of them only in files of over 32,000 lines.
	for _, kinds := range allKinds {
		add(g.Text(3000, kinds), g.Text(2000, kinds))
		if text := g.Text(40_000, kinds); !testing.Short() {
			add(text, g.Edit(text, 1000, kinds))
		}
	}
	repo, script := gittest.New(t), new(gittest.Script)
	script.Commit("main", "", "", before)
	script.Commit("main", "", "", after)
	repo.Run(script)
	compare(t, repo)
}

// Run it with: go test ./internal/git/diff -run RealHistory -v -history /path/to/repo.git
func TestRealHistory(t *testing.T) {
	if *history == "" {
		t.Skip("needs -history")
	}
	repo := gittest.New(t)
	repo.Git("fetch", "-q", "--update-head-ok", "--no-tags", *history, "HEAD:main")
	compare(t, repo)
}

func TestWorkIsBounded(t *testing.T) {
	t.Parallel()
	g, d := gittest.NewGenerator(1), diff.New(t.Context())
	texts, _ := d.Split([]byte(g.Text(10_000, 3)), []byte(g.Text(10_000, 3)))
	d.Steps = diff.MaxSteps - 100_000
	if _, err := d.Myers(texts[0], texts[1]); !errors.Is(err, diff.ErrTooLarge) || d.Steps > diff.MaxSteps+10_000 {
		t.Errorf("got %v after %d steps too many, want ErrTooLarge at once", err, d.Steps-diff.MaxSteps)
	}
}

// BenchmarkPatch has files of about 1 MiB, the largest that the server compares.
func BenchmarkPatch(b *testing.B) {
	g := gittest.NewGenerator(1)
	noise := func(kinds int) (text []byte) {
		for range 500_000 {
			text = append(text, byte('0'+g.IntN(kinds)), '\n')
		}
		return text
	}
	code := g.Text(90_000, 1_000_000)
	for name, pair := range map[string][2][]byte{
		"few edits":   {[]byte(code), []byte(g.Edit(code, 10, 1_000_000))},
		"many edits":  {[]byte(code), []byte(g.Edit(code, 10_000, 1_000_000))},
		"noise of 2":  {noise(2), noise(2)},
		"noise of 64": {noise(64), noise(64)},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := patch(b.Context(), pair[0], pair[1]); err != nil {
					b.ReportMetric(1, "refused")
				}
			}
		})
	}
}
