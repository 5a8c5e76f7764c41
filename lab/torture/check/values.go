package check

import (
	"fmt"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// values says where each value in one repository can have come from.
type values struct {
	// writers are the pushes that may have given a ref a value.
	writers map[history.Ref][]*history.Event
	// stored are the commits of those pushes.
	stored map[string]bool
	// refused maps a commit to a refused push of it.
	refused map[string]*history.Event
}

func indexValues(repo []*history.Event) values {
	v := values{map[history.Ref][]*history.Event{}, map[string]bool{}, map[string]*history.Event{}}
	for _, e := range repo {
		for _, u := range e.Updates {
			switch {
			case u.New == "" || u.New == u.Old:
			case e.MayApply():
				key := history.Ref{Name: u.Ref, Value: u.New}
				v.writers[key] = append(v.writers[key], e)
				v.stored[u.New] = true
			default:
				v.refused[u.New] = e
			}
		}
	}
	return v
}

// soleWriter returns the only push that can have given a ref its value, or nil.
func (v values) soleWriter(r history.Ref) *history.Event {
	if w := v.writers[r]; len(w) == 1 {
		return w[0]
	}
	return nil
}

// checkAnswers applies the rules that need no order among operations. Unmerged is repo
// with every attempt of each key.
func checkAnswers(repo, unmerged []*history.Event, v values, retain time.Duration) []Violation {
	var found []Violation
	reported := map[history.Ref]bool{}
	for _, e := range repo {
		switch {
		case e.Promise != "":
		case e.Outcome == history.Wrong:
			found = append(found, violation(WellFormed, "an answer claimed success and was wrong", e))
		case e.Outcome == history.Missing && e.Kind == history.Push && e.Seen == 0:
			found = append(found, violation(Whole, "objects were missing from a push that carried them all", e))
		case e.Outcome == history.Missing && e.End.Sub(e.Seen) < retain && !outlastsItsReason(e, unmerged, retain):
			sentence := fmt.Sprintf("objects were missing %v after a ref named them", e.End.Sub(e.Seen))
			found = append(found, violation(Whole, sentence, e))
		case e.Kind == history.Fetch && e.Outcome == history.OK && !v.stored[e.Want]:
			found = append(found, v.ghost("a fetch returned", e.Want, e))
		}
		for _, r := range e.Refs {
			if len(v.writers[r]) == 0 && !reported[r] {
				reported[r] = true
				found = append(found, v.ghost("a listing gave "+r.Name, r.Value, e))
			}
		}
	}
	return found
}

// checkScripts finds the answers that differ from what their script had been promised.
func checkScripts(operations []*history.Event) []Violation {
	var found []Violation
	for _, e := range operations {
		if e.Promise != "" && e.Outcome != history.OK && !failed(e) {
			found = append(found, violation(Rule(e.Promise), "an answer is not the one that was promised", e))
		}
	}
	return found
}

func (v values) ghost(how, commit string, e *history.Event) Violation {
	if push := v.refused[commit]; push != nil {
		return violation(NoGhost, fmt.Sprintf("%s %.8s, which was refused", how, commit), e, push)
	}
	return violation(NoGhost, fmt.Sprintf("%s %.8s, which nobody pushed there", how, commit), e)
}
