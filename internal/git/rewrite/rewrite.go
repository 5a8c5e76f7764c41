// Package rewrite writes stored objects into a new pack: all those of some packs for a merge,
// or the live ones for a collection. Start at Job.Write. Each step has its own file:
//
//	walk    follow the commits, to learn each object's path, age and neighbouring versions
//	search  keep the stored deltas that suit, and look for deltas for the other objects
//	write   commits, tags, trees and blobs; of each, the newest tree's first, then newest first
//
// Nothing here is trusted with the only copy of an object: see Job.Verify.
package rewrite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

// A Job describes one pack that is to be written.
type Job struct {
	// Forms yields Count forms, in the order of the list, each time that it is called. Only an
	// object's first is used.
	Forms iter.Seq2[pack.Object, error]
	Count int
	// Source reads those forms. It should have a cache.
	Source *pack.Set
	// Before is the packs that will precede the new one. Any of their objects may become a base.
	Before *pack.Set
	// Coming, unless nil, reports whether an object is in a pack that is being written at the same time, and will
	// precede this one. It is for a Verbatim job. Before must have those packs by the time that it is verified.
	Coming func(git.ID) (bool, error)
	// Searched has the packs that a Job wrote, whose objects have been compared with each other.
	Searched map[*pack.File]bool
	// Tip is the default branch's value, if it has one.
	Tip git.ID
	// Reverse stores the newest version of each of the default branch's paths whole, and older
	// versions as deltas on newer ones. That costs a whole copy of each path that has changed.
	// Otherwise newer versions rest on older ones, as they do in pushes.
	Reverse bool
	// Budget is shared by the jobs of one repack.
	Budget *Budget
	// Verbatim copies the entries as they are, in their order, at a cost in proportion to their stored bytes.
	// It rebuilds only a delta whose base is gone (orphans.go). If the forms are all those of some packs, Before may be nil.
	Verbatim bool
	// LosesBases says that a Verbatim job may have many deltas to rebuild, so its output too is bounded by the Budget.
	LosesBases bool
	// OnHeir, unless nil, is told when a Verbatim job gives an object the bytes of a base that it has lost.
	OnHeir func(lost pack.Object, heir git.ID)
	// Heirs has such pairs from earlier jobs. One that was lost becomes a delta on its heir, if Before has that, so its bytes are stored once.
	Heirs map[git.ID]git.ID
	// MaxBytes, unless zero, makes a larger output too costly, whatever the Budget.
	MaxBytes int64
}

// A class says who needs an object. No delta rests on a base that fewer need, since those
// who are sent one without the other would make the server compress it again.
type class uint8

const (
	inNewestTree class = iota
	onDefaultBranch
	elsewhere
)

// A number is an index in plan.nodes plus one, so that zero is none.
type number uint32

// A node is one object of the new pack. It holds no pointers.
type node struct {
	file, row uint32
	typ       git.Type

	// Set by walk. Born counts up from the oldest object, and is zero if no commit brought this one.
	class class
	born  uint32
	// suffix is alike for names that end alike. Path is equal for versions of one path.
	suffix, path uint32
	// previous is the version that this one replaced, and next one that replaced this one.
	previous git.ID
	next     number

	// Set by search. A delta has a base in the pack, or else is thin and has thinDepth.
	base      number
	thinDepth uint8
	// height is at least the length of the longest chain that rests on this object.
	height uint8
	// kept says that the stored delta is copied.
	kept bool
	// onLargeBlob says that the stored chain ends at a large blob of an earlier pack.
	onLargeBlob bool
	// A new entry's zlib stream is in the spool, and inflates to size bytes.
	start        int64
	length, size uint32
}

// A plan is the state of one run of a Job.
type plan struct {
	Job
	ctx   context.Context
	space *scratch.Space
	files []*pack.File
	ids   *scratch.IDs
	nodes []node
	// order has every number, sorted for the step under way.
	order []number
	spool *scratch.Spool
	// entries writes to the spool.
	entries io.Writer
	// output is nil until the pack is begun, and if it has no bound.
	output *boundedWriter
	// read counts the bytes of the bodies that have been made, or found in the cache.
	read int64
}

// Write writes the pack. It gives the same bytes each time, unless the search runs out of budget.
func (j Job) Write(ctx context.Context, out io.Writer, space *scratch.Space) error {
	p := &plan{Job: j, ctx: ctx, space: space, spool: space.Spool()}
	p.Source = j.Source.Metered(j.Budget).Counting(&p.read)
	p.entries = &boundedWriter{p.spool, j.Budget.outputBytes}
	if j.MaxBytes > 0 {
		out = &boundedWriter{out, j.MaxBytes}
	}
	if j.Verbatim && j.LosesBases {
		return p.within(out, p.copyAll)
	} else if j.Verbatim {
		return p.copyAll(out)
	}
	for _, step := range []func() error{p.load, p.walk, p.keepDeltas, p.search} {
		if err := step(); err != nil && !errors.Is(err, errSpent) {
			return err
		}
	}
	j.Budget.searched = true
	return p.within(out, p.write)
}

