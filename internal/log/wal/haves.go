package wal

import (
	"slices"

	"kedge.dev/kedge/internal/git"
)

// maxKeptBases bounds [Haves.Bases], since a deleted repository is in every manifest of its name.
const maxKeptBases = 256

// Haves is the part of [Recent] that an undelete brings back, so that a shallow clone's push need not upload its whole tree.
type Haves struct {
	// DefaultTips is the last denseTips of [Recent.DefaultTips].
	DefaultTips []git.ID `cbor:"1,keyasint,omitempty"`
	// Bases is the newest. They have no position, so a listing takes them for old.
	Bases []RecentRef `cbor:"2,keyasint,omitempty"`
}

func (r Recent) haves(format Format) (kept Haves) {
	if format < Format10 {
		return kept
	}
	kept.DefaultTips = append(kept.DefaultTips, r.DefaultTips[max(0, len(r.DefaultTips)-denseTips):]...)
	for base := range r.bases.Newest() {
		if len(kept.Bases) == maxKeptBases {
			break
		}
		kept.Bases = append(kept.Bases, RecentRef{Name: base.Name, ID: base.ID})
	}
	return kept
}

func (r *Recent) restoreHaves(kept Haves) {
	r.DefaultTips = slices.Clone(kept.DefaultTips[max(0, len(kept.DefaultTips)-denseTips):])
	r.tipMoves = uint64(len(r.DefaultTips))
	for _, base := range kept.Bases {
		r.bases.note(&base)
	}
}
