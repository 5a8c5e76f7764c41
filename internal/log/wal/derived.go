package wal

import (
	"slices"

	"kedge.dev/kedge/internal/bucket"
)

// A Derived file is worked out from stored objects, to make some reads cheaper. No answer
// needs one, and none says that an object exists. So a derived file that the bucket
// lacks is not a loss, and it is no part of [State.PackLinks] or [Index.Links].
type Derived struct {
	Kind Kind        `cbor:"1,keyasint"`
	Link bucket.Link `cbor:"2,keyasint"`
	// Packs is how many of the first packs the file refers to by their rows. The state
	// drops the file as soon as that part of the list changes. It is zero for a file
	// that names objects only by their ids, which outlives any repack.
	Packs int `cbor:"3,keyasint,omitempty"`
	// From is the first of those that it describes. It only names objects of the earlier ones.
	From int `cbor:"5,keyasint,omitempty"`
	// Note is a few bytes from which the kind's own code can judge the file unread.
	Note []byte `cbor:"4,keyasint,omitempty"`
}

func (d Derived) valid() bool {
	return d.Kind != "" && d.Link.Valid() && 0 <= d.From && d.From <= d.Packs
}

// DerivedOf returns the derived files of one kind, oldest first.
func (l *PackList) DerivedOf(kind Kind) []Derived {
	return slices.DeleteFunc(slices.Clone(l.Derived), func(d Derived) bool { return d.Kind != kind })
}

// KeptDerived returns the derived files of a repository, and of the recoverable ones of its name.
func (f Facts) KeptDerived() []Derived {
	files := slices.Clip(f.Derived)
	for _, d := range f.Log.Recoverable {
		files = append(files, d.Fork.Derived...)
	}
	return files
}

// DerivedKeys returns the keys of files.
func DerivedKeys(files []Derived) (keys []string) {
	for _, d := range files {
		keys = append(keys, d.Link.Key)
	}
	return keys
}

// Derive drops some of the derived files of one kind, and may add one.
type Derive struct {
	Kind Kind `cbor:"1,keyasint"`
	// Had is the keys of all the files of the kind when the work began. Of two rivals
	// who began alike, only the first succeeds.
	Had  []string `cbor:"2,keyasint,omitempty"`
	Drop []string `cbor:"3,keyasint,omitempty"`
	Add  *Derived `cbor:"4,keyasint,omitempty"`
	// Packs names the packs that Add refers to.
	Packs []string `cbor:"5,keyasint,omitempty"`
}

func (d *Derive) valid() bool {
	return d.Add == nil || (d.Add.valid() && d.Add.Kind == d.Kind && d.Add.Packs == len(d.Packs))
}

// AppliesTo reports whether the files and packs are still those that the work began with.
func (d *Derive) AppliesTo(s *State) bool {
	start, _, found := s.findRun(d.Packs)
	samePacks := len(d.Packs) == 0 || (found && start == 0)
	return s.Life == Alive && samePacks && slices.Equal(d.Had, DerivedKeys(s.DerivedOf(d.Kind)))
}

func (d *Derive) apply(s *State, _ *Entry) (Verdict, error) {
	switch {
	case d.Add != nil && !s.isCurrent(d.Add.Link.Key):
		return verdict(Stale)
	case !d.AppliesTo(s):
		return verdict(Outdated)
	}
	s.dropDerived(func(file Derived) bool { return slices.Contains(d.Drop, file.Link.Key) })
	if d.Add != nil {
		s.Derived = append(s.Derived, *d.Add)
	}
	return verdict(Accepted)
}

func (l *PackList) dropDerived(should func(Derived) bool) {
	l.Derived = append([]Derived(nil), slices.DeleteFunc(slices.Clone(l.Derived), should)...)
}
