package access

import (
	"context"
	"errors"
	"sync/atomic"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/replica"
)

// UncheckedBytes is how much of an answer is sent between two checks of its token. That is less than a socket
// holds, and enough for the last words of a stream that has noticed the revocation by itself.
const UncheckedBytes = 256 << 10

// An Answer learns which token its request was admitted with, so that whatever sends it can ask whether it may go on.
type Answer struct {
	admitted atomic.Pointer[admission]
	// visits is the last of them.
	visits atomic.Pointer[visit]
	// unchecked counts the bytes since the last check, and cut is the check that has failed. They are the sender's.
	unchecked int
	cut       error
}

type admission struct {
	gate  *Gate
	grant *auth.Grant
}

type answerKey struct{}

// WithAnswer returns the context for a request. [Gate.Identify] fills in its Answer.
func WithAnswer(ctx context.Context) (context.Context, *Answer) {
	a := new(Answer)
	return context.WithValue(ctx, answerKey{}, a), a
}

func (g *Gate) noteAdmitted(ctx context.Context, grant *auth.Grant) {
	AnswerOf(ctx).admitted.Store(&admission{g, grant})
}

// AnswerOf returns that of a context from [WithAnswer]. Any other has no token.
func AnswerOf(ctx context.Context) *Answer {
	if a, ok := ctx.Value(answerKey{}).(*Answer); ok {
		return a
	}
	return new(Answer)
}

// MaySend precedes each write. It fails if the token has been revoked or has lost its key, or an owner is suspended. Its expiry cuts no
// answer, since a clone may take longer than a token lasts. While the revocations cannot be read, it waits.
func (a *Answer) MaySend(ctx context.Context, bytes int) error {
	if a.cut == nil && a.unchecked+bytes > UncheckedBytes {
		a.unchecked = 0
		a.cut = a.check(ctx)
	}
	a.unchecked += bytes
	return a.cut
}

// IsCut reports whether [Answer.MaySend] has failed.
func (a *Answer) IsCut() bool { return a.cut != nil }

func (a *Answer) check(ctx context.Context) error {
	for {
		var err error
		if admitted := a.admitted.Load(); admitted != nil {
			err = admitted.gate.checkRevoked(ctx, admitted.grant)
		}
		if err == nil {
			err = a.checkVisits(ctx)
		}
		if !errors.Is(err, replica.ErrUnconfirmed) {
			return err
		}
		cost.Of(ctx).Pause()
		if !clock.Sleep(ctx, recheckGap) {
			return err
		}
	}
}
