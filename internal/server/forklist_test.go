package server

import (
	"strings"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access/accesstest"
)

func TestListOfForksThatMayBePartialMustBeAskedFor(t *testing.T) {
	w := newWorld(t)
	c := accesstest.Admin(w.other.replicas, "acme/web", owner)
	defer c.Close()
	// Its version is more than its lineage adds up to, as after an older build's second undelete.
	earlier := wal.Ancestor{Incarnation: wal.Incarnation{Repo: "acme/old", Born: 1}, Through: 5, Undeleted: true, Copied: true}
	must(c.Change(t.Context(), func(*replica.Snapshot) (wal.Entry, error) {
		return wal.Entry{Fork: &wal.Fork{Ancestors: []wal.Ancestor{earlier}, Version: 20}}, nil
	}))
	const forks = "/api/v1/repos/acme/web/forks"
	w.do(w.tested, "POST", forks, `{"name": "acme/fork"}`)
	if answer, err := w.try(w.tested, "GET", forks, ""); err == nil || !strings.Contains(err.Error(), "?partial=true") {
		t.Errorf("got %s, %v; want a refusal that says how to ask", answer, err)
	}
	if answer := w.do(w.tested, "GET", forks+"?partial=true", ""); !strings.Contains(answer, "acme/fork") || strings.Contains(answer, "doubtful") {
		t.Errorf("the partial list is %s; want the fork, and no doubt of it", answer)
	}
}
