package land

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// Git has no way to ask what has become of a change but to push it again. So a holder's pushes of one commit to one branch
// are of one change. Only the first begins a wait, and the others are questions, which change nothing. To have it wait
// anew, a push names the wait that is over, so that push too can be repeated. The API's requests have keys instead.

// These push options have a landing wait, and wait anew.
const (
	WaitOption  = "wait"
	AgainOption = "wait-again"
)

// answerQuestion answers a push that asks about an earlier one. If it does not ask, it is a request.
func (l *Lander) answerQuestion(ctx context.Context, s *replica.Snapshot, o *order, r Request) (_ Result, asks bool, _ error) {
	if !r.Waits || r.PushedTo == "" {
		return Result{}, false, nil
	}
	source := wal.KeptRef(r.Branch, r.Source, r.Grant.Holder())
	w, errWait := s.Waits().Get(source)
	end, errEnd := s.Waits().EndOf(source)
	if errWait == nil && errEnd == nil && w.Position == 0 && end.Position == 0 {
		end, errEnd = unrecordedEnd(ctx, s, source, r)
	}
	switch err := cmp.Or(errWait, errEnd); {
	case err != nil:
		return Result{}, false, err
	case cmp.Or(w.Position, end.Position, r.Again) == r.Again, w.Position != 0 && r.DryRun:
		return Result{}, false, nil
	case w.Position != 0:
		var stored storedOrder
		err := decoding.Unmarshal(w.Order, &stored)
		// A push's options are all of its order, and another order replaces it.
		if err != nil || !slices.Equal(orderIn(stored.Options), orderIn(r.Options)) {
			return Result{}, false, err
		}
	}
	k, err := l.newStack(ctx, s, r.Branch)
	if err != nil {
		return Result{}, true, err
	}
	// Another request may have landed it since, even while it waits.
	switch as, err := k.landedMeanwhile(o); {
	case err != nil:
		return Result{}, true, err
	case !as.IsZero():
		return Result{Position: s.Position, NoChange: &wal.NoChange{LandedAs: as}}, true, nil
	case w.Position != 0:
		return Result{Position: w.Position, ID: r.Source}, true, nil
	}
	noChange, err := k.tellOf(end)
	return Result{Position: s.Position, NoChange: noChange}, true, err
}

// unrecordedEnd looks in the events for an end from below format 10. It does so only for a commit that has passed its checks,
// and so would land unseen. A first push has not, and is spared the search.
func unrecordedEnd(ctx context.Context, s *replica.Snapshot, source string, r Request) (wal.WaitEnd, error) {
	if code, _, err := s.Checks().Judge(r.Branch, r.Source); err != nil || code != wal.Accepted || s.Gate.WaitCounts.Marker == "" {
		return wal.WaitEnd{}, err
	}
	q := history.Query{After: history.Oldest(s.State), Through: s.Position, Refs: history.NamesIn(history.Exactly(source)), Backward: true}
	for e, err := range history.Select(ctx, s.State, s.ReadFile, q) {
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return wal.WaitEnd{}, err
		}
		for _, w := range slices.Backward(e.Waits) {
			if w.Source == source && (w.Reason != "" || !w.New.IsZero()) {
				return wal.WaitEnd{Position: w.Position, New: w.New, Reason: w.Reason}, nil
			}
		}
	}
	return wal.WaitEnd{}, nil
}

// orderIn returns a push's options, sorted, but for those that only have it wait.
func orderIn(options []string) []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(options)), func(option string) bool {
		name, _, _ := strings.Cut(option, "=")
		return name == WaitOption || name == AgainOption
	})
}

// landedMeanwhile returns the commit by which the branch has an order's source, or zero.
func (k *stack) landedMeanwhile(o *order) (git.ID, error) {
	if k.tip.id.IsZero() {
		return git.ID{}, nil
	}
	d, err := k.newDraft(o)
	if err != nil {
		return git.ID{}, err
	}
	as, err := k.landingOf(d, o)
	if _, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		return git.ID{}, nil
	}
	return as, err
}

// tellOf returns why the branch needs no more of a change whose wait is over, or else the refusal that says how it ended.
func (k *stack) tellOf(end wal.WaitEnd) (*wal.NoChange, error) {
	if end.Reason == "" && !k.tip.id.IsZero() {
		if has, err := k.has(end.New); has || err != nil {
			return &wal.NoChange{}, err
		}
	}
	// Git shows one line, and a reason can name any path.
	what := "was dropped: " + strings.Join(strings.Fields(end.Reason), " ")
	if end.Reason == "" {
		what = "landed as " + end.New.String() + ", which has since been taken out of the branch"
	}
	return nil, unlandable("the landing of this commit that began to wait at position %d %s; to have it wait anew, add -o %s=%[1]d", end.Position, what, AgainOption)
}
