package wal

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kedge.dev/kedge/internal/bucket"
)

func recordOf(g Generation, entries uint32, chunks int) RecordRef {
	return RecordRef{
		Generation: g, Nonce: NewNonce(), Entries: uint64(entries),
		Size: int64(chunks) * bucket.ChunkBytes, Sums: make([]bucket.Sum, chunks),
	}
}

func TestFullestIndexIsWithinItsBound(t *testing.T) {
	const g = math.MaxUint32
	repo := Repo(strings.Repeat("o", 100) + "/" + strings.Repeat("n", 100))
	for chunks := 1; chunks <= MaxProposalBytes/bucket.ChunkBytes+1; chunks++ {
		ix := &Index{
			Position: 1 << 62, Generation: g, Swaps: 1 << 62, MaybePublic: true, Sum: 1 << 63,
			Checkpoint: Checkpoint{Position: 1 << 62, Follows: 1 << 61, Generation: g, Sum: 1 << 63, Nonce: NewNonce(), Inline: make([]byte, maxInlineManifestBytes)},
			Older:      bucket.NewLink(repo.NewKey(g, KindPage), make([]byte, MaxIndexBytes)),
		}
		for ix.Append(recordOf(g, 1<<20, chunks)) {
		}
		if size := len(ix.Encode()); size >= MaxIndexBytes {
			t.Errorf("with records of %d chunks the index has %d bytes", chunks, size)
		}
		if ix.Overflow() == nil {
			t.Errorf("an index that is full of records of %d chunks will not spill", chunks)
		}
	}
}

func TestEveryRecordIsFoundThroughThePages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			ix, b  = new(Index), fakeBucket{}
			log    []Nonce
			starts = []Fingerprint{{}}
		)
		for range rapid.IntRange(0, 400).Draw(t, "swaps") {
			page := ix.Overflow()
			ix = ix.Next()
			if page != nil && rapid.Bool().Draw(t, "spill") && !ix.Spill(page, must(b.write(KindPage, page.Encode())), 0) {
				t.Fatal("a fresh page does not fit")
			}
			if r := recordOf(0, rapid.Uint32Range(1, 9).Draw(t, "entries"), rapid.IntRange(1, 9).Draw(t, "chunks")); ix.Append(r) {
				log, starts = append(log, r.Nonce), append(starts, ix.Fingerprint())
			}
		}
		from := rapid.IntRange(0, len(log)).Draw(t, "from")
		records, _, err := must(DecodeIndex(ix.Encode())).RecordsAfter(t.Context(), starts[from], b.fetch)
		if err != nil || !slices.EqualFunc(records, log[from:], func(r RecordRef, n Nonce) bool { return r.Nonce == n }) {
			t.Fatalf("found %d records of %d: %v", len(records), len(log[from:]), err)
		}
	})
}

func TestNoRecordBeginsInsideAnotherOrAfterTheEnd(t *testing.T) {
	ix := new(Index)
	ix.Append(recordOf(0, 3, 1))
	for _, from := range []Position{1, 4} {
		if _, _, err := ix.RecordsAfter(t.Context(), Fingerprint{Position: from}, fakeBucket{}.fetch); err == nil {
			t.Errorf("records were found after %d", from)
		}
	}
}

func TestNothingOfAClosedGenerationIsLinked(t *testing.T) {
	ix := new(Index)
	for ix.Overflow() == nil {
		ix.Append(recordOf(0, 1, 1))
	}
	page, closing := ix.Overflow(), recordOf(0, 1, 1)
	link := bucket.NewLink("page", page.Encode())
	closing.Closes = 1
	ix.Append(closing)
	for g, want := range []bool{false, true} {
		g := Generation(g)
		record := ix.Next().Append(recordOf(g, 1, 1))
		spill := ix.Next().Spill(page, link, g)
		install := ix.Next().Install(Checkpoint{Position: 1, Generation: g}, ix.Fingerprint())
		if record != want || spill != want || install != want {
			t.Errorf("of generation %d: record %v, page %v, checkpoint %v", g, record, spill, install)
		}
	}
	if !ix.Spill(page, link, 1) || ix.Spill(page, link, 1) {
		t.Error("a page must be linked once")
	}
}

func TestCheckpointMustFollowThePresentOne(t *testing.T) {
	ix := &Index{Position: 20, Checkpoint: Checkpoint{Position: 10}}
	for _, c := range []Checkpoint{{Position: 15, Follows: 5}, {Position: 10, Follows: 10}, {Position: 21, Follows: 10}} {
		if ix.Next().Install(c, ix.Fingerprint()) {
			t.Errorf("%+v was installed", c)
		}
	}
	if !ix.Next().Install(Checkpoint{Position: 20, Follows: 10}, ix.Fingerprint()) {
		t.Error("a successor was refused")
	}
}

func TestEqualIndexesHaveDifferentBytes(t *testing.T) {
	if ix := new(Index); slices.Equal(ix.Next().Encode(), ix.Next().Encode()) {
		t.Fatal("two rivals' indexes would have one ETag")
	}
}

func TestIndexesOfOneHeaderShareItsDecodingAndNoChange(t *testing.T) {
	ix := &Index{Position: 1, Nonce: NewNonce(), Tail: []RecordRef{{Size: 1, Entries: 1, Sums: make([]bucket.Sum, 1)}}}
	stored := ix.Encode()
	first, err := DecodeIndex(stored)
	if err != nil {
		t.Fatal(err)
	}
	first.Position, first.Tail[0].Size = 2, 2
	if again, err := DecodeIndex(stored); err != nil || again.Position != 1 || again.Tail[0].Size != 1 {
		t.Errorf("the second decoding has the changes of the first, or fails: %v", err)
	}
	if allocations := testing.AllocsPerRun(1000, func() { _, _ = DecodeIndexHeader(stored) }); allocations > 2 {
		t.Errorf("%v allocations, want only those of the copy", allocations)
	}
	stored[len(stored)-1]++
	if _, err := DecodeIndex(stored); !errors.Is(err, ErrFormat) {
		t.Errorf("a damaged copy of a known header gives %v", err)
	}
}
