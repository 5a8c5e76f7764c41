package revocation

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
)

// absentPeer is a cluster whose only other server counts as out of reach. That one answers if it has a list.
type absentPeer struct {
	Peers
	stopped bool
	list    *List
}

func (absentPeer) Self() cluster.Member        { return cluster.Member{Name: "self"} }
func (p absentPeer) Members() []cluster.Member { return []cluster.Member{p.Self()} }

func (p absentPeer) Absent() []cluster.Absence {
	return []cluster.Absence{{Member: cluster.Member{Name: "other"}, Stopped: p.stopped}}
}

func (p absentPeer) Call(ctx context.Context, _ cluster.Member, _ string, _ []byte) ([]byte, error) {
	if p.list == nil {
		<-ctx.Done()
		return nil, cluster.ErrUnreachable
	}
	return nil, p.list.confirm(ctx)
}

func TestServerOutOfReachIsToldOrCounted(t *testing.T) {
	for name, c := range map[string]struct {
		answers, stopped bool
		unheard          int
	}{
		"just back": {answers: true}, "cut off": {unheard: 1}, "stopped": {stopped: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := buckettest.NewMemory()
			revoker, peers := start(t, b), absentPeer{stopped: c.stopped}
			if c.answers {
				peers.list = start(t, b)
			}
			revoker.config.Peers = peers
			began := time.Now()
			result, err := revoker.Revoke(t.Context(), Request{ID: token.ID, Until: began.Add(time.Hour)})
			if took := time.Since(began); err != nil || result.Unheard != c.unheard || took >= time.Second {
				t.Errorf("%s: got %+v, %v after %v, want %d unheard within a second", name, result, err, took, c.unheard)
			}
			if c.answers && !errors.Is(peers.list.Check(t.Context(), token), errRevoked) {
				t.Errorf("%s: the token is admitted after its revocation was confirmed", name)
			}
		})
	}
}
