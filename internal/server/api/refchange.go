package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/push"
)

// maxRebuilds bounds how often a commit with no old value is rebuilt after losing a race.
const maxRebuilds = 64

// A RefUpdate changes one ref. The zero ID, null or nothing means "absent".
type RefUpdate struct {
	Ref string `json:"ref"`
	Old git.ID `json:"old,omitzero"`
	New git.ID `json:"new,omitzero"`
	// Delete must be set if New is not, so that leaving out New cannot delete a ref.
	Delete bool `json:"delete,omitempty"`
	// Force allows a New that does not descend from Old, and moving a tag.
	Force bool `json:"force,omitempty"`
}

// RefUpdates asks for all of its updates, or none.
type RefUpdates struct {
	Updates        []RefUpdate `json:"updates"`
	Options        []string    `json:"options,omitempty"`
	IdempotencyKey string      `json:"idempotency_key,omitempty"`
}

func (x *exchange) updateRefs() error {
	var request RefUpdates
	if err := x.decodeChange(&request); err != nil {
		return err
	}
	c := change{key: request.IdempotencyKey}
	updates := make([]wal.Update, len(request.Updates))
	for i, u := range request.Updates {
		if u.Delete != u.New.IsZero() {
			return invalid("the update of %.200q needs either new or delete", u.Ref)
		}
		updates[i] = wal.Update{Name: git.FullRefName(u.Ref), Old: u.Old, New: u.New, ForwardOnly: !u.Force}
		c.refs = append(c.refs, updates[i].Name)
	}
	request.IdempotencyKey = ""
	c.request, c.prepare = request, func(*browse.Repository) (push.Request, error) {
		return push.Request{Updates: updates, Options: request.Options}, nil
	}
	receipt, err := x.change(c)
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Logged{receipt.Verdict.Position})
}

// A change is a request that becomes a push.
type change struct {
	refs []string
	// key is the idempotency key in the body, and request is the rest of the body.
	key     string
	request any
	// anyOld says that prepare uses the refs' current values as the old ones.
	anyOld  bool
	prepare func(*browse.Repository) (push.Request, error)
}

// change applies a change, or returns the first answer to its idempotency key.
func (x *exchange) change(c change) (*wal.Receipt, error) {
	for _, name := range c.refs {
		if !x.grant.MayWrite(name) {
			e := problem(http.StatusForbidden, "the token may only write refs that start with %s",
				strings.Join(x.grant.RefPrefixes, " or "))
			e.Ref = name
			return nil, e
		}
	}
	once, err := x.once(c)
	if err != nil {
		return nil, err
	}
	receipt, err := x.pushOrReplay(c, once)
	if err != nil && once != nil {
		// A transient error answers only this attempt. Any other is logged as the key's answer.
		e := x.explain(err)
		if e.Status >= http.StatusInternalServerError || e.Status == http.StatusTooManyRequests {
			return nil, e
		}
		receipt, err = x.logRefusal(once, *e)
	}
	switch {
	case err != nil:
		return nil, err
	case receipt.Verdict.Code == wal.Accepted:
		x.setPosition(receipt.Verdict.Position)
		return receipt, nil
	case receipt.Verdict.Code != wal.Refused:
		return nil, c.refusal(receipt.Verdict)
	}
	e := new(Error)
	if err := json.Unmarshal(receipt.Refusal, e); err != nil {
		return nil, fmt.Errorf("read the key's answer: %w", err)
	}
	e.Position = receipt.Verdict.Position
	return nil, e
}

// pushOrReplay makes the push and returns its receipt, or else the key's first answer.
// The key is looked up before anything is prepared, since once a request has been
// applied, preparing it again may fail.
func (x *exchange) pushOrReplay(c change, once *wal.Once) (*wal.Receipt, error) {
	var first *wal.State
	for range maxRebuilds {
		var (
			request push.Request
			receipt *wal.Receipt
		)
		err := browse.Read(x.ctx, x.caller, 0, func(r *browse.Repository) (err error) {
			first = cmp.Or(first, r.Now.State)
			if receipt, err = x.replay(r.Now.State, once, 0); receipt != nil || err != nil {
				return err
			}
			if r.Now.Deleted > first.Position {
				return access.ErrNotFound
			}
			request, err = c.prepare(r)
			request.Since = r.Now.Position
			return err
		})
		if receipt != nil || err != nil {
			return receipt, err
		}
		request.Limits, request.Once = x.Limits, once
		position, err := x.caller.Push(x.ctx, request)
		refused, isRefusal := errors.AsType[*push.Refusal](err)
		switch {
		case err == nil:
			return &wal.Receipt{Verdict: wal.Verdict{Position: position}, New: request.Updates[0].New}, nil
		case !isRefusal:
			return nil, err
		case refused.Verdict.Code == wal.Moved && c.anyOld:
			continue
		case refused.Verdict.Position > 0 || errors.Is(err, push.ErrDeleted):
			return nil, c.refusal(refused.Verdict)
		}
		e := problem(http.StatusUnprocessableEntity, "%s", refused.Reason)
		if refused.Update != push.AllUpdates {
			e.Ref = c.refs[refused.Update]
		}
		return nil, e
	}
	return nil, problem(http.StatusServiceUnavailable, "other pushes to the branch kept coming first; try again")
}

func (c change) refusal(v wal.Verdict) *Error {
	e := refusal(v)
	e.Ref = c.refs[v.Update]
	return e
}
