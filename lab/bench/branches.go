package bench

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/wire"
)

// maxDraws is how often a busy branch is redrawn before the next idle one is
// taken instead.
const maxDraws = 32

// A branch is a place in the Zipf ranking, and the ref that now fills it. Its
// fields belong to whoever took it.
type branch struct {
	view string // the prefix of its agent's branches
	ref  string
	// Tip is the last acknowledged value, or nil if the ref does not exist.
	// Base is the commit of the default branch that it started from.
	base, tip *gen.Commit
	idle      bool // guarded by the mutex of branches
}

// branches hands out live branches to one request at a time.
type branches struct {
	prefix string // of all their refs
	all    []*branch
	zipf   gen.Zipf

	mu     sync.Mutex
	vacant []*branch
	named  int
	// turn has the idle branches, longest idle first, if they are taken in turn.
	turn []*branch
	// aside has the run's other refs, with the values that each may have: those
	// of real git, and those given up because a push got no verdict.
	aside map[string][2]wire.ID
	// forgotten has the refs that may have any value.
	forgotten map[string]bool
}

// newBranches returns count vacant branches, under a prefix new to the server.
func newBranches(count int) *branches {
	run := fmt.Sprintf("agent/%08x/", rand.Uint32())
	bs := &branches{prefix: "refs/heads/" + run, zipf: gen.NewZipf(count), aside: map[string][2]wire.ID{}, forgotten: map[string]bool{}}
	agents := (count + branchesPerAgent - 1) / branchesPerAgent
	for i := range count {
		bs.all = append(bs.all, &branch{view: fmt.Sprintf("%s%05d", run, i%agents)})
	}
	bs.vacant = append(bs.vacant, bs.all...)
	bs.turn = append(bs.turn, bs.all...)
	return bs
}

// take draws an idle, live branch, or returns nil if there is none.
func (bs *branches) take(random *rand.Rand) *branch {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	rank := 0
	for attempt := range maxDraws + len(bs.all) {
		if rank = (rank + 1) % len(bs.all); attempt < maxDraws {
			rank = bs.zipf.Draw(random)
		}
		if b := bs.all[rank]; b.idle {
			b.idle = false
			return b
		}
	}
	return nil
}

// takeVacant returns a branch to create, with a new name, or nil if all exist.
func (bs *branches) takeVacant() *branch {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if len(bs.vacant) == 0 {
		return nil
	}
	b := bs.vacant[len(bs.vacant)-1]
	bs.vacant = bs.vacant[:len(bs.vacant)-1]
	bs.nameLocked(b)
	return b
}

func (bs *branches) nameLocked(b *branch) {
	bs.named++
	b.ref = fmt.Sprintf("refs/heads/%s/task-%07d", b.view, bs.named)
}

// takeInTurn returns the branch that has been idle longest, or that of a new agent if none is. It goes with giveBack.
func (bs *branches) takeInTurn() (b *branch) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if len(bs.turn) > 0 {
		b, bs.turn = bs.turn[0], bs.turn[1:]
		b.idle = false
		return b
	}
	b = &branch{view: bs.addView(fmt.Sprint("more", len(bs.all)))}
	bs.all = append(bs.all, b)
	bs.nameLocked(b)
	return b
}

func (bs *branches) giveBack(b *branch) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b.idle = b.tip != nil
	bs.turn = append(bs.turn, b)
}

// leave gives b's agent a new view and a vacant ref. The old ref must end at its tip, or at other.
func (bs *branches) leave(b *branch, other *gen.Commit) {
	bs.allow(b.ref, b.tip, other)
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b.tip, b.view = nil, bs.addView(fmt.Sprint("next", bs.named))
	bs.nameLocked(b)
}

// forget says that a ref which has been left may have any value.
func (bs *branches) forget(ref string) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.forgotten[ref] = true
}

func (bs *branches) release(b *branch) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if b.idle = b.tip != nil; !b.idle {
		bs.vacant = append(bs.vacant, b)
	}
}

// addView returns a view of this run's that no live branch is in.
func (bs *branches) addView(name string) string {
	return strings.TrimPrefix(bs.prefix, "refs/heads/") + name
}

// idleTips returns the value of each live branch that nobody is using.
func (bs *branches) idleTips() map[string]wire.ID {
	tips := make(map[string]wire.ID, len(bs.all))
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, b := range bs.all {
		if b.idle {
			tips[b.ref] = b.tip.ID
		}
	}
	return tips
}

// allow says that a ref which is not handed out must end at one of two commits.
func (bs *branches) allow(ref string, either, or *gen.Commit) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.aside[ref] = [2]wire.ID{idOf(either), idOf(or)}
}

// check compares a listing of the prefix with all that was acknowledged. No
// request may be under way.
func (bs *branches) check(listed map[string]wire.ID) error {
	live := map[string]bool{}
	for _, b := range bs.all {
		if b.tip == nil {
			continue
		}
		if live[b.ref] = true; listed[b.ref] != b.tip.ID {
			return wrong("%s is %s, but %s was acknowledged", b.ref, listed[b.ref], b.tip.ID)
		}
	}
	for ref, either := range bs.aside {
		if live[ref] = true; listed[ref] != either[0] && listed[ref] != either[1] && !bs.forgotten[ref] {
			return wrong("%s is %s, not %s or %s", ref, listed[ref], either[0], either[1])
		}
	}
	for ref := range listed {
		if !live[ref] {
			return wrong("%s exists, but was deleted or refused", ref)
		}
	}
	return nil
}

// idOf returns the value of a ref that is at c, which may be nil.
func idOf(c *gen.Commit) wire.ID {
	if c == nil {
		return wire.ID{}
	}
	return c.ID
}
