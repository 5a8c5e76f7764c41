package maintain

import (
	"context"
	"io"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A new segment absorbs the last one if that is no larger, or is below
	// smallSegmentBytes, but grows to no more than maxSegmentBytes by doing so.
	smallSegmentBytes = 32 << 10
	maxSegmentBytes   = 4 << 20
)

// checkpoint returns once the index has a checkpoint, by whichever server, at
// or after the log's present position.
func (j *job) checkpoint(ctx context.Context) error {
	var goal wal.Position
	return j.step(ctx, taskCheckpoint, func(ctx context.Context, confirmed *replica.Snapshot) error {
		if goal == 0 {
			goal = confirmed.Position
		}
		last := confirmed.Head.Index.Checkpoint.Position
		if last >= goal {
			return nil
		}
		snap, err := j.replica.Await(ctx, func(s *wal.State) bool { return s.Base >= last })
		if err != nil {
			return err
		}
		defer snap.Release()
		if snap.Base >= goal {
			return nil
		}
		return j.install(ctx, snap.State)
	})
}

func (j *job) install(ctx context.Context, s *wal.State) (err error) {
	m := &wal.Manifest{Position: s.Position, Facts: s.Facts}
	write := func(kind wal.Kind, data []byte) (bucket.Link, error) {
		return j.upload(ctx, j.repo.NewKey(s.Generation, kind), scratch.SpoolOf(data))
	}
	if m.Tables, err = j.flushRefs(ctx, s); err != nil {
		return err
	}
	if m.History, err = flushEvents(ctx, s, j.replica.ReadFile, write); err != nil {
		return err
	}
	if m.Receipts, err = flushReceipts(s, write); err != nil {
		return err
	}
	if memory := s.EncodeMemory(); memory != nil {
		if m.Memory, err = write(wal.KindMemory, memory); err != nil {
			return err
		}
	}
	c, err := s.NewCheckpoint(m, write)
	if err != nil {
		return err
	}
	installed, err := j.replica.Install(ctx, s, c)
	if err == nil && !installed {
		err = errOvertaken
	}
	return err
}

// flushRefs returns tables that hold all the refs of s.
func (j *job) flushRefs(ctx context.Context, s *wal.State) ([]bucket.Link, error) {
	if s.Refs.Changes() == 0 {
		return s.Tables, nil
	}
	space := j.newSpace()
	defer space.Close()
	var keep int
	table, err := space.Produce(func(w io.Writer, _ *scratch.Space) (err error) {
		keep, err = s.Refs.Flush(w)
		return err
	})
	if err != nil {
		return nil, err
	}
	link, err := j.upload(ctx, j.repo.NewKey(s.Generation, wal.KindTable), table)
	return append(slices.Clip(s.Tables[:keep]), link), err
}

// flushEvents returns segments that hold all the retained events of s.
func flushEvents(ctx context.Context, s *wal.State, fetch wal.ReadFile,
	write func(wal.Kind, []byte) (bucket.Link, error),
) ([]wal.Segment, error) {
	expired := func(e wal.Event) bool { return e.Position <= s.Expired }
	segments := slices.DeleteFunc(slices.Clone(s.History), func(g wal.Segment) bool { return g.Last <= s.Expired })
	events := slices.DeleteFunc(slices.Clone(s.Events()), expired)
	if len(events) == 0 {
		return segments, nil
	}
	for size := int64(len(wal.EncodeEvents(events))); len(segments) > 0; {
		last := segments[len(segments)-1]
		if !absorbs(size, last) {
			break
		}
		older, err := history.Read(ctx, fetch, last)
		if err != nil {
			return nil, err
		}
		segments, size = segments[:len(segments)-1], size+last.Link.Size
		events = append(slices.DeleteFunc(older, expired), events...)
	}
	link, err := write(wal.KindHistory, wal.EncodeEvents(events))
	return append(segments, wal.Segment{Link: link, First: events[0].Position, Last: events[len(events)-1].Position}), err
}

// absorbs reports whether a new segment of some size should take in the last one.
func absorbs(size int64, last wal.Segment) bool {
	return last.Link.Size <= max(size, smallSegmentBytes) && size+last.Link.Size <= maxSegmentBytes
}

// flushReceipts returns segments that hold all the receipts of s.
func flushReceipts(s *wal.State, write func(wal.Kind, []byte) (bucket.Link, error)) ([]wal.Segment, error) {
	segments, from := s.StoredReceipts(), s.Base+1
	fresh := s.ReceiptsFrom(from)
	if len(fresh) == 0 {
		return segments, nil
	}
	for size := int64(len(wal.EncodeReceipts(fresh))); len(segments) > 0; {
		last := segments[len(segments)-1]
		if !absorbs(size, last) {
			break
		}
		segments, size, from = segments[:len(segments)-1], size+last.Link.Size, last.First
	}
	receipts := s.ReceiptsFrom(from)
	link, err := write(wal.KindReceipts, wal.EncodeReceipts(receipts))
	first, last := receipts[0], receipts[len(receipts)-1]
	return append(segments, wal.Segment{Link: link, First: first.Verdict.Position, Last: last.Verdict.Position}), err
}
