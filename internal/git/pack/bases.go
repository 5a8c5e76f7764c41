package pack

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/scratch"
)

// basesAtOnce bounds the ids that wait to be looked up.
const basesAtOnce = 1 << 16

var errManyBases = errors.New("the bases are too large to copy")

// Bases is the objects outside a run of packs on which its deltas rest, directly or not.
//
// Each chain can lead through all the older packs, a block for each link. Here all are followed
// together, in one pass from the last row to the first, and then copied in one pass forwards.
type Bases struct {
	source *Set
	// rows has the first forms, for each of the source's files.
	rows  []roaring.Bitmap
	count int
}

// FindBases returns those of a run of s's packs. Only deltas of the type count, unless that is zero. It fails beyond limitBytes.
func (s *Set) FindBases(ctx context.Context, run []*File, only git.Type, limitBytes int64) (*Bases, error) {
	b := baseSearch{Set: s.For(ctx, nil), ctx: ctx, run: run, pending: map[*File]*roaring.Bitmap{}, roomBytes: limitBytes}
	for _, f := range run {
		if err := b.beginWith(f, only); err != nil {
			return nil, err
		}
	}
	files := s.Files()
	found := &Bases{source: b.Set, rows: make([]roaring.Bitmap, len(files))}
	for i, f := range slices.Backward(files) {
		if err := b.follow(f, &found.rows[i]); err != nil {
			return nil, err
		}
		found.count += int(found.rows[i].GetCardinality())
	}
	return found, nil
}

// Write writes a pack of them, for [Set.PreferringFiles].
func (b *Bases) Write(out io.Writer, space *scratch.Space) error {
	w, err := NewWriter(out, b.count, space)
	if err != nil {
		return err
	}
	for i, f := range b.source.Files() {
		for row := range roaring.Values(&b.rows[i]) {
			o, err := b.source.At(f, int(row))
			if err == nil {
				err = cmp.Or(w.Keep(o, b.source), cost.Check(b.source.ctx))
			}
			if err != nil {
				return err
			}
		}
	}
	return w.Close()
}

// A baseSearch is the state of [Set.FindBases].
type baseSearch struct {
	*Set
	ctx context.Context
	run []*File
	// ids are bases that are yet to be looked up, and pending the rows of those whose own bases are.
	ids       []git.ID
	pending   map[*File]*roaring.Bitmap
	roomBytes int64
}

func (b *baseSearch) beginWith(f *File, only git.Type) error {
	for o, err := range cost.Each(b.ctx, f.All()) {
		var e Entry
		if err == nil && o.Depth > 0 && o.Type == cmp.Or(only, o.Type) {
			e, err = b.Entry(o)
		}
		if err == nil && e.Kind == KindRefDelta {
			err = b.need(e.BaseID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *baseSearch) need(id git.ID) error {
	b.ids = append(b.ids, id)
	if len(b.ids) < basesAtOnce {
		return nil
	}
	return b.lookUp()
}

func (b *baseSearch) lookUp() error {
	SortByPack(b.Set, b.ids, func(id git.ID) git.ID { return id })
	for _, id := range b.ids {
		if err := cmp.Or(b.add(id), cost.Check(b.ctx)); err != nil {
			return err
		}
	}
	b.ids = b.ids[:0]
	return nil
}

func (b *baseSearch) add(id git.ID) error {
	o, err := b.Oldest(id)
	if err != nil {
		return err
	}
	if b.pending[o.File] == nil {
		b.pending[o.File] = roaring.New()
	}
	b.pending[o.File].Add(o.Row)
	return nil
}

// follow adds to rows all that is needed of one pack, once the later ones are done.
func (b *baseSearch) follow(f *File, rows *roaring.Bitmap) error {
	for {
		err := b.lookUp()
		pending := b.pending[f]
		if err != nil || pending == nil || pending.IsEmpty() || slices.Contains(b.run, f) {
			return err
		}
		for !pending.IsEmpty() && err == nil {
			row := pending.Maximum()
			pending.Remove(row)
			if !rows.Contains(row) {
				rows.Add(row)
				err = b.followOne(f, row)
			}
		}
		if err != nil {
			return err
		}
	}
}

func (b *baseSearch) followOne(f *File, row uint32) error {
	o, err := b.At(f, int(row))
	b.roomBytes -= o.Length + int64(rowBytes(o.File.hash))
	var e Entry
	if err == nil && o.Depth > 0 {
		e, err = b.Entry(o)
	}
	switch err = cmp.Or(err, cost.Check(b.ctx)); {
	case err != nil:
		return err
	case b.roomBytes < 0:
		return errManyBases
	case e.Kind == KindRefDelta:
		return b.need(e.BaseID)
	case e.Kind == KindOffsetDelta:
		return b.add(e.BaseID)
	}
	return nil
}
