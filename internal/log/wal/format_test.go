package wal

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

// sample returns a record with every operation in it.
func sample() []byte {
	s := story{State: NewState(testRepo)}
	p, inline := s.newPack(), pushOf(set(main, none, valueA), set("refs/heads/\xff", none, valueB))
	inline.Inline = []byte("an inline pack")
	var proposals []Proposal
	for _, e := range []Entry{
		{Create: &Create{}}, inline, pushOfPack(p), {Touch: &Touch{Names: []string{main}}},
		{Configure: &Configure{Settings: Settings{Revision: 1, Protections: []Protection{{Pattern: "refs/*", NoForce: true}}}}},
		{Intend: &Intend{Key: p.Link.Key}}, {Revoke: &Revoke{Keys: []string{p.Link.Key}}},
		repackOf([]*Pack{p}, p), condemnOf(p), {Delete: &Delete{}}, {Purge: &Purge{}},
	} {
		proposals = append(proposals, must(Propose(s.prepared(e))))
	}
	_, data := NewRecord(0, proposals)
	return data
}

func sampleState() *State {
	s := NewState(testRepo)
	for _, e := range must(RecordRef{}.Decode(testRepo, sample())) {
		must(s.Apply(e))
	}
	return s
}

func TestInlinePackIsLinkedWithinItsRecord(t *testing.T) {
	data := sample()
	link := must(RecordRef{}.Decode(testRepo, data))[1].Push.Pack.Link
	if got := data[link.Offset:][:link.Size]; link.Key != (RecordRef{}).Link(testRepo).Key || string(got) != "an inline pack" || link.CheckChunk(0, got) != nil {
		t.Fatalf("%+v names %q", link, got)
	}
}

func TestMalformedEntriesAreNeverProposed(t *testing.T) {
	for name, e := range map[string]Entry{
		"no operation":       {},
		"two operations":     {Delete: &Delete{}, Create: &Create{}},
		"inline but no push": {Delete: &Delete{}, Inline: []byte("pack")},
		"two packs":          {Push: &Push{Pack: newStory(t).newPack()}, Inline: []byte("pack")},
		"huge inline pack":   {Push: &Push{}, Inline: make([]byte, MaxInlinePackBytes+1)},
		"pack with no link":  {Push: &Push{Pack: &Pack{}}},
		"endless ref name":   pushOf(set("refs/"+strings.Repeat("x", 1<<16), none, valueA)),
		"nil output":         {Repack: &Repack{Outputs: []*Pack{nil}}},
	} {
		_, errPropose := Propose(&e)
		_, errParse := ParseProposals(AppendField(AppendField(nil, must(encoding.Marshal(e))), e.Inline))
		if errPropose == nil || !errors.Is(errParse, ErrFormat) {
			t.Errorf("%s: %v, %v", name, errPropose, errParse)
		}
	}
}

func TestDamagedOrNewerIndexIsRefused(t *testing.T) {
	ix := new(Index).Next()
	ix.Append(recordOf(0, 1, 1))
	good := ix.Encode()
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1
		for _, data := range [][]byte{flipped, good[:i]} {
			if _, err := DecodeIndex(data); !errors.Is(err, ErrFormat) {
				t.Fatalf("damage at byte %d: %v", i, err)
			}
		}
	}
	if _, err := DecodeIndex(seal(magicIndex, map[int]int{99: 1})); !errors.Is(err, ErrFormat) {
		t.Errorf("an unknown field: %v", err)
	}
	if _, err := DecodeIndex((&Index{Reserved: 1}).Encode()); !errors.Is(err, ErrVersion) {
		t.Errorf("an unknown hash: %v", err)
	}
	good[len(magicIndex)] = byte(NewestFormat + 1)
	if _, err := DecodeIndex(good); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("a newer version: %v", err)
	}
}

// sealed gives a body a right checksum, so that a fuzzer gets past it.
func sealed(magic string, body []byte) []byte {
	data := append(header(magic), body...)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

func bodyOf(data []byte) []byte { return data[headerBytes : len(data)-crc32.Size] }

// Whatever a committer lets into the log, every replica must be able to apply, and
// to store and restore. An entry that fails that would stop the log for good.
func FuzzRecord(f *testing.F) {
	f.Add(sample()[headerBytes:])
	for _, p := range must(ParseProposals(sample()[headerBytes:])) {
		f.Add(p.Bytes)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		proposals, err := ParseProposals(data)
		if err != nil || len(proposals) == 0 {
			return
		}
		record, data := NewRecord(0, proposals)
		s, b := NewState(testRepo), fakeBucket{}
		for _, e := range must(record.Decode(testRepo, data)) {
			must(s.Apply(e))
		}
		s.EndRecord(record)
		if s.Position != Position(record.Entries) || s.Generation != Generation(record.Closes) {
			t.Fatalf("%+v leads to position %d of generation %d", record, s.Position, s.Generation)
		}
		if restored := b.restore(b.checkpoint(s)); !bytes.Equal(meaning(restored), meaning(s)) {
			t.Fatalf("%v is restored as %v", refsOf(s), refsOf(restored))
		}
	})
}

