package history_test

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

func TestWalkDoesNotHoldTheParentsOfItsFrontier(t *testing.T) {
	const roots, merges = 1000, 500
	objects := compose.Pack{Hash: hashtest.Hash}
	tree, _ := objects.Add(git.TypeTree, nil)
	add := func(parents string, n int) git.ID {
		id, err := objects.Add(git.TypeCommit, fmt.Appendf(nil, "tree %v\n%sauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n%d\n", tree, parents, n))
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	var parents string
	for n := range roots {
		parents += fmt.Sprintf("parent %v\n", add("", n))
	}
	var span history.Span
	for n := range merges {
		span.Wants = append(span.Wants, add(parents, n))
	}
	span.Wants = append(span.Wants, add(strings.Repeat(parents, 2), 0))
	result, err := ingest.Receive(t.Context(), bytes.NewReader(objects.Bytes()),
		ingest.Options{Hash: hashtest.Hash, TempDir: t.TempDir, Admitted: git.Admission{Rules: git.RuleParents}})
	if err != nil {
		t.Fatal(err)
	}
	defer result.Close()

	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, steps := heap(), 0
	err = history.NewGraph(t.Context(), pack.NewSet(nil, result.File), nil).Walk(span, func(s history.Step) error {
		steps++
		if steps == 1 && heap()-before > int64(merges*roots*hashtest.Hash.Size()/4) {
			t.Errorf("the walk holds %d bytes", heap()-before)
		}
		if len(s.Parents) > roots {
			t.Error("a repeated parent is kept")
		}
		return nil
	})
	if err != nil || steps != roots+merges+1 {
		t.Errorf("%d steps, %v", steps, err)
	}
}
