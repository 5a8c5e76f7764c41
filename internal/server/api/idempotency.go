package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

// maxKeyBytes bounds an idempotency key.
const maxKeyBytes = 256

// identify returns the zero value if the request has no idempotency key.
func identify(x *exchange, c change) (none wal.Request, _ error) {
	given := slices.Concat(x.r.Header.Values(keyHeader), []string{c.key})
	key := cmp.Or(given...)
	switch {
	case key == "":
		return none, nil
	case len(key) > maxKeyBytes:
		return none, invalid("an idempotency key may have up to %d bytes", maxKeyBytes)
	case slices.ContainsFunc(given, func(other string) bool { return other != "" && other != key }):
		return none, invalid("the request has two different idempotency keys")
	}
	request, err := json.Marshal(c.request)
	return wal.Request{
		ID:  wal.RequestID(digest(fmt.Appendf(nil, "%q%q", x.grant.Holder(), key))),
		Key: &wal.Key{Digest: digest(request), AnyOld: c.anyOld, Accounts: access.AccountsOf(x.grant), RoomMiB: x.caller.Keys().KeyRoomMiB()},
	}, err
}

func digest(data []byte) wal.Digest {
	sum := sha256.Sum256(data)
	return wal.Digest(sum[:])
}

// replay accepts a key's first answer as this request's. own is the position of this
// request's last entry, if any: an answer from there is not a replay.
func replay(x *exchange, first *wal.Receipt, identity wal.Request, own wal.Position) error {
	if first.Digest != identity.Key.Digest {
		return &Error{
			Status: http.StatusUnprocessableEntity, Code: "key_reused", Position: uint64(first.Verdict.Position),
			Message: "the idempotency key has been used for a different request",
		}
	}
	if first.Verdict.Position != own {
		x.w.Header().Set("Idempotent-Replayed", "true")
	}
	return nil
}

// logRefusal returns the answer to a key whose request has just been refused. If the key
// has none, it logs that refusal, so that no other attempt can apply afterwards.
func logRefusal(x *exchange, identity wal.Request, refused Error) (*wal.Receipt, error) {
	if len(refused.Ref) > git.MaxRefNameBytes {
		refused.Ref = ""
	}
	answer, err := json.Marshal(refused)
	if err != nil {
		return nil, err
	}
	receipt, own, err := x.caller.Keys().Refuse(x.ctx, identity, answer)
	if _, denied := errors.AsType[*access.Denial](err); denied {
		return nil, err
	} else if err != nil {
		// The key's answer may be another attempt's acceptance.
		return nil, replica.Unknown(err)
	}
	if receipt.Verdict.Code == wal.NoRoomForKey {
		return nil, refusal(receipt.Verdict)
	}
	return receipt, replay(x, receipt, identity, cmp.Or(own, wal.Position(refused.Position)))
}
