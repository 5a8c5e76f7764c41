package bucketcopy

import (
	"errors"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/base/stamp"
	"kedge.dev/kedge/internal/datakey"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/repo/trail"
)

// The copy replaces a key only with one that follows from its own. Otherwise it holds the key: it keeps its own, and every
// pass fails, until the source is put right (takeback.go) or the operator accepts what that has ([Config.Accept]).

var errLost = errors.New("it is missing")

// A heldError says why the source's version of a key is worse than the copy's.
type heldError struct {
	key   string
	cause error
}

func (e *heldError) Error() string {
	if errors.Is(e.cause, wal.ErrVersion) {
		return fmt.Sprintf("the copy keeps what it has of %[1]s: %[2]v. If the source has been upgraded, copy with that build. "+
			"Only if it has not, the key is damaged; then run: kedge bucket take-back COPY SOURCE %[1]s --force", e.key, e.cause)
	}
	return fmt.Sprintf("the copy keeps what it has of %[1]s, since that is wrong in the source: %[2]v. "+
		"To put the copy's back, run: kedge bucket take-back COPY SOURCE %[1]s. To give it up, unless the source's is damaged, copy once with --accept %[1]s", e.key, e.cause)
}

func (e *heldError) Unwrap() error { return e.cause }

// successors has the rule for each key outside a repository whose bytes matter. It fails unless next is sound,
// and follows from old, if that is not nil. Any other key that this build knows is empty, or can have any bytes.
var successors = map[string]func(old, next []byte) error{
	datakey.Key: datakey.CheckSuccessor,
	limit.Key:   limit.CheckSuccessor,
	level.Key:   level.CheckSuccessor,
	// A counter may start again at any value, and a server raises a retention that is shorter than its own.
	age.Key: func(_, next []byte) error { return age.CheckStored(next) },
	trail.PeriodKey: func(_, next []byte) error {
		_, err := trail.ParsePeriod(next)
		return err
	},
	maintain.RetentionKey: func(_, next []byte) error {
		_, err := maintain.ParseRetention(next)
		return err
	},
}

// checkSuccessor takes nil for a key that is absent. Any sound bytes may replace damaged ones.
func checkSuccessor(key string, old, next []byte) error {
	rule := successors[key]
	if rule == nil {
		return nil
	}
	if old != nil && rule(nil, old) != nil {
		old = nil
	}
	return rule(old, next)
}

func (c *Copier) accepts(key string) bool {
	accepted := c.accepted.Load()
	return accepted != nil && slices.Contains(*accepted, key)
}

// vitalKeys are never given up for nothing. No server starts without the first, and without the second an older build would.
var vitalKeys = []string{datakey.Key, level.Key}

// forgives reports whether the copy takes a key that has failed [checkSuccessor].
func (c *Copier) forgives(key string, fault error) bool {
	if errors.Is(fault, stamp.ErrUnstamped) {
		return c.accepts(key) || !c.marker.Load().Stamped
	}
	return errors.Is(fault, stamp.ErrUnrelated) && c.accepts(key)
}
