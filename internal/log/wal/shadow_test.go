package wal

import (
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// Every replica would otherwise search thousands of writers for each of a push's 250,000 updates.
func TestRuleOnNamesakesSearchesWritersOnlyOnce(t *testing.T) {
	present := refs.NewMap()
	present.Set(refs.Ref{Ref: git.Ref{Name: "refs/heads/v1", ID: valueA}}, 1)
	for actor, want := range map[string]bool{"release": false, "agent": true} {
		writers := []string{"ann", "release"}
		settings := Settings{Protections: []Protection{{Pattern: "refs/heads/*", NoForce: true}, {Pattern: "refs/tags/*", Writers: writers}}}
		namesakes := settings.NamesakesOfPush(actor, 0)
		writers[0], writers[1] = "agent", "agent" // A later search would give the other answer.
		if forbidden, err := namesakes.Forbid(Update{Name: "refs/tags/v1", New: valueA}, present, present); forbidden != want || err != nil {
			t.Errorf("a tag by %s: forbidden is %v, %v", actor, forbidden, err)
		}
	}
}
