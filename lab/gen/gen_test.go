package gen

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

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

func open(t testing.TB, spec Spec) *Repository {
	t.Helper()
	r, err := Open(t.Context(), spec, t.TempDir())
	must(t, err)
	return r
}

// handMade returns a working copy with loose objects, and what generated
// histories lack: another default branch, two roots, a merge of three, a revert,
// a link, a submodule, a file that became a folder, and tags of odd things.
func handMade(t *testing.T) string {
	cmd := exec.CommandContext(t.Context(), "sh", "-ec", `
		git init -q -b trunk .
		n=0; c() { n=$((n+1)); git add -A; GIT_COMMITTER_DATE="$((1600000000+n*600)) +0000" git commit -qm "$n"; }
		mkdir -p a/b a.b; seq 500 >a/b/one; seq 900 >a.b/two; seq 99 >a-; ln -s a link; c
		for b in main side; do git checkout -qb $b trunk; seq 70 | sed s/$/$b/ >$b; c; done
		git checkout -q --orphan other; git rm -qrf .; echo other >other; c
		git checkout -q trunk; echo more >>a/b/one; c; seq 500 >a/b/one; c
		git merge -q --no-commit main side; c; git merge -q --no-commit --allow-unrelated-histories other; c
		git rm -q a-; mkdir a-; seq 98 >a-/in; c; git mv a.b/two a/two; c
		mkdir module; git update-index --add --cacheinfo 160000,$(git rev-parse side),module; c
		for i in 1 2 3 4 5 6 7 8; do echo $i >>a/two; c; done
		git checkout -qb unmerged; echo unmerged >>other; c; git checkout -q trunk
		git tag -am key key $(echo key | git hash-object -w --stdin); git tag -am again again key; git tag tree HEAD:a`)
	cmd.Dir, cmd.Env = t.TempDir(), client.GitEnv("user.name=A", "user.email=a@example.com")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return cmd.Dir
}

var grown = Spec{Seed: 7, Shape: Real, Files: 200, Commits: 400, Refs: 200, BulkBytes: 3 << 20}

func forEachKind(t *testing.T, test func(*testing.T, Spec)) {
	for name, spec := range map[string]Spec{
		"linear":    {Seed: 7, Files: 200, Commits: 120, Refs: 200, BulkBytes: 2 << 20},
		"grown":     grown,
		"hand-made": {Seed: 7, History: handMade(t), Refs: 200},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, spec)
		})
	}
}

func TestTheSeedDecides(t *testing.T) {
	forEachKind(t, func(t *testing.T, spec Spec) {
		refs := func(seed uint64) []Ref {
			spec.Seed = seed
			r := open(t, spec)
			return append(slices.Collect(r.oldRefBatches())[0].refs, Ref{Main, r.Tip().ID})
		}
		if first := refs(1); !slices.Equal(first, refs(1)) || slices.Equal(first, refs(2)) {
			t.Fatal("the refs do not follow from the seed")
		}
	})
}

// serve returns an empty repository on stock Git.
func serve(t *testing.T) (client.Git, client.Remote) {
	root := t.TempDir()
	git, err := client.InitBare(t.Context(), filepath.Join(root, "a/b.git"))
	must(t, err)
	cluster, stop, err := target.StartStock(root)
	must(t, err)
	t.Cleanup(stop)
	return git, cluster.Remote(0, "a/b")
}

func TestLoadingByPushesGivesTheSameRepository(t *testing.T) {
	forEachKind(t, func(t *testing.T, spec Spec) {
		model, written := open(t, spec), client.Git{Dir: t.TempDir()}
		must(t, model.WriteBare(t.Context(), written.Dir))
		pushed, remote := serve(t)
		for range 2 { // the second would be refused, if it pushed
			must(t, model.LoadBy(t.Context(), remote, 1+model.Tip().commits/20, func(string) {}))
		}
		run(t, pushed, "fsck", "--strict")
		refs := []string{"for-each-ref", "refs/heads", "refs/pull", "refs/tags"}
		if got, want := run(t, pushed, refs...), run(t, written, refs...); got != want || strings.Count(got, "\n") < spec.Refs {
			t.Errorf("pushed refs:\n%s\nwritten refs:\n%s", got, want)
		}
		own := strings.Fields(run(t, pushed, "rev-list", "--glob=refs/heads/users", "--glob=refs/pull", "--tags=build-*", "^main"))
		if model.linear == nil && len(own) != spec.Refs {
			t.Errorf("the old refs have %d commits of their own", len(own))
		}
		if spec.History != "" {
			others := []string{"for-each-ref", "refs/heads/unmerged", "refs/tags/again", "refs/tags/tree"}
			if got, want := run(t, pushed, others...), run(t, client.Git{Dir: spec.History}, others...); got != want {
				t.Errorf("its own refs are\n%s\nand not\n%s", got, want)
			}
		}
	})
}

