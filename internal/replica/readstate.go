package replica

import (
	"slices"

	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A readState is a state, the head that it was computed from, and its files.
// They are published together, and never change.
type readState struct {
	head   commit.Head
	state  *wal.State
	packs  packList
	tables []*localTable
	// pin keeps its files open. Read states that use the same files share one.
	pin *holding
}

func (v *readState) retain() *readState {
	v.pin.retain()
	return v
}

func (v *readState) release() { v.pin.release() }

// publishLocked makes a step the replica's read state.
func (f *follower) publishLocked(next step) {
	defer releaseTables(next.tables)
	f.packs = f.packs.next(f.Files, next.state, next.inline)
	v := &readState{head: next.head, state: next.state, packs: f.packs, tables: next.tables}
	keepsTables := f.current != nil && next.tables == nil
	if keepsTables {
		v.tables = f.current.tables
	}
	if keepsTables && slices.Equal(f.current.packs.stored, f.packs.stored) {
		v.pin = f.current.pin.retain()
	} else {
		rankByAge(f.packs.stored)
		v.pin = pin(f.packs.stored, v.tables)
	}
	f.setCurrentLocked(v)
}

func pin(packs []*localPack, tables []*localTable) *holding {
	var held []*holding
	for _, p := range packs {
		held = append(held, p.retain())
	}
	for _, t := range tables {
		held = append(held, t.retain())
	}
	return newHolding(func() {
		for _, h := range held {
			h.release()
		}
	})
}

func (f *follower) setCurrentLocked(v *readState) {
	if f.current != nil {
		f.current.pin.release()
		f.set.memory.headBytes.Add(-int64(f.current.head.Size()))
	}
	f.set.memory.unfoldedBytes.Add(v.unfoldedBytes() - f.current.unfoldedBytes())
	f.set.memory.pushedBytes.Add(v.pushedBytes() - f.current.pushedBytes())
	f.current = v
	f.backlog.reach(v)
	f.backlog.judge(f.progress, f.set.config.MemoryBytes)
	var named []wal.Derived
	var stateBytes int64
	if v != nil {
		named = v.state.Derived
		stateBytes = v.state.MemoryBytes()
		f.set.memory.headBytes.Add(int64(v.head.Size()))
		f.set.residents.wake(f.repo)
	}
	f.set.memory.stateBytes.Add(stateBytes - f.stateBytes.Swap(stateBytes))
	f.recountReceiptsLocked()
	if !f.running {
		f.settleRestoresLocked()
	}
	f.hasSegments.Store(v != nil && len(v.packs.segments) > 0)
	f.derived.keepOnly(named)
	f.waiters.notify()
}

// sizeOf returns the size of a state's packs and ref tables, or stops counting
// when that is enough.
func sizeOf(state *wal.State, enough int64) (bytes int64) {
	for _, table := range state.Tables {
		bytes += table.Size
	}
	for _, p := range state.Packs {
		if bytes >= enough {
			break
		}
		bytes += p.Link.Size
	}
	return bytes
}
