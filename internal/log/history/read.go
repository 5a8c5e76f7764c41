package history

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A batch is the reads that are made side by side. It ends with the one that brings it to batchBytes.
	batchReads = 32
	batchBytes = 1 << 20
	// A reader who wants wholePages more of a segment, after its first batch, reads all of it.
	wholePages = 4 * batchReads

	// What has been read takes segmentFactor times its size in memory.
	segmentPurpose = "segment"
	segmentFactor  = 4
)

// A reader reads the segments of one state, for one request.
type reader struct {
	ctx   context.Context
	state *wal.State
	fetch wal.ReadFile
}

// A stretch is the events of a segment from its First to its Last. One with no link stands for those that are not yet stored.
type stretch struct {
	wal.Segment
	// directory is zero if the segment is plain.
	directory
}

func (g *stretch) isPlain() bool { return g.Index.IsZero() }

func (g *stretch) has(p wal.Position) bool { return g.First <= p && p <= g.Last }

// pageAt returns the number of the event page in which a position would be.
func (g *stretch) pageAt(p wal.Position) int { return g.eventPage(p - g.Shift) }

// A part is a page of a stretch, or with a zero page, all of a plain one.
type part struct {
	*stretch
	page
}

func (p part) link() bucket.Link {
	if p.isPlain() {
		return p.Link
	}
	return p.page.link(p.Link)
}

// between cuts segments to the positions after one and at or before another.
func between(segments []wal.Segment, after, through wal.Position) (cut []wal.Segment) {
	for _, g := range segments {
		g.First = max(g.First, after+1)
		g.Last = min(g.Last, through)
		if g.First <= g.Last {
			cut = append(cut, g)
		}
	}
	return cut
}

