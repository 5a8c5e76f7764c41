package revocation

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
)

// absentPeer is a cluster whose only other server counts as out of reach. That one answers if it has a list.
type absentPeer struct {
	Peers
	stopped bool
	missed  time.Duration
	list    *List
}

func (absentPeer) Self() cluster.Member        { return cluster.Member{Name: "self"} }
func (p absentPeer) Members() []cluster.Member { return []cluster.Member{p.Self()} }

func (p absentPeer) Absent() []cluster.Absence {
	return []cluster.Absence{{Member: cluster.Member{Name: "other"}, Since: time.Now().Add(-p.missed), Stopped: p.stopped}}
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
		missed           time.Duration
		unheard          int
	}{
		"just back": {answers: true}, "cut off": {unheard: 1},
		"cut off as it drains": {stopped: true, missed: 6 * time.Second, unheard: 1}, "stopped": {stopped: true, missed: time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := buckettest.NewMemory()
			revoker, peers := start(t, b), absentPeer{stopped: c.stopped, missed: c.missed}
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

func TestServerThatWasCutOffInALongDrainIsToldOrCounted(t *testing.T) {
	var missed bool
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		revoker, draining := start(t, b), start(t, b)
		revoker.config.Peers = absentPeer{stopped: true, missed: time.Minute, list: draining}
		if err := draining.Check(t.Context(), token); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		result, err := revoker.Revoke(t.Context(), Request{ID: token.ID, Until: time.Now().Add(time.Hour)})
		if err != nil {
			t.Fatal(err)
		}
		missed = result.Unheard == 0 && draining.Check(t.Context(), token) == nil
	})
	knownbug.ShowsIf(t, "draining-server-not-counted", missed, "no server is unheard, and one still admits the token")
}
