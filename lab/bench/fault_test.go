package bench

import (
	"context"
	"testing"

	"kedge.dev/kedge/lab/report"
)

func TestAVictimMayFailButNotLie(t *testing.T) {
	r := &run{servers: newServers(2, 0, true)}
	r.servers.strike([]int{1})
	for _, c := range []struct {
		server int
		err    error
		want   string
	}{
		{0, context.DeadlineExceeded, "timeout"},
		{1, context.DeadlineExceeded, report.ThroughVictim},
		{1, wrong("stale"), report.WrongAnswer},
	} {
		if got := causeOf(r.through(c.server, ended(c.err)).err); got != c.want {
			t.Errorf("%v through server %d counts as %q, want %q", c.err, c.server, got, c.want)
		}
	}
}