// readAll reads links side by side. A zero one gives nil.
func (r reader) readAll(links []bucket.Link) ([][]byte, error) {
	var total int64
	for _, link := range links {
		total += link.Size
	}
	if err := cost.Of(r.ctx).Reserve(segmentPurpose, min(segmentFactor*total, total+segmentFactor*batchBytes)); err != nil {
		return nil, err
	}
	contents := make([][]byte, len(links))
	var group errgroup.Group
	group.SetLimit(batchReads)
	for i, link := range links {
		if !link.IsZero() {
			group.Go(guard.Func(func() (err error) {
				contents[i], err = r.fetch(r.ctx, link)
				return err
			}))
		}
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	return contents, cost.Check(r.ctx)
}

// open reads the directories of some segments.
func (r reader) open(segments []wal.Segment) ([]*stretch, error) {
	stretches, links := make([]*stretch, len(segments)), make([]bucket.Link, len(segments))
	for i, g := range segments {
		stretches[i] = &stretch{Segment: g}
		links[i] = g.Index
	}
	contents, err := r.readAll(links)
	for i := 0; i < len(contents) && err == nil; i++ {
		if g := stretches[i]; !g.isPlain() {
			g.directory, err = parseDirectory(contents[i], min(g.Index.Offset, g.Link.Size))
		}
	}
	return stretches, err
}

// A queue reads parts in order, a batch ahead.
type queue struct {
	reader
	parts []part
	// ready has the bytes of the first parts.
	ready [][]byte
	// begun says that a batch has been read. Many readers want no more than the first few events.
	begun bool
}

// next removes the first part, and returns its bytes.
func (q *queue) next() (first part, data []byte, err error) {
	if len(q.ready) == 0 {
		if q.ready, err = q.readBatch(); err != nil {
			return first, nil, err
		}
	}
	first, data = q.parts[0], q.ready[0]
	q.parts, q.ready = q.parts[1:], q.ready[1:]
	return first, data, cost.Check(q.ctx)
}

func (q *queue) readBatch() (contents [][]byte, _ error) {
	defer func() { q.begun = true }()
	if g := q.parts[0].stretch; q.begun && len(q.parts) > wholePages && q.parts[wholePages].stretch == g {
		whole, err := q.readAll([]bucket.Link{g.Link})
		for i := 0; err == nil && i < len(q.parts) && q.parts[i].stretch == g; i++ {
			contents = append(contents, q.parts[i].of(whole[0]))
		}
		return contents, err
	}
	var links []bucket.Link
	for i, size := 0, int64(0); i < min(len(q.parts), batchReads) && size < batchBytes; i++ {
		links = append(links, q.parts[i].link())
		size += links[i].Size
	}
	return q.readAll(links)
}

// nextEvents is next for an event page or a plain stretch. The result must not be changed.
func (q *queue) nextEvents() (events []wal.Event, _ error) {
	p, data, err := q.next()
	if err != nil {
		return nil, err
	}
	if events = q.state.Events(); !p.Link.IsZero() {
		if err := cost.Of(q.ctx).Reserve(segmentPurpose, segmentFactor*int64(len(data))); err != nil {
			return nil, err
		}
		events, err = wal.DecodeEvents(q.ctx, data)
		for i := range events {
			events[i].Position += p.Shift
		}
	}
	from := func(position wal.Position) int {
		i, _ := slices.BinarySearchFunc(events, position, func(e wal.Event, p wal.Position) int { return cmp.Compare(e.Position, p) })
		return i
	}
	return events[from(p.First):from(p.Last+1)], err
}

// changeQueue returns one of the pages of some indexed stretches that may have some names.
func (r reader) changeQueue(stretches []*stretch, names Names) *queue {
	q := &queue{reader: r}
	for _, g := range stretches {
		for _, p := range g.changePages(names) {
			q.parts = append(q.parts, part{g, p})
		}
	}
	return q
}

// eachChange takes from the queue the pages of one stretch, and visits their changes that are of it.
func (q *queue) eachChange(g *stretch, visit func(Change)) (err error) {
	var changes []Change
	for len(q.parts) > 0 && q.parts[0].stretch == g {
		_, data, err := q.next()
		if err != nil {
			return err
		}
		if changes, err = parseChanges(changes[:0], data); err != nil {
			return err
		}
		for _, c := range changes {
			c.Position += g.Shift
			if g.has(c.Position) {
				visit(c)
			}
		}
	}
	return nil
}

// A selection chooses events. The zero selection has them all, oldest first.
type selection struct {
	// wants, unless nil, must accept one of an event's changes. It accepts none outside names.
	wants    func(Change) bool
	names    Names
	backward bool
}

func (s selection) has(e wal.Event) bool {
	if s.wants == nil {
		return true
	}
	for c := range changesOf(e) {
		if s.wants(c) {
			return true
		}
	}
	return false
}

func inOrder[T any](items []T, backward bool) iter.Seq2[int, T] {
	if backward {
		return slices.Backward(items)
	}
	return slices.All(items)
}

// events yields the chosen events of some segments, and stops after an error.
func (r reader) events(segments []wal.Segment, chosen selection) iter.Seq2[wal.Event, error] {
	return cost.Each(r.ctx, func(yield func(wal.Event, error) bool) {
		defer cost.Of(r.ctx).Release(segmentPurpose)
		wanted := &queue{reader: r}
		drain := func(leave int) bool {
			for len(wanted.parts) > leave {
				events, err := wanted.nextEvents()
				if err != nil {
					yield(wal.Event{}, err)
					return false
				}
				for _, e := range inOrder(events, chosen.backward) {
					if chosen.has(e) && !yield(e, nil) {
						return false
					}
				}
			}
			return true
		}
		for parts, err := range r.eventParts(segments, chosen) {
			if err != nil {
				if drain(0) {
					yield(wal.Event{}, err)
				}
				return
			}
			wanted.parts = append(wanted.parts, parts...)
			if !drain(batchReads - 1) {
				return
			}
		}
		drain(0)
	})
}

// eventParts yields, for each segment in the selection's order, the parts that may have a chosen event.
func (r reader) eventParts(segments []wal.Segment, chosen selection) iter.Seq2[[]part, error] {
	return func(yield func([]part, error) bool) {
		if chosen.backward {
			segments = slices.Clone(segments)
			slices.Reverse(segments)
		}
		for some := range slices.Chunk(segments, batchReads) {
			stretches, err := r.open(some)
			if err != nil {
				yield(nil, err)
				return
			}
			changes := r.changeQueue(stretches, chosen.names)
			for _, g := range stretches {
				if parts, err := changes.eventPartsOf(g, chosen); !yield(parts, err) || err != nil {
					return
				}
			}
		}
	}
}

func (q *queue) eventPartsOf(g *stretch, chosen selection) (parts []part, err error) {
	if g.isPlain() {
		return []part{{stretch: g}}, nil
	}
	isWanted := make([]bool, len(g.events))
	for i := g.pageAt(g.First); chosen.wants == nil && i <= g.pageAt(g.Last); i++ {
		isWanted[i] = true
	}
	err = q.eachChange(g, func(c Change) {
		if chosen.wants(c) {
			isWanted[g.pageAt(c.Position)] = true
		}
	})
	for i, p := range inOrder(g.events, chosen.backward) {
		if isWanted[i] {
			parts = append(parts, part{g, p})
		}
	}
	return parts, err
}
