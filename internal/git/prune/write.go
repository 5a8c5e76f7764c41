package prune

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

// maxReplacements bounds writer.replacements to about 10 MiB.
const maxReplacements = 1 << 17

// Write stores the selected objects as one pack, which is to follow the packs
// before. Source resolves their deltas. No object ends up deeper than its
// shallowest form in the run.
//
// Compressed bytes are copied, unless a delta's base is being dropped. That
// delta is recomputed against the nearest object of its chain that is kept.
func (s Selection) Write(ctx context.Context, out io.Writer, before, source *pack.Set, space *scratch.Space) error {
	packed, err := pack.NewWriter(out, s.Len(), space)
	if err != nil {
		return err
	}
	w := writer{keep: s, before: before, source: source, out: packed, replacements: make(map[git.ID]git.ID)}
	for o, err := range s.all() {
		if err == nil {
			err = ctx.Err()
		}
		if err == nil {
			err = w.write(o.ID, anyDepth)
		}
		if err != nil {
			return err
		}
	}
	return packed.Close()
}

type writer struct {
	keep           Selection
	before, source *pack.Set
	out            *pack.Writer
	// replacements maps a dropped base to the first kept object that was a delta on
	// it, directly or not. Later deltas on that base use the replacement, where they
	// would otherwise each be stored whole.
	replacements map[git.ID]git.ID
}

// write stores a selected object, unless that is done or the run has no form of
// it with a depth below the given one.
func (w *writer) write(id git.ID, below int) error {
	if _, done := w.out.Depth(id); done {
		return nil
	}
	o, ok, err := w.keep.forms.Shallowest(id)
	if !ok || o.Depth >= below {
		return err
	}
	if o.Depth == 0 {
		return w.out.Copy(o, w.source, w.before)
	}
	e, err := o.Entry()
	if err != nil {
		return err
	}
	base, ok, err := w.keptBase(e.BaseID, o.Depth)
	if err != nil {
		return err
	}
	if ok {
		return w.out.CopyDelta(o, base, e)
	}
	return w.rebase(o)
}

// keptBase returns a form of id, with a depth below the given one, that the new
// pack can use as a base. If id is selected it is written first.
func (w *writer) keptBase(id git.ID, below int) (pack.Object, bool, error) {
	at, inRun, err := w.keep.locate(id)
	if inRun && w.keep.contains(at) {
		err = w.write(id, below)
	}
	if err != nil {
		return pack.Object{}, false, err
	}
	if depth, ok := w.out.Depth(id); ok && depth < below {
		return pack.Object{ID: id, Depth: depth}, true, nil
	}
	return w.before.FindBelow(id, below)
}

// nearestKeptBase follows the chain of o's bases to the first that is kept or has a
// replacement.
func (w *writer) nearestKeptBase(o pack.Object) (base pack.Object, ok bool, err error) {
	for link := o; link.Depth > 0 && !ok && err == nil; {
		var e pack.Entry
		if e, err = link.Entry(); err != nil {
			break
		}
		if link, err = w.source.Base(link, e); err != nil {
			break
		}
		if base, ok, err = w.keptBase(link.ID, o.Depth); ok || err != nil {
			break
		}
		if replacement, known := w.replacements[link.ID]; known {
			base, ok, err = w.keptBase(replacement, o.Depth)
			continue
		}
		if len(w.replacements) == maxReplacements {
			clear(w.replacements)
		}
		w.replacements[link.ID] = o.ID
	}
	return base, ok, err
}

// rebase stores a delta whose base is dropped.
func (w *writer) rebase(o pack.Object) error {
	base, ok, err := w.nearestKeptBase(o)
	if err != nil {
		return err
	}
	body, err := w.source.Body(o)
	if err != nil {
		return err
	}
	if git.Hash(o.Type, body) != o.ID {
		return fmt.Errorf("%v resolves to another object", o.ID)
	}
	if !ok {
		return w.out.Add(o, body)
	}
	_, baseBody, err := w.source.Read(base.ID)
	if err != nil {
		return err
	}
	delta := pack.Delta(baseBody, body)
	if len(delta) > len(body)/2 || len(baseBody) > pack.MaxDeltaBytes {
		return w.out.Add(o, body)
	}
	// The old form is about to be deleted, so the new one is verified.
	rebuilt := make([]byte, len(body))
	if pack.ApplyDelta(rebuilt, baseBody, delta) != nil || !bytes.Equal(rebuilt, body) {
		return fmt.Errorf("the new delta for %v does not yield it", o.ID)
	}
	var stream bytes.Buffer
	if err := pack.Deflate(&stream, delta); err != nil {
		return err
	}
	return w.out.AddDelta(o, base, int64(len(delta)), stream.Bytes())
}
