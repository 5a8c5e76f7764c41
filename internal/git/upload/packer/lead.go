package packer

import (
	"cmp"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/graph"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// Under a part in reversedShare of a reversed segment would be mostly whole files, of which another plan makes deltas.
const reversedShare = 8

// A lead is the rest of the segment in which a client's history ends. If the client has all the earlier segments, that
// is whatever its own commits do not reach. Every stored delta then has its base on the client or before it, so the plan
// reads only the segment's graph: no entry, and no index of another pack.
type lead struct {
	*job
	Segment
	// since is the tip of the segment before, or zero.
	since    git.ID
	hasSince bool
	// had has the rows that the client's commits reach, for each of the segment's files.
	had []*roaring.Bitmap
}

// planRestOf reports false if the client is not found to have the earlier segments, or another plan would send it much less.
func (j *job) planRestOf(s Segment, since git.ID, meetings []pack.Object) (_ plan, ok bool, err error) {
	l := &lead{job: j, Segment: s, since: since, hasSince: since.IsZero()}
	for range s.Files {
		l.had = append(l.had, roaring.New())
	}
	if !l.last().HasGraph() {
		return plan{}, false, nil
	}
	var rows []uint32
	for _, commit := range meetings {
		l.hasSince = l.hasSince || commit.ID == since
		if commit.File == l.last() {
			rows = append(rows, commit.Row)
		}
	}
	if len(rows) > 0 {
		err = l.markFrom(rows)
	}
	if err != nil || !l.hasSince {
		return plan{}, false, err
	}
	if lacking := l.last().Len() - int(l.had[len(l.had)-1].GetCardinality()); s.Reversed && lacking*reversedShare < l.last().Len() {
		return plan{}, false, nil
	}
	l.filter()
	p := plan{write: l.write}
	for i, f := range s.Files {
		p.count += f.Len() - int(l.had[i].GetCardinality())
		p.heapBytes += int64(l.had[i].GetSizeInBytes())
	}
	p.heapBytes += 8 * int64(p.count)
	return p, true, nil
}

func (l *lead) last() *pack.File { return l.Files[len(l.Files)-1] }

// markFrom marks what some commits reach. A commit whose changes are not listed has them sent again.
func (l *lead) markFrom(rows []uint32) error {
	f, meter := l.last(), cost.Of(l.ctx)
	defer meter.Release(planning)
	if err := meter.Reserve(planning, 2*f.GraphBytes()+int64(f.Len())); err != nil {
		return err
	}
	data := make([]byte, f.GraphBytes()) // In one read, since each page would be a wait.
	if err := f.ReadGraph(l.ctx, data, 0); err != nil {
		return err
	}
	r, err := graph.Of(f, data)
	if err != nil {
		return err
	}
	marks := history.NewBitmap(r.Refs())
	for _, row := range rows {
		marks.Set(place(row))
	}
	for len(rows) > 0 {
		commit, err := r.Record(rows[len(rows)-1])
		if err = cmp.Or(err, l.step(0)); err != nil {
			return err
		}
		rows = rows[:len(rows)-1]
		for _, c := range commit.Changes {
			marks.Set(place(c.At))
		}
		for _, parent := range commit.Parents {
			if row, own := r.Row(parent); marks.Mark(place(parent)) && own {
				rows = append(rows, row)
			}
		}
	}
	own := roaring.FromDense(marks, true)
	outside := own.Clone()
	own.RemoveRange(uint64(f.Len()), uint64(r.Refs()))
	outside.RemoveRange(0, uint64(f.Len()))
	l.had[len(l.had)-1] = own
	return l.markOutside(r, outside)
}

// markOutside looks for the previous tip, and for the large blobs, among what the client's commits name in other packs.
func (l *lead) markOutside(r *graph.Reader, refs *roaring.Bitmap) error {
	parts := pack.NewSet(nil, l.Files[:len(l.Files)-1]...).For(l.ctx, nil)
	for ref := range roaring.Values(refs) {
		id, err := r.ID(graph.Ref(ref))
		if err != nil {
			return err
		}
		l.hasSince = l.hasSince || id == l.since
		o, found, err := parts.Find(id)
		if err = cmp.Or(err, l.step(0)); err != nil {
			return err
		}
		for i := 0; found && i < len(l.Files); i++ {
			if l.Files[i] == o.File {
				l.had[i].Add(o.Row)
			}
		}
	}
	return nil
}

// filter takes what does not pass for had. No delta that passes rests on it.
func (l *lead) filter() {
	passing := l.passing(l.Segment)
	for i, f := range l.Files {
		l.had[i].AddRange(uint64(passing[i].Objects), uint64(f.Len()))
	}
}

func (l *lead) write(out *stream) error {
	for i, f := range l.Files {
		var err error
		if l.had[i].IsEmpty() {
			err = out.join(l.ctx, []pack.Prefix{{File: f, End: f.EntriesEnd()}})
		} else {
			err = l.writeRows(out, f, roaring.Flip(l.had[i], 0, uint64(f.Len())))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *lead) writeRows(out *stream, f *pack.File, rows *roaring.Bitmap) error {
	offsets := make([]int64, 0, rows.GetCardinality())
	for o, err := range f.Some(l.ctx, rows) {
		var e pack.Entry
		if err = cmp.Or(err, l.step(o.Length)); err == nil {
			e, err = l.Objects.Entry(o)
		}
		offsets = append(offsets, out.offset)
		switch {
		case err != nil:
		case e.Kind != pack.KindOffsetDelta:
			err = l.Objects.WriteEntry(out, e)
		case rows.Contains(e.BaseRow):
			err = out.writeEntry(o.Type, base{e.BaseID, offsets[rows.Rank(e.BaseRow)-1]}, e.Size, e.Data)
		default:
			err = out.writeEntry(o.Type, base{id: e.BaseID}, e.Size, e.Data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
