package jobs

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/hashtest"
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
			once := wal.Request{ID: wal.RequestID{15: 1}, Key: &wal.Key{Accounts: []wal.Account{1}}}
			binary.BigEndian.PutUint64(once.ID[:], uint64(s.Position))
			v, err := s.Apply(&wal.Entry{
				Format: wal.NewestFormat,
				ID:     wal.EntryID{Stamp: s.Position, Nonce: wal.NewNonce()}, Request: once, Refuse: &wal.Refuse{},
				Seen: wal.TimeMark{Position: s.Position, Unix: 60*minute + 60*i/keysEach}, ExpiredKeys: s.Timeline.Ago(wal.KeyLifetime),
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

// Keys are used again and forgotten under clocks that jump, while checkpoints merge their segments, some entries behind the log.
func TestMergedSegmentsHoldExactlyTheReceipts(t *testing.T) {
	const hour, branch = int64(3600), "refs/heads/main"
	merges, cutShort := 0, 0
	for seed := range uint64(8) {
		r, files := rand.New(rand.NewPCG(seed, 1)), map[string][]byte{}
		write := func(_ wal.Kind, data []byte) (bucket.Link, error) {
			key := fmt.Sprint(len(files))
			files[key] = data
			return bucket.NewLink(key, data), nil
		}
		now, skews := 1000*hour, [3]int64{}
		once := func() wal.Request { return wal.Request{ID: wal.RequestID{1, byte(r.IntN(64))}, Key: new(wal.Key)} }
		s, pending := wal.NewState("acme/app"), (*wal.Manifest)(nil)
		for range 300 {
			now += r.Int64N(hour / 10)
			if r.IntN(30) == 0 {
				skews[r.IntN(len(skews))] = r.Int64N(2*hour) - hour
			}
			e := &wal.Entry{
				ID: wal.EntryID{Stamp: s.Position, Nonce: wal.NewNonce()}, Generation: s.Generation, Since: s.Position,
				Seen: wal.TimeMark{Position: s.Position, Unix: now + skews[0]}, UnixMillis: 1000 * (now + skews[1+r.IntN(2)]),
				ExpiredKeys: s.Timeline.Ago(wal.KeyLifetime),
			}
			tip, _, _ := s.Refs.Get(branch)
			updates := []wal.Update{{Name: branch, Old: tip.ID, New: hashtest.ID(1, byte(s.Position), byte(s.Position>>8))}}
			switch n := r.IntN(40); {
			case n < 20:
				e.Request, e.Refuse = once(), &wal.Refuse{Answer: make([]byte, r.IntN(smallSegmentBytes))}
			case s.Life != wal.Alive && n < 28:
				e.Purge = &wal.Purge{Deleted: s.Changed, ExpiredKeys: wal.Position(r.IntN(1 + int(s.Position)))}
			case s.Life != wal.Alive || tip.ID.IsZero():
				e.Push = &wal.Push{Updates: updates}
			case n == 20:
				e.Delete = &wal.Delete{}
			default:
				e.Push = &wal.Push{Updates: updates, Stack: &wal.Stack{}}
				for range 1 + r.IntN(3) {
					l := wal.Landing{ID: wal.RequestID(append(make([]byte, 4), e.ID.Nonce[:]...)), Since: s.Position, Request: once()}
					l.ID[0], l.Code = byte(1+len(e.Push.Stack.Landings)), must(s.AdmitLanding(branch, &l))
					e.Push.Stack.Landings = append(e.Push.Stack.Landings, l)
				}
			}
			e.Format = wal.NewestFormat
			must(s.Apply(e))
			if r.IntN(2) == 0 {
				continue
			}
			if pending != nil {
				// The test stores no refs, so the state keeps its own.
				refs := s.Refs.Clone()
				s.Rebase(pending, nil)
				s.Refs, pending = refs, nil
				continue
			}
			before := s.StoredReceipts()
			pending = &wal.Manifest{Position: s.Position, Facts: s.Facts, Receipts: must(flushReceipts(s, write))}
			pending.DeletedTables = make([][]bucket.Link, len(s.Log.Recoverable))
			cold := must(wal.Load(s.Repo, pending, nil, nil))
			must(0, cold.LoadReceipts(t.Context(), func(_ context.Context, link bucket.Link) ([]byte, error) { return files[link.Key], nil }))
			live := wal.EncodeReceipts(s.ReceiptsFrom(0))
			if !bytes.Equal(wal.EncodeReceipts(cold.ReceiptsFrom(0)), live) || cold.ReceiptBytes() != s.ReceiptBytes() {
				t.Fatalf("seed %d: at %d, %d receipts were restored, of %d", seed, s.Position, len(cold.ReceiptsFrom(0)), len(s.ReceiptsFrom(0)))
			}
			stored := 0
			for _, segment := range pending.Receipts {
				stored += int(segment.Link.Size)
			}
			if len(s.ReceiptsFrom(s.Base+1)) > 0 && len(pending.Receipts) <= len(before) {
				merges++
			}
			if stored > len(live)+1000 {
				cutShort++
			}
		}
	}
	if merges < 100 || cutShort < 100 {
		t.Errorf("the logs show too little: %d merges, and %d segments with forgotten receipts", merges, cutShort)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
