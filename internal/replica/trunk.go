package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
)

// trunkFiles is those of the state's trunk that have been asked for. They are read on demand, like packs.
type trunkFiles struct {
	mu     sync.Mutex
	named  []wal.Derived
	byKey  map[string]*localPack
	exists atomic.Bool
}

// open reads nothing. The caller must release the result.
func (t *trunkFiles) open(files *Files, d wal.Derived) *localPack {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.byKey[d.Link.Key]
	if p == nil {
		p = files.newPack(d.TrunkPack(), nil)
		p.stored.isDerived = true
		p.stored.unlisted.Store(true)
		if !names(t.named, d.Link.Key) {
			return p
		}
		if t.byKey == nil {
			t.byKey = map[string]*localPack{}
		}
		t.byKey[d.Link.Key] = p
	}
	p.retain()
	return p
}

// keepOnly lets go of the files that the state no longer names.
func (t *trunkFiles) keepOnly(named []wal.Derived) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.named = named
	_, tip := (&wal.PackList{Derived: named}).TrunkFiles()
	t.exists.Store(!tip.IsZero())
	for key, p := range t.byKey {
		if !names(named, key) {
			delete(t.byKey, key)
			p.release()
		}
	}
}

// trunkPacks returns packs that last as long as s.
func (s *Snapshot) trunkPacks(stored []wal.Derived) (packs []*localPack) {
	for _, d := range stored {
		packs = append(packs, s.replica.log.derived.trunk.open(s.replica.Files, d))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range packs {
		if s.pins == nil || slices.Contains(s.pins, p.holding) {
			p.release()
		} else {
			s.pins = append(s.pins, p.holding)
		}
	}
	return packs
}

// Trunk returns the snapshot's.
func (s *Snapshot) Trunk(ctx context.Context) packer.Trunk {
	stored, tip := s.TrunkFiles()
	return packer.Trunk{Tip: tip, Open: func() []*pack.File { return s.OpenTrunk(ctx, stored) }}
}

// OpenTrunk brings the first files of the trunk here, and holds them for as long as s lasts. It returns nil if it cannot.
func (s *Snapshot) OpenTrunk(ctx context.Context, stored []wal.Derived) (files []*pack.File) {
	packs := s.trunkPacks(stored)
	held := openAll(ctx, packs) == nil
	for _, p := range packs {
		held = held && s.hold(ctx, p.stored)
		files = append(files, p.file)
	}
	if !held {
		s.tellUnprepared()
		return nil
	}
	s.replica.set.metrics.derivedUses.WithLabelValues(string(wal.KindTrunk)).Inc()
	return files
}

func (s *Snapshot) hold(ctx context.Context, p *storedPack) bool {
	if p.head == nil {
		return true
	}
	release, _ := p.Hold(ctx, 0, p.head.Size()) // Whatever went wrong, the caller does without.
	if release == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pins = slices.Insert(s.pins, 0, newHolding(release))
	return true
}

// preferringTrunk takes the default branch's objects from the trunk, if the snapshot's packs certainly have all of that. Those
// objects are most of what pushes rest on, and old packs have only a few in each block. If the trunk fails, reads go on in objects.
func (s *Snapshot) preferringTrunk(ctx context.Context, objects *pack.Set) *pack.Set {
	stored, tip := s.TrunkFiles()
	if tip.IsZero() || !s.defaultBranchReaches(tip) {
		return objects
	}
	packs := s.trunkPacks(stored)
	s.replica.log.startOpening(packs)
	// A server in demand has the packs from which a new file was made, so no request waits for that.
	waits := !s.replica.warmer.isInDemand()
	var files []*pack.File
	for _, p := range packs {
		if (waits || p.file.IsOpen()) && !p.stored.swept.Load() {
			files = append(files, p.file)
		}
	}
	return objects.PreferringFiles(files).For(ctx, func() (*pack.Set, error) { return objects, nil })
}

// defaultBranchReaches knows only of the values that the branch has lately had.
func (s *Snapshot) defaultBranchReaches(id git.ID) bool {
	for _, earlier := range slices.Backward(s.Recent.DefaultTips) {
		if earlier == id {
			return true
		}
	}
	ref, _, _ := s.Refs.Get(s.DefaultBranch) // Whoever needs the ref will meet the error.
	return ref.ID == id
}
