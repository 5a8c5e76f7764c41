package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/reply"
)

// A RefUpdate changes one ref. The zero ID, null or nothing means "absent".
type RefUpdate struct {
	Ref string `json:"ref"`
	Old git.ID `json:"old,omitzero"`
	New git.ID `json:"new,omitzero"`
	// Delete must be set if New is not, so that leaving out New cannot delete a ref.
	Delete bool `json:"delete,omitempty"`
	// Force allows a New that does not descend from Old, and moving a tag. The gain was not measured. It is off
	// because it can drop others' commits. Turn it on only when that is meant. No journal entry covers the choice;
	// journal/bugs/fixed/protected-tag-moved.md says why a tag's move needs it.
	Force bool `json:"force,omitempty"`

	ExactRef []byte `json:"ref_base64,omitzero"`
}

// RefUpdates asks for all of its updates, or none.
type RefUpdates struct {
	Updates        []RefUpdate `json:"updates"`
	Options        []string    `json:"options,omitempty"`
	IdempotencyKey string      `json:"idempotency_key,omitempty"`
}

func updateRefs(x *exchange) error {
	var request RefUpdates
	if err := x.decodeChange(&request); err != nil {
		return err
	}
	c := change{key: request.IdempotencyKey}
	updates := make([]wal.Update, len(request.Updates))
	for i, u := range request.Updates {
		if err := takeExact("ref", &u.Ref, u.ExactRef); err != nil {
			return err
		}
		if u.Delete != u.New.IsZero() {
			return invalid("the update of %.200q needs either new or delete", u.Ref)
		}
		updates[i] = wal.Update{Name: git.FullRefName(u.Ref), Old: u.Old, New: u.New, ForwardOnly: !u.Force}
		c.refs = append(c.refs, updates[i].Name)
	}
	request.IdempotencyKey = ""
	c.request = request
	c.apply = func(r *browse.Repository, identity wal.Request) (*wal.Receipt, error) {
		if identity.Key == nil && !x.query.Has("since") {
			if err := checkUndated(x, r, updates, request.Options); err != nil {
				return nil, err
			}
		}
		return pushChange(x, c, r, push.Request{Updates: updates, Options: request.Options, Identity: identity})
	}
	receipt, err := makeChange(x, c)
	if err != nil {
		return err
	}
	return x.reply(http.StatusOK, Logged{receipt.Verdict.Position})
}

// checkUndated is for updates with no key and no position. One that can drop commits is refused if its ref has had the
// old value before, since it may have been sent then, and given up. Unless it may have applied then, the refusal is a
// redirect, which a client that still waits follows.
func checkUndated(x *exchange, r *browse.Repository, updates []wal.Update, options []string) error {
	canDrop := func(u wal.Update) bool {
		return !u.Old.IsZero() && u.Old != u.New && (!u.ForwardOnly || u.New.IsZero())
	}
	i, err := push.FirstDoubtful(x.ctx, r.Now, updates, canDrop)
	if err != nil || i < 0 {
		return err
	}
	e := problem(http.StatusConflict, "the ref has had that value before, so this could be a late copy of an earlier request; "+
		"if you mean it, add ?since=%d or an idempotency key", r.Now.Position)
	e.Ref, e.Position = updates[i].Name, uint64(r.Now.Position)
	if !reply.Reposts(x.r) {
		return e
	}
	made, err := push.Request{Actor: x.caller.Actor(), Updates: updates, Options: options}.WasMade(x.ctx, r.Now, 0)
	if err != nil {
		return err
	}
	if !made {
		e.Status = http.StatusTemporaryRedirect
		x.w.Header().Set("Location", fmt.Sprint("refs?since=", max(x.caller.Since(), 1)))
	}
	return e
}

// A change is a request that becomes a push or a landing.
type change struct {
	// isCommit says that it may be the first of a repository whose LFS objects came before it.
	isCommit bool
	// mayBeSentAnew says that a client which still waits means it even if it has been overtaken, as with a commit.
	mayBeSentAnew bool
	refs          []string
	// key is the idempotency key in the body, and request is the rest of the body.
	key     string
	request any
	// anyOld says that apply uses the refs' current values as the old ones.
	anyOld bool
	// apply returns a receipt only for an acceptance.
	apply func(*browse.Repository, wal.Request) (*wal.Receipt, error)
}

// makeChange is answerChange for a token that may write the change's refs.
func makeChange(x *exchange, c change) (*wal.Receipt, error) {
	for _, name := range c.refs {
		if !x.grant.MayWrite(name) {
			e := problem(http.StatusForbidden, "%s", x.grant.OnlyWrites())
			e.Ref = name
			return nil, e
		}
	}
	return answerChange(x, c)
}

