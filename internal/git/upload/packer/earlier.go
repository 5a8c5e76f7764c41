package packer

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
)

// earlierGraphs are those of the packs that a repack has copied from. What they say of an object is true in any pack.
type earlierGraphs struct {
	ctx     context.Context
	packs   *pack.Set
	readers map[*pack.File]*graph.Reader
}

func newEarlierGraphs(ctx context.Context, files []*pack.File) *earlierGraphs {
	files = slices.DeleteFunc(slices.Clone(files), func(f *pack.File) bool { return !f.HasGraph() })
	return &earlierGraphs{ctx, pack.NewSet(nil, files...).For(ctx, nil), map[*pack.File]*graph.Reader{}}
}

// find returns a form of an object, and the graph of its pack. That is nil if there is none.
func (e *earlierGraphs) find(id git.ID) (pack.Object, *graph.Reader, error) {
	o, found, err := e.packs.Find(id)
	if found && e.readers[o.File] == nil {
		if err = e.packs.LoadIndexes([]*pack.File{o.File}); err == nil {
			e.readers[o.File], err = graph.Open(e.ctx, o.File)
		}
	}
	return o, e.readers[o.File], err
}

// entry fills that of a commit or tag, if it is known.
func (e *earlierGraphs) entry(id git.ID, entry *graph.Entry) (known bool, _ error) {
	o, r, err := e.find(id)
	if r == nil {
		return false, err
	}
	record, err := r.Record(o.Row)
	if err != nil {
		return false, err
	}
	return true, r.Entry(record, entry)
}

// deltas returns those forward deltas of an object whose bases are in a pack.
func (e *earlierGraphs) deltas(id git.ID, to *pack.File) (deltas []graph.Delta, _ error) {
	o, r, err := e.find(id)
	if r == nil {
		return nil, err
	}
	prepared, err := r.Deltas(o.Row)
	if err != nil {
		return nil, err
	}
	for _, d := range prepared {
		id, err := r.ID(graph.Ref(d.Base))
		if err != nil {
			return nil, err
		}
		if base, found, err := to.Find(id); err != nil {
			return nil, err
		} else if found {
			d.Base = base.Row
			deltas = append(deltas, d)
		}
	}
	return deltas, nil
}
