package land

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// files is all of a commit's, by path.
type files map[string]string

// keep pushes a commit to a branch of its own.
func (w *world) keep(all files, parents ...git.ID) git.ID {
	ident := git.Ident(fmt.Sprintf("a <a> %d +0000", w.state().Position))
	return w.keepAs(ident, ident, all, parents...)
}

func (w *world) keepAs(author, committer git.Ident, all files, parents ...git.ID) git.ID {
	s := must(w.other.Confirm(w.Context()))
	defer s.Release()
	var edits []compose.Edit
	for path, content := range all {
		edits = append(edits, compose.Edit{Path: path, Content: []byte(content)})
	}
	made := compose.Pack{Hash: hashtest.Hash}
	id := must(made.Add(git.TypeCommit, compose.CommitBody(git.Commit{Tree: must(made.Tree(s.Objects(w.Context()), git.ID{}, edits)), Parents: parents, Author: author, Committer: committer})))
	must(push.Do(w.Context(), w.other, push.Request{Updates: []wal.Update{{Name: "refs/heads/" + id.String(), New: id}}, Pack: bytes.NewReader(made.Bytes())}))
	return id
}

// mergeCounter goes by the memory that each merge gives back.
type mergeCounter struct {
	cost.Free
	merges atomic.Int64
}

func (m *mergeCounter) Release(purpose string) {
	if purpose == "merge" {
		m.merges.Add(1)
	}
}

func (w *world) moveTo(tip git.ID) {
	old, _, _ := w.state().Refs.Get(git.DefaultBranch)
	must(push.Do(w.Context(), w.other, push.Request{Updates: []wal.Update{{Name: git.DefaultBranch, Old: old.ID, New: tip}}}))
}

// tryOn moves the default branch to a tip, and returns what a rebase onto that would get, and how many merges that takes.
func (w *world) tryOn(tip, source git.ID, options ...string) (merges int64, _ error) {
	w.moveTo(tip)
	must(w.target.ConfirmHead(w.Context()))
	counter := new(mergeCounter)
	_, err := w.lander.Do(cost.With(context.Background(), counter), w.target, Request{
		Change: Change{Branch: git.DefaultBranch, Strategy: Rebase, Source: source}, Options: options, Grant: &auth.Grant{}, DryRun: true,
	})
	return counter.merges.Load(), err
}

// table returns 200 lines, of which some are changed.
func table(changed ...int) string {
	var text strings.Builder
	for i := range 200 {
		fmt.Fprintln(&text, "the row", i, slices.Contains(changed, i))
	}
	return text.String()
}

func TestRevertIsRefusedOnlyIfItsChangeHasGoneAndComeBack(t *testing.T) {
	t.Parallel()
	// The change is of row 5, and from is the commit on which the revert was made.
	const path, moved = "a/b/table", "c/moved"
	with := func(rows ...int) files { return files{path: table(append(rows, 5)...)} }
	after := func(w *world, tip git.ID, steps ...files) git.ID {
		for _, step := range steps {
			tip = w.keep(step, tip)
		}
		return tip
	}
	for name, c := range map[string]struct {
		isStale bool
		history func(w *world, before, from git.ID) git.ID
	}{
		"busy file": {false, func(w *world, _, tip git.ID) git.ID {
			for row := 20; row < 80; row++ {
				tip = w.keep(with(row), tip)
			}
			return tip
		}},
		"busy after a rename": {false, func(w *world, _, tip git.ID) git.ID {
			for row := 20; row < 80; row++ {
				tip = w.keep(files{moved: table(5, 7, row)}, tip)
			}
			return tip
		}},
		"a branch from before the change": {false, func(w *world, before, from git.ID) git.ID {
			return w.keep(with(23), after(w, before, files{path: table(21)}, files{path: table(22)}, files{path: table(23)}), from)
		}},
		"first parent": {true, func(w *world, _, from git.ID) git.ID {
			return after(w, from, with(20), files{path: table(20)}, with(20))
		}},
		"second parent": {true, func(w *world, _, from git.ID) git.ID {
			return w.keep(with(20), w.keep(with(20), from), after(w, from, files{path: table()}, with()))
		}},
		"by a merge": {true, func(w *world, before, from git.ID) git.ID {
			return after(w, w.keep(files{path: table(20)}, w.keep(files{path: table(20)}, before), from), with(20))
		}},
		"after a rename": {true, func(w *world, _, from git.ID) git.ID {
			return after(w, from, files{moved: table(5)}, files{moved: table()}, files{moved: table(5)})
		}},
		"with its neighbour": {true, func(w *world, _, from git.ID) git.ID {
			return after(w, from, files{path: table(6)}, with(20))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				before := w.keep(files{path: table()}, w.root)
				from := w.keep(with(), before)
				merges, err := w.tryOn(c.history(w, before, from), w.keep(files{path: table()}, from), revertOption+from.String())
				if isStale := strings.Contains(fmt.Sprint(err), "has been brought back"); isStale != c.isStale || (err != nil && !isStale) || merges > 3 {
					t.Errorf("got %v after %d merges; want stale = %v after 3 at most", err, merges, c.isStale)
				}
			})
		})
	}
}

func TestCommitsOfARebaseShareOneBudget(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		var rows, swept strings.Builder
		for i := range 9000 {
			fmt.Fprintf(&rows, "%x\n", i)
			fmt.Fprintf(&swept, "%x%s\n", i, strings.Repeat("x", i%2))
		}
		base := w.keep(files{"table": rows.String() + "-\nend\n"}, w.root)
		tip, short := w.keep(files{"table": swept.String() + "-\nend\n"}, base), w.keep(files{"table": rows.String() + "-\nfirst\n"}, base)
		long := short
		for i := range 20 {
			long = w.keep(files{"table": fmt.Sprintln(rows.String()+"-\nend", i)}, long)
		}
		if _, err := w.tryOn(tip, short); err != nil {
			t.Errorf("one commit got %v", err)
		}
		merges, err := w.tryOn(tip, long)
		if _, isRefusal := errors.AsType[*Refusal](err); !isRefusal || merges > 10 {
			t.Errorf("got %v after %d merges, want a refusal after a few", err, merges)
		}
	})
}
