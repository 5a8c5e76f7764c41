package gen_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

var spec = gen.Spec{Seed: 7, Files: 200, Commits: 120, Refs: 200, BulkBytes: 2 << 20}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, git client.Git, args ...string) string {
	t.Helper()
	output, err := git.Run(t.Context(), args...)
	must(t, err)
	return output
}

func TestTheSeedDecides(t *testing.T) {
	other := spec
	other.Seed++
	if tip := gen.New(spec).Tip().ID; tip != gen.New(spec).Tip().ID || tip == gen.New(other).Tip().ID {
		t.Fatal("the tip does not follow from the seed")
	}
}

func TestStockGitAgreesWithTheModel(t *testing.T) {
	model, git := gen.New(spec), client.Git{Dir: t.TempDir()}
	must(t, model.WriteBare(t.Context(), git.Dir))
	next := model.Edit(rand.New(rand.NewPCG(1, 2)), model.Tip(), 1000)
	must(t, git.Feed(t.Context(), func(w io.Writer) error { return gen.WriteThinPack(w, next) }, "index-pack", "--stdin", "--fix-thin"))
	run(t, git, "fsck", "--strict")

	for walk, ids := range map[string][]wire.ID{
		"--all-match":           slices.Collect(gen.History(nil, next)),
		"^main":                 slices.Collect(gen.History(model.Tip(), next)),
		"-1":                    slices.Collect(gen.Snapshot(next, true)),
		"-1 --filter=blob:none": slices.Collect(gen.Snapshot(next, false)),
	} {
		want := strings.Fields(run(t, git, strings.Fields("rev-list --objects --no-object-names "+next.ID.String()+" "+walk)...))
		var got []string
		for _, id := range ids {
			got = append(got, id.String())
		}
		slices.Sort(got)
		slices.Sort(want)
		if !slices.Equal(got, want) {
			t.Errorf("rev-list %s: the model has %d objects, git %d", walk, len(got), len(want))
		}
	}
	files := strings.Fields(run(t, git, "ls-tree", "-r", "--name-only", "main"))
	tags := strings.Fields(run(t, git, "tag"))
	if len(files) != spec.Files+1 || len(tags) != spec.Refs/20 {
		t.Errorf("%d files and %d tags", len(files), len(tags))
	}
}

func TestLoadingByPushesGivesTheSameRepository(t *testing.T) {
	model, root, written := gen.New(spec), t.TempDir(), client.Git{Dir: t.TempDir()}
	must(t, model.WriteBare(t.Context(), written.Dir))
	pushed, err := client.InitBare(t.Context(), filepath.Join(root, "a/b.git"))
	must(t, err)
	cluster, stop, err := target.StartStock(root)
	must(t, err)
	defer stop()
	for range 2 { // the second would be refused, if it pushed
		must(t, model.Load(t.Context(), cluster.Remote(0, "a/b"), func(string) {}))
	}
	run(t, pushed, "fsck", "--strict")
	refs := []string{"for-each-ref", "refs/heads", "refs/pull", "refs/tags"}
	if got, want := run(t, pushed, refs...), run(t, written, refs...); got != want || strings.Count(got, "\n") != spec.Refs+1 {
		t.Errorf("pushed refs:\n%s\nwritten refs:\n%s", got, want)
	}
}

func TestCheckPack(t *testing.T) {
	tip := gen.New(spec).Tip()
	since := tip.Parent.Parent
	check := func(commits ...*gen.Commit) error {
		var pack bytes.Buffer
		must(t, gen.WriteThinPack(&pack, commits...))
		return gen.CheckPack(pack.Bytes(), gen.History(tip.Parent, tip), gen.Held(tip.Parent, tip.Parent, tip), nil)
	}
	must(t, check(tip))
	must(t, check(since, tip)) // more than was needed
	if err := check(since); err == nil || !strings.Contains(err.Error(), "missing") {
		t.Errorf("another commit's pack: %v", err)
	}
	if err := check(tip, tip); err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("duplicates: %v", err)
	}
}

// BenchmarkCheckClone checks a depth-1 clone of the reference tree.
func BenchmarkCheckClone(b *testing.B) {
	tip := gen.New(gen.Spec{Seed: 1, Files: 100_000, Commits: 1}).Tip()
	var pack bytes.Buffer
	must(b, gen.WriteHistoryPack(&pack, nil, tip))
	for name, memo := range map[string]*wire.Memo{"inflating": nil, "remembering": {}} {
		b.Run(name, func(b *testing.B) {
			check := func() { must(b, gen.CheckPack(pack.Bytes(), gen.Snapshot(tip, true), nil, memo)) }
			check()
			for b.Loop() {
				check()
			}
			b.ReportMetric(float64(pack.Len())/1e6, "MB/pack")
		})
	}
}
