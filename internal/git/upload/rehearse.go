package upload

import (
	"context"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// A plan learns what to read next from what it has just read, so it would borrow one object at a time. A keeper therefore
// goes through the same fetch, sends nothing, and lends all that it has read. That decides nothing of the answer.

// maxRehearsedIDs bounds what such a fetch names.
const maxRehearsedIDs = 128

// ErrBehind means that a keeper does not yet have what a fetch wants.
var ErrBehind = errors.New("the keeper is behind")

// A rehearsal is the task of a [pack.Keeper]: as much of a [Request] as decides what is read.
type rehearsal struct {
	Wants    []git.ID `cbor:"1,keyasint"`
	Haves    []git.ID `cbor:"2,keyasint,omitempty"`
	Shallows []git.ID `cbor:"3,keyasint,omitempty"`
	Depth    int      `cbor:"4,keyasint,omitempty"`
	Filter   string   `cbor:"5,keyasint,omitempty"`
	Thin     bool     `cbor:"6,keyasint,omitempty"`
	Done     bool     `cbor:"7,keyasint,omitempty"`
}

// isSmall is false of a fetch that is sure to read more than can be lent.
func (r *rehearsal) isSmall() bool {
	return r.Depth <= 1 && len(r.Haves) > 0 && len(r.Wants) > 0 && len(r.Wants)+len(r.Haves)+len(r.Shallows) <= maxRehearsedIDs
}

// expectReads tells the objects what the fetch will read.
func (f *fetch) expectReads() {
	r := rehearsal{f.wants, f.haves, f.shallows, f.deepen.Depth, f.filterSpec, f.thin, f.done}
	if !f.objects.Borrows() || !r.isSmall() || f.deepen.Relative || f.hasSince || len(f.excludedRefs) > 0 {
		return
	}
	task, err := cbor.Marshal(r)
	if err != nil {
		return
	}
	objects := f.objects
	// A keeper that lacks the latest push can still lend what that has replaced. After an amend, the first have is no parent.
	objects.Expect(func() []git.ID { return slices.Concat(objects.Replaced(r.Wants[0]), r.Haves[:1]) }, task)
}

// Rehearse reads from objects about what the fetch of a [pack.Keeper]'s task will. It fails with [ErrBehind] if they lack a want.
func Rehearse(ctx context.Context, objects *pack.Set, task []byte) (err error) {
	var r rehearsal
	if err := cbor.Unmarshal(task, &r); err != nil || !r.isSmall() {
		return err
	}
	request := &Request{version: 2, wants: r.Wants, haves: r.Haves, shallows: r.Shallows, deepen: history.Deepen{Depth: r.Depth}}
	if r.Filter != "" {
		if request.filter, err = packer.ParseFilter(r.Filter); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// A long walk takes the graphs of the packs, which are not lent.
	f := &fetch{Request: request, ctx: ctx, objects: objects, graph: history.NewGraph(ctx, objects, stop)}
	if err := f.findCommons(); err != nil {
		return err
	}
	err = f.resolveWants()
	if _, isRefusal := errors.AsType[refusal](err); isRefusal {
		return ErrBehind
	} else if err != nil {
		return err
	}
	if err := f.findBoundary(); err != nil {
		return err
	}
	if len(f.span.Haves) == 0 {
		return nil // It is a clone.
	}
	if !r.Done {
		if ready, err := f.ready(); err != nil || !ready {
			return err
		}
	}
	return packer.Rehearse(ctx, packer.Spec{Objects: objects, Graph: f.graph, Span: f.span, Filter: f.filter, Thin: r.Thin})
}
