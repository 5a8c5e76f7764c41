package land

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/diff"
	"kedge.dev/kedge/internal/git/hashtest"
)

// tryRevert returns what the revert of a change gets after some more commits, and how many merges that takes.
func tryRevert(t *testing.T, without, with files, steps ...files) (merges int64, err error) {
	inWorld(t, func(w *world) {
		from := w.keep(with, w.keep(without, w.root))
		tip := from
		for _, step := range steps {
			tip = w.keep(step, tip)
		}
		merges, err = w.tryOn(tip, w.keep(without, from), revertOption+from.String())
	})
	return merges, err
}

func isStale(err error) bool { return strings.Contains(fmt.Sprint(err), "has been brought back") }

func TestRevertIsRefusedIfOneOfItsFilesHasGoneAndComeBack(t *testing.T) {
	t.Parallel()
	with := files{"table": table(5), "note": "1"}
	if _, err := tryRevert(t, files{"table": table()}, with, files{"table": table(), "note": "1"}, with); !isStale(err) {
		t.Errorf("got %v, want a refusal", err)
	}
}

// The parts of a change, each of which a version has or lacks.
const (
	firstRow = 1 << iota
	middleRow
	lastRow
	addedFile
	removedFile
	fileForFolder
	rowOfRenamed
	allParts = 1<<iota - 1
)

// versionWith has some parts, and other work in a row of its own.
func versionWith(parts, otherRow int) files {
	has := func(part int) bool { return parts&part != 0 }
	all, rows := files{"README": "1"}, []int{otherRow}
	if has(middleRow) {
		rows = append(rows, 100)
	}
	all["a/b/table"] = table(rows...)
	if !has(firstRow) {
		all["a/b/table"] = "first\n" + all["a/b/table"]
	}
	if !has(lastRow) {
		all["a/b/table"] += "last\n"
	}
	if has(addedFile) {
		all["new/note"] = "a note"
	}
	if !has(removedFile) {
		all["a/old"] = "long gone"
	}
	if has(fileForFolder) {
		all["kind"] = "a file"
	} else {
		all["kind/inside"] = "in a folder"
	}
	if rows = []int{otherRow}; has(rowOfRenamed) {
		rows = append(rows, 150)
	}
	all["after/list"] = strings.ReplaceAll(table(rows...), "the row", "an item")
	return all
}

func TestRevertIsRefusedIfAndOnlyIfAPartOfItsChangeHasComeBack(t *testing.T) {
	t.Parallel()
	without := versionWith(0, 20)
	without["before/list"] = without["after/list"]
	delete(without, "after/list")
	histories := [][]int{{allParts, allParts, allParts}}
	for part := 1; part < allParts; part <<= 1 {
		histories = append(histories, []int{allParts, allParts - part, allParts}, []int{allParts, allParts - part, allParts - part})
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 40 {
		history, parts := []int{}, allParts
		for range 4 {
			parts ^= 1 << random.IntN(9) & allParts
			history = append(history, parts)
		}
		histories = append(histories, history)
	}
	for _, history := range histories {
		var steps []files
		for i, parts := range history {
			steps = append(steps, versionWith(parts, 30+i))
		}
		last := history[len(history)-1]
		want := slices.ContainsFunc(history, func(parts int) bool { return last&^parts != 0 })
		merges, err := tryRevert(t, without, versionWith(allParts, 20), steps...)
		if isStale(err) != want || (err != nil && !want) || (slices.Min(history) == allParts && merges > 1) {
			t.Errorf("after %07b got %v in %d merges, want stale = %v", history, err, merges, want)
		}
	}
}

func TestRevertOfALargeFilesLastLineOutlastsSomeCommits(t *testing.T) {
	t.Parallel()
	rest := strings.Repeat("x", 1<<20) + "\n"
	var steps []files
	for row := range 30 {
		steps = append(steps, files{"table": table(row+5) + rest})
	}
	if merges, err := tryRevert(t, files{"table": "first\n" + table() + rest + "last\n"}, files{"table": table() + rest}, steps...); err != nil || merges > 1 {
		t.Errorf("got %v after %d merges, want a success after one", err, merges)
	}
}

// The fewer kinds of line a file has, the more its hunks are alike.
func TestExcerptsMissAnyHunkThatIsUndone(t *testing.T) {
	t.Parallel()
	random, told := rand.New(rand.NewPCG(2, 0)), 0
	for range 3000 {
		kinds := 2 << random.IntN(8)
		lines := func(n int) (text string) {
			for range n {
				text += fmt.Sprintln(random.IntN(kinds))
			}
			return text
		}
		var with, without string
		for range 1 + random.IntN(5) {
			same := lines(random.IntN(12))
			with, without = with+same+lines(random.IntN(3)), without+same+lines(random.IntN(3))
		}
		s := &scan{draft: newDraft(t.Context(), hashtest.Hash, nil, nil, nil), differ: diff.New(t.Context())}
		excerpts := must(s.excerptsOf(must(s.Add(git.TypeBlob, []byte(with))), must(s.Add(git.TypeBlob, []byte(without)))))
		if excerpts == nil {
			continue
		}
		told++
		if !hasExcerpts([]byte(with), excerpts) {
			t.Fatalf("%q lacks its own excerpts, from %q", with, without)
		}
		texts := must(s.differ.Split([]byte(with), []byte(without)))
		for _, h := range must(s.differ.Myers(texts[0], texts[1])) {
			undone := slices.Concat(texts[0].Bytes(diff.Span{End: h.Old.Start}), texts[1].Bytes(h.New), texts[0].Bytes(diff.Span{Start: h.Old.End, End: texts[0].Len()}))
			if hasExcerpts(undone, excerpts) {
				t.Fatalf("%q has the excerpts of %q, from %q", undone, with, without)
			}
		}
	}
	if told < 2700 {
		t.Errorf("only %d of 3000 files have excerpts", told)
	}
}
