package rewrite_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/scratch"
)

// packOf returns the pack that Git makes of revs with some options.
func packOf(repo *gittest.Repo, revs string, options ...string) []byte {
	args := append([]string{"pack-objects", "-q", "--revs", "--no-reuse-delta", "--delta-base-offset", "--stdout"}, options...)
	return repo.Pipe([]byte(strings.ReplaceAll(revs, " ", "\n")+"\n"), args...)
}

// arrive pushes main in steps, thin or with no deltas at all.
func arrive(t *testing.T, repo *gittest.Repo, commits, step int, option string) *pack.Set {
	set := gittest.Push(t, pack.NewSet(pack.NewCache(32<<20)), packOf(repo, fmt.Sprint("main~", commits), option))
	for back := commits; back > 0; back -= step {
		set = gittest.Push(t, set, packOf(repo, fmt.Sprintf("main~%d ^main~%d", back-step, back), option))
	}
	return set
}

func packBytes(set *pack.Set) (total int) {
	for _, f := range set.Files() {
		total += len(f.GitPack())
	}
	return total
}

func listed(repo *gittest.Repo, args ...string) map[git.ID]bool {
	ids := map[git.ID]bool{}
	for name := range strings.FieldsSeq(repo.Git(append([]string{"rev-list", "--objects", "--no-object-names"}, args...)...)) {
		id, _ := git.ParseID(name)
		ids[id] = true
	}
	return ids
}

// edit commits changes of one line each to some files of noise, which are all moved half way.
func edit(repo *gittest.Repo, branch, from string, files, commits int) {
	r := rand.New(rand.NewPCG(1, 1))
	lines := make([][]string, files)
	for i := range files * 400 {
		lines[i%files] = append(lines[i%files], fmt.Sprintf("%x\n", r.Uint64()))
	}
	var script bytes.Buffer
	for n := range commits {
		fmt.Fprintf(&script, "commit refs/heads/%s\ncommitter Ann <ann@example.com> %d +0000\ndata 0\n", branch, 1700000000+n)
		if n == 0 && from != "" {
			fmt.Fprintf(&script, "from %s\n", from)
		}
		if n == commits/2 {
			script.WriteString("R dir0 dir1\n")
		}
		file := n % files
		lines[file][r.IntN(400)] = fmt.Sprintf("%s %x\n", branch, r.Uint64())
		text := strings.Join(lines[file], "")
		fmt.Fprintf(&script, "M 100644 inline dir%d/file%d\ndata %d\n%s\n", min(1, n/(commits/2)), file, len(text), text)
	}
	repo.Pipe(script.Bytes(), "fast-import", "--quiet")
}

func TestHistoryIsAsSmallAsGitMakesItHoweverItArrived(t *testing.T) {
	t.Parallel()
	grown, edited := gittest.New(t), gittest.New(t)
	grown.Grow(1, 100, 400)
	edit(edited, "main", "", 3, 400)
	for name, repo := range map[string]*gittest.Repo{"grown": grown, "edited": edited} {
		stock := len(packOf(repo, "main"))
		for _, option := range []string{"--thin", "--window=0"} {
			set := arrive(t, repo, 200, 10, option)
			merged := gittest.Merge(t, set, 0, len(set.Files()), repo.ID("main"))
			if got := packBytes(merged); got > stock*115/100 {
				t.Errorf("%s, pushed with %s: %d bytes, and Git makes %d", name, option, got, stock)
			}
			gittest.New(t).Pipe(merged.Files()[0].GitPack(), "index-pack", "--stdin", "--strict")
		}
	}
}

func TestSearchEndsOnceItHasFetchedTooMuch(t *testing.T) {
	t.Parallel()
	repo := gittest.New(t)
	edit(repo, "main", "", 3, 40)
	set := pack.NewSet(nil, arrive(t, repo, 20, 10, "--window=0").Files()...)
	writeAfter := func(budget *rewrite.Budget, fetches int) ([]byte, error) {
		job := rewrite.Job{Source: set, Before: pack.NewSet(nil), Tip: repo.ID("main"), Budget: budget}
		job.Forms, job.Count = rewrite.All(set.Files())
		for range fetches {
			_, _ = budget.UseBucket(t.Context())
		}
		space := scratch.NewSpace(t.TempDir(), 1<<30)
		defer space.Close()
		var out bytes.Buffer
		err := job.Write(t.Context(), &out, space)
		return out.Bytes(), err
	}
	fresh := func() *rewrite.Budget { return rewrite.NewBudget(0, rewrite.AmpleWorkBytes) }
	if _, err := writeAfter(fresh(), 100); !errors.Is(err, rewrite.ErrCostly) {
		t.Errorf("a search that thrashes ends with %v", err)
	}
	// A large pack is written twice and compared, whatever is cached each time.
	used := fresh()
	warm, _ := writeAfter(used, 0)
	for budget, fetches := range map[*rewrite.Budget]int{fresh(): 78, used: 100} {
		if cold, err := writeAfter(budget, fetches); err != nil || !bytes.Equal(cold, warm) {
			t.Errorf("after %d fetches, wrote %d bytes and not the same %d: %v", fetches, len(cold), len(warm), err)
		}
	}
}

