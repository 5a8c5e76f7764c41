// Package ingest turns the pack that a client pushes into a stored pack, or
// says what is wrong with it.
//
// It upholds the invariant that the stored objects are closed: whatever one of
// them names is stored too, and so is its delta base. Because that holds for what
// is already there, a push is checked by looking at each of its own objects, with
// no walk of history.
//
// Start at Receive. Each step has its own file:
//
//	scan     spool the pack, verify its trailer, find its entries
//	resolve  expand each tree of deltas once, trees in parallel
//	examine  hash and check each object, and note what it names
//	connect  find all that is named; rescue what is only in condemned packs
//	measure  number the commits, and bound the paths under the trees
//	write    copy the client's compressed bytes into a stored pack
//	trees    read what measure could not judge, from the stored pack
//
// A thin pack stays thin, and objects that are already live are left out.
// Whatever grows with the push is in scratch space, so a small push touches no
// disk and a large one little heap.
//
// # Sizes
//
// The limit on a push bounds a pack both as it is sent and as it is stored. The two differ because a delta is stored whole if it or its base
// is over 32 MiB, if its base is over 32 times its size, if it is empty, or if it is the 51st of a chain. Whatever that limit is, what is
// stored whole may take only 64 MiB, plus 32 times the pack, plus its stored bases. So one edit of a large file always passes. A pack's
// objects may add up to 1,000 times the pack, plus the lesser of 4 GiB and 1,000 times the limit. An object's compressed bytes may be padded
// to twice its size, plus 4 KiB, and tags may be nested 64 deep.
package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

// Options describe the repository that receives a push.
type Options struct {
	Hash git.Hash
	// Live holds the objects that the push may depend on. Condemned holds those that
	// collection is about to remove: any that the push needs are copied into its
	// own pack. Either may be nil.
	Live, Copyable *pack.Set
	// Tips are the new values of the refs. Zero ids are ignored.
	Tips []git.ID
	// TempDir returns where a large push is spooled, as for [scratch.NewSpaceFor].
	TempDir func() string
	Limits  Limits
	// Admitted waives checks that protect clients, for the objects of this push alone.
	// It has no effect on Limits.
	Admitted git.Admission
	// Progress, if set, is called about once a second with a line for the
	// client, ending in a carriage return. Calls do not overlap, and are made
	// only after the whole pack has been read.
	Progress func(string)
	// Repair, if set, is given a failure to check a pack that has been read. If it
	// can offer better Sets, as after a repair, the pack is checked against those.
	Repair func(error) (live, condemned *pack.Set, ok bool)
}

// An Error is a fault in what the client sent. Its text is for a person.
type Error struct{ err error }

func (e *Error) Error() string { return e.err.Error() }
func (e *Error) Unwrap() error { return e.err }

func refuse(format string, args ...any) error { return &Error{fmt.Errorf(format, args...)} }

// InParts ends a refusal of a pack whose objects may pass if fewer are sent at a time.
const InParts = "push it in parts"

// withoutDeltas advises a push of whole objects. Git ignores --no-thin over HTTP, copies
// the deltas that it has stored despite pack.window=0, and despite pack.depth=0 if it has bitmaps.
const withoutDeltas = "send no deltas, with: git -c pack.depth=0 -c pack.useBitmaps=false push"

// refuseObject names an object that git.Check or the like has turned down.
func refuseObject(t git.Type, id git.ID, err error) error {
	if fault, ok := errors.AsType[*git.Fault](err); ok {
		return refuse("%v %v fails the check %v: %w. An administrator can admit it with git push -o admit=%[2]v or "+
			"kedge import --admit %[2]v; or give %[3]v in place of the id, to admit all that fail this check", t, id, fault.Rule, fault)
	}
	if _, ok := errors.AsType[git.LimitError](err); ok {
		return refuse("%v %v is over a limit of the server, and cannot be admitted: %w", t, id, err)
	}
	return refuse("%v %v is malformed, and cannot be admitted: %w", t, id, err)
}

// A Result is an accepted push. It refers to neither Set that it was checked
// against.
type Result struct {
	// File is the stored pack, or nil if the push brought nothing new. If it is
	// longer than scratch.HeapBytes it is valid only until Close, or until
	// Check reports a change.
	File *pack.File
	// HasLFSPointers says that one of the new blobs is a pointer of Git LFS.
	HasLFSPointers bool
	// TracksLFS says that one of the new trees has rules that can give paths to Git LFS.
	TracksLFS bool
	// HasSubmodules says that one of them brings a .gitmodules with a relative URL.
	HasSubmodules bool

	options Options
	needs   *needs
	stored  *scratch.Spool
	output  *scratch.Space
	// The client's pack is kept so that Check can start over.
	input      *input
	inputSpace *scratch.Space
	// compact is set once large blobs have found no disk.
	compact bool
}

