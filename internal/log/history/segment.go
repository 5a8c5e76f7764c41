package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A segment of up to plainBytes, and any of format 4, is plain: one page of events. A larger one is indexed.
//
//	event pages   in order of position, each as [wal.EncodeEvents] makes it
//	change pages  each [Change] of those events, in order of name and then position
//	directory     for each of the two: the number of pages, and of each page its first key, its size and its sums
//
// The segment's Index links the directory, so any page can be read and checked alone.
const (
	plainBytes = 32 << 10
	pageBytes  = 16 << 10
)

// A page is a part of a segment. Its key is its first name, or its first position in big-endian bytes.
type page struct {
	key, sums    []byte
	offset, size int64
}

type directory struct{ events, changes []page }

func positionKey(p wal.Position) []byte { return binary.BigEndian.AppendUint64(nil, uint64(p)) }

// eventPage returns the number of the page in which a position would be.
func (d directory) eventPage(p wal.Position) int {
	key := positionKey(p)
	return max(0, sort.Search(len(d.events), func(i int) bool { return bytes.Compare(d.events[i].key, key) > 0 })-1)
}

// changePages returns those that may have any of some names. One name can fill many.
func (d directory) changePages(names Names) (pages []page) {
	startingFrom := func(name string) int {
		return sort.Search(len(d.changes), func(i int) bool { return string(d.changes[i].key) >= name })
	}
	done := 0
	for _, r := range names {
		first, end := max(done, startingFrom(r.First)-1), len(d.changes)
		if r.End != "" {
			end = startingFrom(r.End)
		}
		if first < end {
			pages = append(pages, d.changes[first:end]...)
			done = end
		}
	}
	return pages
}

func (d directory) encode() (data []byte) {
	for _, pages := range [][]page{d.events, d.changes} {
		data = binary.AppendUvarint(data, uint64(len(pages)))
		for _, p := range pages {
			data = wal.AppendField(binary.AppendUvarint(wal.AppendField(data, p.key), uint64(p.size)), p.sums)
		}
	}
	return data
}

// parseDirectory is given the segment's size without it. The result aliases data.
func parseDirectory(data []byte, pagesBytes int64) (d directory, _ error) {
	in, offset := parser{rest: data}, int64(0)
	for _, pages := range []*[]page{&d.events, &d.changes} {
		for count := in.number(); count > 0 && !in.failed; count-- {
			p := page{key: in.field(), offset: offset, size: int64(in.number()), sums: in.field()}
			in.failed = in.failed || p.size <= 0 || p.size > pagesBytes-offset
			offset += p.size
			*pages = append(*pages, p)
		}
	}
	if in.failed || len(in.rest) > 0 || len(d.events) == 0 || offset != pagesBytes {
		return directory{}, fmt.Errorf("%w: malformed directory of a history segment", wal.ErrFormat)
	}
	return d, nil
}

func (p page) link(segment bucket.Link) bucket.Link {
	link := bucket.Link{Key: segment.Key, Offset: p.offset, Size: p.size}
	for sums := p.sums; len(sums) >= len(bucket.Sum{}); sums = sums[len(bucket.Sum{}):] {
		link.Sums = append(link.Sums, bucket.Sum(sums))
	}
	return link
}

func (p page) of(segment []byte) []byte { return segment[p.offset : p.offset+p.size] }

// A parser returns zeros once it has failed.
type parser struct {
	rest   []byte
	failed bool
}

func (p *parser) number() uint64 {
	value, n := binary.Uvarint(p.rest)
	p.failed = p.failed || n <= 0
	if p.failed {
		return 0
	}
	p.rest = p.rest[n:]
	return value
}

func (p *parser) take(size uint64) (data []byte) {
	p.failed = p.failed || size > uint64(len(p.rest))
	if !p.failed {
		data, p.rest = p.rest[:size], p.rest[size:]
	}
	return data
}

func (p *parser) field() []byte { return p.take(p.number()) }

// A segmentWriter is given events in order.
type segmentWriter struct {
	data []byte
	directory
	// changes is sorted. Pending is the events that are not yet in it, or in a page.
	changes     []Change
	pending     []wal.Event
	first, last wal.Position
}

