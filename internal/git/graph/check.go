package graph

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// Collection deletes objects on a graph's word, so what is here shares no code with the making of one.

func unsound(format string, args ...any) error {
	return fmt.Errorf("%w: its graph %s", pack.ErrUnsound, fmt.Sprintf(format, args...))
}

// ReadBack checks, without inflating anything, that a graph has the entries that it was given, and that its needs and strays follow from those.
func (r *Reader) ReadBack(want Digest) error {
	var got Digest
	err := r.checkRows(func(e *Entry) error {
		got.add(e)
		return nil
	})
	if err == nil && got != want {
		return unsound("differs from what was written")
	}
	return err
}

// Check fails with [pack.ErrUnsound] unless all that the graph says is true. Objects must read all that the pack's objects reach.
func (r *Reader) Check(objects *pack.Set) error {
	err := r.checkRows(func(e *Entry) error {
		o, err := r.file.Row(r.ctx, int(e.Row))
		if err != nil {
			return err
		}
		return CheckEntry(r.ctx, objects, pack.NewRereads(objects), o, e)
	})
	if err != nil {
		return err
	}
	for o, err := range cost.Each(r.ctx, r.file.Rows(r.ctx, 0, r.file.Len())) {
		if err == nil && o.Depth == 0 {
			err = r.checkDeltas(objects, o)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRows passes each entry to check.
func (r *Reader) checkRows(check func(*Entry) error) error {
	var recorded, changed, named roaring.Bitmap
	var e Entry
	for d, err := range cost.Each(r.ctx, r.Records()) {
		if err == nil {
			err = r.Entry(d, &e)
		}
		if err != nil {
			return err
		}
		recorded.Add(d.Row)
		named.Add(uint32(d.Target))
		for _, ref := range d.Parents {
			named.Add(uint32(ref))
		}
		for _, c := range d.Changes {
			changed.Add(uint32(c.At))
		}
		if err := check(&e); err != nil {
			return err
		}
	}
	named.Or(&changed)
	named.RemoveRange(0, uint64(r.file.Len()))
	bases := map[git.ID]bool{}
	for need, err := range r.Needs() {
		if err != nil {
			return err
		}
		if need.Named {
			named.Remove(uint32(need.Ref))
		}
		if need.Base {
			bases[need.ID] = true
		}
	}
	if !named.IsEmpty() {
		return unsound("names an object that is not among its needs")
	}
	strays, err := r.Strays()
	if err != nil {
		return err
	}
	changed.AddMany(strays)
	return eachRow(r.ctx, r.file, func(o pack.Object, base git.ID) error {
		hasRecord := o.Type == git.TypeCommit || o.Type == git.TypeTag
		switch {
		case hasRecord != recorded.Contains(o.Row), o.Type == git.TypeTree && !changed.Contains(o.Row):
			return unsound("does not account for %v", o.ID)
		case !base.IsZero() && !bases[base]:
			return unsound("lacks the base of %v", o.ID)
		}
		return nil
	})
}

func (r *Reader) checkDeltas(objects *pack.Set, whole pack.Object) error {
	deltas, err := r.Deltas(whole.Row)
	if err != nil {
		return err
	}
	for _, d := range deltas {
		if int(d.Base) >= r.file.Len() || d.Size < 0 || d.Size > 2*whole.Size+math.MaxUint16 {
			return unsound("has a malformed delta of %v", whole.ID)
		}
		old, err := r.file.Row(r.ctx, int(d.Base))
		if err != nil {
			return err
		}
		base, err := objects.Body(old)
		if err != nil {
			return err
		}
		delta, body := make([]byte, d.Size), make([]byte, whole.Size)
		_, errStream := pack.Inflate(delta, d.Stream)
		applies := errStream == nil && pack.ApplyDelta(body, base, delta) == nil
		if !applies || r.file.Hash().Sum(old.Type, body) != whole.ID {
			return unsound("has a wrong delta of %v", whole.ID)
		}
	}
	return nil
}

// CheckEntry fails with [pack.ErrUnsound] unless e is true of a commit or a tag. It counts what it reads in rereads.
func CheckEntry(ctx context.Context, objects *pack.Set, rereads *pack.Rereads, o pack.Object, e *Entry) error {
	body, err := objects.Body(o)
	if err != nil {
		return err
	}
	if o.Type == git.TypeTag {
		tag, err := git.ParseTag(body)
		if err == nil && (!e.Tag || e.Target != tag.Object) {
			return unsound("is wrong about the tag %v", o.ID)
		}
		return err
	}
	commit, err := git.ParseCommit(body)
	if err != nil {
		return err
	}
	isEmptyUnlessListed := e.Listed || len(e.Changes) == 0
	if e.Tag || e.Target != commit.Tree || e.Time != commit.Time || !slices.Equal(e.Parents, git.Distinct(commit.Parents)) || !isEmptyUnlessListed {
		return unsound("is wrong about the commit %v", o.ID)
	}
	if !e.Listed {
		return nil
	}
	right, err := comparer{ctx, objects, rereads}.checkChanges(e)
	if err == nil && !right {
		return unsound("is wrong about the changes of %v", o.ID)
	}
	return err
}

type comparer struct {
	ctx     context.Context
	objects *pack.Set
	rereads *pack.Rereads
}

func (c comparer) read(id git.ID) ([]byte, error) {
	_, body, err := c.objects.Read(id)
	c.rereads.Note(id, len(body))
	return body, cmp.Or(err, cost.Check(c.ctx))
}

// A version is a tree or blob, with what has its path in up to two other trees.
type version struct {
	id     git.ID
	isTree bool
	others [2]git.ID
}

func (c comparer) checkChanges(e *Entry) (right bool, err error) {
	var parents [2]git.ID
	for i, id := range e.Parents[:min(len(e.Parents), len(parents))] {
		body, err := c.read(id)
		if err != nil {
			return false, err
		}
		parent, err := git.ParseCommit(body)
		if err != nil {
			return false, err
		}
		parents[i] = parent.Tree
	}
	// Unmet is the changes that have yet to be found in the commit's tree, and inherited what has yet to be found in a parent's.
	previous, unmet, inherited := make(map[git.ID]git.ID, len(e.Changes)), make(map[git.ID]bool, len(e.Changes)), map[git.ID]bool{}
	for _, change := range e.Changes {
		previous[change.At] = change.Previous
		unmet[change.At] = true
	}
	if len(previous) < len(e.Changes) {
		return false, nil
	}
	err = c.walk(version{e.Target, true, parents}, func(v version) bool {
		old, isChange := previous[v.id]
		if !isChange {
			inherited[v.id] = true
		} else if old.IsZero() || slices.Contains(v.others[:], old) {
			delete(unmet, v.id)
		}
		return isChange
	})
	for id := range unmet {
		if old := previous[id]; !old.IsZero() {
			inherited[old] = true
		}
	}
	// What has moved is nearly always where a parent differs from the commit.
	searches := []version{{parents[0], true, [2]git.ID{e.Target}}, {parents[1], true, [2]git.ID{e.Target}}, {id: parents[0], isTree: true}, {id: parents[1], isTree: true}}
	for i := 0; i < len(searches) && err == nil; i++ {
		err = c.strikeOff(inherited, searches[i])
	}
	if err == nil {
		err = c.strikeOff(unmet, version{id: e.Target, isTree: true})
	}
	return len(unmet)+len(inherited) == 0, err
}

// strikeOff deletes from a set what a walk meets.
func (c comparer) strikeOff(wanted map[git.ID]bool, root version) error {
	if len(wanted) == 0 || root.id.IsZero() {
		return nil
	}
	return c.walk(root, func(v version) bool {
		delete(wanted, v.id)
		return len(wanted) > 0
	})
}

// walk visits a tree and what is under it, but for what another has at the same path. It enters a tree once, if visit says so.
func (c comparer) walk(root version, visit func(version) (enter bool)) error {
	entered := map[git.ID]bool{}
	var unread []version
	meet := func(v version) {
		if !slices.Contains(v.others[:], v.id) && visit(v) && v.isTree && !entered[v.id] {
			entered[v.id] = true
			unread = append(unread, v)
		}
	}
	for meet(root); len(unread) > 0; {
		tree := unread[len(unread)-1]
		unread = unread[:len(unread)-1]
		var second map[git.ID]git.ID
		if !tree.others[1].IsZero() {
			second = map[git.ID]git.ID{}
			if err := c.compare(tree.others[1], tree.id, func(v version) { second[v.id] = v.others[0] }); err != nil {
				return err
			}
		}
		err := c.compare(tree.others[0], tree.id, func(v version) {
			var differs bool
			if v.others[1], differs = second[v.id]; differs || second == nil {
				meet(v)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// compare visits the entries in which a tree differs from another, which may be zero.
func (c comparer) compare(other, tree git.ID, visit func(version)) (err error) {
	var before []byte
	if !other.IsZero() && !c.rereads.Spent() { // It only saves work, and one large tree can be the other of many small ones.
		before, err = c.read(other)
	}
	after, errAfter := c.read(tree)
	if err := cmp.Or(err, errAfter); err != nil {
		return err
	}
	return git.CompareTrees(tree.Hash(), before, after, func(was, is git.TreeEntry) error {
		if t := is.Mode.Type(); is.Name != nil && t != git.TypeCommit {
			v := version{id: is.ID, isTree: t == git.TypeTree}
			if was.Name != nil && was.Mode.Type() == t {
				v.others[0] = was.ID
			}
			visit(v)
		}
		return nil
	})
}
