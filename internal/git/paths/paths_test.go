package paths_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/paths"
)

func write(t *testing.T, objects *pack.Set, tip git.ID, known paths.Filters) []byte {
	var out bytes.Buffer
	commits, err := paths.Filters{}.Lacking(t.Context(), objects, tip, 1000)
	if err := cmp.Or(err, paths.Write(t.Context(), &out, objects, commits, known, paths.Lanes{})); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

// stops returns the commits at which a walk down first parents has to look, the root aside.
func stops(t *testing.T, filters paths.Filters, chain []string, path string) (found []string) {
	for i := 0; i < len(chain); i++ {
		from, _ := git.ParseID(chain[i])
		id, _, err := filters.Skip(t.Context(), from, paths.HashOf(strings.Split(path, "/")))
		if i = slices.Index(chain, id.String()); i < 0 || err != nil {
			t.Fatalf("skipped to %s, with the error %v", id, err)
		}
		found = append(found, chain[i])
	}
	return found[:len(found)-1]
}

func TestAWalkStopsExactlyWhereGitSeesAChange(t *testing.T) {
	r := gittest.New(t)
	r.Grow(1, 30, 100)
	r.Git("reset", "-q", "--hard")
	for _, command := range []string{"mv src/d1 moved", "rm -rq src/d2", "update-index --chmod=+x src/d3/e3/file3.go"} {
		r.Git(strings.Fields(command)...)
		r.Git("commit", "-qm", command)
	}
	r.Git("reset", "-q", "--hard")
	r.Commit(map[string]string{"src/d2": "a file where a folder was"})
	objects, chain := r.Set(), strings.Fields(r.Git("rev-list", "--first-parent", "main"))
	older := paths.Filters{paths.Open(write(t, objects, r.ID("main~30"), nil), nil, nil)}
	file := write(t, objects, r.ID("main"), older)
	if err := paths.Check(t.Context(), objects, file); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"src", "src/d1/e1/file1.go", "moved/e1", "src/d2", "src/d2/e2/file2.go", "src/d3/e3/file3.go", "vendor/module", "none"} {
		want := strings.Fields(r.Git("rev-list", "--first-parent", "--min-parents=1", "main", "--", path))
		if got := stops(t, paths.Filters{paths.Open(file, nil, nil)}, chain, path); !slices.Equal(got, want) {
			t.Errorf("%s: stopped at %d commits, want %d", path, len(got), len(want))
		}
	}
	for at := 0; at < len(file); at += 500 {
		file[at] ^= 1
		got := stops(t, paths.Filters{paths.Open(file, nil, nil)}, chain, "src/d1")
		for id := range strings.FieldsSeq(r.Git("rev-list", "--first-parent", "--min-parents=1", "main", "--", "src/d1")) {
			if !slices.Contains(got, id) {
				t.Errorf("with byte %d changed, %s was skipped", at, id)
			}
		}
		if err := paths.Check(t.Context(), objects, file); !errors.Is(err, checked.ErrDamaged) {
			t.Errorf("with byte %d changed, the check gave %v", at, err)
		}
		file[at] ^= 1
	}
}

func TestACommitOfTooManyPathsIsNeverSkipped(t *testing.T) {
	r, files := gittest.New(t), map[string]string{}
	r.Commit(nil)
	for i := range 600 {
		files[fmt.Sprint("f", i)] = ""
	}
	large := r.Commit(files)
	tip := r.Commit(nil)
	filters := paths.Filters{paths.Open(write(t, r.Set(), tip, nil), nil, nil)}
	if id, _, err := filters.Skip(t.Context(), tip, paths.HashOf([]string{"f99"})); id != large || err != nil {
		t.Errorf("skipped to %s, with the error %v; want %s", id, err, large)
	}
}

func TestVerdictsNeedNoTrees(t *testing.T) {
	r := gittest.New(t)
	r.Commit(map[string]string{"d/ours": "0", "d/theirs": "0", "d/both": "0", "d/gone": "0"})
	r.Git("branch", "side")
	r.Commit(map[string]string{"d/ours": "1", "d/both": "1"})
	r.Git("checkout", "-q", "side")
	r.Git("rm", "-q", "d/gone")
	r.Commit(map[string]string{"d/theirs": "2", "d/both": "2"})
	r.Commit(map[string]string{"d/ours": "1", "d/both": "3"})
	merge, _ := git.ParseID(r.Git("commit-tree", "-m", "merge", "-p", "main", "-p", "side~1", "side^{tree}"))
	r.Git("branch", "merge", merge.String())
	filters := paths.Filters{paths.Open(write(t, r.Set(), merge, nil), nil, nil)}
	// The second is copied from the first.
	for _, filters := range []paths.Filters{filters, {paths.Open(write(t, r.Set(), merge, filters), nil, nil)}} {
		for path, want := range map[string]paths.Verdict{
			"d": paths.Differs, "d/both": paths.Differs, "d/theirs": paths.SameAsSecond, "d/gone": paths.SameAsSecond, "d/ours": paths.Differs,
		} {
			at := merge
			if path == "d/ours" {
				at = r.ID("main")
			}
			if id, got, err := filters.Skip(t.Context(), merge, paths.HashOf(strings.Split(path, "/"))); id != at || got != want || err != nil {
				t.Errorf("%s: stopped at %s with verdict %d and the error %v; want %s and %d", path, id, got, err, at, want)
			}
		}
	}
}

func TestLanesWriteWhatOneDoes(t *testing.T) {
	r := gittest.New(t)
	r.Grow(1, 30, 1700)
	objects := r.Set()
	older := paths.Filters{paths.Open(write(t, objects, r.ID("main~1200"), nil), nil, nil)}
	commits, err := paths.Filters{}.Lacking(t.Context(), objects, r.ID("main"), 2000)
	var runs int
	lanes := paths.Lanes{Count: 2, InParallel: func(ctx context.Context, n int, work func(context.Context, int) error) error {
		var group errgroup.Group
		for i := range n {
			runs++
			group.Go(func() error { return work(ctx, i) })
		}
		return group.Wait()
	}}
	var one, two bytes.Buffer
	err = errors.Join(err, paths.Write(t.Context(), &one, objects, commits, nil, paths.Lanes{}), paths.Write(t.Context(), &two, objects, commits, older, lanes))
	if err = cmp.Or(err, paths.Check(t.Context(), objects, two.Bytes())); err != nil || runs != 4 || !bytes.Equal(one.Bytes(), two.Bytes()) {
		t.Errorf("%d runs wrote %d bytes, and one lane %d: %v", runs, two.Len(), one.Len(), err)
	}
}
