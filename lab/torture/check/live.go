package check

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// Recovery is how soon after a fault its server must serve again.
	Recovery = 5 * time.Second
	// starvation is the default of Options.MaxWait.
	starvation = 15 * time.Second
	// refusalDeadline is the longest that a server without storage may take to say so.
	refusalDeadline = 15 * time.Second
	// briefOutage is the longest outage that requests must wait out.
	briefOutage = 5 * time.Second
)

// plainWords matches a server's own account of an outage, and no error of a connection.
var plainWords = regexp.MustCompile(`(?i)storage|unavailable|outcome|try again`)

// checkConfirmed finds listings and acknowledgements given while no server
// could reach storage. With only some cut off, a peer may rightly have helped.
func checkConfirmed(operations, faults []*history.Event) []Violation {
	var found []Violation
	for _, cut := range faults {
		if cut.Effect != history.CutOff || cut.Server != "" {
			continue
		}
		for _, e := range operations {
			decided := e.Outcome == history.OK || e.Outcome == history.Conflict
			if needsStorage(e) && decided && cut.Active < e.Start && e.End < cut.Healing {
				found = append(found, violation(Confirmed, "a server answered without storage", e, cut))
			}
		}
	}
	return found
}

// needsStorage reports whether an operation's answer claims to be current.
func needsStorage(e *history.Event) bool {
	return slices.Contains([]history.Kind{history.Push, history.List, history.Feed, history.Policy, history.Revoke}, e.Kind)
}

// checkLiveness holds each operation to what the state of its own server
// allows. What happens to other servers, or between them, excuses nothing.
func checkLiveness(operations, faults []*history.Event, maxWait time.Duration, report *Report) {
	var begun []*history.Event
	for _, e := range operations {
		if e.Kind == history.Delivery {
			continue
		}
		for len(faults) > 0 && faults[0].Start <= e.End {
			begun, faults = append(begun, faults[0]), faults[1:]
		}
		begun = slices.DeleteFunc(begun, func(f *history.Event) bool {
			return f.Effect == history.Harmless || f.End.Add(Recovery) < e.Start
		})
		var excuses []*history.Event
		for _, f := range begun {
			if f.Start <= e.End && f.Strikes(e) {
				excuses = append(excuses, f)
			}
		}
		if len(excuses) == 0 {
			report.Healthy++
			report.SlowestHealthy = max(report.SlowestHealthy, e.End.Sub(e.WaitingSince()))
		}
		report.add(judgeLiveness(e, excuses, maxWait)...)
	}
}

func judgeLiveness(e *history.Event, excuses []*history.Event, maxWait time.Duration) []Violation {
	if waited := longestHealthyWait(e, excuses); waited > maxWait {
		return []Violation{violation(NoStarvation, fmt.Sprintf("a request waited %v on a healthy server", waited), e)}
	}
	if len(excuses) == 0 && failed(e) {
		return []Violation{violation(Available, "a request failed on a healthy server", e)}
	}
	if slices.ContainsFunc(excuses, func(f *history.Event) bool { return f.Effect == history.Impaired }) {
		return nil
	}
	if failed(e) && areBrief(excuses) {
		return []Violation{violation(BriefOutage, "a request failed in a brief outage", e, excuses[0])}
	}
	for _, cut := range excuses {
		if complaint := judgeOutage(e, cut); complaint != "" {
			return []Violation{violation(PromptRefusal, complaint, e, cut)}
		}
	}
	return nil
}

func failed(e *history.Event) bool {
	return e.Outcome == history.Refused || e.Outcome == history.Unknown
}

// areBrief reports whether some outages, in order of their starts, all lie within one brief one.
func areBrief(cuts []*history.Event) bool {
	return !slices.ContainsFunc(cuts, func(cut *history.Event) bool { return cut.End.Sub(cuts[0].Start) > briefOutage })
}

// judgeOutage says what is wrong with how a request ended on a server without storage, if anything.
func judgeOutage(e, cut *history.Event) string {
	if min(e.End, cut.Healing).Sub(max(e.WaitingSince(), cut.Active)) > refusalDeadline {
		return "a server without storage kept a request waiting"
	}
	endedInOutage := cut.Active < e.End && e.End < cut.Healing
	if cut.Server != "" || !endedInOutage || e.Outcome != history.Unknown {
		return ""
	}
	if needsStorage(e) && e.WaitingSince() >= cut.Active {
		return "a server without storage gave no plain refusal"
	}
	if !e.Raw && !plainWords.MatchString(e.Message) {
		return "a server without storage ended a request with no plain message"
	}
	return ""
}

// longestHealthyWait is the longest part of an operation that no excuse covers.
// The excuses are in order of their starts.
func longestHealthyWait(e *history.Event, excuses []*history.Event) time.Duration {
	var longest time.Duration
	healthySince := e.WaitingSince()
	for _, f := range excuses {
		longest = max(longest, f.Start.Sub(healthySince))
		healthySince = max(healthySince, f.End.Add(Recovery))
	}
	return max(longest, e.End.Sub(healthySince))
}
