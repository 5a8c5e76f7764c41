package land

import (
	"bytes"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/repo/push"
)

// The tag was protected after the landing's receiver had tried it.
func TestStackerRefusesALandingOnANamesake(t *testing.T) {
	onOneServer(t, func(t *testing.T, l *Lander, r *propose.Proposer) {
		objects := compose.Pack{Hash: hashtest.Hash}
		who := must(compose.Ident("ann", "", time.Now()))
		tip := must(objects.Add(git.TypeCommit, compose.CommitBody(git.Commit{Tree: must(objects.Add(git.TypeTree, nil)), Author: who, Committer: who})))
		must(push.Do(t.Context(), r, push.Request{
			Updates: []wal.Update{{Name: "refs/heads/v1", New: tip}, {Name: "refs/tags/v1", New: tip}}, Pack: bytes.NewReader(objects.Bytes()),
		}))
		settings := stateOf(t, r).Settings
		settings.Protections = []wal.Protection{{Pattern: "refs/tags/v1", NoForce: true}}
		must(r.Propose(t.Context(), stateOf(t, r), wal.Entry{Configure: &wal.Configure{Settings: settings}}))

		o := l.newOrder(r.Repo(), Request{Change: Change{Branch: "refs/heads/v1", Strategy: Merge, Source: tip}, Arrived: time.Now()})
		o.Landing.Since, o.Landing.ID[0] = stateOf(t, r).Position, 1
		if receipt, err := l.send(t.Context(), o); err != nil || receipt.Verdict.Code != wal.ProtectedFromShadow {
			t.Errorf("got %+v, %v", receipt, err)
		}
	})
}
