package record

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// These are more revocations than one root token has room for, and more keys than a repository once remembered.
	floodKeys, floodRevocations = 17_000, 18_000
	// Revocations come from so many clients that a limit is overshot if it is checked before it is acted on.
	keyFlooders, revocationFlooders = 300, 1500
)

// Floods has one token use up all the idempotency keys and revocations that it can, at the cost of no other.
func (r *Recorder) Floods(ctx context.Context, cluster Cluster, _ time.Duration) error {
	flooder, err := cluster.Mint(ctx, "flooder", r.Repos[0]+"-*")
	if err != nil {
		return err
	}
	r.newScript(ctx, "key-flood").outlastKeys(flooder)
	s := r.newScript(ctx, "revocation-flood")
	s.revokeChildren(flooder, func(child token) {
		s.flood(revocationFlooders, floodRevocations, func(server string, i int64) error {
			return exchange(http.MethodPost, server+"/api/v1/tokens/revoke", child.Token, fields{"id": fmt.Sprint("junk", i)}, nil)
		})
	})
	return nil
}

// flood makes requests until so many have been accepted or rejected. They are promised nothing, and not recorded.
func (s *script) flood(clients int, requests int64, request func(server string, i int64) error) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for i := next.Add(1); i <= requests; i = next.Add(1) {
				for mayReject(request(s.URLs[int(i)%len(s.URLs)], i)) != nil && rest(s.ctx, failureRest) {
				}
			}
		})
	}
	all.Wait()
}

// outlastKeys repeats a keyed commit after another subject's flood.
func (s *script) outlastKeys(flooder string) {
	tip, ok := s.begin(nil)
	body := writing("main", "once", "a")
	body["idempotency_key"] = "once"
	var first, again struct{ ID string }
	if !ok || !s.send(http.MethodPost, "/commits", body, &first) {
		return
	}
	s.flood(keyFlooders, floodKeys, func(server string, i int64) error {
		junk := creating("junk", tip)
		junk["idempotency_key"] = fmt.Sprint(i)
		return exchange(http.MethodPost, server+"/api/v1/repos/"+s.repo+"/refs", flooder, junk, nil)
	})
	s.expect("key-after-flood", history.SameAnswer, func(to route) error {
		err := s.api(to, http.MethodPost, "/commits", body, &again)
		if err == nil && again != first {
			return wrong("one key made the commits %s and %s", first.ID, again.ID)
		}
		return err
	})
}

// revokeChildren has tokens revoked by their parent and by themselves, after one of them has done its worst.
func (s *script) revokeChildren(root string, misbehave func(child token)) {
	var parent, hostile, sibling, third token
	read := fields{"access": "read"}
	if !s.narrow(root, read, &parent) || !s.narrow(parent.Token, read, &hostile) ||
		!s.narrow(parent.Token, read, &sibling) || !s.narrow(parent.Token, read, &third) {
		return
	}
	misbehave(hostile)
	for _, pair := range [][2]token{{parent, hostile}, {parent, sibling}, {third, third}, {parent, parent}} {
		by, victim, server := pair[0], pair[1], s.anyServer()
		e := s.ask(server, "revoke-own", history.Revoked, func(route) error {
			return exchange(http.MethodPost, server+"/api/v1/tokens/revoke", by.Token, fields{"id": victim.ID}, nil)
		})
		if e.Outcome == history.OK {
			s.tryRevoked(server, victim)
		}
	}
}
