package git

import (
	"cmp"
	"math"
)

// The limits on the paths under a tree.
const (
	// MaxTreeDepth is the lowest default of core.maxTreeDepth in any build of Git.
	// Beyond its own, a client cannot even fetch a branch that it never checks out.
	MaxTreeDepth = 512
	// MaxPathBytes is one more than the longest path that Linux can create. Only a stored path may be that long.
	MaxPathBytes = 4096
	// MaxNameBytes is the longest name that it can create. A stored name may be longer.
	MaxNameBytes = 255
)

// An Extent measures the paths under a tree: the most names in one, and the most
// bytes. It is zero for anything else. Both numbers saturate.
type Extent struct{ Depth, PathBytes uint16 }

// Under returns the extent of a tree whose only entry has extent e, and a name of
// the given length.
func (e Extent) Under(nameBytes int) Extent { return e.Plus(Extent{1, saturate(nameBytes)}) }

// Plus returns the extent of two paths that are joined.
func (e Extent) Plus(other Extent) Extent {
	bytes := int(e.PathBytes) + int(other.PathBytes)
	if e.Depth > 0 && other.Depth > 0 {
		bytes++ // The slash.
	}
	return Extent{saturate(int(e.Depth) + int(other.Depth)), saturate(bytes)}
}

func saturate(n int) uint16 { return uint16(min(n, math.MaxUint16)) }

// Max returns the least extent that covers both.
func (e Extent) Max(other Extent) Extent {
	return Extent{max(e.Depth, other.Depth), max(e.PathBytes, other.PathBytes)}
}

// Check returns a *Fault or a LimitError if e is beyond a limit that is not waived.
func (e Extent) Check(waived Rules) error {
	return cmp.Or(
		waived.EnforceBound(RuleTreeDepth, int(e.Depth), MaxTreeDepth, "its folders are nested more than %d deep"),
		waived.EnforceBound(RulePathBytes, int(e.PathBytes), MaxPathBytes, "a path in it is longer than %d bytes"))
}
