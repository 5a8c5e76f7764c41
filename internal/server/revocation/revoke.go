package revocation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// familyEntries is the quota of revocations for all the tokens that descend from
	// one root. A family can exceed it until the list is next pruned.
	familyEntries = 16384
	// Pruning reads the whole list, so a server does it once for every pruneCost'th part
	// of the list that it adds. A flood of revocations then costs no more than its size.
	pruneCost = 64
	// A revocation is dropped once its token has been expired for clockSlack by the
	// bucket's clock. Up to maxDropped go at once.
	clockSlack = 24 * time.Hour
	maxDropped = 1000
	// maxAttempts bounds the retries of a change that loses races with other changes.
	maxAttempts = 8
)

// refValue is the value of every ref of the list: the empty blob.
var refValue = git.Hash(git.TypeBlob, nil)

// A Request revokes a token and all that were narrowed from it.
type Request struct {
	Actor string
	ID    string
	// Under, unless empty, is a token's [auth.Grant.Lineage]. It
	// limits the effect to that token's descendants, and so lets a holder revoke
	// those by id, with no proof of descent.
	Under []string
	// Until is a time by which the token will have expired.
	Until time.Time
}

// A Result says where a revocation was logged.
type Result struct {
	Position wal.Position
	// Unheard counts the known servers that did not confirm it.
	Unheard int
}

// Unlimited reports whether a grant may do everything, and so revoke any token.
func Unlimited(g *auth.Grant) bool {
	return g.Allows("*", auth.Admin) && len(g.RefPrefixes) == 0 && g.View == ""
}

// Revoke logs a revocation, and tells every server. It may be repeated, and is never
// refused for lack of room.
func (l *List) Revoke(ctx context.Context, r Request) (Result, error) {
	c := l.config.Replicas.Open(logRepo)
	defer c.Close()
	e := entry{lineage: append(keysOf(r.Under), keyOf(r.ID)), until: r.Until.Unix()}

	if err := l.pruneIfDue(ctx, c, r.Actor); err != nil {
		return Result{}, err
	}
	position, err := change(ctx, c, r.Actor, func(s *wal.State) ([]wal.Update, error) {
		_, logged, err := s.Refs.Get(e.name())
		if logged || err != nil {
			return nil, err
		}
		return []wal.Update{{Name: e.name(), New: refValue}}, nil
	})
	if err != nil {
		return Result{}, err
	}
	l.recent.add(e.descent())
	return Result{position, l.notify()}, nil
}

// change pushes the updates that plan finds, if any, and plans again if it is overtaken.
func change(ctx context.Context, c *replica.Replica, actor string, plan func(*wal.State) ([]wal.Update, error)) (position wal.Position, err error) {
	var objects compose.Pack
	if _, err := objects.Add(git.TypeBlob, nil); err != nil {
		return 0, err
	}
	for range maxAttempts {
		var updates []wal.Update
		err = confirmed(ctx, c, func(s *wal.State) (err error) {
			position = s.Position
			updates, err = plan(s)
			return err
		})
		if err == nil && len(updates) > 0 {
			position, err = push.Do(ctx, c, push.Request{Actor: actor, Updates: updates, Pack: bytes.NewReader(objects.Bytes())})
		}
		if _, overtaken := errors.AsType[*push.Refusal](err); !overtaken {
			break
		}
	}
	return position, err
}

// pruneIfDue comes before a revocation, so that no client can skip it by hanging up.
// It is a push of its own, so that losing a race to prune cannot fail the revocation.
func (l *List) pruneIfDue(ctx context.Context, c *replica.Replica, actor string) error {
	listed := int64(len(l.cached.Load().set.exact))
	if l.sincePruned.Add(1)*pruneCost < listed {
		return nil
	}
	l.sincePruned.Store(0)
	_, err := change(ctx, c, actor, func(s *wal.State) ([]wal.Update, error) { return prune(s, l.quota) })
	if _, overtaken := errors.AsType[*push.Refusal](err); overtaken {
		return nil
	}
	return err
}

// prune returns the updates that drop expired entries, and bring every family under
// its quota.
func prune(s *wal.State, quota int) (updates []wal.Update, _ error) {
	entries, err := entriesOf(s)
	if err != nil {
		return nil, err
	}
	families := make(map[string][]entry)
	for _, e := range entries {
		expired := e.until < s.Timeline.Latest.Unix-int64(clockSlack.Seconds())
		switch {
		case expired && len(updates) < maxDropped:
			updates = append(updates, wal.Update{Name: e.name(), Old: refValue})
		case !expired && len(e.lineage) > 1:
			families[e.lineage[0]] = append(families[e.lineage[0]], e)
		}
	}
	for _, family := range families {
		if len(family) < quota {
			continue
		}
		folded := family
		for len(folded) >= quota {
			folded = fold(folded, 1)
		}
		for _, name := range missingFrom(folded, family) {
			updates = append(updates, wal.Update{Name: name, Old: refValue})
		}
		for _, name := range missingFrom(family, folded) {
			updates = append(updates, wal.Update{Name: name, New: refValue})
		}
		break // One family at a time keeps the push small.
	}
	return updates, nil
}

// missingFrom returns the names of the wanted entries that a list lacks.
func missingFrom(list, wanted []entry) (names []string) {
	has := make(map[string]bool, len(list))
	for _, e := range list {
		has[e.name()] = true
	}
	for _, e := range wanted {
		names = append(names, e.name())
	}
	return slices.DeleteFunc(names, func(name string) bool { return has[name] })
}
