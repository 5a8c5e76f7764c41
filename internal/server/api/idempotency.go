package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// maxKeyBytes bounds an idempotency key.
const maxKeyBytes = 256

// once returns nil if the request has no idempotency key.
func (x *exchange) once(c change) (*wal.Once, error) {
	given := slices.Concat(x.r.Header.Values(keyHeader), []string{c.key})
	key := cmp.Or(given...)
	switch {
	case key == "":
		return nil, nil
	case len(key) > maxKeyBytes:
		return nil, invalid("an idempotency key may have up to %d bytes", maxKeyBytes)
	case slices.ContainsFunc(given, func(other string) bool { return other != "" && other != key }):
		return nil, invalid("the request has two different idempotency keys")
	}
	request, err := json.Marshal(c.request)
	return &wal.Once{
		Key: digest(fmt.Appendf(nil, "%q%q", x.grant.Holder(), key)), Request: digest(request),
		AnyOld: c.anyOld, Accounts: accountsOf(x.grant),
	}, err
}

func digest(data []byte) wal.Digest {
	sum := sha256.Sum256(data)
	return wal.Digest(sum[:])
}

// accountsOf charges a key to the subject, to each token in the grant's lineage, and
// to the token's own use, as opposed to its descendants'. Minting tokens thus gains no quota.
func accountsOf(g *auth.Grant) (accounts []wal.Account) {
	var sum wal.Digest
	for _, name := range slices.Concat([]string{g.Subject}, g.Lineage(), []string{""}) {
		sum = digest(append(sum[:], name...))
		accounts = append(accounts, wal.Account(binary.BigEndian.Uint64(sum[:])))
	}
	return accounts
}

// replay returns the first answer to a key, or nil if there has been none. own is the
// position of this request's last entry, if any: an answer from there is not a replay.
func (x *exchange) replay(s *wal.State, once *wal.Once, own wal.Position) (*wal.Receipt, error) {
	if once == nil {
		return nil, nil
	}
	receipt, ok := s.Receipt(once.Key)
	switch {
	case !ok:
		return nil, nil
	case receipt.Request != once.Request:
		return nil, &Error{
			Status: http.StatusUnprocessableEntity, Code: "key_reused", Position: receipt.Verdict.Position,
			Message: "the idempotency key has been used for a different request",
		}
	case receipt.Verdict.Position != own:
		x.w.Header().Set("Idempotent-Replayed", "true")
	}
	return receipt, nil
}

// logRefusal returns the answer to a key whose request has just been refused. If the key
// has none, it logs that refusal, so that no other attempt can apply afterwards.
func (x *exchange) logRefusal(once *wal.Once, refused Error) (*wal.Receipt, error) {
	if len(refused.Ref) > git.MaxRefNameBytes {
		refused.Ref = ""
	}
	answer, err := json.Marshal(refused)
	if err != nil {
		return nil, err
	}
	own := refused.Position
	for range maxProposals {
		snapshot, err := x.caller.ReadRecentToWrite(x.ctx)
		if err != nil {
			// The key's answer may be another attempt's acceptance.
			return nil, fmt.Errorf("%w: %w", replica.ErrUnknown, err)
		}
		receipt, err := x.replay(snapshot.State, once, own)
		if receipt != nil || err != nil {
			snapshot.Release()
			return receipt, err
		}
		verdict, err := x.caller.Propose(x.ctx, snapshot.State, wal.Entry{Refuse: &wal.Refuse{Once: *once, Answer: answer}})
		snapshot.Release()
		if err != nil {
			return nil, err
		}
		if verdict.Code == wal.NoRoomForKey {
			return nil, refusal(verdict)
		}
		own = verdict.Position
	}
	return nil, problem(http.StatusServiceUnavailable, "other changes kept coming first; try again")
}
