package check

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// searchTimeout bounds the search of one family. Running out is a
	// violation, so that an unchecked history never passes.
	searchTimeout = 2 * time.Minute
	// contextSteps is how many operations a violation shows on each side.
	contextSteps = 10
)

// over is the state after the last answer, in which the unknown pushes that
// never applied take their places. Before it, such a push can only apply. That
// keeps them from doubling the search each.
const over = state("")

var finish = &step{}

func checkFamilies(families []*family) []Violation {
	found := make([][]Violation, len(families))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, f := range families {
		group.Go(func() error {
			found[i] = f.check()
			return nil
		})
	}
	_ = group.Wait() // Nothing above fails.
	return slices.Concat(found...)
}

func (f *family) check() []Violation {
	code, pushes, listings := f.encode()
	steps := slices.Concat(pushes, dropImplied(listings, pushes))
	result, longest := search(len(code.refs), steps)
	switch result {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		return []Violation{f.explain(code, steps, longest)}
	default:
		return []Violation{violation(Linearizable, fmt.Sprintf("no order of %s was found in %v", f.name, searchTimeout), f.pushes[0])}
	}
}

// search looks for a legal order. If there is none it returns the longest legal beginning.
func search(refs int, steps []*step) (porcupine.CheckResult, []*step) {
	seed := maphash.MakeSeed()
	model := porcupine.Model{
		Init: func() any {
			return state(strings.Repeat(string(absent), refs) + strings.Repeat(string(rune(firstRune)), refs))
		},
		Step: func(s, input, _ any) (bool, any) { return input.(*step).apply(s.(state)) },
		Hash: func(s any) uint64 { return maphash.Comparable(seed, s.(state)) },
	}
	operations := []porcupine.Operation{{Input: finish, Call: int64(never - 2), Return: int64(never - 1)}}
	for _, s := range steps {
		operations = append(operations, porcupine.Operation{Input: s, Call: int64(s.event.Start), Return: int64(s.end)})
	}
	result := porcupine.CheckOperationsTimeout(model, operations, searchTimeout)
	if result != porcupine.Illegal {
		return result, nil
	}
	_, info := porcupine.CheckOperationsVerbose(model, operations, searchTimeout)
	var longest []*step
	for _, order := range info.PartialLinearizationsOperations()[0] {
		if len(order) > len(longest) {
			longest = longest[:0]
			for _, op := range order {
				longest = append(longest, op.Input.(*step))
			}
		}
	}
	return result, longest
}

// apply is the specification: refs are registers, and a push is one
// compare-and-swap of several. A push of unknown outcome may apply only until a
// push that began after its answer changes one of its refs.
func (p *step) apply(s state) (legal bool, next state) {
	if s == over || p == finish {
		return true, over
	}
	if p.event.Kind == history.List {
		return strings.HasPrefix(string(s), string(p.saw)), s
	}
	values := []rune(s)
	if p.event.Outcome == history.Conflict {
		return !p.expects(values), s
	}
	generations := values[len(values)/2:]
	if !p.expects(values) || p.overtaken(generations) {
		return false, s
	}
	for _, c := range p.changes {
		if c.new != c.old {
			values[c.ref], generations[c.ref] = c.new, max(generations[c.ref], p.generation)
		}
	}
	return true, state(values)
}

// explain shows where the longest legal order gets stuck.
func (f *family) explain(code *encoding, steps, longest []*step) Violation {
	placed := map[*step]bool{}
	for _, s := range longest {
		placed[s] = true
	}
	rest := slices.DeleteFunc(slices.Clone(steps), func(s *step) bool { return placed[s] })
	slices.SortFunc(rest, func(a, b *step) int { return cmp.Compare(a.end, b.end) })
	stuck := rest[0]
	rest = slices.DeleteFunc(rest, func(s *step) bool { return s.event.Start > stuck.end })

	var b strings.Builder
	fmt.Fprintf(&b, "no order explains %s; the longest legal one ends with", f.name)
	code.describe(&b, longest[max(0, len(longest)-contextSteps):])
	b.WriteString("\nand then the first of these fits nowhere:")
	code.describe(&b, rest[:min(len(rest), contextSteps)])
	return Violation{Rule: Linearizable, At: stuck.event.Start, Detail: b.String()}
}

func (c *encoding) describe(b *strings.Builder, steps []*step) {
	for _, s := range steps {
		fmt.Fprintf(b, "\n%v", s.event)
		for i, r := range []rune(s.saw) {
			fmt.Fprintf(b, " %s=%.8s", c.refs[i], c.values[r])
		}
	}
}
