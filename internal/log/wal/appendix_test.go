package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
)

// pushOfBlob returns a push whose inline pack has one blob of some size.
func pushOfBlob(size int, format Format) *Entry {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body)
	id := hashtest.Sum(git.TypeBlob, body)
	var stored bytes.Buffer
	w := must(pack.NewWriter(&stored, 1, nil))
	must(0, errors.Join(w.Add(pack.Object{ID: id, Type: git.TypeBlob}, body), w.Close()))
	return &Entry{ID: EntryID{Nonce: NewNonce()}, Format: format, Inline: stored.Bytes(), Push: &Push{Updates: []Update{{Name: "refs/blobs/" + id.String(), New: id}}}}
}

func storeRecord(entries ...*Entry) (*StoredRecord, []byte) {
	var proposals []Proposal
	for _, e := range entries {
		proposals = append(proposals, must(Propose(e)))
	}
	return NewStoredRecord(0, proposals, "s1")
}

func TestStoredRecordLeavesItsPacksToTheAppendix(t *testing.T) {
	deletion := &Entry{Push: &Push{Updates: []Update{{Name: "refs/heads/x"}}}}
	sent := []*Entry{pushOfBlob(100, Format9), deletion, pushOfBlob(100_000, Format9)}
	stored, file := storeRecord(sent...)
	link := stored.Record.Link(testRepo)
	if link.Size > 600 || link.Check(stored.Entries) != nil || !bytes.HasPrefix(file, stored.Entries) {
		t.Fatalf("the record has %d bytes of a file of %d, want only its entries, at the start", link.Size, len(file))
	}
	fromRecord, fromFile := must(stored.Record.Decode(testRepo, stored.Entries)), must(stored.Record.Decode(testRepo, file))
	if len(fromRecord) != len(sent) || fromRecord[1].Push.Pack != nil {
		t.Fatalf("got %d entries, want %d, and no pack for the deletion", len(fromRecord), len(sent))
	}
	for _, i := range []int{0, 2} {
		e := fromRecord[i]
		at, all := e.Push.Pack.Link, e.Appendix.Link
		if at.Key != link.Key || at.Check(sent[i].Inline) != nil || !bytes.Equal(file[at.Offset:][:at.Size], sent[i].Inline) {
			t.Errorf("entry %d links %+v, want its own pack", i, at)
		}
		if all.Offset != link.Size || all.Check(file[all.Offset:]) != nil || e.Appendix.Writer != "s1" {
			t.Errorf("entry %d has the appendix %+v, want the rest of the file, and its writer", i, e.Appendix)
		}
		if id := e.Push.Updates[0].New; !bytes.Equal(e.Prefixes, id.Bytes()[:pack.PrefixBytes]) {
			t.Errorf("entry %d has the prefixes %x, want that of %v", i, e.Prefixes, id)
		}
		if e.Inline != nil || !bytes.Equal(fromFile[i].Inline, sent[i].Inline) {
			t.Errorf("entry %d: want its pack's bytes from the whole file, and only from that", i)
		}
	}
}

func TestRecordWithAnEntryOfFormat8HasNoAppendix(t *testing.T) {
	hashtest.NeedSHA1(t)
	stored, file := storeRecord(pushOfBlob(100, Format9), pushOfBlob(200, Format8))
	if stored.Record.Size != int64(len(file)) || formatOf(file) != layout {
		t.Errorf("got a record of %d bytes and layout %d in a file of %d, want what the last release reads", stored.Record.Size, formatOf(file), len(file))
	}
}

func FuzzRecordWithAppendix(f *testing.F) {
	stored, file := storeRecord(pushOfBlob(10, Format9), pushOfBlob(20, Format9))
	f.Add(file)
	for end := range stored.Entries {
		f.Add(stored.Entries[:end])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := RecordRef{}.Decode(testRepo, data)
		for _, e := range entries {
			if e.Appendix == nil {
				continue
			}
			if at, all := e.Push.Pack.Link, e.Appendix.Link; !at.Valid() || at.Offset < all.Offset || at.Offset+at.Size > all.Offset+all.Size {
				t.Errorf("%+v is not inside %+v", at, all)
			}
		}
	})
}

func TestFoldThatNamesARunAppliesOnlyToThatRun(t *testing.T) {
	var packs []*Pack
	for i := range minRunPacks + 2 {
		p := &Pack{}
		p.Link.Key, p.Link.Offset = "key", int64(i)
		packs = append(packs, p)
	}
	inputs, other := packs[1:len(packs)-1], &Pack{Repacked: true}
	for name, c := range map[string]struct {
		list []*Pack
		want Code
	}{
		"as they were":       {packs, Accepted},
		"one was replaced":   {slices.Concat(packs[:9], []*Pack{{}}, packs[10:]), Outdated},
		"some were folded":   {slices.Concat(packs[:9], []*Pack{other}, packs[20:]), Outdated},
		"the first has gone": {packs[2:], Outdated},
	} {
		s, r := NewState(testRepo), &Repack{}
		s.Packs = packs
		r.NameInputs(s, inputs, Format9)
		s.Packs = c.list
		if v := must(r.apply(s, &Entry{Format: Format9})); v.Code != c.want || len(r.Inputs) != 1 {
			t.Errorf("%s: a fold with %d names is %v, want one name, and %v", name, len(r.Inputs), v.Code, c.want)
		}
		if c.want == Accepted && !slices.Equal(s.Packs, []*Pack{packs[0], packs[len(packs)-1]}) {
			t.Errorf("%s: %d packs are left, want those on either side", name, len(s.Packs))
		}
	}
	s, r := NewState(testRepo), &Repack{}
	s.Packs = packs
	r.NameInputs(s, inputs, Format8)
	if r.Run != nil || len(r.Inputs) != len(inputs) {
		t.Errorf("a fold of format 8 has %d names and the run %v, want every name", len(r.Inputs), r.Run)
	}
}
