package bucketcopy

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestStreamWritesOnlyCheckedBytes(t *testing.T) {
	ctx, data := t.Context(), make([]byte, 5*bucket.BlockBytes/2)
	rand.NewChaCha8([32]byte{}).Read(data)
	link, _ := bucket.LinkOf("pack", bytes.NewReader(data), int64(len(data)), bucket.BlockBytes)
	c := &Copier{Config: Config{From: buckettest.NewMemory(), To: buckettest.NewMemory()}, memory: semaphore.NewWeighted(memoryBytes)}
	put(ctx, c.From, link.Key, append(bytes.Clone(data[:len(data)-1]), ^data[len(data)-1]))
	if err := c.stream(ctx, link); !errors.Is(err, errUnreadable) || bucket.Look(ctx, c.To, link.Key) == nil {
		t.Errorf("a damaged file gives %v, want that error and no copy", err)
	}
	put(ctx, c.From, link.Key, data)
	err := c.stream(ctx, link)
	if got, _, _ := c.To.Get(ctx, link.Key, bucket.Absent); err != nil || !bytes.Equal(got, data) {
		t.Errorf("a sound file gives %v and %d bytes", err, len(got))
	}
}

func TestWindowKeepsTheChunksUsedLast(t *testing.T) {
	reads := 0
	w := &window{maxChunks: 2, read: func(i int) ([]byte, error) { reads++; return []byte{byte(i)}, nil }}
	for _, i := range []int{0, 1, 0, 2, 0, 1} {
		if data, _ := w.use(i).data(); int(data[0]) != i {
			t.Errorf("chunk %d is %v", i, data)
		}
	}
	if reads != 4 {
		t.Errorf("%d reads, want 4", reads)
	}
}

func TestSkipFitsInAFullIndex(t *testing.T) {
	source := new(wal.Index).Next()
	entry, _ := wal.Propose(&wal.Entry{Abandon: &wal.Abandon{}})
	for added := true; added; {
		record, _ := wal.NewRecord(0, []wal.Proposal{entry})
		added = source.Append(record)
	}
	r := &repoCopy{Copier: &Copier{Config: Config{To: buckettest.NewMemory()}}, repo: "acme/web"}
	ix, err := r.withSkip(t.Context(), source, source.Position+lead)
	if err != nil {
		t.Fatal(err)
	}
	read := func(ctx context.Context, l bucket.Link) ([]byte, error) { return bucket.Read(ctx, r.To, l) }
	if records, _, err := ix.RecordsAfter(t.Context(), wal.Fingerprint{}, read); len(records) != len(source.Tail)+1 {
		t.Errorf("it leads to %d records (%v), want %d", len(records), err, len(source.Tail)+1)
	}
}
