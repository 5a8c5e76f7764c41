package revocation

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
)

// absentPeer is a cluster whose gossip knows of no other server. That one answers if it has a list.
type absentPeer struct {
	Peers
	list *List
}

func (absentPeer) Self() cluster.Member        { return cluster.Member{Name: "self"} }
func (p absentPeer) Members() []cluster.Member { return []cluster.Member{p.Self()} }
func (absentPeer) FollowsCrash() bool          { return false }
func (absentPeer) KeepEntry()                  {}

func (absentPeer) Locate(_ context.Context, names []string) (members []cluster.Member) {
	for _, name := range names {
		members = append(members, cluster.Member{Name: name, URL: name})
	}
	return members
}

func (p absentPeer) Call(ctx context.Context, _ cluster.Member, _ string, _ []byte) ([]byte, error) {
	if p.list == nil {
		<-ctx.Done()
		return nil, cluster.ErrUnreachable
	}
	return nil, p.list.confirm(ctx)
}

func TestServerOutOfReachIsToldOrCounted(t *testing.T) {
	const entry = "cluster/members/other"
	for name, c := range map[string]struct {
		answers, stopped, unlisted bool
		unheard                    int
	}{
		"just back, or never heard of": {answers: true}, "cut off, even in a long drain": {unheard: 1},
		"stopped": {stopped: true}, "the listing fails": {unlisted: true, unheard: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := buckettest.NewMemory()
			revoker, peers := start(t, b), absentPeer{}
			if c.answers {
				peers.list = start(t, b)
			}
			if _, err := bucket.Write(t.Context(), b, "cluster/members/self", nil); err != nil {
				t.Fatal(err)
			}
			if !c.stopped {
				_, _ = bucket.Write(t.Context(), b, entry, nil)
			}
			synctest.Wait()
			b.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if c.unlisted && call.Key == "cluster/members/" {
					return errors.New("refused")
				}
				return apply()
			})
			revoker.config.Peers = peers
			revoker.config.Registry = peers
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
