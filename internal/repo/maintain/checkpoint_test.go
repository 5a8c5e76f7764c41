package maintain

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func TestCheckpointsWriteLittleMoreThanTheNewReceipts(t *testing.T) {
	// Two hours of checkpoints a minute apart, so that the first hour's keys expire.
	const checkpoints, keysEach = 120, 200
	files, written := map[string][]byte{}, 0
	write := func(_ wal.Kind, data []byte) (bucket.Link, error) {
		key := fmt.Sprint(len(files))
		files[key], written = data, written+len(data)
		return bucket.NewLink(key, data), nil
	}
	s, m := wal.NewState("acme/web"), new(wal.Manifest)
	for minute := range int64(checkpoints) {
		for i := range int64(keysEach) {
			once := wal.Once{Accounts: []wal.Account{1}}
			binary.BigEndian.PutUint64(once.Key[:], uint64(s.Position))
			v, err := s.Apply(&wal.Entry{
				ID: wal.EntryID{Stamp: s.Position, Nonce: wal.NewNonce()}, Refuse: &wal.Refuse{Once: once},
				Seen: wal.TimeMark{Position: s.Position, Unix: 60*minute + 60*i/keysEach},
			})
			if err != nil || v.Code != wal.Accepted {
				t.Fatal(v, err)
			}
		}
		segments, err := flushReceipts(s, write)
		if err != nil {
			t.Fatal(err)
		}
		m = &wal.Manifest{Position: s.Position, Facts: s.Facts, Receipts: segments}
		s.Rebase(m, nil)
	}

	restored, err := wal.Load(s.Repo, m, nil, nil)
	if err == nil {
		err = restored.LoadReceipts(t.Context(), func(_ context.Context, link bucket.Link) ([]byte, error) { return files[link.Key], nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	live := wal.EncodeReceipts(s.ReceiptsFrom(0))
	if !bytes.Equal(wal.EncodeReceipts(restored.ReceiptsFrom(0)), live) {
		t.Errorf("%d receipts were restored, of %d", len(restored.ReceiptsFrom(0)), len(s.ReceiptsFrom(0)))
	}
	if n := len(s.ReceiptsFrom(0)); n < 60*keysEach || n > 65*keysEach {
		t.Errorf("%d keys are remembered, and the last hour had %d", n, 60*keysEach)
	}
	t.Logf("%d bytes written for %d that are live, in %d segments", written, len(live), len(m.Receipts))
	if written > 12*len(live) || len(m.Receipts) > 8 {
		t.Error("that is too much")
	}
}

// A cold start reads every segment.
func TestSmallCheckpointsLeaveOneSegment(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		var tip git.ID
		for i := range 5 {
			tip = s.pushMany(tip, 10*i, 5-i)
			s.runJob(func(ctx context.Context, j *job) error { return checkpoint(ctx, j) })
		}
		if segments := w.start().state().History; len(segments) != 1 {
			w.Errorf("there are %d segments of history", len(segments))
		}
	})
}
