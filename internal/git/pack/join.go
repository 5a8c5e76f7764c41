package pack

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/base/phase"
)

const (
	// A join reads ahead by as much as its client turns out to need, within these bounds. A connection to the store
	// brings about 90 MB/s, so a fast client needs two dozen reads at once, and stock Git one or two.
	minAheadBytes = 2 * BlockBytes
	maxAheadBytes = 32 << 20
	// allAheadBytes is shared by the joins that are waiting. If the store is slow they all are, and more would not help.
	allAheadBytes = 4 * maxAheadBytes
	// One read is a part in readsAhead of that, up to maxReadBytes.
	readsAhead   = 4
	maxReadBytes = 1 << 20

	readingAhead = "reading ahead"
)

var waitingJoins atomic.Int64

// Passing is a [Source] that can be read without flushing its cache.
type Passing interface {
	// ReadPast fills dst with whole blocks, which are checked and are not kept.
	ReadPast(ctx context.Context, dst []byte, offset int64) error
}

// A Prefix is the entries of an open pack that come before an offset.
type Prefix struct {
	File *File
	End  int64
}

// EntriesEnd returns where the last entry of an open pack ends.
func (f *File) EntriesEnd() int64 { return f.rowsStart - int64(f.Hash().Size()) }

// Join passes entries to write as they are stored, in pieces of any length, and reads no row. A pack that is not all in memory needs a [Passing] source.
func Join(ctx context.Context, prefixes []Prefix, write func(piece []byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	j := &joiner{ctx: phase.Aside(ctx), timeline: phase.Of(ctx), meter: cost.Of(ctx), unread: prefixes, aheadBytes: minAheadBytes}
	defer j.meter.Release(readingAhead)
	defer j.reads.Wait()
	defer cancel()
	for {
		if err := j.readAhead(); err != nil || len(j.queue) == 0 {
			return err
		}
		next := j.queue[0]
		j.await(next)
		if err := cmp.Or(next.err, ctx.Err()); err != nil {
			return err
		}
		if err := write(next.entries); err != nil {
			return err
		}
		j.queue[0] = nil
		j.queue = j.queue[1:]
		j.queuedBytes -= int64(cap(next.buffer))
		j.spare = next.buffer
	}
}

type joiner struct {
	ctx      context.Context
	timeline *phase.Timeline
	meter    cost.Meter
	reads    sync.WaitGroup
	// unread begins at offset of its first pack.
	unread []Prefix
	offset int64
	// queue has the reads that have begun and are not yet written.
	queue                   []*joinedRead
	queuedBytes, aheadBytes int64
	spare                   []byte
}

type joinedRead struct {
	buffer []byte
	// entries and err may be used once done is closed.
	entries []byte
	err     error
	done    chan struct{}
}

func (r *joinedRead) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// await waits for the first read of the queue, and learns from that how far to read ahead.
func (j *joiner) await(first *joinedRead) {
	if first.isDone() {
		if j.queue[len(j.queue)/2].isDone() && j.aheadBytes > minAheadBytes {
			j.aheadBytes -= BlockBytes
			j.meter.Release(readingAhead)
		}
		return
	}
	share := allAheadBytes / waitingJoins.Add(1)
	defer waitingJoins.Add(-1)
	j.aheadBytes = max(min(2*j.aheadBytes, j.aheadBytes+maxReadBytes, maxAheadBytes, share), minAheadBytes)
	j.meter.Pause()
	defer j.timeline.Begin(phase.OnFile).End()
	<-first.done
}

func (j *joiner) readAhead() error {
	if err := j.meter.Reserve(readingAhead, max(j.aheadBytes, j.queuedBytes)); err != nil {
		return err
	}
	readBytes := min(max(j.aheadBytes/readsAhead/BlockBytes, 1)*BlockBytes, maxReadBytes)
	for len(j.unread) > 0 && j.queuedBytes+readBytes <= j.aheadBytes {
		r := j.begin(j.unread[0], readBytes)
		j.queue = append(j.queue, r)
		j.queuedBytes += int64(cap(r.buffer))
		if j.offset >= j.unread[0].End {
			j.unread, j.offset = j.unread[1:], 0
		}
	}
	j.spare = nil
	return nil
}

// begin starts the next read of a prefix, and moves the offset past it.
func (j *joiner) begin(p Prefix, readBytes int64) *joinedRead {
	f, start, r := p.File, j.offset, &joinedRead{done: make(chan struct{})}
	if f.tailStart() == 0 {
		r.entries = f.inTail(HeaderBytes, p.End)
		j.offset = p.End
		close(r.done)
		return r
	}
	j.offset = min(start+readBytes, (p.End+BlockBytes-1)/BlockBytes*BlockBytes, f.sumsStart)
	size := j.offset - start
	if int64(cap(j.spare)) == readBytes {
		r.buffer, j.spare = j.spare[:size], nil
	} else {
		r.buffer = make([]byte, size)
	}
	r.entries = r.buffer[max(HeaderBytes-start, 0):min(p.End-start, size)]
	j.reads.Go(func() {
		defer close(r.done)
		r.err = guard.Run(func() error { return f.source.(Passing).ReadPast(j.ctx, r.buffer, start) })
	})
	return r
}
