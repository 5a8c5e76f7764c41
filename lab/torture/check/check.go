// Package check judges a history against Kedge's promises. It sees only what
// clients saw, and reports nothing that some correct service could have done.
//
// Linearizability is checked twice. The workload keeps each push within one
// small, short-lived family of refs, so porcupine can search each family
// exhaustively, however long the run (linear.go). That says nothing of a
// listing that shows two families at different positions, so a second check
// looks for a cycle in the order that unique values and real time force on a
// whole repository (order.go). The rest are direct rules (values.go, live.go).
//
// A restore from a backup makes a repository's history a tree, and each branch
// of that is checked as if it were the only one (restore.go).
//
// The API names positions and its feed claims to be the log, so the feed is put
// together and every other answer held against it (feed.go, positions.go).
package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// Options says how the cluster was run.
type Options struct {
	// Retain is the servers' retention window.
	Retain time.Duration
	// ClockError is how far apart the recorders' clocks may have been.
	ClockError time.Duration
	// MaxWait is the longest that a request may take on a healthy server.
	MaxWait time.Duration
	// SafetyOnly leaves out the rules that depend on speed, or on a complete
	// record of the faults.
	SafetyOnly bool
	// Needs names the kinds of request that must have succeeded, and of fault
	// that must have struck, for the history to prove anything.
	Needs []string
}

// Rule names one thing that is checked. lab/promises.md maps promises to rules.
type Rule string

// The safety rules, which no fault excuses. Each history.Promise is one too.
const (
	Linearizable Rule = "linearizable"
	OneOrder     Rule = "one-order"
	NoGhost      Rule = "no-ghost"
	Whole        Rule = "whole"
	WellFormed   Rule = "well-formed"
	Confirmed    Rule = "confirmed"
	SameAnswer   Rule = "same-answer"
	TrueFeed     Rule = "true-feed"
	Binding      Rule = "binding"
	Revoked      Rule = "revoked"
)

// The liveness rules.
const (
	Available     Rule = "available"
	NoStarvation  Rule = "no-starvation"
	PromptRefusal Rule = "prompt-refusal"
	BriefOutage   Rule = "brief-outage"
)

// Violation is one broken rule.
type Violation struct {
	Rule Rule
	// At is about when it was broken.
	At history.Time
	// Detail is a sentence, and then the events that prove it, one a line.
	Detail string
}

// Run checks a history. It sorts the events, and widens them by the clock error.
func Run(events []*history.Event, opts Options) *Report {
	slices.SortFunc(events, func(a, b *history.Event) int { return cmp.Compare(a.Start, b.Start) })
	report := newReport(events, opts.Needs)
	var faults, operations []*history.Event
	repos := map[string][]*history.Event{}
	for _, e := range events {
		e.Start, e.End = e.Start.Add(-opts.ClockError/2), e.End.Add(opts.ClockError/2)
		if e.Kind == history.Fault {
			e.Active, e.Healing = e.Active.Add(opts.ClockError/2), e.Healing.Add(-opts.ClockError/2)
			faults = append(faults, e)
			continue
		}
		operations = append(operations, e)
		if e.Origin != nil {
			e = asParentsListing(e, opts.ClockError)
		}
		repos[e.Repo] = append(repos[e.Repo], e)
	}

	var families []*family
	for _, name := range slices.Sorted(maps.Keys(repos)) {
		for _, branch := range splitAtRestores(repos[name], faults) {
			repo, disagreements := mergeRepeats(branch)
			report.add(disagreements...)
			report.add(checkLog(repo, report)...)
			values := indexValues(repo)
			report.add(checkAnswers(repo, branch, values, opts.Retain)...)
			report.add(checkOrder(repo, values)...)
			families = append(families, splitFamilies(repo)...)
		}
	}
	report.add(checkScripts(operations)...)
	report.Repos, report.Families = len(repos), len(families)
	report.add(checkFamilies(families)...)
	report.add(checkConfirmed(operations, faults)...)
	report.add(checkRevocations(operations)...)
	if !opts.SafetyOnly {
		checkLiveness(operations, faults, cmp.Or(opts.MaxWait, starvation), report)
	}
	slices.SortStableFunc(report.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return report
}

// asParentsListing turns a listing of an untouched fork, however much later,
// into what it claims to be: a listing of the parent while it was being forked.
func asParentsListing(e *history.Event, clockError time.Duration) *history.Event {
	listing := *e
	listing.Repo, listing.How = e.Origin.Parent, "fork "+e.Repo
	if e.Outcome == history.OK {
		listing.Start, listing.End = e.Origin.Start.Add(-clockError/2), e.Origin.End.Add(clockError/2)
		listing.Position = e.Origin.Position
	}
	return &listing
}

func violation(rule Rule, sentence string, proof ...*history.Event) Violation {
	for _, e := range proof {
		sentence += "\n" + e.String()
	}
	return Violation{Rule: rule, At: proof[0].Start, Detail: sentence}
}
