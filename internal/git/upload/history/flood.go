package history

import (
	"cmp"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Flood is [Graph.Walk] for long spans. It goes by place, so it allocates nothing for a
// commit, but it needs two bits for each stored object. After the span it goes on through the client's commits.
type Flood struct {
	graph             *Graph
	span              Span
	wanted, clientHas Bitmap
	frontier          byLevel[reached]
	// wantedLeft counts the commits of the frontier that are wanted.
	wantedLeft int

	brief Commit
}

type reached struct {
	at   Place
	id   git.ID
	file *pack.File
	row  uint32
}

// Flood must come after [Graph.Places]. It marks each commit that it reaches in wanted, clientHas or both.
func (g *Graph) Flood(span Span, wanted, clientHas Bitmap) (*Flood, error) {
	f := &Flood{graph: g, span: span, wanted: wanted, clientHas: clientHas}
	return f, cmp.Or(f.reachIDs(span.Wants, false), f.reachIDs(span.Haves, true))
}

// InSpan reports whether any commit of the span, or any edge, is left.
func (f *Flood) InSpan() bool { return f.wantedLeft > 0 }

// Done reports whether no commit at all is left.
func (f *Flood) Done() bool { return len(f.frontier) == 0 }

// Next takes the highest commit. If its Changes are listed, and it is not shallow, cut or an edge,
// it comes with nothing but those and its id, and is valid until the next call.
func (f *Flood) Next() (s Step, isEdge bool, err error) {
	next := f.frontier.pop()
	s.ClientHas = f.clientHas.Has(next.at)
	if f.wanted.Has(next.at) {
		f.wantedLeft--
		isEdge = s.ClientHas
	}
	ends := f.span.Shallow[next.id] || (!s.ClientHas && f.span.Cut[next.id])
	if !ends && !isEdge {
		if s.Commit, err = f.takeBriefly(next, s.ClientHas); s.Commit != nil || err != nil {
			return s, false, err
		}
	}
	if s.Commit, err = f.graph.Commit(next.id); err != nil || ends {
		return s, isEdge, err
	}
	return s, isEdge, f.reachIDs(s.Parents, s.ClientHas)
}

// takeBriefly returns nil, and does nothing, unless the commit's changes are listed.
func (f *Flood) takeBriefly(next reached, clientHas bool) (*Commit, error) {
	from, err := f.graph.graphOf(next.file)
	if from == nil {
		return nil, err
	}
	record, err := from.Record(next.row)
	if err != nil || !record.Listed {
		return nil, err
	}
	for _, parent := range record.Parents {
		at, err := f.graph.places.of(from, parent)
		if err == nil {
			err = f.reach(at, clientHas)
		}
		if err != nil {
			return nil, err
		}
	}
	f.brief = Commit{ID: next.id, from: from, row: next.row}
	return &f.brief, nil
}

func (f *Flood) reachIDs(ids []git.ID, clientHas bool) error {
	for _, id := range ids {
		at, err := f.graph.places.Find(id)
		if err == nil {
			err = f.reach(at, clientHas)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Flood) reach(at Place, clientHas bool) error {
	isNew := !f.wanted.Has(at) && !f.clientHas.Has(at)
	if clientHas {
		f.clientHas.Set(at)
	} else if f.wanted.Mark(at) {
		f.wantedLeft++
	}
	if !isNew {
		return nil
	}
	object, err := f.graph.places.At(at)
	f.frontier.push(object.Level, reached{at, object.ID, object.File, object.Row})
	return err
}
