package wal

import (
	"errors"
	"slices"
)

// A name with no index is free, unless its index has been lost. Files under the name do not show which: an attempt
// to begin a log can leave some. But some files are only ever written once there has been an index.

// ErrLostIndex means that a name has the files of a log, and no index.
var ErrLostIndex = errors.New("the bucket has lost this repository's index, so no new one may begin under its name. " +
	"An administrator must put it back with kedge bucket take-back, or give it up with kedge bucket begin-again")

// Unused reports whether the index stands for a log that does not exist. In a copy of a bucket, that is not at position 0.
func (ix *Index) Unused() bool {
	return ix.Swaps == 0 && len(ix.Tail) == 0 && ix.Position == ix.Checkpoint.Position && ix.Sum == 0
}

// BegunKey is that of an empty page, which no index links. It is written after a log's first swap, since the first record
// alone could be that of an attempt which failed. A sweep takes it with the first generation.
func (r Repo) BegunKey() string { return r.key(0, Nonce{}, KindPage) }

// NamePrefix begins each [Repo.NameKey].
const NamePrefix = "names/"

// NameKey is an empty key, which is written after a log's first swap and never deleted. So a listing can find a name whose index is lost.
// No entry is answered before then. A log that an older build began gets it from its next entry or sweep.
func (r Repo) NameKey() string { return NamePrefix + string(r) }

// ErasedPrefix begins each [Repo.ErasedKey].
const ErasedPrefix = "erased/"

// ErasedKey is an empty key, which a sweep writes before it takes a deleted repository's files. Nothing else would show that there is an index.
// A name that is used again gets one too, which warns a rescue.
func (r Repo) ErasedKey() string { return ErasedPrefix + string(r) }

// FollowsEntries reports whether the proposal was prepared against a log that had some.
func (p Proposal) FollowsEntries() bool { return p.after.Sum != 0 }

// ShowsIndex reports whether the key of a log's file shows that the log has had an index.
func (r Repo) ShowsIndex(key string) bool {
	g, _ := r.GenerationOf(key)
	return g > 0 || slices.Contains([]Kind{KindPage, KindManifest, KindMemory}, KindOf(key))
}

// PlaceOfRecord reports whether the bytes of a record have an entry that was prepared for an empty log, and one for a log that had
// entries. The second shows that there was an index. Without the first, it may have landed after a rollback of the whole bucket.
func (r Repo) PlaceOfRecord(data []byte) (begins, follows bool) {
	entries, _ := RecordRef{}.Decode(r, data) // A damaged one shows nothing.
	for _, e := range entries {
		begins, follows = begins || e.After.Sum == 0, follows || e.After.Sum != 0
	}
	return begins, follows
}
