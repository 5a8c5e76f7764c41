package wal

import (
	"slices"
	"strconv"
)

// Format 4 did not name LFS objects. It wrote each between two entries, under the position of the first, and then an empty note
// of it. A catalog that may lack such objects is [Catalog.Partial] until a collection has named them.

// HasUnnamed reports whether a listed key, which is an object or a note, is of an upload that format 4 gave the ancestor.
func (a Ancestor) HasUnnamed(listed string) (LFSKey, bool) {
	key, ok := a.Repo.ParseLFSKey(listed)
	return key, ok && key.Format4 && a.MayHave(key)
}

// MayHave reports whether a key in one of the ancestor's folders is early enough to be that of one of its objects.
func (a Ancestor) MayHave(key LFSKey) bool {
	if key.Format4 {
		return !key.Damaged && key.Stamp <= a.Through && !slices.Contains(a.Unfinished, key.Stamp)
	}
	return !key.Damaged && key.Stamp < a.Through
}

func (r Repo) notePrefix() string { return r.DataPrefix() + "uploaded/" }

// NotePrefix is where the notes are. They are swept with their objects.
func (i Incarnation) NotePrefix() string {
	return i.Repo.notePrefix() + strconv.FormatUint(uint64(i.Born), 10) + "/"
}

// maxUnfinished bounds [Uploads4.Unfinished]. Beyond it the oldest upload counts as finished.
const maxUnfinished = 4096

// BeginUpload came before an LFS object was written.
type BeginUpload struct{}

func (*BeginUpload) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	s.Uploads4.Unfinished = append(slices.Clip(s.Uploads4.Unfinished[max(0, len(s.Uploads4.Unfinished)+1-maxUnfinished):]), s.Position)
	s.LFS.Partial = true
	return verdict(Accepted)
}

// FinishUpload said that it was in the bucket.
type FinishUpload struct {
	Stamp Position `cbor:"1,keyasint"`
	// NoKey says that nothing has that stamp: the object had a key already, or was given up.
	NoKey bool   `cbor:"2,keyasint,omitempty"`
	Tag   tally4 `cbor:"3,keyasint,omitzero"`
}

func (f *FinishUpload) apply(s *State, _ *Entry) (Verdict, error) {
	if !s.aliveSince(f.Stamp) {
		return verdict(NoRepository)
	}
	if i := slices.Index(s.Uploads4.Unfinished, f.Stamp); i >= 0 {
		s.Uploads4.Unfinished = slices.Concat(s.Uploads4.Unfinished[:i], s.Uploads4.Unfinished[i+1:])
		if !f.NoKey {
			s.Uploads4.Finished++
		}
	}
	return verdict(Accepted)
}

// A tally4 is a digest of uploads, which is skipped when it is read, and never written.
type tally4 struct{}

// UnmarshalCBOR implements [cbor.Unmarshaler].
func (*tally4) UnmarshalCBOR([]byte) error { return nil }

func (f *Facts) translateLFS4() {
	f.LFS.Partial = f.Life != Unborn
	for _, d := range f.Log.Recoverable {
		d.Fork.translateLFS4()
	}
}

func (f *Fork) translateLFS4() {
	if f != nil && len(f.Ancestors) > 0 {
		f.Ancestors[0].LFS.Partial = true
	}
}
