// Package segment works out what belongs in the next segment of a branch. It knows nothing of the log.
//
// A segment ends at one of the branch's first parents. A [Line] finds the places at which one may end, and
// [Contents] gathers what each stride between two of them adds. Both keep only bits and a few ids, however long the history.
package segment

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// A Mark is a first parent of the branch.
type Mark struct {
	ID    git.ID
	Level uint32
}

// FirstParents passes to visit the first form of a commit and of each of its first parents, for as long as that returns true.
func FirstParents(ctx context.Context, objects *pack.Set, id git.ID, visit func(pack.Object) bool) error {
	graph := history.NewGraph(ctx, objects, nil)
	for {
		o, err := objects.Oldest(id)
		if err != nil || o.Type != git.TypeCommit || !visit(o) {
			return err
		}
		commit, err := graph.Commit(id)
		if err != nil || len(commit.Parents) == 0 {
			return err
		}
		id = commit.Parents[0]
	}
}

// Descends reports whether a mark is a commit, or one of its first parents.
func Descends(ctx context.Context, objects *pack.Set, id git.ID, from Mark) (descends bool, err error) {
	err = FirstParents(ctx, objects, id, func(o pack.Object) bool {
		descends = o.ID == from.ID
		return o.Level > from.Level
	})
	return descends, err
}

// strideCommits bounds the first parents between two marks.
const strideCommits = 256

// A Line cuts first parents into strides. It is given them newest first.
type Line struct {
	// StrideBytes bounds the packs that a stride's commits are in, but for the last. A push may have few commits, and large ones.
	StrideBytes int64
	// Commits counts all that it has been given.
	Commits int

	marks   []Mark
	file    *pack.File
	commits int
	bytes   int64
}

// Add takes the first form of the next commit.
func (l *Line) Add(o pack.Object) {
	changesPack := o.File != l.file
	if l.Commits == 0 || l.commits == strideCommits || (changesPack && l.bytes >= l.StrideBytes) {
		l.marks = append(l.marks, Mark{o.ID, o.Level})
		l.commits, l.bytes = 0, 0
	}
	if changesPack || l.commits == 0 {
		l.bytes += o.File.Size()
	}
	l.file = o.File
	l.commits++
	l.Commits++
}

// Marks returns the last commit of each stride, oldest first.
func (l *Line) Marks() []Mark {
	marks := slices.Clone(l.marks)
	slices.Reverse(marks)
	return marks
}