func FuzzIndexAndPage(f *testing.F) {
	page := &Page{Records: []RecordRef{recordOf(0, 2, 1)}}
	ix := &Index{Position: 2, Older: must(fakeBucket{}.write(KindPage, page.Encode())), Checkpoint: fakeBucket{}.checkpoint(sampleState())}
	ix.Append(recordOf(0, 1, 2))
	f.Add(bodyOf(ix.Encode()), bodyOf(page.Encode()))
	f.Fuzz(func(t *testing.T, index, page []byte) {
		ix, err := DecodeIndex(sealed(magicIndex, index))
		if err != nil {
			return
		}
		must(DecodeIndex(ix.Next().Encode()))
		ix.Overflow()
		b := fakeBucket{ix.Older.Key: sealed(magicPage, page)}
		ix.RecordsAfter(t.Context(), Fingerprint{}, func(ctx context.Context, link bucket.Link) ([]byte, error) {
			defer clear(b) // Hashes keep real pages from forming a circle.
			return b.fetch(ctx, link)
		})
	})
}

func FuzzCheckpoint(f *testing.F) {
	s, b := sampleState(), fakeBucket{}
	f.Add(bodyOf(b.checkpoint(s).Inline), bodyOf(s.EncodeMemory()))
	entries := must(RecordRef{}.Decode(testRepo, sample()))
	f.Fuzz(func(t *testing.T, manifest, memory []byte) {
		m, err := Checkpoint{Position: s.Position, Inline: sealed(magicManifest, manifest)}.Manifest(t.Context(), b.fetch)
		if err != nil {
			return
		}
		if restored, err := Load(testRepo, m, nil, sealed(magicMemory, memory)); err == nil {
			for _, e := range entries {
				must(restored.Apply(story{State: restored}.prepared(*e)))
			}
		}
	})
}

func FuzzEvents(f *testing.F) {
	f.Add(bodyOf(EncodeEvents(sampleState().Events())))
	f.Fuzz(func(t *testing.T, body []byte) {
		if events, err := DecodeEvents(t.Context(), sealed(magicHistory, body)); err == nil {
			if again := EncodeEvents(events); !bytes.Equal(EncodeEvents(must(DecodeEvents(t.Context(), again))), again) {
				t.Fatalf("%v changes on its way through the bucket", events)
			}
		}
	})
}

// No name may reach another repository's keys.
func FuzzParseRepo(f *testing.F) {
	for _, name := range []string{"acme/app", "acme/app/1", "../x", "a/b.git", "a/"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		repo, err := ParseRepo(name)
		if err != nil {
			return
		}
		g, ok := repo.GenerationOf(repo.NewKey(7, KindPack))
		if strings.Count(name, "/") != 1 || strings.Contains(name, "..") || !ok || g != 7 {
			t.Fatalf("%q is accepted", name)
		}
	})
}

// The parts of Facts are stored as one map, from which fields that share a key would silently vanish.
func TestEachFactHasItsOwnKey(t *testing.T) {
	owners := map[string]string{}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[storedFacts]()) {
		key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		if other, taken := owners[key]; !field.Anonymous && key != "-" && (taken || key == "") {
			t.Errorf("%s needs a key of its own; it has %q, as does %s", field.Name, key, other)
		}
		owners[key] = field.Name
	}
	for field := range reflect.TypeFor[Facts]().Fields() {
		if part, _ := reflect.TypeFor[storedFacts]().FieldByName(field.Type.Name()); field.Tag.Get("cbor") == "-" && !part.Anonymous {
			t.Errorf("%s is missing from storedFacts", field.Name)
		}
	}
}

// The first release of format 5 wrote the file. It has all 44 facts, and each holds the number of its key.
func TestReleasedFactsKeepTheirBytes(t *testing.T) {
	stored := must(os.ReadFile("testdata/format5.manifest"))
	var m Manifest
	if err := unseal(magicManifest, stored, &m); err != nil {
		t.Fatal(err)
	}
	if again := seal(magicManifest, m); !bytes.Equal(again, stored) {
		t.Errorf("the manifest is now stored as\n%x, want\n%x", again, stored)
	}
	f := m.Facts
	got := []any{f.Generation, f.Log.Deleted, f.Log.Purged, f.RefStats, f.Pushes.Lead, f.Restores.Last, f.Descent.Inherited, f.Uploads4}
	want := []any{
		Generation(1), Position(40), Position(11), RefStats{Count: 6, BranchesAndTags: 60, TagsVersion: 5, ForgottenDeletion: 41},
		Position(75), Position(44), uint64(42), Uploads4{Unfinished: []Position{26}, Finished: 93},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the facts read as %v, want %v", got, want)
	}
}
