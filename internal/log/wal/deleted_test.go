package wal

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// flushDeleted returns the tables of each recoverable repository.
func (b fakeBucket) flushDeleted(s *State) (all [][]bucket.Link) {
	for _, kept := range s.DeletedRefs {
		tables := kept.Tables
		if kept.Changes != nil {
			var table bytes.Buffer
			must(0, kept.Changes.WriteChanges(&table))
			tables = append(slices.Clip(tables), must(b.write(KindTable, table.Bytes())))
		}
		all = append(all, tables)
	}
	return all
}

func (b fakeBucket) openTables(links []bucket.Link) (tables []*refs.Table) {
	for _, link := range links {
		tables = append(tables, must(refs.OpenTable(b[link.Key])))
	}
	return tables
}

// deletedRefs returns the refs of each recoverable repository, by the position of its deletion.
func (b fakeBucket) deletedRefs(s *State) map[Position]map[string]git.ID {
	all := map[Position]map[string]git.ID{}
	for i, links := range b.flushDeleted(s) {
		all[s.Log.Recoverable[i].Position] = refsOf(&State{Refs: refs.NewMap(b.openTables(links)...)})
	}
	return all
}

// undelete returns the entry that brings back the repository that was deleted at a position.
func (s story) undelete(b fakeBucket, deleted Position) Entry {
	d, found := s.State.Log.FindDeleted(deleted)
	if !found {
		s.Fatalf("the repository deleted at %d is not recoverable", deleted)
	}
	m, _ := b.open(b.checkpoint(s.State))
	d.Fork.Tables = m.TablesOf(deleted)
	return Entry{Fork: &d.Fork}
}

func TestEveryDeletionIsKeptUntilItIsForgotten(t *testing.T) {
	s, b := newStory(t), fakeBucket{}
	s.log(pushOf(set(main, none, valueA), set(topic, none, valueA)), Accepted)
	s.Rebase(b.open(b.checkpoint(s.State)))
	s.log(pushOf(set(topic, valueA, none)), Accepted)
	first := s.log(Entry{Delete: &Delete{}}, Accepted).Position
	s.log(pushOf(set(topic, none, valueB)), Accepted)
	second := s.log(Entry{Delete: &Delete{}}, Accepted).Position
	s.log(Entry{Create: &Create{}}, Accepted)
	// The events of the living repository expire, which says nothing of the deleted ones.
	s.log(Entry{Condemn: &Condemn{Expire: s.Position}}, Accepted)

	want := map[Position]map[string]git.ID{first: {main: valueA}, second: {topic: valueB}}
	check := func() {
		t.Helper()
		if got := b.deletedRefs(b.restore(b.checkpoint(s.State))); !maps.EqualFunc(got, want, maps.Equal) {
			t.Fatalf("the deleted repositories have %v; want %v", got, want)
		}
	}
	check()
	s.log(Entry{Forget: &Forget{Through: second - 1}}, Accepted)
	delete(want, first)
	check()
}

func TestUndeletedRepositoryIsWholeAndNew(t *testing.T) {
	s, b := newStory(t), fakeBucket{}
	s.log(Entry{Create: &Create{Settings: Settings{Protections: []Protection{{Pattern: main, NoDelete: true}}}}}, Accepted)
	s.log(Entry{Subscribe: &Subscribe{Hook: Hook{ID: "hook"}}}, Accepted)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	packs := s.pushPacks(2)
	s.log(condemnOf(packs[0]), Accepted)
	was, old := refsOf(s.State), s.Incarnation()
	latePush := s.prepared(pushOf(set(main, valueA, valueB)))
	lateDelete := s.prepared(Entry{Delete: &Delete{}})
	deleted := s.log(Entry{Delete: &Delete{}}, Accepted).Position

	s.log(pushOf(set(topic, none, valueC)), Accepted)
	s.log(s.undelete(b, deleted), Exists)
	s.log(Entry{Delete: &Delete{}}, Accepted)
	s.log(s.undelete(b, deleted), Accepted)
	s.OpenTables(b.openTables(s.Tables))

	s.wantRefs(was)
	s.wantPacks(packs...)
	if _, isFork := s.Parent(); isFork || s.DefaultBranch != main || s.Packs[0].Condemned {
		t.Errorf("it came back as %+v", s.Facts)
	}
	if lineage := s.Lineage(); lineage[0].Incarnation == old || lineage[1].Incarnation != old || lineage[1].Through != deleted {
		t.Errorf("it looks for LFS objects in %+v; want a new place, and then %+v", lineage, old)
	}
	if hook, ok := s.Hook("hook"); !ok || hook.Cursor != s.Position-1 {
		t.Errorf("its webhook is %+v; want one with only the undelete to send", hook)
	}
	s.lands(latePush, Stale)
	s.lands(lateDelete, NoRepository)
	s.log(pushOf(set(main, valueA, none)), ProtectedFromDelete)
}

func TestDeletionsAreBoundedByTheirSize(t *testing.T) {
	s := newStory(t)
	bulky := Settings{Protections: []Protection{{Pattern: main, Writers: []string{strings.Repeat("x", 60<<10)}}}}
	for s.State.Log.RoomForDeletion() {
		s.log(Entry{Create: &Create{Settings: bulky}}, Accepted)
		s.log(Entry{Delete: &Delete{}}, Accepted)
		if size := len(seal(magicManifest, s.Facts)); size > 10<<20 {
			t.Fatalf("%d deletions make a manifest of %d bytes", len(s.State.Log.Recoverable), size)
		}
	}
	s.log(Entry{Forget: &Forget{Through: s.Position / 2}}, Accepted)
	if !s.State.Log.RoomForDeletion() {
		t.Error("there is no room once half have been forgotten")
	}
}
