package replica_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const appendedBytes = 12_000

func someBlobs(n int) (blobs []blob) {
	for i := range n {
		blobs = append(blobs, newBlob(byte(i), appendedBytes))
	}
	return blobs
}

func (b blob) entry() *wal.Entry {
	return &wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: b.ref(), New: b.id()}}}, Inline: b.pack()}
}

// writeRecord does what a busy receiver and its committer do between them.
func (s *server) writeRecord(entries ...*wal.Entry) (key string, file []byte) {
	ctx := s.t.Context()
	head := must(commit.ReadHead(ctx, s.store, testRepo, commit.Head{}))
	var proposals []wal.Proposal
	for _, e := range entries {
		e.ID = wal.EntryID{Stamp: head.Index.Position, Nonce: wal.NewNonce()}
		e.Generation, e.Since = head.Index.Generation, head.Index.Position
		e.Format = wal.Format9
		proposals = append(proposals, must(wal.Propose(e)))
	}
	stored, file := wal.NewStoredRecord(head.Index.Generation, proposals, s.peers.Self().Name)
	key = stored.Record.Link(testRepo).Key
	s.set.KeepRecord(key, file)
	must(bucket.Write(ctx, s.store, key, file))
	next := head.Index.Next()
	next.Append(stored.Record)
	must(s.store.Swap(ctx, testRepo.IndexKey(), head.Version, next.Encode()))
	return key, file
}

func (s *server) pushTogether(blobs ...blob) (key string, file []byte) {
	var entries []*wal.Entry
	for _, b := range blobs {
		entries = append(entries, b.entry())
	}
	return s.writeRecord(entries...)
}

type streamHandler = func(context.Context, cluster.Member, []byte, io.Writer) error

// An answering server keeps its handlers, for one that is asking.
type answering struct {
	replica.Peers
	handlers map[string]streamHandler
}

func (answering) Self() cluster.Member                        { return cluster.Member{Name: "writer"} }
func (a answering) Rank(string) []cluster.Member              { return []cluster.Member{a.Self()} }
func (a answering) HandleStream(name string, h streamHandler) { a.handlers[name] = h }

type asking struct {
	replica.Peers
	writer answering
	calls  atomic.Int64
	// spoil changes an answer.
	spoil func([]byte) []byte
}

func (a *asking) Rank(string) []cluster.Member { return []cluster.Member{a.Self(), a.writer.Self()} }

func (a *asking) Stream(ctx context.Context, _ cluster.Member, name string, body []byte) (io.ReadCloser, error) {
	a.calls.Add(1)
	var answer bytes.Buffer
	err := a.writer.handlers[name](ctx, a.Self(), body, &answer)
	return io.NopCloser(bytes.NewReader(a.spoil(answer.Bytes()))), err
}

// nearWriter is inWorld, but the reader can ask the writer, and has loaded the log.
func nearWriter(t *testing.T, story func(t *testing.T, writer, reader *server, link *asking)) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		alone := start(t, store).peers
		link := &asking{Peers: alone, writer: answering{alone, map[string]streamHandler{}}, spoil: bytes.Clone}
		writer, reader := startAmong(t, store, 0, link.writer), startAmong(t, store, 0, link)
		writer.push(newBlob(255, 10))
		reader.confirm().Release()
		story(t, writer, reader, link)
		writer.checkEviction()
		reader.checkEviction()
	})
}

func (s *server) fetchedBytes() (total int) {
	for _, family := range must(s.metrics.Gather()) {
		for _, m := range family.GetMetric() {
			if family.GetName() == "kedge_replica_fetched_bytes_total" {
				total += int(m.GetCounter().GetValue())
			}
		}
	}
	return total
}

func TestFollowerReadsAnAppendedPackOnlyWhenItNeedsOneOfItsObjects(t *testing.T) {
	nearWriter(t, func(t *testing.T, writer, reader *server, link *asking) {
		blobs, before := someBlobs(40), reader.fetchedBytes()
		writer.pushTogether(blobs...)
		snap := reader.confirm()
		defer snap.Release()
		objects := snap.Objects(t.Context())
		if _, found, err := objects.Find(newBlob(99, 1).id()); found || err != nil {
			t.Errorf("an object that nobody has pushed: %v, %v", found, err)
		}
		followed := reader.fetchedBytes() - before
		if followed > 400*len(blobs) {
			t.Errorf("following %d pushes and missing an object took %d bytes, want at most 400 for each", len(blobs), followed)
		}

		reads := reader.count(recordReads)
		link.calls.Store(0)
		must(0, read(objects, blobs[7]))
		if got := reader.fetchedBytes() - before - followed; got != len(blobs[7].pack()) || link.calls.Load() != 1 {
			t.Errorf("one object took %d bytes and %d calls, want its own pack, from the writer", got, link.calls.Load())
		}
		must(snap.Files(t.Context(), snap.Packs))
		reader.serves(blobs...)
		if link.calls.Load() != 2 || reads.Load() != 0 {
			t.Errorf("all the objects took %d calls and %d reads of the bucket, want one more call", link.calls.Load(), reads.Load())
		}
	})
}

