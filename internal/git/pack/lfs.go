package pack

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// An LFS pointer is odd if its id is not [git.LFSPointerID]: it has an extension, say, or CRLF. Only reading finds one.

// An oddPointers is what the first rows of a pack have. It is never changed.
type oddPointers struct {
	rows int
	// oids has the first 64 bits of each that they point to. Whoever could forge those could as well write the pointer.
	oids []uint64
}

func shortOID(oid string) uint64 {
	short, _ := strconv.ParseUint(oid[:16], 16, 64)
	return short
}

// WithoutOddPointer returns those of some valid oids to which no odd pointer in its Files points. It may read every small blob.
// But each pack remembers how far that has come, so a search that is given up and repeated gets further.
func (s *Set) WithoutOddPointer(oids []string) ([]string, error) {
	opened, err := s.Opened()
	if err != nil {
		return nil, err
	}
	sought := map[uint64]bool{}
	for _, oid := range oids {
		sought[shortOID(oid)] = true
	}
	for f := range opened.Backward {
		if err = opened.strikePointedTo(f, sought); err != nil || len(sought) == 0 {
			break
		}
	}
	rest := slices.DeleteFunc(slices.Clone(oids), func(oid string) bool { return !sought[shortOID(oid)] })
	if !opened.movesOn(err) {
		return rest, err
	}
	later, err := opened.Later()
	if err != nil {
		return nil, err
	}
	return later.WithoutOddPointer(rest)
}

func (s *Set) strikePointedTo(f *File, sought map[uint64]bool) error {
	for struck := 0; len(sought) > 0; {
		known := f.odd.Load()
		sofar := *cmp.Or(known, &oddPointers{})
		for _, oid := range sofar.oids[struck:] {
			delete(sought, oid)
		}
		if struck = len(sofar.oids); sofar.rows == f.count {
			break
		}
		next := oddPointers{min(sofar.rows+stepRows, f.count), slices.Clip(sofar.oids)}
		for o, err := range f.Rows(s.context(), sofar.rows, next.rows) {
			var body []byte
			if err == nil && o.Type == git.TypeBlob && o.Size <= git.LFSPointerBytes {
				body, err = s.Body(o)
			}
			if err := cmp.Or(err, cost.Check(s.context())); err != nil {
				return err
			}
			if oid, size, ok := git.ParseLFSPointer(body); ok && o.ID != git.LFSPointerID(o.ID.Hash(), oid, size) {
				next.oids = append(next.oids, shortOID(oid))
			}
		}
		f.odd.CompareAndSwap(known, &next) // A rival's is the same.
	}
	return nil
}

// EachLFSPointer calls fn for each blob of one of its Files that is an LFS pointer, until that fails.
func (s *Set) EachLFSPointer(ctx context.Context, f *File, fn func(blob git.ID, oid string) error) error {
	for o, err := range f.All() {
		var body []byte
		if err == nil && o.Type == git.TypeBlob && o.Size <= git.LFSPointerBytes {
			body, err = s.Body(o)
		}
		if oid, _, ok := git.ParseLFSPointer(body); ok && err == nil {
			err = fn(o.ID, oid)
		}
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return err
		}
	}
	return nil
}
