package wal

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

const testRepo Repo = "acme/app"

// Values of refs. The log never looks at objects, so any id will do.
var none, valueA, valueB, valueC = git.ID{}, hashtest.ID(0xa), hashtest.ID(0xb), hashtest.ID(0xc)

// A story applies entries to one state.
type story struct {
	*testing.T
	*State
}

func newStory(t *testing.T) story { return story{t, NewState(testRepo)} }

// prepared returns e as a proposer who sees the present state would send it.
func (s story) prepared(e Entry) *Entry {
	e.ID, e.Generation = EntryID{Stamp: s.Position, Nonce: NewNonce()}, s.Generation
	e.After, e.Since = s.Fingerprint(), s.Position
	e.Format = cmp.Or(e.Format, NewestFormat)
	return &e
}

// lands applies an entry that was prepared earlier.
func (s story) lands(e *Entry, want Code) Verdict {
	s.Helper()
	v, err := s.Apply(e)
	if err != nil || v.Code != want {
		s.Fatalf("position %d: got %q, %v; want %q", s.Position, v.Code, err, want)
	}
	return v
}

func (s story) log(e Entry, want Code) Verdict {
	s.Helper()
	return s.lands(s.prepared(e), want)
}

// idleUntil moves the log on with entries that do nothing.
func (s story) idleUntil(p Position) {
	for s.Position < p {
		s.log(Entry{Revoke: &Revoke{}}, Accepted)
	}
}

func (s story) wantRefs(want map[string]git.ID) {
	s.Helper()
	if got := refsOf(s.State); !maps.Equal(got, want) || s.RefStats.Count != int64(len(want)) {
		s.Fatalf("the %d refs are %v; want %v", s.RefStats.Count, got, want)
	}
}

func (s story) wantPacks(want ...*Pack) {
	s.Helper()
	if !slices.Equal(namesOf(s.Packs...), namesOf(want...)) {
		s.Fatalf("the packs are %v; want %v", namesOf(s.Packs...), namesOf(want...))
	}
}

func (s story) wantOutcome(e *Entry, want Outcome) Verdict {
	s.Helper()
	got, v := s.Outcome(e.ID)
	if got != want {
		s.Fatalf("at position %d the outcome is %d; want %d", s.Position, got, want)
	}
	return v
}

// newPack returns a pack that was uploaded in the present generation.
func (s story) newPack() *Pack {
	return &Pack{Link: bucket.NewLink(testRepo.NewKey(s.Generation, KindPack), []byte("pack"))}
}

// pushPacks returns n packs, each of which a push has brought.
func (s story) pushPacks(n int) (packs []*Pack) {
	for range n {
		p := s.newPack()
		s.log(pushOfPack(p), Accepted)
		packs = append(packs, p)
	}
	return packs
}

func set(name string, from, to git.ID) Update { return Update{Name: name, Old: from, New: to} }

func pushOf(updates ...Update) Entry {
	return Entry{Push: &Push{Updates: updates, Rights: MayChangeDefault}}
}

func pushOfPack(p *Pack) Entry {
	return Entry{Push: &Push{Updates: []Update{set("refs/packs/"+NewNonce().String(), none, valueA)}, Pack: p}}
}

func repackOf(inputs []*Pack, outputs ...*Pack) Entry {
	return Entry{Repack: &Repack{Inputs: namesOf(inputs...), Outputs: outputs}}
}

func condemnOf(packs ...*Pack) Entry { return Entry{Condemn: &Condemn{Packs: namesOf(packs...)}} }

func namesOf(packs ...*Pack) (names []string) {
	for _, p := range packs {
		names = append(names, p.Link.Name())
	}
	return names
}

func refsOf(s *State) map[string]git.ID {
	all := map[string]git.ID{}
	for ref, err := range s.Refs.Scan("", "") {
		all[ref.Name] = must(ref.ID, err)
	}
	return all
}

// A fakeBucket stands for the bucket.
type fakeBucket map[string][]byte

func (b fakeBucket) write(kind Kind, data []byte) (bucket.Link, error) {
	link := bucket.NewLink(testRepo.NewKey(0, kind), data)
	b[link.Key] = data
	return link, nil
}

func (b fakeBucket) fetch(_ context.Context, link bucket.Link) ([]byte, error) {
	if data, ok := b[link.Key]; ok {
		return data, nil
	}
	return nil, bucket.ErrNotFound
}
