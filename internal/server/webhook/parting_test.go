package webhook

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

// A name is the log of one name's repositories, whose hooks are sent by hand.
type name struct {
	*testing.T
	*wal.State
}

func (n name) apply(e wal.Entry) {
	n.Helper()
	e.ID, e.Generation, e.Since = wal.EntryID{Stamp: n.Position, Nonce: wal.NewNonce()}, n.Generation, n.Position
	e.Format = cmp.Or(e.Format, wal.NewestFormat)
	if v, err := n.Apply(&e); err != nil || v.Code != wal.Accepted {
		n.Fatal(v, err)
	}
}

func (n name) push(branch string) {
	n.apply(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/heads/" + branch, New: hashtest.ID(1)}}}})
}

// hooked returns a repository with the hook "h", which has yet to deliver the push of "b".
func hooked(t *testing.T) name {
	n := name{t, wal.NewState("team/app")}
	n.push("a")
	n.apply(wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: "h", Secret: "sealed"}}})
	n.push("b")
	return n
}

func (n name) deleteAndUndelete(hook string) { n.deleteAndUndeleteIn(wal.Format5, hook) }

func (n name) deleteAndUndeleteIn(format wal.Format, hook string) {
	n.apply(wal.Entry{Delete: &wal.Delete{}})
	fork := n.State.Log.Recoverable[len(n.State.Log.Recoverable)-1].Fork
	fork.Hooks = slices.Clone(fork.Hooks)
	fork.Hooks[0].ID = hook
	n.apply(wal.Entry{Format: format, Fork: &fork})
}

// sendAll describes each post until no hook is behind. Of those that are, the newest goes first.
func (n name) sendAll() string {
	var posts []string
	for behind := n.Behind(); len(behind) > 0; behind = n.Behind() {
		d, err := collect(n.Context(), n.State, nil, behind[len(behind)-1])
		if err != nil {
			n.Fatal(err)
		}
		post := d.Hook + ":"
		if d.Missed {
			post += " missed"
		}
		for _, e := range d.Events {
			post += " " + e.Kind
		}
		posts = append(posts, post)
		n.apply(wal.Entry{Acknowledge: &wal.Acknowledge{ID: d.Hook, Through: d.Through}})
	}
	return fmt.Sprintf("%q", posts)
}

func (n name) wantPosts(want ...string) {
	n.Helper()
	if got := n.sendAll(); got != fmt.Sprintf("%q", want) {
		n.Errorf("posted %s, want %q", got, want)
	}
}

func TestUndeletedHookWaitsForItsEarlierSelves(t *testing.T) {
	n := hooked(t)
	n.deleteAndUndelete("h2")
	n.push("c")
	n.deleteAndUndelete("h3")
	n.push("d")
	n.wantPosts("h: push delete", "h2: push delete", "h3: push")
}

func TestDeletedHookGetsNothingOfItsSuccessor(t *testing.T) {
	n := hooked(t)
	n.apply(wal.Entry{Delete: &wal.Delete{}})
	n.push("private")
	n.apply(wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: "new", Secret: "another"}}})
	n.push("c")
	n.wantPosts("new: push", "h: push delete")
	n.push("d")
	n.wantPosts("new: push")
}

func TestUndeletedHookSaysThatItsEarlierSelfWasGivenUp(t *testing.T) {
	n := hooked(t)
	n.deleteAndUndelete("h2")
	n.push("c")
	n.apply(wal.Entry{Unsubscribe: &wal.Unsubscribe{ID: "h"}}) // So collection does, after a week.
	n.deleteAndUndelete("h3")
	n.push("d")
	n.wantPosts("h2: missed push delete", "h3: push")

	n.push("e")
	n.deleteAndUndelete("h4")
	n.apply(wal.Entry{Unsubscribe: &wal.Unsubscribe{ID: "h3"}})
	n.push("f")
	n.wantPosts("h4: missed push")
	n.push("g")
	n.wantPosts("h4: push")
}

func TestUndeletedHookIsToldOfTheUndelete(t *testing.T) {
	t.Parallel()
	n := hooked(t)
	n.deleteAndUndeleteIn(wal.Format7, "h2")
	n.wantPosts("h: push delete", "h2: undelete")
}

func TestPushThatMakesARepositorySaysSo(t *testing.T) {
	t.Parallel()
	n := name{t, wal.NewState("team/app")}
	n.apply(wal.Entry{Attach: []string{"owner"}, Push: &wal.Push{Updates: []wal.Update{{Name: "refs/heads/a", New: hashtest.ID(1)}}}})
	n.push("b")
	d, err := collect(t.Context(), n.State, nil, n.Hooks[0])
	if err != nil || len(d.Events) != 2 || !d.Events[0].Created || d.Events[1].Created {
		t.Errorf("the events are %+v, %v; want only the first to say that it created the repository", d.Events, err)
	}
}
