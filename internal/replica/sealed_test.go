package replica_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/scratch/scratchtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// sealedBlob is made of records that each end with their own CRC-32. It does not compress, so a pack has it as it is.
func sealedBlob(seed byte, size int) blob {
	b := newBlob(seed, size)
	for record := b.body; len(record) > 0; record = record[512:] {
		binary.LittleEndian.PutUint32(record[508:], crc32.ChecksumIEEE(record[:508]))
	}
	return b
}

func TestPackWithAPageOfOtherSealedRecordsIsRepaired(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(sealedBlob(1, 1<<20))
		reader.serves(b)
		synctest.Wait()
		path := reader.files()[0]
		at := bytes.Index(must(os.ReadFile(path)), b.body[4096:8192])
		f := must(os.OpenFile(path, os.O_WRONLY, 0))
		must(f.WriteAt(sealedBlob(2, 4096).body, int64(at)))
		f.Close()
		reader.serves(b)
	})
}

// A slowToRead bucket does something before it reads the body of a pack.
type slowToRead struct {
	bucket.Bucket
	before func()
}

func (b *slowToRead) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	if wal.KindOf(key) == wal.KindPack {
		b.before()
	}
	return b.Bucket.Put(ctx, key, body, size, opts...)
}

// The byte is wrong while the pack is copied to the cache, and right when it is uploaded and checked.
func TestDamageThatComesAndGoesIsNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, disk := &slowToRead{Bucket: buckettest.NewMemory()}, must(cache.Open(t.TempDir(), 0))
		defer disk.Close()
		set := propose.New(replica.Config{Bucket: store, Cache: disk}, propose.Config{})
		defer set.Close()
		writer := &server{t: t, Proposer: set.Open(testRepo)}
		b, dir := newBlob(1, 2*scratch.HeapBytes), t.TempDir()
		data, space := b.pack(), scratch.NewSpace(dir, 1<<30)
		defer space.Close()
		content := space.Spool()
		must(content.Write(data))
		must(content.Finish())
		link := bucket.NewLink(testRepo.NewKey(0, wal.KindPack), data)
		e := wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: b.ref(), New: b.id()}}, Pack: &wal.Pack{Link: link}}}
		must(0, e.AttachTail(e.Push.Pack, must(pack.Open(data)), content))

		mend := scratchtest.FlipForAWhile(t, dir, scratch.HeapBytes)
		store.before = func() {
			synctest.Wait()
			mend()
		}
		must(0, writer.Store(t.Context(), link, content))
		writer.log(e)
		writer.serves(b)
	})
}

// Otherwise idle replicas could keep any amount of memory, if the disk is large enough.
func TestChecksumsOfAMappedTableAreCounted(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.pushManyRefs()
		snap := reader.confirm()
		defer snap.Release()
		if counted, want := reader.metric("kedge_replica_heap_bytes"), int(snap.Tables[0].Size/256); counted < want {
			t.Errorf("%d bytes are counted, want %d", counted, want)
		}
	})
}
