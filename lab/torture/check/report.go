package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// maxShownPerRule bounds how many violations a report prints.
const maxShownPerRule = 4

// Report is a verdict, with the counts that show how much it is worth.
type Report struct {
	Violations []Violation

	Operations, Faults, Repos, Families int
	// Acknowledged counts the pushes that succeeded.
	Acknowledged int
	// InFeed counts the acknowledged pushes that were looked for in the change feed.
	InFeed int
	// Healthy counts the operations whose server had no fault to excuse it,
	// and SlowestHealthy is the longest of them.
	Healthy        int
	SlowestHealthy time.Duration

	requests map[string]map[history.Outcome]int
	faults   map[string]int
	// lacking is what was needed and did not happen.
	lacking []string
}

func newReport(events []*history.Event, needs []string) *Report {
	r := &Report{requests: map[string]map[history.Outcome]int{}, faults: map[string]int{}}
	r.lacking = slices.DeleteFunc(slices.Clone(needs), func(how string) bool {
		return slices.ContainsFunc(events, func(e *history.Event) bool {
			return e.How == how && (e.Kind == history.Fault || e.Outcome == history.OK)
		})
	})
	for _, e := range events {
		if e.Kind == history.Fault {
			r.Faults++
			r.faults[e.How]++
			continue
		}
		r.Operations++
		if e.Kind == history.Push && e.Outcome == history.OK {
			r.Acknowledged++
		}
		name := string(e.Kind) + " " + e.How
		if r.requests[name] == nil {
			r.requests[name] = map[history.Outcome]int{}
		}
		r.requests[name][e.Outcome]++
	}
	return r
}

func (r *Report) add(found ...Violation) { r.Violations = append(r.Violations, found...) }

// Err is nil if the history kept every promise, and was not empty talk.
func (r *Report) Err() error {
	if len(r.Violations) > 0 {
		return fmt.Errorf("%d violations", len(r.Violations))
	}
	if r.Acknowledged == 0 {
		return fmt.Errorf("none of %d operations is an acknowledged push, so they prove nothing", r.Operations)
	}
	if len(r.lacking) > 0 {
		return fmt.Errorf("the history lacks %v, so it proves too little", r.lacking)
	}
	return nil
}

func (r *Report) String() string {
	var b strings.Builder
	r.writeCounts(&b)
	byRule := map[Rule]int{}
	for _, v := range r.Violations {
		byRule[v.Rule]++
		if byRule[v.Rule] <= maxShownPerRule {
			fmt.Fprintf(&b, "\nVIOLATION %s: %s\n", v.Rule, strings.ReplaceAll(v.Detail, "\n", "\n    "))
		}
	}
	fmt.Fprintf(&b, "\n%d operations, %d faults, %d repositories, %d families of refs\n", r.Operations, r.Faults, r.Repos, r.Families)
	if r.InFeed > 0 {
		fmt.Fprintf(&b, "%d acknowledged pushes were looked for in the change feed\n", r.InFeed)
	}
	if r.Healthy > 0 {
		fmt.Fprintf(&b, "%d operations met a healthy server; the slowest took %v\n", r.Healthy, r.SlowestHealthy.Round(time.Millisecond))
	}
	fmt.Fprintf(&b, "%d violations\n", len(r.Violations))
	for _, rule := range slices.Sorted(maps.Keys(byRule)) {
		fmt.Fprintf(&b, "    %d of %s\n", byRule[rule], rule)
	}
	return b.String()
}

func (r *Report) writeCounts(b *strings.Builder) {
	outcomes := []history.Outcome{history.OK, history.Conflict, history.Missing, history.Denied, history.Refused, history.Unknown, history.Wrong}
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "request")
	for _, outcome := range outcomes {
		fmt.Fprintf(table, "\t%s", outcome)
	}
	for _, name := range slices.Sorted(maps.Keys(r.requests)) {
		fmt.Fprintf(table, "\n%s", name)
		for _, outcome := range outcomes {
			fmt.Fprintf(table, "\t%d", r.requests[name][outcome])
		}
	}
	fmt.Fprint(table, "\n\nfault\ttimes\n")
	for _, name := range slices.Sorted(maps.Keys(r.faults)) {
		fmt.Fprintf(table, "%s\t%d\n", name, r.faults[name])
	}
	_ = table.Flush() // A strings.Builder does not fail.
}