// Receive reads a pack from r, to its end, and checks it and the tips. With a
// nil or empty r it checks only the tips. The caller must close the Result.
func Receive(ctx context.Context, r io.Reader, o Options) (*Result, error) {
	o.Limits = o.Limits.withDefaults()
	result := &Result{options: o, inputSpace: scratch.NewSpaceFor(ctx, o.TempDir, o.Limits.PackBytes).Borrowing()}
	result.options.Live, result.options.Copyable, result.options.Progress, result.options.Repair = nil, nil, nil, nil
	var err error
	if result.input, err = spool(ctx, o.Hash, r, result.inputSpace, o.Limits); err == nil {
		for again := true; again; {
			if _, err = result.build(ctx, o); err == nil || o.Repair == nil {
				break
			}
			o.Live, o.Copyable, again = o.Repair(err)
		}
	}
	if err != nil {
		result.Close()
		return nil, err
	}
	return result, nil
}

// Bytes returns the stored pack, or nil if there is none. See File.
func (r *Result) Bytes() []byte {
	if r.File == nil {
		return nil
	}
	return r.File.Bytes()
}

// Stored returns the same as Bytes, to be read with checksums. A large pack waits on
// a disk that is not trusted, and what is uploaded from it becomes the only copy.
func (r *Result) Stored() *scratch.Spool { return r.stored }

// Check verifies the push again, against a later state of the repository. If
// all that it depends on is still live this costs a lookup for each such
// object. Otherwise the stored pack is made again, and may change.
func (r *Result) Check(ctx context.Context, live, condemned *pack.Set) (changed bool, err error) {
	if met, err := r.needs.metBy(live); met || err != nil {
		return false, err
	}
	o := r.options
	o.Live, o.Copyable = live, condemned
	return r.build(ctx, o)
}

// Close frees the temporary files of a large push.
func (r *Result) Close() {
	r.inputSpace.Close()
	if r.output != nil {
		r.output.Close()
	}
}

// build makes the stored pack. If it fails, r is as it was. A stored object that it has
// used may be collected meanwhile. It then begins again, to take that from the push or to refuse it.
func (r *Result) build(ctx context.Context, o Options) (changed bool, err error) {
	changed, err = r.buildOnce(ctx, o)
	if !errors.Is(err, pack.ErrMissing) && !errors.Is(err, pack.ErrGone) {
		return changed, err
	}
	var errLater error
	if o.Live, errLater = o.Live.Later(); errLater == nil && o.Copyable != nil {
		o.Copyable, errLater = o.Copyable.Later()
	}
	if errLater != nil {
		return false, err
	}
	return r.build(ctx, o)
}

func (r *Result) buildOnce(ctx context.Context, o Options) (changed bool, err error) {
	var (
		trees *treeCheck
		next  Result
		last  *job
	)
	output := scratch.NewSpaceFor(ctx, o.TempDir, o.Limits.scratchBytes()).Borrowing()
	stored, err := output.Produce(func(out io.Writer, work *scratch.Space) (err error) {
		last = newJob(ctx, r.input.Len(), o, work)
		last.compact = r.compact
		trees, next.HasLFSPointers, err = last.run(r.input, out)
		return err
	})
	if errors.Is(err, cost.ErrDiskFull) && last.mappedLarge.Load() && !r.compact {
		output.Close()
		r.compact = true
		return r.buildOnce(ctx, o)
	}
	if err == nil {
		err = scratch.Guard(func() (err error) {
			next.File, err = openStored(stored, trees)
			changed = !bytes.Equal(r.Bytes(), next.Bytes())
			return err
		})
	}
	err = cmp.Or(r.input.Check(), err)
	if err != nil {
		output.Close()
		if errors.Is(err, scratch.ErrLimit) {
			err = refuse("the pack needs over %s of working space; "+InParts, inUnits(o.Limits.scratchBytes()))
		} else if errors.Is(err, cost.ErrDiskFull) {
			err = cost.ErrDiskFull // It is no fault of the pack, whatever wrapped it.
		} else if errors.Is(err, scratch.ErrStalled) {
			err = scratch.ErrStalled
		}
		return false, err
	}
	r.needs = trees.needs
	r.HasLFSPointers = next.HasLFSPointers
	r.TracksLFS = trees.tracksLFS
	r.HasSubmodules = trees.hasSubmodules
	if !changed {
		output.Close()
		return false, nil
	}
	if r.output != nil {
		r.output.Close()
	}
	r.File, r.stored, r.output = next.File, stored, output
	return true, nil
}

// openStored returns the pack that the job has written, if any, once it has passed the last checks.
func openStored(stored *scratch.Spool, trees *treeCheck) (file *pack.File, err error) {
	if stored.Len() > scratch.HeapBytes {
		file, err = pack.OpenMapped(stored.Bytes(), stored.Pieces)
	} else if stored.Len() > 0 {
		file, err = pack.Open(stored.Bytes())
	}
	if err == nil && !trees.isEmpty() {
		// These checks read the stored pack, so they count only if it is intact.
		err = trees.check(file)
		err = cmp.Or(stored.Check(), err)
	}
	return file, err
}