// within charges what is written to the budget.
func (p *plan) within(out io.Writer, write func(io.Writer) error) error {
	p.output = &boundedWriter{out, p.Budget.outputBytes}
	err := write(p.output)
	p.Budget.outputBytes = p.output.room
	return err
}

// Verify checks that outputs, which are to follow j.Before, hold every object of the job, and
// that each entry yields its object. It shares nothing with Write but the job's description.
//
// If rebuilding them all is too costly, it does what Compare does. The new entries cost no more
// to check than to find, so they get the budget afresh, and no search is wasted.
func (j Job) Verify(ctx context.Context, outputs ...*pack.File) error {
	err := j.verify(ctx, outputs, j.Verbatim)
	if errors.Is(err, ErrCostly) {
		j.Budget.spent, j.Budget.searched = 0, true
		return j.Compare(ctx, outputs...)
	}
	return err
}

// Compare is Verify that rebuilds only the entries that Write has made. It compares the others with their originals.
func (j Job) Compare(ctx context.Context, outputs ...*pack.File) error {
	return j.verify(ctx, outputs, true)
}

func (j Job) verify(ctx context.Context, outputs []*pack.File, compares bool) error {
	j.Source = j.Source.Metered(j.Budget)
	if j.Verbatim && len(outputs) == 1 {
		return j.verifyRows(ctx, outputs[0])
	}
	written := pack.NewSet(nil, outputs...)
	for old, err := range j.Forms {
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return err
		}
		o, ok, err := written.Find(old.ID)
		if err != nil {
			return err
		}
		if !ok || o.Level != old.Level {
			return fmt.Errorf("%w: it lacks %v, or its level", pack.ErrUnsound, old.ID)
		}
	}
	before := cmp.Or(j.Before, pack.NewSet(nil))
	for _, f := range outputs {
		var err error
		if compares {
			err = j.verifyCopy(ctx, before, f)
		} else {
			err = j.Source.Verify(ctx, before, f, nil)
		}
		if err != nil {
			return err
		}
		before = before.With(f)
	}
	return nil
}

// All returns Forms and Count for all that some packs hold.
func All(files []*pack.File) (forms iter.Seq2[pack.Object, error], count int) {
	for _, f := range files {
		count += f.Len()
	}
	return func(yield func(pack.Object, error) bool) {
		for _, f := range files {
			for o, err := range f.All() {
				if !yield(o, err) {
					return
				}
			}
		}
	}, count
}

func (p *plan) load() (err error) {
	if p.ids, err = scratch.NewIDs(p.space, p.Count); err != nil {
		return err
	}
	if p.nodes, err = scratch.Make[node](p.space, p.Count); err != nil {
		return err
	}
	if p.order, err = scratch.Make[number](p.space, p.Count); err != nil {
		return err
	}
	for o, err := range p.Forms {
		if err := cmp.Or(err, cost.Check(p.ctx)); err != nil {
			return err
		}
		if len(p.files) == 0 || p.files[len(p.files)-1] != o.File {
			p.files = append(p.files, o.File)
		}
		if i, added := p.ids.Add(o.ID); added {
			p.nodes[i] = node{file: uint32(len(p.files) - 1), row: o.Row, typ: o.Type, class: elsewhere}
			if o.Type == git.TypeCommit {
				p.nodes[i].born = o.Level
			}
			p.order[i] = number(i + 1)
		}
	}
	p.nodes, p.order = p.nodes[:p.ids.Len()], p.order[:p.ids.Len()]
	return nil
}

func (p *plan) node(n number) *node { return &p.nodes[n-1] }
func (p *plan) id(n number) git.ID  { return p.ids.At(int(n - 1)) }

// find returns zero unless id is in the new pack.
func (p *plan) find(id git.ID) number {
	i, _ := p.ids.Find(id)
	return number(i + 1)
}

// form checks the id, since the scratch space may be on a disk that is not trusted.
func (p *plan) form(n number) (pack.Object, error) {
	if at := p.node(n); int(at.file) < len(p.files) {
		if o, err := p.files[at.file].At(int(at.row)); err != nil || o.ID == p.id(n) {
			return o, cmp.Or(err, cost.Check(p.ctx))
		}
	}
	return pack.Object{}, scratch.ErrDamaged
}

// sort orders the objects by a key, and otherwise as they were stored.
func (p *plan) sort(key func(*node) [2]uint64) {
	slices.SortFunc(p.order, func(a, b number) int {
		x, y := key(p.node(a)), key(p.node(b))
		return cmp.Or(cmp.Compare(x[0], y[0]), cmp.Compare(x[1], y[1]), cmp.Compare(a, b))
	})
}
