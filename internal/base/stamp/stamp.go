// Package stamp tells an edit of a small stored value from its damage, from an older version, and from one that was made anew after a loss.
//
// The value is stored with a [Stamp], which has its checksum and those of its earlier versions.
package stamp

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
)

// maxEarlier bounds [Stamp.Earlier].
const maxEarlier = 64

var (
	// ErrDamaged means that a value is not the one that was stamped.
	ErrDamaged = errors.New("it fails its checksum")
	// ErrUnrelated means that no edits have led from one value to another.
	ErrUnrelated = errors.New("it is an older one, or was made anew after a loss, or was changed by an older Kedge")
	// ErrUnstamped means the same, where an edit by an older build is the likely cause.
	ErrUnstamped = errors.New("it is an older one, or was changed by an older Kedge")
)

// A Stamp goes with one version of a value. The zero Stamp is that of a value which an older build wrote.
type Stamp struct {
	Sum string `json:"sum"`
	// Earlier has the sums of the last versions, oldest first. Edits counts them all.
	Earlier []string `json:"earlier,omitempty"`
	Edits   int      `json:"edits,omitempty"`
	// Adopted says that the first version was an older build's, and so had a past that is unknown.
	Adopted bool `json:"adopted,omitempty"`
}

// A Version is a value and its stamp.
type Version struct {
	Value []byte
	Stamp Stamp
}

func sumOf(value []byte) string {
	sum := sha256.Sum256(value)
	return hex.EncodeToString(sum[:8])
}

// First returns the first version of a value.
func First(value []byte) Version { return Version{value, Stamp{Sum: sumOf(value)}} }

// Adopt stamps a value that an older build wrote.
func Adopt(value []byte) Version { return Version{value, Stamp{Sum: sumOf(value), Adopted: true}} }

// Stamped is false if an older build wrote the version.
func (v Version) Stamped() bool { return v.Stamp.Sum != "" }

// Check fails with [ErrDamaged] if the stamp is another value's.
func (v Version) Check() error {
	if v.Stamped() && v.Stamp.Sum != sumOf(v.Value) {
		return ErrDamaged
	}
	return nil
}

// Edit returns the version that follows v. A damaged one loses its past, so that an edit does not hide the damage.
func (v Version) Edit(value []byte) Version {
	last := v.Stamp
	if last.Sum != sumOf(v.Value) {
		last = First(v.Value).Stamp
	}
	earlier := append(slices.Clip(last.Earlier), last.Sum)
	return Version{value, Stamp{Sum: sumOf(value), Earlier: earlier[max(0, len(earlier)-maxEarlier):], Edits: last.Edits + 1, Adopted: last.Adopted}}
}

// CheckFollows fails with [ErrUnrelated] unless v has old's value, or came from that by edits. After more edits than a stamp lists, only their number can tell.
func (v Version) CheckFollows(old Version) error {
	sum := sumOf(old.Value)
	isLater := v.Stamp.Edits > old.Stamp.Edits && slices.Contains(v.Stamp.Earlier, sum)
	// An older build drops the stamp, and the count then begins again.
	isRestamped := len(v.Stamp.Earlier) > 0 && v.Stamp.Earlier[0] == sum && !slices.Contains(old.Stamp.Earlier, v.Stamp.Sum)
	if sum == sumOf(v.Value) || isLater || isRestamped || v.Stamp.Edits > old.Stamp.Edits+maxEarlier {
		return nil
	}
	return ErrUnrelated
}

// MayFollowUnstamped reports whether an older build may have written between old and v, so that the stamps cannot tell.
func (v Version) MayFollowUnstamped(old Version) bool {
	return !v.Stamped() || (v.Stamp.Adopted && !v.isInPastOf(old))
}

func (v Version) isInPastOf(later Version) bool {
	i := len(later.Stamp.Earlier) - (later.Stamp.Edits - v.Stamp.Edits)
	return 0 <= i && i < len(later.Stamp.Earlier) && later.Stamp.Earlier[i] == v.Stamp.Sum
}
