package check

import (
	"slices"

	"kedge.dev/kedge/lab/torture/history"
)

// mergeRepeats replaces the attempts that share an idempotency key by the one
// push that they claim to be, which the other rules then let apply only once.
// The events are in order of their starts.
func mergeRepeats(repo []*history.Event) (merged []*history.Event, found []Violation) {
	attempts := map[string][]*history.Event{}
	for _, e := range repo {
		if e.Kind == history.Push && e.Key != "" {
			attempts[e.Key] = append(attempts[e.Key], e)
		}
	}
	for _, e := range repo {
		all := attempts[e.Key]
		if e.Kind != history.Push || all == nil || e.Outcome == history.Wrong || e.Outcome == history.Missing {
			merged = append(merged, e)
		}
		if e.Kind != history.Push || all == nil || e != all[0] {
			continue
		}
		first := firstAnswer(all)
		if first == nil {
			continue
		}
		if i := slices.IndexFunc(all, func(other *history.Event) bool { return contradicts(first, other) }); i >= 0 {
			found = append(found, violation(SameAnswer, "one key got two answers", first, all[i]))
		}
		// Each attempt that was told of a missing object is held to the rule whole by itself.
		// The one excuse is in revival.go.
		if first.Outcome == history.Missing {
			continue
		}
		push := *first
		push.Start = e.Start
		if !isVerdict(first) {
			// Each attempt may apply anew, whatever has changed since the one before.
			for _, attempt := range all {
				if attempt.MayApply() {
					push.End = max(push.End, attempt.End)
				}
			}
		}
		merged = append(merged, &push)
	}
	return merged, found
}

// isVerdict reports whether an attempt got an answer that every repeat must get.
func isVerdict(e *history.Event) bool {
	return slices.Contains([]history.Outcome{history.OK, history.Conflict, history.Denied, history.Missing}, e.Outcome)
}

// firstAnswer returns the verdict that came first, or else an attempt that may have applied, or nil.
func firstAnswer(attempts []*history.Event) (first *history.Event) {
	for _, e := range attempts {
		if (isVerdict(e) && (first == nil || !isVerdict(first) || e.End < first.End)) || (first == nil && e.MayApply()) {
			first = e
		}
	}
	return first
}

func contradicts(first, other *history.Event) bool {
	return isVerdict(other) && (other.Outcome != first.Outcome || other.Position != first.Position)
}