func TestVerbatimCopyIsComparedWithItsOriginals(t *testing.T) {
	body := []byte("the only copy")
	o := pack.Object{ID: hashtest.Sum(git.TypeBlob, body), Type: git.TypeBlob}
	packWith := func(body []byte) *pack.File {
		var out bytes.Buffer
		w, err := pack.NewWriter(&out, 1, nil)
		if err := errors.Join(err, w.Add(o, body), w.Close()); err != nil {
			t.Fatal(err)
		}
		f, _ := pack.Open(out.Bytes())
		return f
	}
	original := packWith(body)
	job := rewrite.Job{Source: pack.NewSet(nil, original), Before: pack.NewSet(nil), Verbatim: true, Budget: ample()}
	job.Forms, job.Count = rewrite.All([]*pack.File{original})
	same, changed := job.Verify(t.Context(), packWith(body)), job.Verify(t.Context(), packWith([]byte("the only cope")))
	if same != nil || !errors.Is(changed, pack.ErrUnsound) {
		t.Errorf("a true copy gives %v, and a changed one %v", same, changed)
	}
}

func TestLongChainsRestartFromADeltaAndNotWhole(t *testing.T) {
	t.Parallel()
	repo := gittest.New(t)
	edit(repo, "main", "", 1, 4*pack.MaxDepth)
	whole := 0
	set := gittest.Push(t, pack.NewSet(pack.NewCache(32<<20)), packOf(repo, "main", "--window=0"))
	for o := range gittest.Merge(t, set, 0, 1, repo.ID("main")).Files()[0].All() {
		if o.Type == git.TypeBlob && o.Depth == 0 {
			whole++
		}
	}
	if whole != 1 {
		t.Errorf("%d versions of the one file are whole", whole)
	}
}

func TestOrderAndBasesFollowWhoNeedsAnObject(t *testing.T) {
	t.Parallel()
	repo := gittest.New(t)
	edit(repo, "main", "", 5, 100)
	edit(repo, "topic", "main~70", 5, 60)
	newest, main := listed(repo, "main^{tree}"), listed(repo, "main")
	class := func(id git.ID) int { return slices.Index([]bool{newest[id], main[id], true}, true) }
	types := []git.Type{git.TypeCommit, git.TypeTag, git.TypeTree, git.TypeBlob}
	set := gittest.Push(t, pack.NewSet(nil), packOf(repo, "main topic", "--window=0"))
	var last pack.Object
	for o := range gittest.Merge(t, set, 0, 1, repo.ID("main")).Files()[0].All() {
		if e, _ := o.Entry(); e.IsDelta() && class(e.BaseID) > class(o.ID) {
			t.Errorf("%v of class %d is a delta on one of class %d", o.ID, class(o.ID), class(e.BaseID))
		}
		if o.Row > 0 && slices.Compare([]int{slices.Index(types, o.Type), class(o.ID)}, []int{slices.Index(types, last.Type), class(last.ID)}) < 0 {
			t.Errorf("a %v of class %d follows a %v of class %d", o.Type, class(o.ID), last.Type, class(last.ID))
		}
		if o.Type == git.TypeCommit && o.Row > 0 && class(o.ID) == class(last.ID) && o.Level > last.Level {
			t.Errorf("commit %v follows an older one", o.ID)
		}
		last = o
	}
}

func TestYoungPacksGetThinDeltasAndKeepThem(t *testing.T) {
	t.Parallel()
	repo := gittest.New(t)
	edit(repo, "main", "", 10, 100)
	set := arrive(t, repo, 30, 1, "--window=0")
	set = gittest.Merge(t, set, 1, len(set.Files()), repo.ID("main"))
	young := set.Files()[1]
	for o := range young.All() {
		if o.Type == git.TypeBlob && o.Depth == 0 {
			t.Fatalf("%v is whole, though its previous version is stored", o.ID)
		}
	}
	if again := gittest.Merge(t, set, 1, 2, repo.ID("main")).Files()[1]; !bytes.Equal(again.Bytes(), young.Bytes()) {
		t.Error("a second rewrite changed the pack")
	}
}