// answerChange applies a change, or returns the first answer to its idempotency key.
func answerChange(x *exchange, c change) (*wal.Receipt, error) {
	identity, err := identify(x, c)
	if err != nil {
		return nil, err
	}
	receipt, err := applyOrReplay(x, c, identity)
	if c.isCommit && errors.Is(err, access.ErrNotFound) {
		if err = x.caller.LFS().CreateForPendingLFS(x.ctx); err == nil {
			receipt, err = applyOrReplay(x, c, identity)
		}
	}
	if err != nil && identity.Key != nil {
		// A transient error answers only this attempt. Any other is logged as the key's answer.
		e := x.explain(err)
		sparesKey := (e.Code == CodeOverLimit || e.Code == codeForbidden) && x.r.Header.Get(finalHeader) != "true"
		if e.Status >= http.StatusInternalServerError || e.Status == http.StatusTooManyRequests || e.Status == http.StatusUnauthorized || sparesKey {
			return nil, errors.Join(e, err)
		}
		receipt, err = logRefusal(x, identity, *e)
	}
	switch {
	case err != nil:
		return nil, err
	case receipt.Verdict.Code == wal.Accepted:
		x.setPosition(receipt.Verdict.Position)
		return receipt, nil
	case receipt.Verdict.Code != wal.Refused:
		return nil, c.landingRefusal(land.RefusalOf(receipt))
	}
	e := new(Error)
	if err := json.Unmarshal(receipt.Refusal, e); err != nil {
		return nil, fmt.Errorf("read the key's answer: %w", err)
	}
	e.Position = uint64(receipt.Verdict.Position)
	return nil, e
}

// applyOrReplay makes the change and returns its receipt, or else the key's first answer.
// The key is looked up before anything is prepared, since once a request has been
// applied, preparing it again may fail.
func applyOrReplay(x *exchange, c change, identity wal.Request) (receipt *wal.Receipt, err error) {
	err = browse.Read(x.ctx, x.caller, 0, func(r *browse.Repository) error {
		if identity.Key != nil {
			if first, ok := r.Now.Receipt(identity.ID); ok {
				if err := x.caller.Keys().Vouch(x.ctx, r.Now.State, first); err != nil {
					return err
				}
				receipt = first
				return replay(x, first, identity, 0)
			}
			if !r.Now.HasRoomForKey() {
				return refusal(wal.Verdict{Code: wal.NoRoomForKey})
			}
		}
		receipt, err = c.apply(r, identity)
		return err
	})
	return receipt, err
}

func accepted(position wal.Position, id git.ID) *wal.Receipt {
	return &wal.Receipt{Verdict: wal.Verdict{Position: position}, New: id}
}

// pushChange makes a push that was worked out from r.
func pushChange(x *exchange, c change, r *browse.Repository, request push.Request) (*wal.Receipt, error) {
	if c.anyOld {
		request.Since = r.Now.Position
	}
	request.Limits = x.Limits
	position, err := x.caller.Push(x.ctx, request)
	if err != nil {
		return nil, c.explain(err)
	}
	return accepted(position, request.Updates[0].New), nil
}

// explain returns the API's form of the error of a push or a landing.
func (c change) explain(err error) error {
	if refused, ok := errors.AsType[*land.Refusal](err); ok {
		if refused.Verdict.Code == wal.Repeated {
			return replica.ErrOvertaken // The next snapshot has the key's answer.
		}
		return c.landingRefusal(refused)
	}
	refused, isRefusal := errors.AsType[*push.Refusal](err)
	switch lost := isRefusal && (refused.Verdict.Code == wal.Moved || refused.Verdict.Code == wal.OtherHash); {
	case !isRefusal:
		return err
	case lost && c.anyOld:
		return replica.ErrOvertaken
	case lost:
		e := c.refusal(refused.Verdict)
		e.Message = refused.Reason
		return e
	case refused.Verdict.Position > 0, errors.Is(err, push.ErrDeleted), refused.Verdict.Code == wal.ProtectedFromShadow,
		refused.Verdict.Code == wal.ProtectedFromDelete:
		return c.refusal(refused.Verdict)
	}
	e := problem(http.StatusUnprocessableEntity, "%s", refused.Reason)
	if refused.Update != push.AllUpdates {
		e.Ref = c.refs[refused.Update]
	}
	return e
}

func (c change) refusal(v wal.Verdict) *Error {
	e := refusal(v)
	e.Ref = c.refs[v.Update]
	e.Overtaken = (c.isCommit || c.mayBeSentAnew) && v.Code == wal.Outdated
	return e
}
