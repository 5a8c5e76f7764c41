package pack

import (
	"cmp"
	"context"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// maxWaitingBytes bounds the bases that Verify holds because more deltas wait for them.
const maxWaitingBytes = 2 * MaxDeltaBytes

// smallBodyBytes are cheaper to verify twice than to look up again.
const smallBodyBytes = 1 << 10

// Verify rebuilds each object of f from its own entry, and compares its hash with its id. The packs
// before must hold every base that f does not, and s must be able to read those. If chosen is not
// nil, only the ref deltas whose bases it picks are rebuilt.
//
// A base is held while its deltas are rebuilt, so it is made once even if no cache has room for it.
func (s *Set) Verify(ctx context.Context, before *Set, f *File, chosen func(base git.ID) (bool, error)) error {
	v := verifier{all: reader{Set: s.With(f)}, file: f, child: make([]uint32, f.count), sibling: make([]uint32, f.count)}
	roots, err := v.findRoots(ctx, chosen)
	if err != nil {
		return err
	}
	done := cost.Tally(ctx, "deltas rebuilt", 0)
	for row := range roaring.Values(roots) {
		o, err := f.At(int(row))
		if err == nil {
			err = cmp.Or(v.begin(before, o), cost.Check(ctx))
		}
		for err == nil && len(v.waiting) > 0 {
			done.Add(1)
			err = cmp.Or(v.verifyNext(), cost.Check(ctx))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VerifyEntry rebuilds one object from e, its entry, and compares its hash with its id. A delta's base is read from s.
func (s *Set) VerifyEntry(o Object, e Entry) (err error) {
	r, t := reader{Set: s}, git.Type(e.Kind)
	var body []byte
	if !e.IsDelta() {
		body, err = r.inflate(o, e)
	} else if t, body, err = s.Read(e.BaseID); err == nil {
		body, err = patch(o, e, body)
	}
	if err != nil {
		return err
	}
	return cmp.Or(o.matches(o.ID.Hash().Sum(t, body), int64(len(body))), r.charge(o))
}

type verifier struct {
	all  reader
	file *File
	// These list the deltas on each base, as row numbers plus one.
	child, sibling []uint32
	// waiting is a stack. Its bodies take waitingBytes.
	waiting      []waitingBase
	waitingBytes int
}

// A waitingBase has deltas that are yet to be verified, from next on. Its body is nil unless it is held.
type waitingBase struct {
	Object
	body []byte
	next uint32
}

// findRoots lists the deltas on each base. It returns the whole objects that are large or are bases, and the first ref delta on each base.
func (v *verifier) findRoots(ctx context.Context, chosen func(base git.ID) (bool, error)) (*roaring.Bitmap, error) {
	scanner, roots, thin := v.all.Scan(), roaring.New(), map[git.ID]uint32{}
	done := cost.Tally(ctx, "objects checked", v.file.count)
	for o, err := range cost.Each(ctx, v.file.All()) {
		done.Add(1)
		var e Entry
		if err == nil && o.Depth > 0 {
			e, err = o.Entry()
		}
		wanted := chosen == nil
		if err == nil && chosen != nil && e.Kind == KindRefDelta {
			wanted, err = chosen(e.BaseID)
		}
		switch {
		case err != nil, !wanted:
		case e.Kind == KindOffsetDelta:
			err = v.listDelta(o.Row, e.BaseRow, roots)
		case e.Kind == KindRefDelta:
			if last, ok := thin[e.BaseID]; ok {
				v.sibling[last] = o.Row + 1
			} else {
				roots.Add(o.Row)
			}
			thin[e.BaseID] = o.Row
		default:
			var verified bool
			if verified, err = v.verifyInPassing(scanner, o); !verified {
				roots.Add(o.Row)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return roots, nil
}

// listDelta adds one to those of a base in the same pack, which is a root if it is whole.
func (v *verifier) listDelta(row, baseRow uint32, roots *roaring.Bitmap) error {
	v.sibling[row] = v.child[baseRow]
	v.child[baseRow] = row + 1
	if v.sibling[row] != 0 {
		return nil
	}
	base, err := v.file.At(int(baseRow))
	if base.Depth == 0 {
		roots.Add(baseRow)
	}
	return err
}

// verifyInPassing verifies a whole object if it is small. Most are, and are no base, so they need be neither read again nor cached.
func (v *verifier) verifyInPassing(scanner *Scanner, o Object) (done bool, _ error) {
	if o.Size > smallBodyBytes {
		return false, nil
	}
	if h, _, _ := ParseHeader(o.ID.Hash(), scanner.Raw(o)); h.Size > smallBodyBytes { // A commit's row lacks its size.
		return false, nil
	}
	body, ok := scanner.Body(o)
	if !ok {
		return false, nil
	}
	return true, o.matches(o.ID.Hash().Sum(o.Type, body), int64(len(body)))
}

// begin verifies a whole object, or else has the base of a ref delta wait for it and its siblings.
func (v *verifier) begin(before *Set, o Object) error {
	if o.Depth == 0 && o.Size > chunkBytes && v.child[o.Row] == 0 {
		hash := o.ID.Hash().New()
		hash.Write(git.AppendHeader(nil, o.Type, o.Size))
		if err := v.all.Stream(hash, o); err != nil {
			return err
		}
		return o.matches(o.ID.Hash().ID(hash.Sum(nil)), o.Size)
	}
	e, err := v.entry(o)
	if err != nil {
		return err
	}
	if !e.IsDelta() {
		body, err := v.all.inflate(o, e)
		if err != nil {
			return err
		}
		return v.accept(o, body)
	}
	base, ok, err := before.First(e.BaseID)
	if !ok {
		return cmp.Or(err, fmt.Errorf("%w: %v is a delta on %v, which no earlier pack holds", ErrUnsound, o.ID, e.BaseID))
	}
	v.waiting = append(v.waiting, waitingBase{Object: base, next: o.Row + 1})
	return nil
}

func (v *verifier) entry(o Object) (Entry, error) {
	if o.IsEmptyDelta() {
		return o.Entry() // It is the stored one that is verified.
	}
	e, err := v.all.Entry(o)
	if err == nil {
		err = v.all.charge(o)
	}
	return e, err
}

// verifyNext verifies one delta on the last of the waiting bases.
func (v *verifier) verifyNext() error {
	base := &v.waiting[len(v.waiting)-1]
	o, err := v.file.At(int(base.next - 1))
	if err != nil {
		return err
	}
	if base.Type != o.Type {
		return fmt.Errorf("%w: %v %v is a delta on a %v", ErrUnsound, o.Type, o.ID, base.Type)
	}
	if base.body == nil {
		if base.body, err = v.all.Body(base.Object); err != nil {
			return err
		}
		v.waitingBytes += len(base.body)
	}
	e, err := v.entry(o)
	if err != nil {
		return err
	}
	body, err := patch(o, e, base.body)
	if err != nil {
		return err
	}
	if base.next = v.sibling[o.Row]; base.next == 0 {
		v.letGo(base)
		v.waiting = v.waiting[:len(v.waiting)-1]
	}
	return v.accept(o, body)
}

// accept compares a body with its id, and has it wait if it is a base.
func (v *verifier) accept(o Object, body []byte) error {
	if err := o.matches(o.ID.Hash().Sum(o.Type, body), int64(len(body))); err != nil {
		return err
	}
	v.all.cache.Put(o.ID, body)
	if v.child[o.Row] == 0 {
		return nil
	}
	v.waitingBytes += len(body)
	for i := 0; i < len(v.waiting) && v.waitingBytes > maxWaitingBytes; i++ {
		v.letGo(&v.waiting[i])
	}
	v.waiting = append(v.waiting, waitingBase{Object: o, body: body, next: v.child[o.Row]})
	return nil
}

func (v *verifier) letGo(base *waitingBase) {
	v.waitingBytes -= len(base.body)
	base.body = nil
}

func (o Object) matches(hash git.ID, size int64) error {
	if hash != o.ID || (o.Type != git.TypeCommit && size != o.Size) {
		return fmt.Errorf("%w: %v, of %d bytes, is stored as %v", ErrUnsound, hash, size, o.ID)
	}
	return nil
}
