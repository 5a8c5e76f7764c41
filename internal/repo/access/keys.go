package access

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// Keys is a caller's use of idempotency keys.
type Keys struct{ *Caller }

// Keys returns that side of the caller.
func (c *Caller) Keys() Keys { return Keys{c} }

// Refuse makes a refusal the answer to an idempotency key, unless the key has one, and returns
// the key's answer. Own is the position of the entry that it logged for that, if any. Keys belong
// to the name and outlast a deletion, so this alone is not bound to one repository.
func (c Keys) Refuse(ctx context.Context, request wal.Request, refusal []byte) (answer *wal.Receipt, own wal.Position, err error) {
	err = c.WithSnapshot(ctx, c.door.replica.Recent, nil, func(s *replica.Snapshot) error {
		if receipt, ok := s.Receipt(request.ID); ok {
			if receipt.Verdict.Code == wal.Accepted {
				if err := c.Vouch(ctx, s.State, receipt); err != nil {
					return err
				}
			}
			answer = receipt
			return c.door.checkToken(ctx)
		}
		verdict, err := wal.Verdict{Code: wal.NoRoomForKey}, error(nil)
		if s.HasRoomForKey() {
			verdict, err = c.Propose(ctx, s.State, wal.Entry{Request: request, Refuse: &wal.Refuse{Answer: refusal}})
		}
		own = verdict.Position
		switch {
		case errors.Is(err, propose.ErrForgotten):
			return replica.ErrOvertaken // A receipt outlasts a purge, so the next snapshot tells.
		case err != nil:
			return err
		case verdict.Code == wal.NoRoomForKey:
			answer = &wal.Receipt{Digest: request.Key.Digest, Verdict: verdict}
			return nil
		}
		return replica.ErrOvertaken // The next snapshot has the key's answer, whoever gave it.
	})
	return answer, own, err
}

// KeyRoomMiB is [replica.Files.KeyRoomMiB].
func (c Keys) KeyRoomMiB() uint32 { return c.door.replica.KeyRoomMiB() }

// Vouch is [propose.Proposer.Vouch].
func (c Keys) Vouch(ctx context.Context, state *wal.State, receipt *wal.Receipt) error {
	return c.door.replica.Vouch(ctx, state, receipt)
}