func TestAKeptHistoryIsTheSameAndIsNotGeneratedAgain(t *testing.T) {
	dir := t.TempDir()
	first, err := OpenKept(t.Context(), grown, t.TempDir(), dir)
	must(t, err)
	second, err := OpenKept(t.Context(), grown, t.TempDir(), dir)
	must(t, err)
	pushes := func(r *Repository) []byte {
		var all bytes.Buffer
		for p := range r.barePushes {
			fmt.Fprintln(&all, p.refs, p.commits, r.Behind(100).ID)
			must(t, p.writePack(&all))
		}
		return all.Bytes()
	}
	if !bytes.Equal(pushes(first), pushes(second)) {
		t.Error("the kept history is loaded differently")
	}
	kept, _ := filepath.Glob(filepath.Join(dir, "*", "objects"))
	must(t, os.Truncate(kept[0], 100))
	if _, err := OpenKept(t.Context(), grown, t.TempDir(), dir); err == nil || !strings.Contains(err.Error(), "delete") {
		t.Errorf("want to be told to delete a damaged history, got %v", err)
	}
}

func TestIncludedTagsAndListingsAgreeWithStockGit(t *testing.T) {
	forEachKind(t, func(t *testing.T, spec Spec) {
		model := open(t, spec)
		_, remote := serve(t)
		must(t, model.Load(t.Context(), remote, func(string) {}))
		f := Fetch{Want: model.Tagged()}
		without, err := ask(t.Context(), remote, f)
		must(t, err)
		f.Tags = true
		with, err := ask(t.Context(), remote, f)
		must(t, errors.Join(err, model.Check(f, with)))
		if model.Check(f, without) == nil {
			t.Error("a pack without its tags passed")
		}
		listed, err := remote.Refs(t.Context(), "refs/")
		must(t, errors.Join(err, model.CheckListing(nil, listed)))
		listed["refs/pull/00000003/head"] = wire.ID{1}
		if model.CheckListing(nil, listed) == nil || model.CheckListing([]string{"refs/tags/"}, listed) != nil {
			t.Error("want a wrong value to fail the listings that cover it, and no other")
		}
	})
}

func TestAShallowHistoryIsRefused(t *testing.T) {
	dir := t.TempDir()
	run(t, client.Git{Dir: dir}, "clone", "-q", "--depth=1", "file://"+handMade(t), ".")
	if _, err := Open(t.Context(), Spec{History: dir}, t.TempDir()); err == nil || !strings.Contains(err.Error(), "must hold every object") {
		t.Fatal(err)
	}
}

// work pushes two branches of agents' commits that fork from each other, and
// returns their tips.
func work(t *testing.T, model *Repository, remote client.Remote) (tip, amended *Commit) {
	random, commits := rand.New(rand.NewPCG(1, 2)), []*Commit{model.Tip()}
	for i := range 3 * maxMadeDepth {
		commits = append(commits, model.Edit(random, commits[i], 1000*(i%20/19)))
	}
	tip = commits[len(commits)-1]
	amended = model.Edit(random, tip.Parent.Parent, 0)
	updates := []client.Update{{Ref: "refs/heads/tip", New: tip.ID}, {Ref: "refs/heads/amended", New: amended.ID}}
	must(t, remote.PushUnlisted(t.Context(), updates, func(w io.Writer) error { return WriteThinPack(w, append(commits[1:], amended)...) }))
	return tip, amended
}

func ask(ctx context.Context, remote client.Remote, f Fetch, also ...wire.ID) (Answer, error) {
	request := client.Request{Wants: append(also, f.Want.ID), Depth: f.Depth, Since: f.Since, Filter: f.Filter, NoTags: !f.Tags}
	if f.Have != nil {
		request.Haves = []wire.ID{f.Have.ID}
	}
	if f.HaveShallow {
		request.Shallows = request.Haves
	}
	s := remote.Open(ctx)
	defer s.Close()
	if err := s.Handshake(); err != nil {
		return Answer{}, err
	}
	answer, err := s.Ask(nil, request)
	return Answer(answer), err
}