// Write stores as one segment the events of some segments, and then more, of which there must be some.
// It leaves out events that s no longer retains.
func Write(ctx context.Context, s *wal.State, fetch wal.ReadFile, older []wal.Segment, events []wal.Event,
	write func(wal.Kind, []byte) (bucket.Link, error),
) (segment wal.Segment, err error) {
	w := new(segmentWriter)
	for _, g := range older {
		if err := w.absorb(ctx, s, fetch, g); err != nil {
			return segment, err
		}
	}
	w.pending = append(w.pending, events...)
	if err := w.flush(ctx); err != nil {
		return segment, err
	}
	segment.First, segment.Last = w.first, w.last
	if len(w.events) == 1 && len(w.data) <= plainBytes {
		segment.Link, err = write(wal.KindHistory, w.data)
		return segment, err
	}
	for rest := w.changes; len(rest) > 0; {
		key, start := rest[0].Name, len(w.data)
		w.data, rest = appendChanges(w.data, rest)
		w.directory.changes = append(w.directory.changes, w.endPage([]byte(key), start))
	}
	index := w.encode()
	segment.Link, err = write(wal.KindHistory, append(w.data, index...))
	segment.Index = bucket.NewLink(segment.Link.Key, index)
	segment.Index.Offset = int64(len(w.data))
	return segment, err
}

// absorb copies the event pages of an indexed segment as they are, unless some have expired.
func (w *segmentWriter) absorb(ctx context.Context, s *wal.State, fetch wal.ReadFile, g wal.Segment) error {
	data, err := fetch(ctx, g.Link)
	if err != nil {
		return fmt.Errorf("read history: %w", err)
	}
	d := directory{events: []page{{size: g.Link.Size}}}
	if !g.Index.IsZero() {
		if d, err = parseDirectory(data[min(g.Index.Offset, g.Link.Size):], g.Index.Offset); err != nil {
			return err
		}
	}
	if g.Index.IsZero() || !s.Retains(g.First, g.First) {
		for _, p := range d.events {
			events, err := wal.DecodeEvents(ctx, p.of(data))
			if err != nil {
				return err
			}
			w.pending = append(w.pending, slices.DeleteFunc(events, func(e wal.Event) bool { return !s.Retains(e.Position, e.Position) })...)
		}
		return nil
	}
	if err := w.flush(ctx); err != nil {
		return err
	}
	w.first, w.last = cmp.Or(w.first, g.First), g.Last
	for _, p := range d.events {
		content := p.of(data)
		p.offset = int64(len(w.data))
		w.data = append(w.data, content...)
		w.events = append(w.events, p)
	}
	var changes []Change
	for _, p := range d.changes {
		if changes, err = parseChanges(changes, p.of(data)); err != nil {
			return err
		}
	}
	w.changes = mergeChanges(w.changes, changes)
	return cost.Of(ctx).Work(g.Link.Size)
}

// flush makes pages of the pending events. Few enough for a plain segment make one.
func (w *segmentWriter) flush(ctx context.Context) error {
	var changes []Change
	for _, e := range w.pending {
		changes = slices.AppendSeq(changes, changesOf(e))
		w.first, w.last = cmp.Or(w.first, e.Position), e.Position
	}
	slices.SortFunc(changes, compareChanges)
	w.changes = mergeChanges(w.changes, changes)
	limit := int64(pageBytes)
	if len(w.events) == 0 && Size(w.pending) <= plainBytes {
		limit = plainBytes
	}
	for rest := w.pending; len(rest) > 0; {
		count, start := 0, len(w.data)
		for size := int64(0); count < len(rest) && size < limit; count++ {
			size += Size(rest[count : count+1])
		}
		w.data = append(w.data, wal.EncodeEvents(rest[:count])...)
		w.events = append(w.events, w.endPage(positionKey(rest[0].Position), start))
		rest = rest[count:]
		if err := cost.Check(ctx); err != nil {
			return err
		}
	}
	w.pending = nil
	return nil
}

func (w *segmentWriter) endPage(key []byte, start int) page {
	p := page{key: key, offset: int64(start), size: int64(len(w.data) - start)}
	for _, sum := range bucket.NewLink("", w.data[start:]).Sums {
		p.sums = append(p.sums, sum[:]...)
	}
	return p
}

// Size returns about how many bytes some events take in a segment, with their changes.
func Size(events []wal.Event) (size int64) {
	const eventBytes, updateBytes, landedBytes = 24, 72, 72
	for _, e := range events {
		size += int64(eventBytes + len(e.Actor) + len(e.Agent) + len(e.RequestName) + landedBytes*len(e.Landed))
		for _, u := range e.Updates {
			size += int64(updateBytes + len(u.Name))
		}
		for _, w := range e.Waits {
			size += int64(landedBytes + 2*len(w.Source) + len(w.Branch) + len(w.Reason))
		}
		if e.Check != nil {
			size += int64(eventBytes + len(e.Check.Name) + len(e.Check.URL))
		}
		for _, option := range e.Options {
			size += int64(len(option))
		}
	}
	return size
}
