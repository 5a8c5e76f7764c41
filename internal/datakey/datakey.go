// Package datakey keeps the key that seals webhooks' secrets in the log.
//
// The bucket has a line for each of the cluster's secrets, with the key sealed by that. So the key outlasts
// them, and tells a wrong one at the start. A last line has a [stamp.Stamp], which needs no secret to check.
package datakey

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/stamp"
	"kedge.dev/kedge/internal/bucket"
)

const (
	// Key is where the bucket has it.
	Key       = "keys/data"
	purpose   = "data key"
	stampMark = "#"
	keyBytes  = 32
)

var (
	// ErrWrongSecret means that the secret does not open the key.
	ErrWrongSecret = errors.New("the first secret in --secret is not one of this cluster's. Give the same as its other servers have. " +
		"To change it, see \"Rotating the secret\" in docs/security.md")
	// ErrLost means that the bucket has had a key, and has no sound one now.
	ErrLost = errors.New(Key + " is missing from the bucket, or damaged. Put it back with: kedge bucket take-back COPY BUCKET " + Key +
		". If no copy has it, start one server with --replace-lost-data-key, and make every webhook again")
)

// Random returns a key that is stored nowhere.
func Random() auth.Sealer {
	key := make([]byte, keyBytes)
	_, _ = rand.Read(key) // It cannot fail.
	return auth.Sealer{key}
}

// Config says how to open the key.
type Config struct {
	// The signing secret of Keys must open it, or else one of Previous, which may be nil.
	Keys, Previous *auth.Keys
	// Expected says that the bucket has had a key. That must be found out before the key is read, since another server may be making it.
	Expected bool
	// ReplaceLost makes a new key in place of [ErrLost].
	ReplaceLost bool
}

// Open reads the key, or makes the first, and leaves it sealed with just this server's secrets.
func Open(ctx context.Context, b bucket.Bucket, c Config) (auth.Sealer, error) {
	own := c.Keys.Derive(purpose)
	openers := auth.Sealer{own[0]}
	if c.Previous != nil {
		openers = append(openers, c.Previous.Derive(purpose)...)
	}
	for {
		data, info, err := b.Get(ctx, Key, bucket.Absent)
		isAbsent := errors.Is(err, bucket.ErrNotFound)
		if err != nil && !isAbsent {
			return nil, err
		}
		stored, damage := decode(data)
		lines := strings.Fields(string(stored.Value))
		key, found := openAny(openers, lines)
		if !stored.Stamped() {
			stored = stamp.Adopt(stored.Value)
		}
		next := stored.Edit
		switch {
		case found:
		case damage == nil:
			return nil, ErrWrongSecret
		case c.ReplaceLost, isAbsent && !c.Expected:
			key = string(Random()[0])
			next = stamp.First
		default:
			return nil, ErrLost
		}
		lacks := func(secret []byte) bool {
			_, found := openAny(auth.Sealer{secret}, lines)
			return !found
		}
		if len(lines) == len(own) && !slices.ContainsFunc(own, lacks) {
			return auth.Sealer{[]byte(key)}, nil
		}
		var sealed []byte
		for _, secret := range own {
			sealed = fmt.Appendln(sealed, auth.Sealer{secret}.Seal(key))
		}
		if _, err := b.Swap(ctx, Key, info.Version, encode(next(sealed))); !errors.Is(err, bucket.ErrConflict) {
			return auth.Sealer{[]byte(key)}, err
		}
	}
}

func openAny(s auth.Sealer, lines []string) (string, bool) {
	for _, line := range lines {
		if plain, err := s.Open(line); err == nil {
			return plain, true
		}
	}
	return "", false
}

func encode(v stamp.Version) []byte {
	text, _ := json.Marshal(v.Stamp) // It cannot fail.
	return slices.Concat(v.Value, []byte(stampMark), text, []byte("\n"))
}

// sealedBytes is the length of each line.
var sealedBytes = len(Random().Seal(string(make([]byte, keyBytes))))

// decode returns the lines even if they are damaged, since one of them may still open.
func decode(data []byte) (v stamp.Version, err error) {
	var text []byte
	v.Value, text, _ = bytes.Cut(data, []byte(stampMark))
	lines := bytes.Fields(v.Value)
	isMalformed := len(lines) == 0 || slices.ContainsFunc(lines, func(line []byte) bool { return len(line) != sealedBytes })
	if isMalformed || (text != nil && (json.Unmarshal(text, &v.Stamp) != nil || !v.Stamped())) {
		return v, stamp.ErrDamaged
	}
	return v, v.Check()
}

// CheckSuccessor fails unless the stored bytes next are sound, and have the key of old, if that is not nil.
func CheckSuccessor(old, next []byte) error {
	now, err := decode(next)
	if err != nil || old == nil {
		return err
	}
	then, err := decode(old)
	if err = cmp.Or(err, now.CheckFollows(then)); !errors.Is(err, stamp.ErrUnrelated) {
		return err
	}
	lines, oldLines := bytes.Fields(now.Value), bytes.Fields(then.Value)
	switch {
	case !now.Stamped() && sharesBytes(now.Value, then.Value):
		return errAltered
	case now.MayFollowUnstamped(then) && max(len(lines), len(oldLines)) > 1: // The secret is being rotated.
		return stamp.ErrUnstamped
	}
	return err
}

var errAltered = errors.New("it differs from the copy's only in part, so one of them is damaged; if that is the copy's, delete it there")

// sharesBytes reports whether two values have a run in common. Each write seals every line anew, so no two sound ones do.
func sharesBytes(a, b []byte) bool {
	const run = 16
	for part := range slices.Chunk(a, run) {
		if len(part) == run && bytes.Contains(b, part) {
			return true
		}
	}
	return false
}