// Stock Git's answer to each kind of fetch must pass, and must fail once it
// lacks an object that the client, by stock Git's account, does not have.
func TestCheckAgreesWithStockGit(t *testing.T) {
	forEachKind(t, func(t *testing.T, spec Spec) {
		spec.BulkBytes, spec.Commits, spec.Files = min(spec.BulkBytes, 1000), min(spec.Commits, 150), min(spec.Files, 100)
		model := open(t, spec)
		git, remote := serve(t)
		must(t, model.Load(t.Context(), remote, func(string) {}))
		listed, err := remote.Refs(t.Context(), "refs/")
		must(t, err)
		maps.DeleteFunc(listed, func(name string, _ wire.ID) bool { return strings.HasPrefix(name, "refs/pull/") || name == Bulk })
		tip, amended := work(t, model, remote)
		run(t, git, "fsck", "--strict")
		everything := readAll(t, git)
		loaded, old := model.Tip(), model.Behind(model.Tip().commits*2/3)
		for name, f := range map[string]Fetch{
			"full":                   {Want: loaded, AllRefs: true},
			"single branch":          {Want: tip},
			"depth 1":                {Want: tip, Depth: 1},
			"depth 13":               {Want: loaded, Depth: 13},
			"since":                  {Want: loaded, Since: old.Time},
			"incremental":            {Want: tip, Have: tip.Parent},
			"amended":                {Want: tip, Have: amended},
			"far behind":             {Want: tip, Have: old},
			"into a shallow clone":   {Want: tip, Have: old, HaveShallow: true},
			"depth 1 again":          {Want: tip, Have: amended, HaveShallow: true, Depth: 1},
			"deepen":                 {Want: tip, Have: tip, HaveShallow: true, Depth: 60},
			"unshallow":              {Want: tip, Have: tip, HaveShallow: true, Depth: InfiniteDepth},
			"blobless":               {Want: tip, Filter: "blob:none"},
			"small blobs":            {Want: tip, Filter: "blob:limit=1000"},
			"small blobs at depth 1": {Want: tip, Depth: 1, Filter: "blob:limit=1000"},
			"treeless":               {Want: tip, Filter: "tree:0"},
			"top trees":              {Want: tip, Filter: "tree:1"},
			"top files":              {Want: loaded, Depth: 1, Filter: "tree:2"},
			"commits":                {Want: tip, Filter: "object:type=commit"},
		} {
			t.Run(name, func(t *testing.T) {
				var also []wire.ID
				if f.AllRefs {
					also = slices.Collect(maps.Values(listed))
				}
				answer, err := ask(t.Context(), remote, f, also...)
				must(t, err)
				must(t, model.Check(f, answer))
				checkOmissions(t, model, git, everything, f, answer)
			})
		}
	})
}

// readAll returns every object of a repository.
func readAll(t *testing.T, git client.Git) wire.Held {
	dir := t.TempDir()
	must(t, git.Feed(t.Context(), func(io.Writer) error { return nil }, "pack-objects", "--all", "--delta-base-offset", "-q", dir+"/all"))
	names, _ := filepath.Glob(dir + "/*.pack")
	objects, err := mapPack(names[0])
	must(t, errors.Join(err, os.RemoveAll(dir)))
	return func(id wire.ID) (wire.Type, []byte, bool) {
		kind, body, err := objects.Read(id)
		return kind, body, err == nil
	}
}

func checkOmissions(t *testing.T, model *Repository, git client.Git, everything wire.Held, f Fetch, answer Answer) {
	sent, err := wire.IndexPack(answer.Pack, everything, nil)
	must(t, err)
	had := ""
	if f.HaveShallow {
		had = run(t, git, "rev-list", "--objects", "-1", f.Have.ID.String())
	} else if f.Have != nil {
		had = run(t, git, "rev-list", "--objects", f.Have.ID.String())
	}
	entries := make([][]byte, len(sent))
	for i, id := range sent {
		var entry bytes.Buffer
		kind, body, _ := everything(id)
		wire.WriteEntry(&entry, kind, wire.ID{}, body)
		entries[i] = entry.Bytes()
	}
	check := func(entries [][]byte) error {
		var pack bytes.Buffer
		w := wire.NewPackWriter(&pack, len(entries))
		w.Entries(slices.Concat(entries...))
		must(t, w.Close())
		return model.Check(f, Answer{pack.Bytes(), answer.Shallow, answer.Unshallow})
	}
	const samples = 6
	for i := len(sent) - 1; i >= 0; i -= 1 + len(sent)/samples {
		err := check(slices.Concat(entries[:i], entries[i+1:]))
		if needed := !strings.Contains(had, sent[i].String()); needed != (err != nil) {
			t.Errorf("without %s, which is needed: %v, got %v", sent[i], needed, err)
		}
	}
	if err := check(slices.Concat(entries, entries[:1])); err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("with a duplicate: %v", err)
	}
}

