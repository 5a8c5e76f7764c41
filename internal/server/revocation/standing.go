package revocation

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

// What holds for a whole subject or owner is a number, its standing. Each change adds an entry with a greater one, and
// the greatest counts. So these entries are copied, saved and logged again as any other, in any order.
//
// An entry's expiry is farFuture less its standing. It is thus never dropped, and the greatest comes first.
const farFuture = 9e18

const (
	// ClockMargin is how far apart clocks may be that are said to agree.
	ClockMargin = 2 * time.Second
	// bySuccession has a ref for each standing of an owner that has been replaced. Of two changes that race, only one can make it.
	bySuccession = "refs/replaced/"
)

var (
	// ErrLevel is for a change that servers of the last release would ignore.
	ErrLevel = errors.New("the format level is below 9")
	// ErrChanged is for a change of an owner that another has overtaken.
	ErrChanged = errors.New("the owner has been suspended or resumed since the position that the request names; read it before you try again")

	errSubjectRevoked = &access.Denial{Cause: access.Unauthenticated, Reason: "token revoked, with all that its subject had"}
	errUndated        = &access.Denial{Cause: access.Unauthenticated, Reason: "token revoked: its subject's tokens have been, and its iat is missing or in the future"}
)

// A party is a subject, or else an owner.
type party struct{ subject, owner string }

// key hashes one name, and keyOf two hashes, so no token's key is a party's.
func (p party) key() key {
	sum := sha256.Sum256(fmt.Appendf(nil, "party %q %q", p.subject, p.owner))
	return key(sum[:])
}

// A standing is zero for a party that has no entry. A subject's is the last iat that is revoked. An owner's
// is twice the time of its last change, in milliseconds, plus one if that suspended it.
type standing int64

func (s standing) suspends() bool { return s%2 == 1 }

func (p party) entry(s standing) entry {
	return entry{p.key().String(), sortable(farFuture - int64(s))}
}

// standingIn also returns where that was logged.
func (p party) standingIn(list *refs.Map) (standing, wal.Position, error) {
	prefix := byKey + p.key().String() + "-"
	for ref, err := range list.Scan(prefix, "") {
		if err != nil {
			return 0, 0, err
		}
		until, err := strconv.ParseInt(strings.TrimPrefix(ref.Name, prefix), 10, 64)
		return standing(farFuture - until), wal.Position(ref.Version), err
	}
	return 0, 0, nil
}

// standingOf is for a list that is fresh enough.
func (l *List) standingOf(ctx context.Context, p party) (s standing, err error) {
	if s, err = l.cached.standingOf(p); err != nil {
		err = l.repair(ctx, func(list *refs.Map) (err error) {
			s, _, err = p.standingIn(list)
			return err
		})
	}
	return s, err
}

// checkSubject takes a token for one of those that were revoked, unless it says that it was issued since.
func (l *List) checkSubject(ctx context.Context, g *auth.Grant) error {
	switch through, err := l.standingOf(ctx, party{subject: g.Subject}); {
	case err != nil, through == 0:
		return err
	case g.Issued == 0:
		return errUndated
	case g.Issued <= int64(through):
		return errSubjectRevoked
	case g.Issued > l.config.Now().Add(ClockMargin).Unix():
		return errUndated
	}
	return nil
}

// CheckOwner fails with an [*access.Denial] if an owner is suspended, and with another error if that cannot be told.
func (l *List) CheckOwner(ctx context.Context, owner string) error {
	if err := l.freshen(ctx); err != nil {
		return err
	}
	s, err := l.standingOf(ctx, party{owner: owner})
	if s.suspends() {
		return SuspensionOf(owner)
	}
	return err
}

// SuspensionOf returns the answer to those whom it shuts out.
func SuspensionOf(owner string) *access.Denial {
	return &access.Denial{Cause: access.Forbidden, Reason: "the owner " + owner + " is suspended", Suspended: true}
}

// RevokeSubject revokes the tokens of a subject that were issued by a time, or do not say when, and tells every server.
func (l *List) RevokeSubject(ctx context.Context, actor, subject string, through time.Time) (Result, error) {
	if err := l.requireFormat9(ctx); err != nil {
		return Result{}, err
	}
	p := party{subject: subject}
	return l.record(ctx, actor, p.key(), always(p.entry(standing(through.Unix()))))
}

// Suspend suspends an owner or ends that, unless either has been done after since, and tells every server.
// It logs an entry even if that changes nothing, so that an earlier request which is still on its way cannot apply.
func (l *List) Suspend(ctx context.Context, actor, owner string, suspended bool, since wal.Position) (Result, error) {
	if err := l.requireFormat9(ctx); err != nil {
		return Result{}, err
	}
	p := party{owner: owner}
	return l.record(ctx, actor, p.key(), func(s *wal.State) (entry, []wal.Update, error) {
		last, logged, err := p.standingIn(s.Refs)
		if logged > since {
			err = ErrChanged
		}
		// The time orders it after the changes that a rollback has lost, should those be logged again.
		next := 2 * max(last/2+1, standing(l.config.Now().UnixMilli()))
		if suspended {
			next++
		}
		replaced := p.entry(last)
		return p.entry(next), []wal.Update{{Name: bySuccession + replaced.key + "-" + replaced.until, New: refValue}}, err
	})
}

// IsSuspended reads the list anew.
func (l *List) IsSuspended(ctx context.Context, owner string) (bool, error) {
	if err := l.refresh(ctx, time.Now()); err != nil {
		return false, err
	}
	s, err := l.standingOf(ctx, party{owner: owner})
	return s.suspends(), err
}

func (l *List) requireFormat9(ctx context.Context) error {
	err := l.config.Replicas.CatchUpWithLevel(ctx)
	if l.config.Replicas.Format() >= wal.Format9 {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: read the format level: %w", replica.ErrUnconfirmed, err)
	}
	return ErrLevel
}
