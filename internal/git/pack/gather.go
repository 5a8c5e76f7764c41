package pack

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/git"
)

// MaxGathered bounds the objects of one [Set.Gather].
const MaxGathered = 32

// withoutWaiting makes a read fail at once unless its blocks are here.
var withoutWaiting = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// Gather brings here, side by side, the blocks that reading some small objects would wait for one after another.
// It ignores the ids after the first MaxGathered. It fails only if their reader would, and might have to wait again to learn that.
func (s *Set) Gather(ids []git.ID) error {
	if s == nil || s.ctx == nil || len(ids) < 2 {
		return nil
	}
	var waits errgroup.Group
	here := reader{Set: s.For(withoutWaiting, nil).WithShortcut(nil)}
	for _, id := range ids[:min(len(ids), MaxGathered)] {
		if here.touch(id) == nil {
			continue
		}
		waits.Go(guard.Func(func() error {
			anywhere := s.newReader()
			if err := anywhere.touch(id); !errors.Is(err, ErrGone) && !errors.Is(err, ErrCorrupt) {
				return err
			}
			return nil
		}))
	}
	return waits.Wait()
}

// touch reads the small entries of an object's chain of deltas, as far as a body that is cached or in the shortcut.
func (r *reader) touch(id git.ID) error {
	o, ok, err := r.First(id)
	if ok {
		o = r.preferredForm(o)
	}
	for depth := 0; ok && depth <= MaxDepth && o.Length < BlockBytes; depth++ {
		if _, cached := r.cache.get(o.ID); cached {
			break
		}
		if o.Depth > 0 && r.cutsShort && r.shortcut.entries(o.ID) != nil {
			break
		}
		if r.noteWait(o) != nil {
			return r.touch(id)
		}
		var e Entry
		if e, err = o.entry(r.context()); err != nil || !e.IsDelta() {
			break
		}
		o, ok, err = r.base(o, e)
	}
	return err
}
