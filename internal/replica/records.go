package replica

import (
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A replay reads ahead by at most this many records, and bytes. A cold replica of a
// small repository reads all of its records in one round. A replica that has fallen
// behind takes fewer, since hundreds may have, and each read needs a connection.
const (
	coldReadAheadRecords = 64
	readAheadRecords     = 16
	readAheadBytes       = 32 << 20
	// A log's last freshRecords may still be on their way down the feed.
	freshRecords = 8
)

// A recordRead is a record on its way. Its fields are set when done is closed.
type recordRead struct {
	done    chan struct{}
	weight  int64
	record  wal.RecordRef
	entries []*wal.Entry
	err     error
}

// readRecords starts to read the records after a fingerprint, many at a time, and
// yields them in order. The caller must end ctx when it has finished.
func (b builder) readRecords(ctx context.Context, index *wal.Index, from wal.Fingerprint, ahead int64) iter.Seq2[*recordRead, error] {
	var (
		reads  = make(chan *recordRead, ahead)
		budget = semaphore.NewWeighted(readAheadBytes)
		// failure is why reads was closed early, if it was.
		failure error
	)
	go func() {
		defer close(reads)
		var records []wal.RecordRef
		failure = guard.Run(func() (err error) {
			records, _, err = index.RecordsAfter(ctx, from, b.ReadFile)
			return err
		})
		for _, record := range records {
			// The least weight keeps the channel from ever being full.
			weight := min(readAheadBytes, max(record.Size, readAheadBytes/ahead))
			failure = budget.Acquire(ctx, weight)
			if failure != nil {
				return
			}
			read := &recordRead{done: make(chan struct{}), weight: weight, record: record}
			reads <- read
			go b.readRecord(ctx, index, read)
		}
	}()
	return func(yield func(*recordRead, error) bool) {
		for read := range reads {
			<-read.done
			budget.Release(read.weight)
			if !yield(read, read.err) {
				return
			}
		}
		if failure != nil {
			yield(nil, failure)
		}
	}
}

func (b builder) readRecord(ctx context.Context, index *wal.Index, read *recordRead) {
	defer close(read.done)
	guard.GrowStack()
	fetch := b.ReadFile
	if index.IsUnsettled(read.record.Nonce) {
		fetch = b.readUnsettled
	}
	if b.isAheadOfFeed(index, read.record) {
		fetch = b.fromBucketOr(fetch)
	}
	read.err = guard.Run(func() (err error) {
		read.entries, err = read.record.Read(ctx, b.repo, fetch)
		return err
	})
}

// isAheadOfFeed is true of a fresh record that a large fleet's feed has yet to bring. Then the parent, or one
// above it, has stalled, and asking it would only add to the wait. A small fleet's parent is the committer.
func (b builder) isAheadOfFeed(index *wal.Index, record wal.RecordRef) bool {
	if _, isHere := b.set.blocks.Recall(record.Link(b.repo)); isHere || b.isCold || record.Carried != nil || record.Size >= wal.MinStoredBytes {
		return false
	}
	fresh := index.Tail[max(0, len(index.Tail)-freshRecords):]
	return b.busy.Load() && b.set.hasManyReplicas(b.repo) && slices.ContainsFunc(fresh, func(r wal.RecordRef) bool { return r.Nonce == record.Nonce })
}

func (b builder) fromBucketOr(otherwise wal.ReadFile) wal.ReadFile {
	return func(ctx context.Context, link bucket.Link) ([]byte, error) {
		data, err := b.set.blocks.Read(ctx, link, blocks.Route{})
		if err != nil {
			return otherwise(ctx, link)
		}
		b.set.blocks.RememberOwn(link.Key, data)
		return data, nil
	}
}

// readUnsettled reads a record whose bytes were left out of an abridged head. While the whole index has them, it is not lost.
func (b builder) readUnsettled(ctx context.Context, link bucket.Link) ([]byte, error) {
	data, err := b.set.blocks.Read(ctx, link, b.route(link))
	if !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, bucket.ErrMismatch) {
		return data, err
	}
	if data, ok := commit.ReadUnsettled(ctx, b.set.config.Bucket, b.repo, link); ok {
		return data, nil
	}
	return b.ReadFile(ctx, link)
}
