package flow

import (
	"slices"
	"sort"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// slice is how long a request computes before it asks again.
	slice = 2 * time.Millisecond
	// An account that has been quiet starts creditTime ahead of its siblings.
	creditTime = 20 * time.Millisecond
	// One part in oldestShare of an account's time goes to its oldest request that has begun.
	oldestShare = 4
	// Accounts down to sharedDepth leave some places to their siblings.
	sharedDepth = 4
)

type queueKind int

const (
	processors queueKind = iota
	bucketCalls
	revocations
	linkTime
	longSteps
	queueCount
)

// A queue gives out turns at a few places. At each level of the tree, the account that has
// used least time goes first. Within an account the request that has used least does, so
// that a small one passes all the large ones. It is guarded by Controller.mu.
//
// A turn that outlasts its lease gives its place to someone else, but still counts against
// its own account. So work that cannot be interrupted, or a wait that nobody declared,
// delays only that account.
type queue struct {
	kind   queueKind
	places int
	// A heavy turn waits until more than kept places are free, and so do those behind it.
	kept  int
	lease time.Duration
	// forgetAfter, unless zero, is how long after its lease a turn stops counting at all.
	forgetAfter time.Duration
	overdue     prometheus.Counter

	running []*turn
	// taken counts the places of the running turns that are within their leases.
	taken int
}

// A share is one account's standing in one queue.
type share struct {
	// used is the time that the account has had. Clock is that of the child that last began a turn.
	used, clock      time.Duration
	running, waiting int
	// children has those with waiting turns. A leaf has turns instead, by rank.
	children []*account
	turns    []*turn
	// owed is time that the oldest request is due, or those that the triage chooses.
	owed   time.Duration
	triage triage
}

// A turn is one use of a place.
type turn struct {
	ticket  *Ticket
	account *account
	// width is how many places it takes. The least rank goes first.
	width int
	rank  time.Duration
	// heavy says that its request has already used much.
	heavy bool
	// opens, unless nil, is the entrance at which it waits, as the first of an operation.
	opens *entrance
	// granted is nil unless it has had to wait.
	granted chan struct{}

	began, due              time.Duration
	started, lent, asOldest bool
	ended                   bool
}

// join adds a turn, which may be granted at once.
func (q *queue) join(root *account, t *turn) {
	leaf := &t.account.shares[q.kind]
	behind := sort.Search(len(leaf.turns), func(i int) bool { return leaf.turns[i].rank > t.rank })
	leaf.turns = slices.Insert(leaf.turns, behind, t)
	q.countWaiting(t.account, 1)
	q.dispatch(root)
}

func (q *queue) countWaiting(a *account, change int) {
	for ; a != nil; a = a.parent {
		s := &a.shares[q.kind]
		s.waiting += change
		if a.parent == nil {
			return
		}
		siblings := &a.parent.shares[q.kind].children
		if s.waiting == 0 {
			*siblings = without(*siblings, a)
		} else if s.waiting == change {
			*siblings = append(*siblings, a)
		}
	}
}

func without[T comparable](list []T, item T) []T {
	i := slices.Index(list, item)
	if i == 0 && len(list) > 1 { // Thousands may wait behind it.
		clear(list[:1])
		return list[1:]
	}
	return slices.Delete(list, i, i+1)
}

func (q *queue) dequeue(t *turn) {
	leaf := &t.account.shares[q.kind]
	leaf.turns = without(leaf.turns, t)
	q.countWaiting(t.account, -1)
}

func (q *queue) dispatch(root *account) {
	for q.taken < q.places {
		t := q.next(root)
		if t == nil || (t.heavy && q.taken >= q.places-q.kept) {
			return
		}
		q.dequeue(t)
		q.start(t)
	}
}

// next returns the turn under an account that should begin now, if any may.
func (q *queue) next(a *account) *turn {
	s := &a.shares[q.kind]
	if s.waiting == 0 || s.running >= q.places+max(0, sharedDepth-a.depth)*(1+q.places/8) {
		return nil
	}
	if len(s.turns) > 0 {
		t := s.nextTurn()
		if t != nil && s.owed > 0 && s.triage.isOn() {
			return s.triage.choose(q.kind, s.turns, t)
		}
		return t
	}
	var passed []*account
	for len(passed) < len(s.children) {
		var least *account
		for _, child := range s.children {
			better := least == nil || child.shares[q.kind].used < least.shares[q.kind].used
			if better && !slices.Contains(passed, child) {
				least = child
			}
		}
		if t := q.next(least); t != nil {
			return t
		}
		passed = append(passed, least)
	}
	return nil
}

// nextTurn chooses among the turns of a leaf. Thousands may wait in an overload, so it seldom looks at all.
func (s *share) nextTurn() (best *turn) {
	at, paced := now(), false
	for _, t := range s.turns {
		// No operation passes another that is being paced.
		paced = paced || (t.opens != nil && at < t.opens.next)
		switch {
		case t.opens != nil && paced:
		case s.owed <= 0:
			return t
		case best == nil, t.opens == nil && (best.opens != nil || t.ticket.arrived < best.ticket.arrived):
			best = t
		}
	}
	return best
}

func (q *queue) start(t *turn) {
	t.started = true
	t.began = now()
	t.due = t.began + q.lease
	q.running = append(q.running, t)
	q.taken += t.width
	leaf := &t.account.shares[q.kind]
	if t.asOldest = leaf.owed > 0; t.asOldest {
		leaf.owed -= slice // Any more is settled when the turn ends.
		leaf.triage.turns++
	}
	if t.opens != nil {
		t.opens.pace(t, time.Duration(q.places))
	}
	for a := t.account; a != nil; a = a.parent {
		s := &a.shares[q.kind]
		s.running += t.width
		if a.parent != nil {
			above := &a.parent.shares[q.kind]
			s.used = max(s.used, above.clock-creditTime)
			above.clock = max(above.clock, s.used)
		}
	}
	if t.granted != nil {
		close(t.granted)
	}
}

// leave ends a turn, whether or not it has begun, and charges its time. It may be repeated.
func (q *queue) leave(root *account, t *turn) {
	if t.ended {
		return
	}
	t.ended = true
	if !t.started {
		q.dequeue(t)
		return
	}
	q.running = without(q.running, t)
	if !t.lent {
		q.taken -= t.width
	}
	took := (now() - t.began) * time.Duration(t.width)
	t.ticket.used[q.kind] += took
	if leaf := &t.account.shares[q.kind]; t.asOldest {
		leaf.owed -= max(0, took-slice)
	} else if leaf.waiting > 0 && t.isLong(q.kind) && leaf.triage.isOn() {
		leaf.owed = min(chosenShare*slice, leaf.owed+chosenShare*took)
	} else if leaf.waiting > 0 {
		leaf.owed = max(leaf.owed, min(slice, leaf.owed+took/(oldestShare-1)))
	}
	for a := t.account; a != nil; a = a.parent {
		a.shares[q.kind].running -= t.width
		a.shares[q.kind].used += a.weighTime(q.kind, took)
	}
	q.dispatch(root)
}

// expire takes their places from the turns that are overdue.
func (q *queue) expire(root *account) {
	for _, t := range slices.Clone(q.running) {
		switch late := now() - t.due; {
		case q.forgetAfter > 0 && late > q.forgetAfter:
			q.leave(root, t)
		case late > 0 && !t.lent:
			t.lent = true
			q.taken -= t.width
			if q.overdue != nil {
				q.overdue.Inc()
			}
		}
	}
	q.dispatch(root)
}
