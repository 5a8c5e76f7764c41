package land

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/wal"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A past is a branch's values, each with the objects that were stored by then.
type past struct {
	objects []*pack.Set
	values  []walk.Ranked
	commits []git.ID
}

// grow merges side branches that left at any earlier commit. One move in forcedEvery is to such a branch itself.
func grow(t *testing.T, random *rand.Rand, moves, forcedEvery int) (p past) {
	objects := pack.NewSet(nil)
	for move := range moves {
		made := compose.Pack{Hash: hashtest.Hash}
		commit := func(parents ...git.ID) git.ID {
			who := git.Ident("a <a> 1 +0000")
			c := git.Commit{Tree: must(made.Add(git.TypeTree, nil)), Parents: parents, Author: who, Committer: who, Message: fmt.Append(nil, len(p.commits))}
			p.commits = append(p.commits, must(made.Add(git.TypeCommit, compose.CommitBody(c))))
			return p.commits[len(p.commits)-1]
		}
		if move == 0 {
			commit()
		} else {
			side := commit(commit(p.commits[random.IntN(len(p.commits))]))
			if random.IntN(forcedEvery) > 0 {
				commit(p.values[move-1].ID, side)
			}
		}
		objects = gittest.Push(t, objects, made.Bytes())
		p.objects = append(p.objects, objects)
		p.values = append(p.values, must(rank(objects, p.commits[len(p.commits)-1])))
	}
	return p
}

func TestLinesAgreeWithAWalk(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		p, kept := grow(t, random, 120, 30), new(lines)
		for move := range p.values {
			for range 5 {
				at := max(0, move-random.IntN(6)) // Some requests have an older snapshot.
				objects, value := p.objects[at], p.values[at]
				o, stored, _ := objects.Find(p.commits[random.IntN(len(p.commits))])
				l := must(kept.of(t.Context(), branch{}, wal.Position(at), objects, value))
				if !stored {
					continue
				}
				if got := must(l.has(t.Context(), objects, value, walk.Ranked{ID: o.ID, Level: o.Level})); got != must(walk.IsAncestor(objects, o.ID, value.ID)) {
					t.Fatalf("seed %d, value %d: the line says %v of %v", seed, at, got, o.ID)
				}
			}
		}
	}
}

func TestALineReadsEachCommitOnce(t *testing.T) {
	p, kept := grow(t, rand.New(rand.NewPCG(1, 0)), 300, 1<<30), new(lines)
	var readBytes, allBytes int64
	for move, value := range p.values {
		objects := p.objects[move].Counting(&readBytes)
		l := must(kept.of(t.Context(), branch{}, wal.Position(move), objects, value))
		must(l.has(t.Context(), objects, value, p.values[0]))
	}
	for _, id := range p.commits {
		must(parentsOf(p.objects[len(p.objects)-1].Counting(&allBytes), id))
	}
	if readBytes == 0 || readBytes > 2*allBytes {
		t.Errorf("finding the root from each value read %d bytes, and the history has %d", readBytes, allBytes)
	}

	last := len(p.values) - 1
	if _, err := newLine(p.values[last], 100).has(t.Context(), p.objects[last], p.values[last], p.values[0]); err != errTooFar { //nolint:errorlint // It is not wrapped.
		t.Errorf("want a walk to be bounded, got %v", err)
	}
}

func TestAccountsTakeTurns(t *testing.T) {
	var waiters []*waiter
	arrive := func(name string, accounts ...wal.Account) {
		waiters = append(waiters, &waiter{order: &order{Landing: wal.Landing{Accounts: accounts}, Change: Change{Message: name}}})
	}
	for i := range wal.Account(3) {
		arrive(fmt.Sprint("minted", i), 1, 10, 100+i)
	}
	arrive("sibling", 1, 11)
	arrive("other0", 2, 20)
	arrive("other1", 2, 20)
	var got []string
	for _, w := range inTurns(waiters, 0) {
		got = append(got, w.Message)
	}
	if want := []string{"minted0", "other0", "sibling", "other1", "minted1", "minted2"}; !slices.Equal(got, want) {
		t.Errorf("the order is %v, want %v", got, want)
	}
}

func TestAnOwnersLinesDisplaceOnlyItsOwn(t *testing.T) {
	kept, victim := new(lines), branch{"victim/web", "main"}
	keep := func(b branch, commits int64) {
		l := newLine(walk.Ranked{}, 0)
		l.commits.Store(commits)
		kept.keep(b, 0, l)
	}
	keep(victim, maxKeptCommits/4)
	for i := range 2 * maxLines {
		keep(branch{"attacker/web", fmt.Sprint("long", i)}, maxKeptCommits/8)
	}
	if kept.kept[victim] == nil || len(kept.kept) != 7 {
		t.Errorf("want the victim's line and six others, got %v", kept.kept)
	}
	for i := range 2 * maxLines {
		keep(branch{"attacker/web", fmt.Sprint("short", i)}, 1)
	}
	if kept.kept[victim] == nil || len(kept.kept) != maxLines {
		t.Errorf("want the victim's line among %d, got %v", maxLines, kept.kept)
	}
}

// The rival stands for a question whose read of the bucket hangs.
func TestASlowReadOfALineHoldsUpOnlyThoseWhoNeedIt(t *testing.T) {
	p := grow(t, rand.New(rand.NewPCG(1, 0)), 20, 1<<30)
	objects, tip := p.objects[19], p.values[19]
	l := newLine(tip, maxSteps)
	must(l.has(t.Context(), objects, tip, p.values[10]))
	if !l.step(&question{value: tip, commit: p.values[0]}, readCommit{}, make(chan struct{})) {
		t.Fatal("the rival has nothing to read")
	}
	if !must(l.has(t.Context(), objects, tip, p.values[15])) {
		t.Error("the line lacks one of its values")
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := l.has(ctx, objects, tip, p.values[0]); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v; want the wait to end with its request", err)
	}
}

func TestQuestionsOfALineAgreeWhenTheyAreAskedAtOnce(t *testing.T) {
	p := grow(t, rand.New(rand.NewPCG(2, 0)), 300, 1<<30)
	l := newLine(p.values[299], maxSteps)
	var group sync.WaitGroup
	for at := 299; at > 280; at-- {
		objects, value, c := p.objects[299], p.values[at], must(rank(p.objects[299], p.commits[at%7*100]))
		must(l.has(t.Context(), objects, p.values[299], value))
		want := must(walk.IsAncestor(objects, c.ID, value.ID))
		group.Go(func() {
			if got := must(l.has(t.Context(), objects.Or(pack.NewSet(nil)), value, c)); got != want {
				t.Errorf("value %d: the line says %v of %v", at, got, c.ID)
			}
		})
	}
	group.Wait()
}
