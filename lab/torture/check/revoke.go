package check

import (
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// revocationDeadline is how soon a revocation binds the servers that were not told.
const revocationDeadline = 30 * time.Second

// checkRevocations holds each use of a token to its revocation. A client cannot
// tell which servers were told, but for the one that answered.
func checkRevocations(operations []*history.Event) []Violation {
	revocations := map[string]*history.Event{}
	for _, e := range operations {
		if e.Kind == history.Revoke && e.Outcome != history.Refused {
			revocations[e.Key] = e
		}
	}
	var found []Violation
	for _, e := range operations {
		switch r := revocations[e.Key]; {
		case e.Kind != history.Use:
		case e.Outcome == history.Denied && (r == nil || e.End < r.Start):
			found = append(found, violation(Revoked, "a token was refused that nobody had revoked", e))
		case e.Outcome != history.OK || r == nil || r.Outcome != history.OK:
		case e.Start > r.End.Add(revocationDeadline), e.Start > r.End && e.Server == r.Server:
			found = append(found, violation(Revoked, "a revoked token was accepted", e, r))
		}
	}
	return found
}
