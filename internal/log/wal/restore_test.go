package wal

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/refs"
)

// restoreOf returns a restore whose tables are uploaded in the generation of s.
func restoreOf(s *State, wanted, ancestors map[string]git.ID) Entry {
	b := fakeBucket{}
	upload := func(values map[string]git.ID) bucket.Link {
		var table bytes.Buffer
		must(0, refs.WriteTable(&table, func(yield func(git.Ref, error) bool) {
			for _, name := range slices.Sorted(maps.Keys(values)) {
				yield(git.Ref{Name: name, ID: values[name]}, nil)
			}
		}))
		link := bucket.NewLink(testRepo.NewKey(s.Generation, KindTable), table.Bytes())
		b[link.Key] = table.Bytes()
		return link
	}
	return Entry{Restore: &Restore{
		Hash: hashtest.Hash,
		Refs: upload(wanted), Ancestors: upload(ancestors),
		Open: func(link bucket.Link) (*refs.Map, error) {
			return refs.NewMap(b.openTables([]bucket.Link{link})...), nil
		},
	}}
}

func TestRestoreUndoesWhateverItFindsAndSaysSo(t *testing.T) {
	const tag, young = "refs/tags/v1", "refs/heads/young"
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA), set(tag, none, valueA)), Accepted)
	old, brought := s.pushPacks(1), s.newPack()
	backup := refsOf(s.State)
	backup[topic] = valueC
	restore := s.prepared(restoreOf(s.State, backup, nil))
	restore.Restore.Packs, restore.Restore.DefaultBranch = []*Pack{brought}, topic

	// Pushes that come first do not keep it from landing.
	s.log(pushOf(set(main, valueA, valueB), set(young, none, valueB)), Accepted)
	at := s.lands(restore, Accepted).Position
	s.wantRefs(backup)
	s.wantPacks(old[0], brought)
	want := []Update{{Name: main, Old: valueB, New: valueA, Forced: true}, set(topic, none, valueC), set(young, valueB, none)}
	if event := s.Events()[len(s.Events())-1]; event.Kind != EventRestore || !slices.Equal(event.Updates, want) {
		t.Errorf("its event is %+v; want the updates %v", event, want)
	}
	if untouched, _, _ := s.Refs.Get(tag); s.ChangedAt(untouched) == at || s.DefaultBranch != topic {
		t.Errorf("the tag last changed at %d, and the default branch is %s", s.ChangedAt(untouched), s.DefaultBranch)
	}
	if len(s.TablesToReplay(at-1)) != 2 || len(s.TablesToReplay(at)) != 0 {
		t.Error("its tables should be needed until a checkpoint includes it, and no longer")
	}

	// Logged again, it undoes nothing more.
	s.log(pushOf(set(main, valueA, valueB)), Accepted)
	s.lands(restore, Accepted)
	backup[main] = valueB
	s.wantRefs(backup)
}

func TestRestoreIsAFenceAndRewindsNothing(t *testing.T) {
	s := newStory(t)
	acknowledged := s.prepared(pushOf(set(main, none, valueA)))
	first := s.lands(acknowledged, Accepted)
	backup := refsOf(s.State)
	s.log(Entry{Hold: &Hold{Keys: []string{"held"}}}, Accepted)
	s.log(Entry{Request: keyFor(1, 1), Refuse: &Refuse{}}, Accepted)
	s.log(Entry{Configure: &Configure{Settings: Settings{Revision: s.Settings.Revision, ListAllOnPush: true}}}, Accepted)
	earlier := []*Entry{
		s.prepared(pushOf(set(topic, none, valueB))),
		s.prepared(Entry{Configure: &Configure{Settings: Settings{Revision: s.Settings.Revision, PublicRead: true}}}),
		s.prepared(Entry{Delete: &Delete{}}),
		s.prepared(restoreOf(s.State, map[string]git.ID{topic: valueC}, nil)),
	}
	s.log(restoreOf(s.State, backup, nil), Accepted)
	for _, e := range earlier {
		s.lands(e, Stale)
	}
	s.wantRefs(backup)
	_, answered := s.Receipt(keyFor(1, 1).ID)
	if s.wantOutcome(acknowledged, Decided) != first || !answered || len(s.State.Log.Holds) != 1 || !s.Settings.ListAllOnPush {
		t.Errorf("a verdict, a key's answer, a hold or a setting is lost: %+v", s.Facts)
	}
}

func TestRestoreObeysProtections(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{Settings: Settings{Protections: []Protection{
		{Pattern: main, NoForce: true, NoDelete: true}, {Pattern: "refs/tags/*", Writers: []string{"release"}},
	}}}}, Accepted)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	forward, known := map[string]git.ID{main: valueB}, map[string]git.ID{main: valueA}
	s.log(restoreOf(s.State, forward, nil), ProtectedFromForce)
	s.log(restoreOf(s.State, map[string]git.ID{topic: valueA}, nil), ProtectedFromDelete)
	s.log(restoreOf(s.State, map[string]git.ID{main: valueA, "refs/tags/v1": valueA}, nil), ProtectedFromWriter)
	s.wantRefs(known)
	s.log(restoreOf(s.State, forward, known), Accepted)

	// What was known of one value says nothing of the next.
	overtaken := s.prepared(restoreOf(s.State, known, forward))
	s.log(pushOf(set(main, valueB, valueC)), Accepted)
	s.lands(overtaken, ProtectedFromForce)
}