func TestCheckCatchesAWrongBoundaryOrBase(t *testing.T) {
	model := open(t, grown)
	_, remote := serve(t)
	must(t, model.Load(t.Context(), remote, func(string) {}))
	tip := model.Tip()
	next := model.Edit(rand.New(rand.NewPCG(1, 1)), tip, 0)
	for want, test := range map[string]struct{ asked, answered Fetch }{
		"too early": {Fetch{Want: tip, Depth: 9}, Fetch{Want: tip, Depth: 8}},
		"not cut":   {Fetch{Want: tip, Since: tip.Time.Add(-time.Hour)}, Fetch{Want: tip}},
		"no base":   {Fetch{Want: tip, Have: model.Behind(300)}, Fetch{Want: tip, Have: model.Behind(20)}},
	} {
		answer, err := ask(t.Context(), remote, test.answered)
		must(t, err)
		if err := model.Check(test.asked, answer); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	blobs := model.Blobs(rand.New(rand.NewPCG(1, 1)), next, 10)
	pack := func(ids []wire.ID) []byte {
		var pack bytes.Buffer
		w := wire.NewPackWriter(&pack, len(ids))
		for _, id := range ids {
			_, body, _ := (&holdings{index: model.index, tip: next}).read(id)
			w.Whole(wire.Blob, body)
		}
		must(t, w.Close())
		return pack.Bytes()
	}
	must(t, model.CheckBlobs(blobs, pack(blobs)))
	if len(blobs) != 10 || model.CheckBlobs(blobs, pack(blobs[1:])) == nil {
		t.Errorf("of %d blobs, one may be missing", len(blobs))
	}
}

// Agents' pushes must be about as large as the history's own, and have as many objects.
func TestEditsAreLikeTheHistorysOwn(t *testing.T) {
	model := open(t, Spec{Seed: 1, Shape: Real, Files: 2000, Commits: 2000})
	var own, made bytes.Buffer
	random, commits, ownObjects, madeObjects := rand.New(rand.NewPCG(1, 1)), 0, 0, 0
	for _, c := range model.mainline[1:] {
		if c.merged == nil {
			next := model.Edit(random, model.Tip(), 0)
			must(t, errors.Join(model.writeRange(&own, c.Parent.objects, c.objects), WriteThinPack(&made, next)))
			commits, ownObjects, madeObjects = commits+1, ownObjects+c.objects-c.Parent.objects, madeObjects+len(next.made)
		}
	}
	for _, ratio := range []float64{float64(made.Len()) / float64(own.Len()), float64(madeObjects) / float64(ownObjects)} {
		if ratio < 0.8 || ratio > 1.25 {
			t.Errorf("%d commits: made %d bytes in %d objects, and the history %d in %d", commits, made.Len(), madeObjects, own.Len(), ownObjects)
		}
	}
}

// BenchmarkEdit makes and packs commits on the history in KEDGE_HISTORY, or a generated one.
func BenchmarkEdit(b *testing.B) {
	// A real history gives the generator's cost on real trees. The gain was not measured. It is off because it needs a
	// repository at hand. Set it if the generator may be what limits a run with --history. No journal entry covers it.
	model := open(b, Spec{History: os.Getenv("KEDGE_HISTORY"), Shape: Real, Files: 100_000, Commits: 20_000})
	random, tip := rand.New(rand.NewPCG(1, 1)), model.Tip()
	model.Edit(random, tip, 0)
	var pack bytes.Buffer
	packed := 0
	for b.Loop() {
		if random.IntN(8) == 0 {
			tip = model.Tip()
		}
		tip = model.Edit(random, tip, 0)
		pack.Reset()
		must(b, WriteThinPack(&pack, tip))
		must(b, model.Check(Fetch{Want: tip, Have: tip.Parent}, Answer{Pack: pack.Bytes()}))
		packed += pack.Len()
	}
	b.ReportMetric(float64(packed)/float64(b.N), "bytes/push")
}

// BenchmarkFullSize generates the largest history, or a twentieth of it with -short,
// and packs it as for loading.
func BenchmarkFullSize(b *testing.B) {
	spec := Spec{Seed: 1, Shape: Real, Files: 100_000, Commits: 500_000, BulkBytes: 28 << 30}
	if testing.Short() {
		spec.Commits, spec.BulkBytes = spec.Commits/20, spec.BulkBytes/20
	}
	for b.Loop() {
		start := time.Now()
		model := open(b, spec)
		b.ReportMetric(time.Since(start).Seconds(), "s/generating")
		var packed byteCounter
		for p := range model.pushes(PushCommits) {
			must(b, p.writePack(&packed))
		}
		b.ReportMetric(float64(packed)/1e9, "GB")
		b.ReportMetric(float64(len(model.objects)), "objects")
	}
}

type byteCounter int64

func (c *byteCounter) Write(p []byte) (int, error) {
	*c += byteCounter(len(p))
	return len(p), nil
}
