package check

import (
	"cmp"
	"slices"
	"sort"

	"kedge.dev/kedge/lab/torture/history"
)

// maxProofEvents bounds how much of a cycle is shown.
const maxProofEvents = 16

// precedence is a graph of what must come before what in one repository. Node
// i is operations[i], and node len(operations)+i is the moment at which it
// ended. Going through the moments keeps the edges of real time linear in number.
type precedence struct {
	operations []*history.Event
	node       map[*history.Event]int32
	before     [][]int32
}

// checkOrder looks for operations that must each come before the next, in a
// circle. A value that only one push can have written is seen after that push
// and before the one that replaces it, whichever families a listing spans.
func checkOrder(repo []*history.Event, v values) []Violation {
	g := newPrecedence(effective(repo, v))
	replacer := map[history.Ref]*history.Event{}
	for _, e := range g.operations {
		for _, u := range e.Updates {
			old := history.Ref{Name: u.Ref, Value: u.Old}
			if v.soleWriter(old) == nil || u.New == u.Old {
				continue
			}
			if other := replacer[old]; other != nil {
				return []Violation{violation(OneOrder, "two pushes replaced a value that was pushed once", e, other, v.soleWriter(old))}
			}
			replacer[old] = e
			g.require(v.soleWriter(old), e)
		}
	}
	for _, e := range g.operations {
		for _, r := range e.Refs {
			g.require(v.soleWriter(r), e)
			g.require(e, replacer[r])
		}
	}
	if cycle := g.cycle(); cycle != nil {
		return []Violation{violation(OneOrder, "each of these must come before the next, and the last before the first", cycle...)}
	}
	return nil
}

// effective returns the listings, and the pushes that certainly applied.
func effective(repo []*history.Event, v values) []*history.Event {
	witnessed := map[*history.Event]bool{}
	for _, e := range repo {
		for _, r := range e.Refs {
			witnessed[v.soleWriter(r)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(repo), func(e *history.Event) bool {
		return (e.Kind != history.Push && e.Kind != history.List) || (e.Outcome != history.OK && !witnessed[e])
	})
}

func newPrecedence(operations []*history.Event) *precedence {
	slices.SortFunc(operations, func(a, b *history.Event) int { return cmp.Compare(lastEffect(a), lastEffect(b)) })
	n := len(operations)
	g := &precedence{operations, make(map[*history.Event]int32, n), make([][]int32, 2*n)}
	for i, e := range operations {
		g.node[e] = int32(i)
		g.before[n+i] = []int32{int32(i)}
		if i > 0 {
			g.before[n+i] = append(g.before[n+i], int32(n+i-1))
		}
		if ended := sort.Search(n, func(j int) bool { return lastEffect(operations[j]) >= e.Start }); ended > 0 {
			g.before[i] = []int32{int32(n + ended - 1)}
		}
	}
	return g
}

// require adds an edge, if both ends are in the graph.
func (g *precedence) require(first, then *history.Event) {
	from, hasFirst := g.node[first]
	to, hasThen := g.node[then]
	if hasFirst && hasThen {
		g.before[to] = append(g.before[to], from)
	}
}

// cycle returns the operations on a cycle, or nil. It searches depth first from
// the earliest operation on, so the cycle is close to the first thing that went wrong.
func (g *precedence) cycle() []*history.Event {
	done, onPath := make([]bool, len(g.before)), make([]bool, len(g.before))
	next := make([]int, len(g.before))
	for root := range g.operations {
		for path := []int32{int32(root)}; len(path) > 0; {
			at := path[len(path)-1]
			if next[at] == len(g.before[at]) {
				done[at], onPath[at], path = true, false, path[:len(path)-1]
				continue
			}
			earlier := g.before[at][next[at]]
			onPath[at] = true
			next[at]++
			if onPath[earlier] {
				return g.events(path[slices.Index(path, earlier):])
			}
			if !done[earlier] {
				path = append(path, earlier)
			}
		}
	}
	return nil
}

func (g *precedence) events(backwards []int32) []*history.Event {
	var events []*history.Event
	for _, node := range slices.Backward(backwards) {
		if int(node) < len(g.operations) && len(events) < maxProofEvents {
			events = append(events, g.operations[node])
		}
	}
	return events
}
