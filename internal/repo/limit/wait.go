package limit

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// The least rate allows a request in each waitGap.
	waitGap   = time.Second
	waitTries = 3
	// A request that waits keeps its memory and its place in the server, which a flood would use up.
	maxWaiting          = 32
	maxWaitingOfAccount = 4
)

// AwaitRequest is for a request that [Keeper.Request] has refused, and that its client will not repeat. It asks again
// for a few seconds, unless too many are waiting already. It returns nil once the request is counted, and otherwise a refusal.
func (k *Keeper) AwaitRequest(ctx context.Context, token *auth.Grant, repo wal.Repo, refusal *Exceeded) error {
	payer := payerOf(refusal.Account, token, repo)
	if k == nil || !k.beginWait(payer) {
		return refusal
	}
	defer k.endWait(payer)
	cost.Of(ctx).Pause()
	var err error = refusal
	for tries := 0; err != nil && tries < waitTries && clock.Sleep(ctx, waitGap); tries++ {
		err = k.Request(token, repo)
	}
	return err
}

func (k *Keeper) beginWait(a Account) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(k.waiting), func(b Account) bool { return a == b })
	if len(k.waiting) == maxWaiting || len(k.waiting)-len(others) == maxWaitingOfAccount {
		return false
	}
	k.waiting = append(k.waiting, a)
	return true
}

func (k *Keeper) endWait(a Account) {
	k.mu.Lock()
	defer k.mu.Unlock()
	i := slices.Index(k.waiting, a)
	k.waiting = slices.Delete(k.waiting, i, i+1)
}
