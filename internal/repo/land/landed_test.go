package land

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// squash lands a commit that adds a file to root, and returns as what that had already landed.
func (w *world) squash(path string) (source, landedAs git.ID) {
	source, data := w.commit(w.root, path, []byte(path))
	must(w.target.ConfirmHead(w.Context()))
	r := Request{Change: Change{Branch: git.DefaultBranch, Strategy: Squash, Source: source}, Pack: data, Grant: &auth.Grant{}}
	if result := must(w.lander.Do(w.Context(), w.target, r)); result.NoChange != nil {
		return source, result.NoChange.LandedAs
	}
	return source, git.ID{}
}

func TestLandingIsKnownWhereverTheLevelIsRaised(t *testing.T) {
	for step, reached := 1, true; reached; step++ {
		inWorldAt(t, wal.Format8, func(w *world) {
			w.stepsLeft = step
			w.happen = func() { w.raise(wal.Format9) }
			w.squash("file")
			reached = w.stepsLeft <= 0
			w.stepsLeft = 0
			if _, as := w.squash("file"); as.IsZero() {
				t.Errorf("after a raise at step %d, the repeat is not known", step)
			}
		})
	}
}

func TestEachEventFromBeforeFormat9IsReadOnce(t *testing.T) {
	inWorldAt(t, wal.Format8, func(w *world) {
		first, _ := w.squash("first")
		w.squash("second")
		kept := &w.lander.lines.kept[branch{uploadedTo, git.DefaultBranch}].ledger
		if len(kept.landed[first]) != 1 {
			t.Fatalf("want the first landing in the ledger, got %v", kept.landed)
		}
		delete(kept.landed, first)
		for i := range 3 {
			w.squash(fmt.Sprint(i))
		}
		if len(kept.landed) != 3 || len(kept.landed[first]) > 0 {
			t.Errorf("want only the three landings that came next, got %v", kept.landed)
		}
	})
}

// The repository has the squash from a landing that a force-push has undone, so the stack adds no object for it.
func TestStackKnowsARepeatOfASquashThatIsAlreadyStored(t *testing.T) {
	objects, commits := tangle(t, rand.New(rand.NewPCG(0, 0)), gittest.NewMerger(t))
	for range 2 {
		k := &stack{
			ctx: t.Context(), stored: objects, snapshot: &replica.Snapshot{State: wal.NewState("acme/web")},
			successors: successors{}, merged: map[git.ID]bool{}, added: map[git.ID]object{}, start: must(rank(objects, commits[0])),
		}
		k.tip = must(newDraft(k.ctx, hashtest.Hash, objects, nil, nil).commit(k.start.ID))
		k.line = once(func() (*line, error) { return newLine(k.start, maxSteps), nil })
		for range 2 {
			if err := k.add(&order{Change: Change{Strategy: Squash, Source: commits[1], Committer: git.Ident("b <b> 100 +0000")}}); err != nil {
				t.Fatal(err)
			}
		}
		if got := k.last.noChange; got == nil || got.LandedAs != k.tip.id {
			t.Fatalf("want the repeat to have landed as %v, got %v", k.tip.id, got)
		}
		if len(k.objects) > 0 {
			objects = gittest.Push(t, objects, must(packOf(hashtest.Hash, k.objects)))
		}
	}
}

// ahead is a target whose server has learned of a raise before the stacker has.
type ahead struct{ openDoor }

func (ahead) Format() wal.Format { return wal.Format9 }

func TestRepeatSaysSoThoughItsStackerHasYetToLearnOfARaise(t *testing.T) {
	inWorldAt(t, wal.Format8, func(w *world) {
		source, _ := w.squash("file")
		r := Request{Change: Change{Branch: git.DefaultBranch, Strategy: Squash, Source: source}, Grant: &auth.Grant{}}
		_, r.Pack = w.commit(w.root, "file", []byte("file"))
		if result := must(w.lander.Do(w.Context(), ahead{w.target}, r)); result.NoChange == nil {
			t.Errorf("the repeat is answered as a landing: %+v", result)
		}
	})
}
