// Package prune finds which objects of a run of packs are still needed.
//
// A run is some consecutive packs of a repository's list. Every prefix of that list
// is closed: it holds whatever its objects name. So no object before the run names
// one that is only in the run, a walk can stop there, and its cost depends on the
// size of the run and not of the repository.
//
// Start with Marker, which produces a Selection. That has one bit for each object,
// at its row in the oldest pack of the run that holds it.
package prune

import (
	"context"
	"fmt"
	"iter"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Marker marks the objects of a run that are needed and that the packs before
// it cannot supply. Between calls, those packs and the marked objects are
// closed. After an error the Marker is useless.
type Marker struct {
	before, source *pack.Set
	marked         Selection
	// unvisited is the marked objects whose links have yet to be followed.
	unvisited []place
	// keepsBases makes a delta need its base.
	keepsBases bool
}

type place struct{ file, row uint32 }

// NewMarker returns a Marker for run, which follows the packs before. Source
// resolves the deltas of every pack that the Marker is shown.
func NewMarker(before *pack.Set, run []*pack.File, source *pack.Set) *Marker {
	m := &Marker{before: before, source: source, marked: Selection{files: run}}
	for range run {
		m.marked.rows = append(m.marked.rows, roaring.New())
	}
	return m
}

// Marked returns the objects marked so far.
func (m *Marker) Marked() Selection {
	return m.marked.mapRows(func(_ int, rows *roaring.Bitmap) *roaring.Bitmap { return rows.Clone() })
}

// Reach marks the roots and all that they lead to. It does not look into later
// packs, so a root that is only there marks nothing.
func (m *Marker) Reach(ctx context.Context, roots iter.Seq2[git.ID, error]) error {
	for id, err := range roots {
		if err == nil {
			err = m.need(id)
		}
		if err == nil {
			err = m.drain(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// WithBases returns s, which is closed together with the packs before, and also the stored bases of
// its deltas and all that those need. Such a Selection can be copied without rebuilding anything.
func WithBases(ctx context.Context, s Selection, before, source *pack.Set) (Selection, error) {
	m := NewMarker(before, s.files, source)
	m.keepsBases = true
	err := m.Reach(ctx, func(yield func(git.ID, error) bool) {
		for o, err := range s.All() {
			if !yield(o.ID, err) {
				return
			}
		}
	})
	return m.marked, err
}

// Support marks all that the packs after the run need from it: whatever any of
// their objects names, reachable or not, and the bases of their deltas. It must
// be given all of those packs.
func (m *Marker) Support(ctx context.Context, later []*pack.File) error {
	for _, f := range later {
		for o, err := range f.All() {
			if err == nil {
				err = m.support(o)
			}
			if err == nil {
				err = m.drain(ctx)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *Marker) support(o pack.Object) error {
	if o.Depth == 0 {
		return m.follow(o, git.ID{})
	}
	e, err := o.Entry()
	if err != nil {
		return err
	}
	if e.Kind == pack.KindRefDelta {
		if err := m.need(e.BaseID); err != nil {
			return err
		}
	}
	// An earlier form of the base is now marked, or before the run, or in a
	// later pack. In each case its own links are, or will be, followed.
	return m.follow(o, e.BaseID)
}

// need marks id, unless the run lacks it or the packs before have it.
func (m *Marker) need(id git.ID) error {
	at, inRun, err := m.marked.locate(id)
	if !inRun || m.marked.contains(at) {
		return err
	}
	if _, supplied, err := m.before.Find(id); supplied || err != nil {
		return err
	}
	m.marked.rows[at.file].Add(at.row)
	m.unvisited = append(m.unvisited, at)
	return nil
}

func (m *Marker) drain(ctx context.Context) error {
	for len(m.unvisited) > 0 && cost.Check(ctx) == nil {
		at := m.unvisited[len(m.unvisited)-1]
		m.unvisited = m.unvisited[:len(m.unvisited)-1]
		o, err := m.marked.files[at.file].At(int(at.row))
		if err != nil {
			return err
		}
		baseTree, err := m.coveredBase(o)
		if err != nil {
			return err
		}
		if err := m.follow(o, baseTree); err != nil {
			return err
		}
	}
	return cost.Check(ctx)
}

// coveredBase returns the delta base of a tree of the run, if the base's links are
// followed anyway, and otherwise zero. Two trees cannot each rely on the other: o is
// the oldest form, so its base's oldest form lies before it.
func (m *Marker) coveredBase(o pack.Object) (git.ID, error) {
	if o.Depth == 0 || (o.Type != git.TypeTree && !m.keepsBases) {
		return git.ID{}, nil
	}
	e, err := o.Entry()
	if err != nil {
		return git.ID{}, err
	}
	if m.keepsBases {
		return e.BaseID, m.need(e.BaseID)
	}
	at, inRun, err := m.marked.locate(e.BaseID)
	if err != nil || (inRun && !m.marked.contains(at)) {
		return git.ID{}, err
	}
	return e.BaseID, nil
}

// follow calls need for all that o names. If o is a tree, it skips the entries that
// it shares with baseTree, which may be zero.
func (m *Marker) follow(o pack.Object, baseTree git.ID) error {
	if o.Type == git.TypeBlob {
		return nil
	}
	body, err := m.source.Body(o)
	if err != nil {
		return err
	}
	var shared []byte
	if o.Type == git.TypeTree && !baseTree.IsZero() {
		if _, shared, err = m.source.Read(baseTree); err != nil {
			return err
		}
	}
	if err := Links(o.Type, shared, body, func(id git.ID) error { return m.need(id) }); err != nil {
		return fmt.Errorf("%v %v: %w", o.Type, o.ID, err)
	}
	return nil
}

// Links calls fn for each object that a body names, submodules aside. For a
// tree, it leaves out the entries that are also in the tree shared.
//
// A commit's tree comes before its parents, so that a walk with a stack reads
// old trees first, which is the order in which their deltas resolve.
func Links(t git.Type, shared, body []byte, fn func(git.ID) error) error {
	switch t {
	case git.TypeTree:
		return git.ChangedEntries(shared, body, func(e git.TreeEntry) error {
			if e.Mode.Type() == git.TypeCommit {
				return nil
			}
			return fn(e.ID)
		})
	case git.TypeTag:
		tag, err := git.ParseTag(body)
		if err != nil {
			return err
		}
		return fn(tag.Object)
	case git.TypeCommit:
		commit, err := git.ParseCommit(body)
		if err == nil {
			err = fn(commit.Tree)
		}
		for i := 0; err == nil && i < len(commit.Parents); i++ {
			err = fn(commit.Parents[i])
		}
		return err
	}
	return nil
}
