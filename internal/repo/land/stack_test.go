package land

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// tangle returns commits that branch and merge at random. Files go back to earlier contents, so a wrong merge base shows.
func tangle(t *testing.T, random *rand.Rand, repo *gittest.Repo) (objects *pack.Set, commits []git.ID) {
	objects = pack.NewSet(nil)
	trees := map[git.ID]git.ID{}
	for i := range 40 {
		c := git.Commit{Author: git.Ident("a <a> 1 +0000"), Committer: fmt.Appendf(nil, "a <a> %d +0000", 1+i), Message: []byte("m")}
		for _, parent := range random.Perm(min(i, 8))[:min(i, 1+random.IntN(5)/4)] {
			c.Parents = append(c.Parents, commits[i-1-parent])
			c.Tree = trees[c.Parents[0]]
		}
		made := compose.Pack{Hash: hashtest.Hash}
		edit := compose.Edit{Path: fmt.Sprint("d", random.IntN(3), "/", random.IntN(5))}
		edit.Content = fmt.Append(nil, edit.Path, random.IntN(2))
		c.Tree = must(made.Tree(objects, c.Tree, []compose.Edit{edit}))
		commits = append(commits, must(made.Add(git.TypeCommit, compose.CommitBody(c))))
		trees[commits[i]] = c.Tree
		objects = gittest.Push(t, objects, made.Bytes())
		repo.Pipe(made.Bytes(), "unpack-objects")
	}
	return objects, commits
}

// Each landing of a stack must see those before it, though none is stored yet.
func TestAStackAgreesWithGit(t *testing.T) {
	outcomes := map[string]int{}
	for seed := range uint64(4) {
		random, repo := rand.New(rand.NewPCG(seed, 0)), gittest.NewMerger(t)
		objects, commits := tangle(t, random, repo)
		k := &stack{ctx: t.Context(), stored: objects, snapshot: &replica.Snapshot{State: wal.NewState("acme/web")}, successors: successors{}, merged: map[git.ID]bool{}, added: map[git.ID]object{}, start: must(rank(objects, commits[8]))}
		k.snapshot.ObjectHash = hashtest.Hash
		k.tip = must(newDraft(k.ctx, hashtest.Hash, objects, nil, nil).commit(k.start.ID))
		k.line = once(func() (*line, error) { return newLine(k.start, maxSteps), nil })
		var squashed []string
		isSquashed := func(id string) bool { return slices.Contains(squashed, id) }
		for i, source := range slices.Concat(commits, commits[30:]) {
			before := k.tip.id.String()
			strategy := []Strategy{Merge, Merge, Squash}[random.IntN(3)]
			if i < 34 { // Few commits can land once an early one has been squashed.
				strategy = Merge
			}
			err := k.add(&order{Change: Change{Strategy: strategy, Source: source, Committer: git.Ident("b <b> 100 +0000")}})
			tree, errGit := repo.Try(nil, "merge-tree", "--write-tree", before, source.String())
			bases := strings.Fields(repo.Git("merge-base", "--all", before, source.String()))
			own := strings.Fields(repo.Git("rev-list", source.String(), "--not", before))
			refused, isRefusal := errors.AsType[*Refusal](err)
			switch {
			case isSquashed(source.String()) && err == nil && k.tip.id.String() == before && !k.last.noChange.LandedAs.IsZero():
				outcomes["repeat"]++
			case !isSquashed(source.String()) && slices.ContainsFunc(own, isSquashed) && isRefusal && strings.Contains(refused.Reason, "builds on"):
				outcomes["builds on a squash"]++
			case slices.ContainsFunc(own, isSquashed):
				t.Fatalf("seed %d: landing %v, of which a part was squashed, gives %v, %v", seed, source, k.tip.id, err)
			case err == nil && errGit == nil && strings.TrimSpace(string(tree)) == k.tip.Tree.String():
				outcomes["clean"]++
				if strategy == Squash && k.tip.id.String() != before {
					squashed = append(squashed, own...)
				}
				repo.Pipe(must(packOf(hashtest.Hash, k.objects)), "unpack-objects")
			case isRefusal && len(refused.Paths) == 0 && len(bases) > 1:
				outcomes["several bases"]++
			case isRefusal && refused.Verdict.Code == wal.Conflict && errGit != nil:
				outcomes["conflict"]++
			case isRefusal && len(refused.Paths) > 0:
				outcomes["doubt"]++ // Git is sure where a file may have been renamed.
			default:
				t.Fatalf("seed %d: landing %v on %s by %s gives %v, %v; Git has the bases %v, and gives %s, %v", seed, source, before, strategy, k.tip.Tree, err, bases, tree, errGit)
			}
		}
	}
	if min(outcomes["several bases"], outcomes["conflict"], outcomes["repeat"], outcomes["builds on a squash"]) == 0 || 20*outcomes["doubt"] >= outcomes["clean"] {
		t.Errorf("want each kind of outcome, and few doubts; got %v", outcomes)
	}
	t.Log(outcomes)
}
