package pack

import (
	"context"
	"errors"
	"iter"
	"runtime/debug"

	"github.com/RoaringBitmap/roaring/v2"
)

// All yields every object in pack order, and stops after an error.
func (f *File) All() iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		if err := f.loadIndex(context.Background()); err != nil {
			yield(Object{}, err)
			return
		}
		f.Rows(context.Background(), 0, f.count)(yield)
	}
}

// stepRows are read and checked at once, which is several times quicker than one by one.
const stepRows = 1 << 10

// Rows yields the objects of an open pack from row first up to end, and stops after an error.
func (f *File) Rows(ctx context.Context, first, end int) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		var step []byte
		for n := first; n < end; n++ {
			inStep := (n - first) % stepRows
			var o Object
			var err error
			if inStep == 0 && !f.hasIndexInTail() {
				step, err = f.appendRows(ctx, step[:0], n, min(stepRows, end-n))
			}
			if step != nil {
				err = f.decode(n, step[inStep*rowBytes(f.hash):], &o)
			}
			if (step == nil && err == nil) || errors.Is(err, ErrCorrupt) {
				err = f.load(ctx, n, &o) // That repairs.
			}
			if !yield(o, err) || err != nil {
				return
			}
		}
	}
}

// Some yields the objects in some rows of an open pack, and stops after an error.
func (f *File) Some(ctx context.Context, chosen *roaring.Bitmap) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for rows := chosen.Iterator(); rows.HasNext(); {
			first := rows.Next()
			end := first + 1
			for rows.HasNext() && rows.PeekNext() == end {
				end = rows.Next() + 1
			}
			for o, err := range f.Rows(ctx, int(first), int(end)) {
				if !yield(o, err) || err != nil {
					return
				}
			}
		}
	}
}

func (f *File) appendRows(ctx context.Context, to []byte, n, count int) (_ []byte, err error) {
	defer f.recoverFault(debug.SetPanicOnFault(true), &err)
	rows, err := f.viewRows(ctx, n, count)
	if err != nil {
		return nil, err
	}
	return append(to, rows...), nil
}
