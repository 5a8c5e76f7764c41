package record

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// The bucket's clock tells only whole seconds.
	clockGrain = time.Second
	// expiryRounds bounds how often a script collects while it waits for branches to expire.
	expiryRounds = 30
)

// lifetimes are the expiry rules, by prefix.
var lifetimes = map[string]time.Duration{"brief": 4 * time.Second, "lasting": 5 * time.Minute}

// SkewedClocks gives the servers wrong clocks, and has them expire branches and revocations.
func (r *Recorder) SkewedClocks(ctx context.Context, cluster Cluster, d time.Duration) error {
	if err := cluster.SkewClocks(ctx, 0, -10*time.Minute, 26*time.Hour, -26*time.Hour); err != nil {
		return err
	}
	r.repeat(ctx, d, "clocks", time.Second, func(s *script) {
		s.outlastRevocations(r.URLs[0])
		s.awaitExpiry()
	})
	return nil
}

// awaitExpiry makes branches through every server, renews one all the time, and collects until the others go.
func (s *script) awaitExpiry() {
	var rules []fields
	for prefix, lifetime := range lifetimes {
		rules = append(rules, fields{"prefix": prefix + "/", "seconds": lifetime.Seconds()})
	}
	if _, ok := s.begin(fields{"expiries": rules}); !ok {
		return
	}
	due := map[string]history.Time{}
	push := func(server, branch string) {
		e := s.ask(server, "push-expiring", "", func(to route) error {
			return s.api(to, http.MethodPost, "/commits", writing(branch, fmt.Sprint(s.random.Uint64()), "a"), nil)
		})
		if prefix, _, _ := strings.Cut(branch, "/"); e.Outcome == history.OK {
			due[branch] = e.Start.Add(lifetimes[prefix] - clockGrain)
		}
	}
	for i, server := range s.URLs {
		push(server, fmt.Sprint("brief/", i))
		push(server, fmt.Sprint("lasting/", i))
	}
	for range expiryRounds {
		push(s.anyServer(), "brief/renewed")
		s.collect()
		var waiting bool
		if !s.expect("list-expiring", history.NoEarlyExpiry, func(to route) (err error) { waiting, err = s.checkExpiry(to, due); return err }) {
			return
		}
		if !waiting {
			s.expect("expired", "", func(to route) error { return s.api(to, http.MethodGet, "", nil, nil) })
			return
		}
		rest(s.ctx, clockGrain/2)
	}
}

// checkExpiry fails if a branch has gone before it was due. It reports whether any that should soon go is left.
func (s *script) checkExpiry(to route, due map[string]history.Time) (waiting bool, err error) {
	var answer struct{ Refs []struct{ Name string } }
	if err := s.api(to, http.MethodGet, "/refs?limit=1000", nil, &answer); err != nil {
		return false, err
	}
	listed := map[string]bool{}
	for _, ref := range answer.Refs {
		branch := strings.TrimPrefix(ref.Name, "refs/heads/")
		listed[branch] = true
		waiting = waiting || (strings.HasPrefix(branch, "brief/") && branch != "brief/renewed")
	}
	for branch, at := range due {
		if early := at.Sub(history.Now()); early > 0 && !listed[branch] {
			return false, wrong("%s was deleted %v before its time", branch, early.Round(time.Millisecond))
		}
	}
	return waiting, nil
}

// outlastRevocations revokes a token that has ten minutes to live, through a
// server whose clock is right, and then has every server add to the list.
func (s *script) outlastRevocations(trueClock string) {
	var brief token
	var result struct {
		Unheard int `json:"servers_unheard"`
	}
	revoke := func(server string, t *token, limits fields) bool {
		return s.ask(server, "mint-and-revoke", "", func(to route) error {
			if err := exchange(http.MethodPost, server+"/api/v1/tokens", s.Token, limits, t); err != nil {
				return err
			}
			return exchange(http.MethodPost, server+"/api/v1/tokens/revoke", s.Token, fields{"token": t.Token}, &result)
		}).Outcome == history.OK
	}
	if !revoke(trueClock, &brief, fields{"ttl_seconds": 600}) {
		return
	}
	// A server that was killed counts as unheard for long afterwards. But one that has added to the list has read it.
	allHeard := result.Unheard == 0
	added := map[string]bool{}
	for _, server := range s.URLs {
		added[server] = revoke(server, &token{}, fields{})
	}
	for _, server := range s.URLs {
		if allHeard || added[server] {
			s.tryRevoked(server, brief)
		}
	}
}

func (s *script) tryRevoked(server string, t token) {
	s.ask(server, "use-revoked", history.Revoked, func(route) error {
		return mustReject(exchange(http.MethodGet, server+"/api/v1/tokens/self", t.Token, nil, nil))
	})
}
