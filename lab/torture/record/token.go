package record

import (
	"context"
	"net/http"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const revocationGap = 2 * time.Second

// useGaps are the rests between the uses of a revoked token. The last few come
// after the time within which every server must know.
var useGaps = []time.Duration{0, 0, 0, time.Second, 30 * time.Second, 0, 0, 0, 20 * time.Second, 0}

type token struct{ ID, Token string }

// revoke mints a token and a narrower one, revokes the first, and goes on trying both.
func (a *actor) revoke(ctx context.Context) {
	var parent, child token
	if !a.mint(ctx, a.Token, "write", &parent) || !a.mint(ctx, parent.Token, "read", &child) {
		return
	}
	use := func(to route) {
		held := []token{parent, child}[a.random.IntN(2)]
		a.perform(to, &history.Event{Kind: history.Use, How: "token", Key: parent.ID}, func() error {
			return exchange(http.MethodGet, to.server+"/api/v1/repos/"+to.repo, held.Token, nil, nil)
		})
	}
	use(a.anywhere(a.Repos[0]))
	to := a.anywhere(a.Repos[0])
	a.perform(to, &history.Event{Kind: history.Revoke, How: "token", Key: parent.ID}, func() error {
		return exchange(http.MethodPost, to.server+"/api/v1/tokens/revoke", a.Token, fields{"token": parent.Token}, nil)
	})
	use(to)
	for _, gap := range useGaps {
		if rest(ctx, gap) {
			use(a.anywhere(a.Repos[0]))
		}
	}
}

func (a *actor) mint(ctx context.Context, from, access string, minted *token) bool {
	return insist(ctx, func() *history.Event {
		to := a.anywhere(a.Repos[0])
		return a.call(to, "mint", func() error {
			return exchange(http.MethodPost, to.server+"/api/v1/tokens", from, fields{"repos": a.Repos[:1], "access": access}, minted)
		})
	})
}
