package api

import (
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// A referee foretells landings by the rules of docs/landing.md, and leaves all merging to stock Git.
type referee struct {
	gated
	// values has those of main, but for what force-pushes have taken out.
	values   []git.ID
	landings []pastLanding
	// copies has the squashes and rebases that each commit was a part of.
	copies map[git.ID][]pastLanding
}

type pastLanding struct{ source, before, after git.ID }

func (l pastLanding) String() string { return fmt.Sprintf("%s..%s", l.before, l.after) }

// A drawnOrder is a source and a strategy. Undoes is zero unless it is a revert.
type drawnOrder struct {
	source           git.ID
	strategy, branch string
	undoes           pastLanding
}

func (o drawnOrder) String() string { return fmt.Sprint(o.source, " by ", o.strategy, " ", o.undoes) }

// A told is an answer, by any way.
type told struct {
	ID       git.ID
	Position wal.Position
	Source   string
	NoChange
	refusal string
}

// A foretold is a refusal with some words, a repeat, or main's next tree and the number of commits that it gains.
type foretold struct {
	refusal  string
	isRepeat bool
	// These are zero where the referee cannot know them.
	landedAs, id git.ID
	tree         git.ID
	commits      int
	// mayBeStale allows a revert to be dropped.
	mayBeStale bool
}

func (f foretold) String() string {
	return fmt.Sprintf("the refusal %q, a repeat (%v), or %d commits with the tree %s", f.refusal, f.isRepeat, f.commits, f.tree)
}

func (r *referee) tip() git.ID { return r.values[len(r.values)-1] }

// tryGit leaves the clone clean.
func (r *referee) tryGit(args ...string) bool {
	_, err := r.work.Try(nil, args...)
	if err != nil {
		_, _ = r.work.Try(nil, args[0], "--abort")
	}
	return err == nil
}

func (r *referee) commits(args ...string) (ids []git.ID) {
	for word := range strings.FieldsSeq(r.work.Git(args...)) {
		id, err := git.ParseID(word)
		if err != nil {
			r.Fatal(err)
		}
		ids = append(ids, id)
	}
	return ids
}

// between returns the commits that one has and another has not.
func (r *referee) between(not, has git.ID, more ...string) []git.ID {
	return r.commits(append([]string{"rev-list", "--topo-order", not.String() + ".." + has.String()}, more...)...)
}

func (r *referee) treeOf(commit git.ID) git.ID { return r.work.ID(commit.String() + "^{tree}") }

func (r *referee) expect(o drawnOrder) foretold {
	tip := r.tip()
	own, ahead := r.between(tip, o.source), r.between(o.source, tip)
	if len(own) == 0 {
		return foretold{isRepeat: true, landedAs: o.source}
	}
	for _, commit := range own {
		for _, l := range r.copies[commit] {
			switch {
			case !slices.Contains(ahead, l.after):
			case commit != o.source:
				return foretold{refusal: "builds on"}
			case commit == l.source:
				return foretold{isRepeat: true, landedAs: l.after}
			default:
				return foretold{isRepeat: true}
			}
		}
	}
	r.work.Git("checkout", "-qf", "--detach", o.source.String())
	switch {
	case o.strategy == "rebase" && len(r.between(tip, o.source, "--merges")) > 0:
		return foretold{refusal: "cannot be rebased"}
	case len(ahead) == 0 && o.strategy != "squash":
		return foretold{id: o.source, tree: r.treeOf(o.source), commits: len(own)}
	case o.strategy == "fast-forward":
		return foretold{refusal: "fast-forward"}
	case o.strategy == "rebase" && r.tryGit("rebase", "--reapply-cherry-picks", "--empty=drop", tip.String()):
		head := r.work.ID("HEAD")
		return r.unlessStale(o, foretold{tree: r.treeOf(head), commits: len(r.between(tip, head))})
	case o.strategy != "rebase" && len(r.commits("merge-base", "--all", tip.String(), "HEAD")) > 1:
		return foretold{refusal: "several merge bases"}
	case o.strategy == "rebase" || !r.tryGit("merge", "--no-edit", tip.String()):
		return foretold{refusal: "conflict"}
	}
	want := foretold{tree: r.work.ID("HEAD^{tree}"), commits: len(own) + 1}
	if o.strategy == "squash" {
		want.commits = map[bool]int{true: 1}[want.tree != r.treeOf(tip)]
	}
	return want
}

// lines returns all of a tree's. No two are alike.
func (r *referee) lines(id git.ID) []string {
	return strings.Split(r.work.Git("grep", "-h", "", id.String()), "\n")
}

// unlessStale refuses a revert that would take out a line which a commit since has lacked, or restore one which that had.
func (r *referee) unlessStale(o drawnOrder, want foretold) foretold {
	if o.undoes == (pastLanding{}) || want.commits == 0 {
		return want
	}
	parent := r.work.ID(o.source.String() + "^")
	with, without, atTip, reverted := r.lines(parent), r.lines(o.source), r.lines(r.tip()), r.lines(want.tree)
	for _, commit := range r.between(parent, r.tip(), "--ancestry-path") {
		lines := r.lines(commit)
		differs := func(before, after []string) bool {
			return slices.ContainsFunc(slices.Concat(before, after), func(line string) bool {
				has := slices.Contains(before, line)
				return has != slices.Contains(after, line) && has != slices.Contains(lines, line)
			})
		}
		if differs(atTip, reverted) {
			return foretold{refusal: "brought back"}
		}
		want.mayBeStale = want.mayBeStale || differs(with, without)
	}
	return want
}

// landingOf returns the last that has a commit as its result or its source.
func (r *referee) landingOf(commit git.ID) (last pastLanding) {
	for _, l := range r.landings {
		if l.after == commit || l.source == commit {
			last = l
		}
	}
	return last
}

func (r *referee) expectRevert(l pastLanding) foretold {
	if len(r.between(r.tip(), l.after)) > 0 {
		return foretold{refusal: "is not in the history"}
	}
	whole := r.work.Git("commit-tree", "-m", "All of it", "-p", l.before.String(), r.treeOf(l.after).String())
	r.work.Git("checkout", "-qf", "--detach", r.tip().String())
	if !r.tryGit("revert", "--no-commit", whole) {
		return foretold{refusal: "conflict"}
	}
	tree := r.commits("write-tree")[0]
	r.work.Git("revert", "--abort")
	return foretold{isRepeat: tree == r.treeOf(r.tip()), tree: tree, commits: 1}
}

// hold compares an answer, and the branch, with what was foretold.
func (r *referee) hold(o drawnOrder, got told, want foretold) {
	switch before := r.tip(); {
	case want.mayBeStale && strings.Contains(got.refusal, "brought back"):
	case want.refusal != "" || got.refusal != "":
		if want.refusal == "" || !strings.Contains(got.refusal, want.refusal) {
			r.Errorf("%+v got %+v, want %+v", o, got, want)
		}
	case want.isRepeat || want.commits == 0:
		equal(r.T, fmt.Sprintf("%+v changes nothing", o), got.Unchanged, true)
		if !want.landedAs.IsZero() && len(r.copies[o.source]) < 2 {
			equal(r.T, "what it has landed as", got.LandedAs, want.landedAs)
		}
	case got.Unchanged:
		r.Errorf("%+v has changed nothing, want %+v", o, want)
	default:
		r.work.Git("fetch", "-q", "origin", "main")
		l := pastLanding{o.source, before, got.ID}
		equal(r.T, "the new tree", r.treeOf(l.after), want.tree)
		equal(r.T, "the commits gained and lost", [2]int{len(r.between(before, l.after)), len(r.between(l.after, before))}, [2]int{want.commits, 0})
		if !want.id.IsZero() {
			equal(r.T, "a fast-forward", l.after, want.id)
		}
		if !o.source.IsZero() {
			for _, commit := range r.between(l.after, o.source) {
				r.copies[commit] = append(r.copies[commit], l)
			}
		}
		r.values, r.landings = append(r.values, l.after), append(r.landings, l)
	}
}
