package packer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/upload/history"
)

// A GraphSpec describes the making of one pack's commit graph.
type GraphSpec struct {
	Pack *pack.File
	// Objects reads the pack's objects, and all that they reach. It should have a cache.
	Objects *pack.Set
	// From is open packs that may have the same objects. What their graphs say is taken over, with no tree read.
	From []*pack.File
	// Forward has it make deltas of whole objects on their older versions. Otherwise it has only those that it takes over.
	Forward bool
}

// AttachGraph returns a pack that has no graph with one, which it has read back. Content has the pack's bytes.
func AttachGraph(ctx context.Context, space *scratch.Space, content io.ReaderAt, spec GraphSpec) (*scratch.Spool, *pack.File, error) {
	section, whole := space.Spool(), space.Spool()
	digest, err := WriteGraph(ctx, section, spec)
	if err != nil {
		return nil, nil, err
	}
	whole.Grow(int(spec.Pack.Size() + section.Len()))
	if err := spec.Pack.WriteWithGraph(cost.Writer(ctx, whole), content, section.Reader()); err != nil {
		return nil, nil, err
	}
	data, err := whole.Finish()
	if err != nil {
		return nil, nil, err
	}
	file, err := pack.Open(data)
	if err != nil {
		return nil, nil, err
	}
	written, err := graph.Open(ctx, file)
	if err == nil {
		err = written.ReadBack(digest)
	}
	if err != nil {
		return nil, nil, cmp.Or(whole.Check(), err)
	}
	return whole, file, nil
}

// A graphMaker gives each commit and tag of a pack its entry.
type graphMaker struct {
	*lister
	earlier *earlierGraphs
	entry   graph.Entry
}

// WriteGraph writes a graph for [graph.Of]. How much it lists, and which deltas it makes, depends on the build and on what was cached.
func WriteGraph(ctx context.Context, w io.Writer, spec GraphSpec) (graph.Digest, error) {
	j := &job{Spec: Spec{Objects: spec.Objects, Graph: history.NewGraph(ctx, spec.Objects, nil)}, ctx: ctx}
	m := graphMaker{lister: j.newLister(spec.Pack.Len()), earlier: newEarlierGraphs(ctx, spec.From)}
	out, forward := graph.NewWriter(ctx, w, spec.Pack), forwarder{job: j, file: spec.Pack, earlier: m.earlier, makes: spec.Forward}
	var changes []graph.Change
	done := cost.Tally(ctx, "commits added to the graph", 0)
	for o, err := range cost.Each(ctx, spec.Pack.Rows(ctx, 0, spec.Pack.Len())) {
		if err == nil && o.Type != git.TypeCommit && o.Type != git.TypeTag {
			continue
		}
		if err == nil {
			err = m.describe(o)
		}
		if err == nil {
			changes, err = out.Add(&m.entry, changes)
		}
		if err := cmp.Or(err, cost.Check(ctx)); err != nil {
			return graph.Digest{}, err
		}
		done.Add(1)
		forward.note(o.Level, changes)
	}
	if err := forward.write(out); err != nil {
		return graph.Digest{}, err
	}
	return out.Close()
}

// describe sets the entry.
func (m *graphMaker) describe(o pack.Object) error {
	known, err := m.earlier.entry(o.ID, &m.entry)
	if err == nil && !known {
		if err = m.readEntry(o); err == nil {
			err = graph.CheckEntry(m.ctx, m.Objects, m.rereads, o, &m.entry)
		}
	}
	m.entry.Row = o.Row
	if err != nil {
		return fmt.Errorf("%v %v: %w", o.Type, o.ID, err)
	}
	return nil
}

func (m *graphMaker) readEntry(o pack.Object) error {
	e := &m.entry
	*e = graph.Entry{Tag: o.Type == git.TypeTag, Changes: e.Changes[:0]}
	if e.Tag {
		body, err := m.Objects.Body(o)
		if err != nil {
			return err
		}
		tag, err := git.ParseTag(body)
		e.Target = tag.Object
		return err
	}
	commit, err := m.Graph.Commit(o.ID)
	if err != nil {
		return err
	}
	e.Target, e.Time, e.Parents = commit.Tree, commit.Time, commit.Parents
	changes, listed, err := m.list(commit)
	if err == nil && !listed && !m.isSpent() {
		changes, listed, err = m.listTree(commit)
	}
	e.Listed = listed
	for _, c := range changes {
		e.Changes = append(e.Changes, graph.Replacement[git.ID]{At: c.id, Previous: c.previous})
	}
	return err
}

// changesPerObject bounds the changes of many commits, for each object that is stored.
// Real histories have under two. But small commits that add and remove one large tree in
// turn have any number, and a marker does better with those.
const changesPerObject = 8

// A lister works out the changes of commits from their trees.
type lister struct {
	*job
	// allowance is how many more changes it will list.
	allowance int
}

func (j *job) newLister(objects int) *lister {
	j.rereads = pack.NewRereads(j.Objects)
	return &lister{job: j, allowance: 2*maxPlanChanges + changesPerObject*objects}
}

func (l *lister) isSpent() bool { return l.allowance <= 0 || l.rereads.Spent() }

// list returns the changes of a commit. It reports false if there are too many.
func (l *lister) list(commit *history.Commit) (_ []change, listed bool, err error) {
	if l.isSpent() {
		return nil, false, nil
	}
	c := comparison{tree: commit.Tree}
	if c.olds, err = l.parentTrees(commit); err != nil {
		return nil, false, err
	}
	found, err := l.changesOf(c)
	if errors.Is(err, errTooLarge) {
		l.allowance -= maxPlanChanges
		return nil, false, nil
	}
	l.allowance -= len(found)
	if err != nil {
		return nil, false, err
	}
	return found, true, nil
}

// listTree is list that returns all of the commit's tree.
func (l *lister) listTree(commit *history.Commit) (changes []change, listed bool, _ error) {
	all := treeAdder{job: l.job, idList: &idList{}, limit: maxPlanObjects}
	err := all.addTree(commit.Tree, Filter{})
	l.allowance -= len(all.ids)
	if errors.Is(err, errTooLarge) {
		return nil, false, nil
	}
	for _, id := range all.ids {
		changes = append(changes, change{id: id})
	}
	return changes, err == nil, err
}
