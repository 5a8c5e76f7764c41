package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

func (k *kedgeTarget) withdraw(ctx context.Context, sourceIsGone bool) error {
	isSourcePublic := !sourceIsGone && k.from.described.Settings.PublicRead
	if k.Other == nil || !k.isActive() || !k.described.Settings.PublicRead || isSourcePublic {
		return nil
	}
	k.Progress(fmt.Sprintf("Making %s private, since the repository that it was copied from is private or gone", k.Repo))
	return k.change(ctx, map[string]any{"public_read": false})
}

// prepare makes the changes that must come before the refs: it takes access away, and raises the limits on sizes.
func (k *kedgeTarget) prepare(ctx context.Context) error {
	if now := k.sourceNow(); k.present().Source != now {
		if err := k.setState(ctx, wal.MirrorActive); err != nil {
			return err
		}
	}
	k.source = k.sourceNow()
	if k.Other == nil {
		return nil
	}
	looser := func(a, b int64) int64 {
		if a == 0 || b == 0 { // The server's own limit.
			return 0
		}
		return max(a, b)
	}
	wanted, theirs := k.described.Settings, k.from.described.Settings
	wanted.PublicRead = wanted.PublicRead && theirs.PublicRead
	wanted.MaxPushBytes = looser(wanted.MaxPushBytes, theirs.MaxPushBytes)
	wanted.MaxObjectBytes = looser(wanted.MaxObjectBytes, theirs.MaxObjectBytes)
	return k.changeTo(ctx, wanted)
}

func (k *kedgeTarget) setDefaultBranch(ctx context.Context) error {
	if k.from.head == "" || !k.owns(k.from.head) || k.from.head == chosenBranch(k.described) {
		return nil
	}
	return k.change(ctx, defaultBranchChange(k.from.head))
}

// settle copies another Kedge's bans and settings. It gives access last, and only to a repository that has nothing which the source has got rid of.
func (k *kedgeTarget) settle(ctx context.Context) error {
	if k.Other == nil {
		return nil
	}
	present, wanted := k.described.Settings, k.from.described.Settings
	widens := wanted.PublicRead && !present.PublicRead
	if err := k.carryBans(ctx); err != nil {
		return err
	}
	wanted.Revision, wanted.Mirror, wanted.DefaultBranch = present.Revision, present.Mirror, present.DefaultBranch
	wanted.Protections = slices.Clone(wanted.Protections)
	for i, p := range wanted.Protections {
		if len(p.Writers) == 0 {
			wanted.Protections[i].Writers = nil
		}
	}
	if widens && len(k.leftAlone)+len(k.unequal) == 0 {
		if err := k.dropExpired(ctx); err != nil {
			return err
		}
	}
	if widens && len(k.leftAlone)+len(k.unequal) > 0 {
		wanted.PublicRead = false
		k.unequal = append(k.unequal, "it stays private until it is equal to its source")
	}
	return k.changeTo(ctx, wanted)
}

func (k *kedgeTarget) setState(ctx context.Context, state string) error {
	return k.record(state, func(m *api.Mirror) error {
		return k.change(ctx, map[string]any{"mirror": m})
	})
}

// record has write store the mirror's setting, with its source.
// A mirror that is only checking has copied nothing, so it keeps the record of the one before.
func (k *kedgeTarget) record(state string, write func(*api.Mirror) error) error {
	next := api.MirrorOf(&k.owned)
	next.State = state
	next.Source = k.sourceNow()
	if state == wal.MirrorChecking {
		next.Source = k.source
	}
	return write(next)
}

func (k *kedgeTarget) changeTo(ctx context.Context, wanted api.Settings) error {
	next, errNext := fieldsOf(wanted)
	present, errPresent := fieldsOf(k.described.Settings)
	if err := errors.Join(errNext, errPresent); err != nil {
		return err
	}
	changes := make(map[string]any)
	for name, value := range next {
		if !bytes.Equal(value, present[name]) {
			changes[name] = value
		}
	}
	return k.change(ctx, changes)
}

// change is refused if anyone else has changed the settings, and so perhaps ended the mirror.
func (k *kedgeTarget) change(ctx context.Context, changes map[string]any) error {
	if len(changes) == 0 {
		return nil
	}
	changes["revision"] = k.described.Settings.Revision
	flags := []string{"keep_namesakes"}
	hasQueue := func(p api.Protection) bool { return p.Queue }
	if changes["protections"] != nil && slices.ContainsFunc(k.from.described.Settings.Protections, hasQueue) {
		flags = append(flags, "queue_at_finish")
	}
	changed, err := k.remote.Configure(ctx, string(k.Repo), changes, flags...)
	if err == nil {
		k.described.Settings = changed.Settings
	}
	return raced(err)
}

// raced has the pass begin again if another process was first.
func raced(err error) error {
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Refusal().Status == http.StatusConflict && refusal.Refusal().Code != "format_level" {
		return fmt.Errorf("%w: %s", errInterrupted, refusal.Refusal().Message)
	}
	return err
}

func fieldsOf(s api.Settings) (fields map[string]json.RawMessage, err error) {
	text, err := json.Marshal(s)
	if err == nil {
		err = json.Unmarshal(text, &fields)
	}
	maps.DeleteFunc(fields, func(_ string, value json.RawMessage) bool { return string(value) == "null" })
	return fields, err
}
