package revocation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// refValue is the value of every ref of the list: the empty blob.
var refValue = git.SHA1.Sum(git.TypeBlob, nil)

// A Request revokes a token and all that were narrowed from it.
type Request struct {
	Actor string
	ID    string
	// Under, unless empty, is the id of another token. It limits the effect to that token's
	// descendants, and so lets a holder revoke those by id, with no proof of descent.
	Under string
	// Until is a time by which the token will have expired.
	Until time.Time
}

// A Result says where a revocation was logged.
type Result struct {
	Position wal.Position
	// Unheard counts the servers that did not confirm it.
	Unheard int
}

// Unlimited reports whether a grant may do everything, and so revoke any token.
func Unlimited(g *auth.Grant) bool {
	return g.Administers("*")
}

// Revoke logs a revocation, and tells every server. It may be repeated.
func (l *List) Revoke(ctx context.Context, r Request) (Result, error) {
	k := keyOf(r.Under, r.ID)
	return l.record(ctx, r.Actor, k, always(entry{k.String(), sortable(r.Until.Unix())}))
}

// A draft returns the entry to log, and any updates that go with it.
type draft func(*wal.State) (entry, []wal.Update, error)

func always(e entry) draft {
	return func(*wal.State) (entry, []wal.Update, error) { return e, nil, nil }
}

// record logs an entry of a key unless the list has it, stores its copy, and tells every server.
func (l *List) record(ctx context.Context, actor string, k key, draft draft) (Result, error) {
	c := l.config.Replicas.Open(logRepo)
	defer c.Close()
	// What the log has lost must be found before the list changes again.
	if _, err := l.relog(ctx); err != nil {
		return Result{}, err
	}
	var (
		e       entry
		earlier wal.Position
	)
	position, err := change(ctx, c, actor, func(s *wal.State) (others []wal.Update, err error) {
		if e, others, err = draft(s); err != nil {
			return nil, err
		}
		ref, logged, err := s.Refs.Get(e.keyName())
		earlier = wal.Position(ref.Version)
		if logged || err != nil {
			return nil, err
		}
		return append(e.creation(), others...), nil
	})
	if err != nil {
		return Result{}, err
	}
	l.recent.add(k, e)
	err = l.config.Bucket.Put(ctx, e.copyKey(cmp.Or(earlier, position)), bytes.NewReader(nil), 0)
	unheard := l.notify()
	if err != nil {
		return Result{}, replica.Unknown(fmt.Errorf("store the copy of a revocation: %w", err))
	}
	return Result{position, unheard}, nil
}

// begin fails unless the list exists. It then makes the list, so that nothing else is logged at position 1, and has the caller try again.
func begin(ctx context.Context, c *propose.Proposer, s *replica.Snapshot, actor string) error {
	if s.Life == wal.Alive {
		return nil
	}
	_, err := c.Propose(ctx, s.State, wal.Entry{Actor: actor, Create: &wal.Create{}})
	return cmp.Or(err, replica.ErrOvertaken)
}

// change pushes the updates that plan finds, if any, and plans again if it is overtaken.
func change(ctx context.Context, c *propose.Proposer, actor string, plan func(*wal.State) ([]wal.Update, error)) (position wal.Position, err error) {
	var objects compose.Pack
	if _, err := objects.Add(git.TypeBlob, nil); err != nil {
		return 0, err
	}
	err = c.WithSnapshot(ctx, c.Confirm, nil, func(s *replica.Snapshot) error {
		position = s.Position
		updates, err := plan(s.State)
		if err == nil && len(updates) > 0 {
			if err := begin(ctx, c, s, actor); err != nil {
				return err
			}
			position, err = push.Do(ctx, c, push.Request{Actor: actor, Updates: updates, Pack: bytes.NewReader(objects.Bytes())})
		}
		if _, refused := errors.AsType[*push.Refusal](err); refused {
			return replica.ErrOvertaken
		}
		return err
	})
	return position, err
}
