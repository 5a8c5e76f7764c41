package land

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

// A change that leaves a candidate takes that and all later ones with it, so an agent could keep a queue from landing anything.
// Servers choose a candidate's members, and two rules stop that. Neither decides what lands, so a server may forget all of this.
//
//   - A sender that keeps withdrawing merged changes is benched: for a time, its changes are merged only if nobody else has any.
//   - After some cuts, the first candidate has only the changes that have been merged most often. So whatever names an agent
//     takes, it can then set a change back only with those that it had in the queue by then.

const (
	// A withdrawal costs a sender landingsPerWithdrawal points, and each landing earns one back. One withdrawal is free.
	landingsPerWithdrawal = 16
	// Each further one doubles the time on the bench, from minBenchTime to maxBenchTime. After twice that, it is forgotten.
	minBenchTime = time.Minute
	maxBenchTime = time.Hour
	// A change that has been merged up to usualMerges times gets no precedence, since that costs a run of CI.
	usualMerges = 2
	// maxRemembered bounds a queue's changes, and its senders. A chain and its searches hold a fifth of that.
	maxRemembered = 1 << 14
	// maxMannered bounds the queues.
	maxMannered = 256
)

type sender struct{ actor, agent string }

type debt struct {
	points int
	last   time.Time
}

// manners is what a server remembers of one queue.
type manners struct {
	mu sync.Mutex
	// merged counts the candidates into which it has put each waiting landing.
	merged map[wal.Position]int
	debts  map[sender]debt
	seen   wal.Position
}

// mannersOf returns a queue's, brought up to a state.
func (l *Lander) mannersOf(s *wal.State, name string) *manners {
	key, m := branch{s.Repo, name}, &manners{merged: map[wal.Position]int{}, debts: map[sender]debt{}}
	kept, _ := l.manners.Get(key)
	if known, ok := kept.(*manners); ok {
		m = known
	} else {
		l.manners.Add(key, m)
	}
	m.read(s.Events(), l.Now())
	return m
}

func (m *manners) read(events []wal.Event, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	first, _ := slices.BinarySearchFunc(events, m.seen+1, func(e wal.Event, p wal.Position) int { return cmp.Compare(e.Position, p) })
	for _, e := range events[first:] {
		m.seen = e.Position
		for _, w := range e.Waits {
			if m.merged[w.Position] == 0 || (w.Reason == "" && w.New.IsZero()) {
				continue
			}
			delete(m.merged, w.Position)
			who := sender{w.Actor, w.Agent}
			d := m.debts[who]
			if now.Sub(d.last) > 2*maxBenchTime {
				d = debt{}
			}
			if w.Reason == "" {
				d.points--
			} else if e.Kind != wal.EventCheck && !strings.HasPrefix(w.Reason, wal.FailedMerged) { // A failure is no withdrawal.
				d = debt{d.points + landingsPerWithdrawal, now}
			}
			if m.debts[who] = d; d.points <= 0 {
				delete(m.debts, who)
			}
		}
	}
	if len(m.merged)+len(m.debts) > maxRemembered {
		clear(m.merged)
		clear(m.debts)
	}
}

// part returns the landings whose senders are not benched, and the others.
func (m *manners) part(waits []wal.Wait, now time.Time) (welcome, benched []wal.Wait) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range waits {
		d := m.debts[sender{w.Actor, w.Agent}]
		beyondTheFirst := (d.points - 1) / landingsPerWithdrawal
		if beyondTheFirst > 0 && now.Sub(d.last) < min(minBenchTime<<min(beyondTheFirst-1, 6), maxBenchTime) {
			benched = append(benched, w)
		} else {
			welcome = append(welcome, w)
		}
	}
	return welcome, benched
}

// byTimesMerged returns landings in groups that have been merged equally often, the most often first.
func (m *manners) byTimesMerged(waits []wal.Wait) (groups [][]wal.Wait) {
	m.mu.Lock()
	defer m.mu.Unlock()
	times := func(w wal.Wait) int { return max(m.merged[w.Position], usualMerges) }
	slices.SortStableFunc(waits, func(a, b wal.Wait) int { return times(b) - times(a) })
	for i, w := range waits {
		if i == 0 || times(w) != times(waits[i-1]) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], w)
	}
	return groups
}

// noteStep is for one that builds. The landings that it ends are in no candidate, so that is no withdrawal.
func (m *manners) noteStep(k *wal.QueueStep) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, member := range k.Added {
		m.merged[member.Position]++
	}
	for _, ending := range k.Ended {
		delete(m.merged, ending.Position)
	}
}