func TestRestoreReadsNoTableThatMayBeSwept(t *testing.T) {
	s := newStory(t)
	s.pushPacks(1)
	restore := restoreOf(s.State, map[string]git.ID{main: valueA}, nil)
	s.log(Entry{Intend: &Intend{Key: restore.Restore.Refs.Key}}, Accepted)
	s.log(condemnOf(), Accepted)
	restore.Restore.Open = nil
	s.log(restore, Stale)
}

// A table of a few megabytes can stand for more names than a server has memory for.
func TestRestoreOfTooManyChangesIsRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("holds 192 MiB of names")
	}
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	var table bytes.Buffer
	must(0, refs.WriteTable(&table, func(yield func(git.Ref, error) bool) {
		for i := range maxRestoreNameBytes/git.MaxRefNameBytes + 1 {
			yield(git.Ref{Name: fmt.Sprintf("refs/x/%0250d/%0254d", 0, i), ID: valueA}, nil)
		}
	}))
	restore := restoreOf(s.State, nil, nil)
	restore.Restore.Open = func(bucket.Link) (*refs.Map, error) { return refs.NewMap(must(refs.OpenTable(table.Bytes()))), nil }
	s.log(restore, Full)
	s.wantRefs(map[string]git.ID{main: valueA})
}

func TestRestoreUndoesNoChangeIfItIsExclusiveOrLate(t *testing.T) {
	for _, c := range []struct {
		exclusive bool
		seconds   int64
		want      Code
	}{{false, 1, Accepted}, {true, 1, Stale}, {false, 2 * int64(RestoreLifetime.Seconds()), Stale}} {
		s := newStory(t)
		s.log(pushOf(set(main, none, valueA)), Accepted)
		restore := s.prepared(restoreOf(s.State, refsOf(s.State), nil))
		restore.Restore.Sent, restore.Restore.Exclusive = s.Position, c.exclusive
		s.log(pushOf(set(topic, none, valueA)), Accepted)
		for i, name := range []string{"refs/heads/a", "refs/heads/b"} {
			e := pushOf(set(name, none, valueA))
			e.Seen = TimeMark{Position: s.Position, Unix: 1000 + int64(i)*c.seconds}
			s.log(e, Accepted)
		}
		s.lands(restore, c.want)
	}
}

func TestConsentCoversOneRestoreAndNoLaterChange(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	consent := func(ticket string, seen Position, want Code) {
		s.log(Entry{Consent: &Consent{Ticket: ticket, Seen: seen}}, want)
	}
	s.log(Entry{Ask: &Ask{Ticket: "ours"}}, Accepted)
	consent("another", s.Position, Outdated)
	consent("ours", s.Position+1, Outdated)
	for pause := range maxPauses {
		if s.HasConsent("ours") || !s.NeedsConsent("ours") || s.Restores.Waiting.Paused != 0 {
			t.Fatalf("want a restore that waits, and no pause: %+v", s.Restores.Waiting)
		}
		consent("ours", s.Position, Accepted)
		if !s.HasConsent("ours") || s.HasConsent("another") {
			t.Fatalf("want consent for one restore: %+v", s.Restores.Waiting)
		}
		name := topic + string(rune('a'+pause))
		s.log(pushOf(set(name, none, valueA)), Accepted)
		if s.HasConsent("ours") || s.Restores.Waiting.Paused == 0 {
			t.Fatalf("a push that was under way should void the consent, and leave the pause: %+v", s.Restores.Waiting)
		}
		held := pushOf(set(name, valueA, valueB))
		held.Push.Lapsed = s.Restores.Waiting.Paused
		s.log(held, Accepted)
	}
	consent("ours", 1, Accepted)
	if s.NeedsConsent("ours") || s.Restores.Waiting.Paused != 0 {
		t.Errorf("want no more pauses: %+v", s.Restores.Waiting)
	}
}

func TestRestoreKeepsNoMoreMemoryThanItAsksFor(t *testing.T) {
	liveBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first leaves what pools hold.
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	s, wanted := newStory(t), map[string]git.ID{}
	s.log(pushOf(set(main, none, valueA)), Accepted)
	for i := range 100_000 {
		wanted[fmt.Sprint("refs/heads/agent/", i)] = valueA
	}
	var askedBytes int64
	restore := restoreOf(s.State, wanted, nil)
	restore.Restore.Room = func(bytes int64) error {
		askedBytes = bytes
		return nil
	}
	before := liveBytes()
	s.log(restore, Accepted)
	if kept := liveBytes() - before; kept > askedBytes {
		t.Errorf("it keeps %d bytes, and asked for %d", kept, askedBytes)
	}
	runtime.KeepAlive([]any{s, restore})
}