func TestAppendixIsReadOnceFromTheBucketIfItsWriterFails(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"is silent": func([]byte) []byte { return nil },
		"lies":      func(data []byte) []byte { return make([]byte, len(data)) },
	} {
		nearWriter(t, func(t *testing.T, writer, reader *server, link *asking) {
			blobs := someBlobs(40)
			writer.pushTogether(blobs...)
			reader.confirm().Release()
			link.spoil = spoil
			reads := reader.count(recordReads)
			reader.serves(blobs...)
			if reads.Load() != 1 {
				t.Errorf("with a writer that %s, the bucket was read %d times, want once", name, reads.Load())
			}
		})
	}
}

func TestRefusedPushInAnAppendixIsNeverServed(t *testing.T) {
	nearWriter(t, func(t *testing.T, writer, reader *server, _ *asking) {
		blobs := someBlobs(3)
		refused := blobs[1].entry()
		refused.Push.Updates[0].Old = blobs[0].id()
		key, _ := writer.writeRecord(blobs[0].entry(), refused, blobs[2].entry())
		for range 2 {
			for _, s := range []*server{writer, reader} {
				s.serves(blobs[0], blobs[2])
				snap := s.confirm()
				if _, found, err := snap.Objects(t.Context()).Find(blobs[1].id()); found || err != nil {
					t.Errorf("the refused push's object: found %v, %v", found, err)
				}
				snap.Release()
			}
			writer.gc()
		}
		if _, _, err := writer.store.Get(t.Context(), key, bucket.Absent); err == nil {
			t.Error("a collection has left the file, with the refused pack")
		}
	})
}

func TestDamageToAnAppendixLosesOnlyThePackThatItHits(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(255, 10))
		blobs := someBlobs(3)
		key, file := writer.pushTogether(blobs...)
		writer.overwrite(key, damagedAt(file, len(file)-appendedBytes/2))
		reader.serves(blobs[:2]...)
		snap := reader.confirm()
		defer snap.Release()
		if err := read(snap.Objects(t.Context()), blobs[2]); !loss.Is(err) {
			t.Errorf("the damaged pack gave %v, want a loss", err)
		}
		writer.overwrite(key, file)
	})
}

func TestOldSnapshotFindsAnAppendedObjectAfterItsFileIsSwept(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.push(newBlob(255, 10))
		blobs := someBlobs(3)
		writer.pushTogether(blobs...)
		snap := reader.confirm()
		defer snap.Release()
		writer.gc()
		if err := read(snap.Objects(t.Context()), blobs[1]); err != nil {
			t.Error(err)
		}
	})
}

func TestFollowerOfAFastLogSkipsCheckpointsUnlessSomeoneWaits(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		base := func() wal.Position {
			reader.confirm().Release()
			synctest.Wait()
			snap := reader.confirm()
			defer snap.Release()
			return snap.Base
		}
		var pushes int
		checkpoint := func() wal.Position {
			pushes++
			e := newBlob(byte(pushes), 10).entry()
			e.Push.Lead = 2 * wal.Window
			writer.writeRecord(e)
			j := writer.upkeep.Verifier.NewJob(testRepo, 1, func(string) {})
			defer j.Close()
			must(0, j.Checkpoint(t.Context()))
			return must(reader.ConfirmHead(t.Context())).Index.Checkpoint.Position
		}
		writer.push(newBlob(255, 10))
		base()
		first := checkpoint()
		base()
		second := checkpoint()
		if got := base(); got != first {
			t.Errorf("the replica starts from %d, want it still at %d", got, first)
		}
		must(reader.AwaitBase(t.Context(), second)).Release()
		third := checkpoint()
		time.Sleep(12 * time.Second)
		if got := base(); got != third {
			t.Errorf("after a pause the replica starts from %d, want %d", got, third)
		}
	})
}
