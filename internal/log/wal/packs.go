package wal

import (
	"cmp"
	"io"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
)

// maxIntents bounds the intents of a repository's pushes, and apart from them
// those of its repacks.
const maxIntents = 256

// A PackList is where a repository's objects are.
type PackList struct {
	// Packs holds every object. Each prefix of the list is closed: whatever its
	// objects name, and their delta bases, is in that prefix.
	Packs   []*Pack   `cbor:"9,keyasint,omitempty"`
	Derived []Derived `cbor:"25,keyasint,omitempty"`
	// Closed is the position of the last accepted [Condemn].
	Closed Position `cbor:"13,keyasint,omitempty"`
	// Collected is the last that a [Condemn] recorded.
	Collected Collected `cbor:"14,keyasint,omitzero"`
}

// A Pack is a stored pack. Its link's name is its name.
type Pack struct {
	Link bucket.Link `cbor:"1,keyasint"`
	// Repacked tells a repack's output from a pack as it was pushed.
	Repacked bool `cbor:"2,keyasint,omitempty"`
	// Verbatim says that the repack only copied, so nobody has searched it for deltas.
	Verbatim bool `cbor:"23,keyasint,omitempty"`
	// Condemned packs are still served, but no new push may depend on them.
	// They are always one unbroken run of the list.
	Condemned bool `cbor:"3,keyasint,omitempty"`
	// Newest is, for a repack's output, a position by which all of its objects
	// had been pushed. It tells the collector where garbage is likely.
	Newest Position `cbor:"4,keyasint,omitempty"`
	// LargeBlobs packs hold only whole blobs. They need no other pack, so the list
	// stays closed when they move towards its front.
	LargeBlobs bool `cbor:"5,keyasint,omitempty"`
	// Tail, unless zero, is the end of the pack, which has the sums of its blocks. A replica
	// holds just that, and reads the rest when it is asked for. A pack without one is read whole.
	Tail bucket.Link `cbor:"6,keyasint,omitzero"`
	// Reversed says that the newest versions in a repack's output are whole, and the older ones
	// deltas on them. Together with Verbatim, it says that the pack has nothing of the default branch.
	Reversed bool `cbor:"7,keyasint,omitempty"`
}

func (p *Pack) valid() bool {
	if p == nil || !p.Link.Valid() || p.Condemned {
		return false
	}
	s := p.Tail
	if s.IsZero() {
		return true
	}
	endsPack := s.Key == p.Link.Key && s.Offset+s.Size == p.Link.Offset+p.Link.Size
	return s.Valid() && endsPack && s.Size < p.Link.Size
}

// StandaloneBytes is the size from which a pushed pack is not folded.
const StandaloneBytes = 16 << 20

// Loose packs are those that a fold takes. Merges and collections leave them alone, so they never want the same pack.
func (p *Pack) Loose() bool { return !p.Repacked && !p.Condemned && p.Link.Size < StandaloneBytes }

// PackNames returns the names of some packs.
func PackNames(packs []*Pack) []string {
	list := make([]string, len(packs))
	for i, p := range packs {
		list[i] = p.Link.Name()
	}
	return list
}

// Mergeable returns the packs that merges and collections may take: those before the first loose one.
func (l *PackList) Mergeable() []*Pack {
	if i := slices.IndexFunc(l.Packs, (*Pack).Loose); i >= 0 {
		return l.Packs[:i]
	}
	return l.Packs
}

// Collecting reports whether a collection is open: some packs are condemned.
func (l *PackList) Collecting() bool {
	start, end := l.Condemned()
	return start < end
}

// AttachTail links the tail of one of the entry's packs, if it has one. A small one rides in the entry.
// File is the pack as it is mapped, and content reads it with checks.
func (e *Entry) AttachTail(p *Pack, file *pack.File, content io.ReaderAt) error {
	tail := make([]byte, file.TailBytes(MaxInlinePackBytes))
	if len(tail) == 0 {
		return nil
	}
	start := p.Link.Size - int64(len(tail))
	if _, err := content.ReadAt(tail, start); err != nil {
		return err
	}
	p.Tail = bucket.NewLink(p.Link.Key, tail)
	p.Tail.Offset = p.Link.Offset + start
	if len(tail) <= MaxInlinePackBytes {
		if e.Tails == nil {
			e.Tails = map[string][]byte{}
		}
		e.Tails[p.Tail.Name()] = tail
	}
	return nil
}

// Repack puts new packs in the place of a run of packs.
//
// If the run is live, the outputs must hold all of its objects. If it is the
// condemned run, this is the drop that ends a collection, and the outputs hold
// what was rescued.
type Repack struct {
	Inputs  []string `cbor:"1,keyasint"`
	Outputs []*Pack  `cbor:"2,keyasint,omitempty"`
	// Stage keeps the inputs, and puts the outputs before them. The collector
	// stages what it will keep, so that pushes need not copy it from the inputs.
	Stage bool `cbor:"3,keyasint,omitempty"`
	// Forked is that of the state from which the outputs were worked out. A later
	// fork can bring the inputs' names back, with other refs that need them.
	Forked Position `cbor:"4,keyasint,omitempty"`
	// KeepLargeBlobs leaves the large-blob packs of a live run as they are, ahead of the
	// outputs, which need hold only the objects of the others.
	KeepLargeBlobs bool `cbor:"5,keyasint,omitempty"`
}

func (r *Repack) apply(s *State, e *Entry) (Verdict, error) {
	if e.Generation != s.Generation || slices.ContainsFunc(r.Outputs, func(p *Pack) bool { return !s.MayLink(p) }) {
		return verdict(Stale)
	}
	start, end, ok := s.findRun(r.Inputs)
	if !ok || r.Forked != s.Log.Forked {
		return verdict(Outdated)
	}
	if from, to := s.Condemned(); start < to && from < end && (r.Stage || r.KeepLargeBlobs || start != from || end != to) {
		return verdict(Outdated)
	}
	if r.Stage {
		end = start
	}
	kept := slices.DeleteFunc(slices.Clone(s.Packs[start:end]), func(p *Pack) bool { return !p.LargeBlobs || !r.KeepLargeBlobs })
	s.Packs = slices.Concat(s.Packs[:start], kept, r.Outputs, s.Packs[end:])
	s.Log.dropIntents(r.Outputs...)
	s.dropDerived(func(d Derived) bool { return d.Packs > start })
	return verdict(Accepted)
}

// Condemn begins a collection of a run of packs. It closes the generation, so
// every push accepted after it was checked in the knowledge of it, and brings
// its own copy of whatever it needs from the run. What the log named before is
// therefore all that the collector has to rescue.
//
// With no packs it only closes the generation, which lets orphans be swept.
type Condemn struct {
	Packs []string `cbor:"1,keyasint,omitempty"`
	// Expire ends the retention of the events up to this position.
	Expire Position `cbor:"2,keyasint,omitempty"`
	// KeepForHooks is for [Webhooks.KeptForHooks].
	KeepForHooks Position `cbor:"100,keyasint,omitempty"`
	// Collected, unless zero, records a collection that has ended.
	Collected Collected `cbor:"3,keyasint,omitzero"`
}

// Collected describes a collection that looked at every pack, and left no garbage. It only
// spares the next one its work.
type Collected struct {
	// Position is that of the state that was surveyed, and Horizon the last that was not retained.
	Position Position `cbor:"1,keyasint,omitempty"`
	Horizon  Position `cbor:"2,keyasint,omitempty"`
}

func (c *Condemn) apply(s *State, _ *Entry) (Verdict, error) {
	if len(c.Packs) > 0 && !s.condemn(c.Packs) {
		return verdict(Outdated)
	}
	s.Closed = s.Position
	s.expire(min(c.Expire, s.Position), c.KeepForHooks)
	s.Past = s.Past.After(s.Expired)
	s.Collected = cmp.Or(c.Collected, s.Collected)
	return verdict(Accepted)
}

// condemn fails if the packs are not a run, or if a collection is open. It needs
// no other check, because the rescue is worked out afterwards.
func (l *PackList) condemn(names []string) bool {
	start, end, ok := l.findRun(names)
	if from, to := l.Condemned(); !ok || from < to {
		return false
	}
	l.Packs = slices.Clone(l.Packs)
	for i := start; i < end; i++ {
		condemned := *l.Packs[i]
		condemned.Condemned = true
		l.Packs[i] = &condemned
	}
	return true
}

// Condemned returns the bounds of the condemned run, which are equal if there
// is none.
func (l *PackList) Condemned() (start, end int) {
	start = max(0, slices.IndexFunc(l.Packs, func(p *Pack) bool { return p.Condemned }))
	for end = start; end < len(l.Packs) && l.Packs[end].Condemned; {
		end++
	}
	return start, end
}

// findRun locates the named packs, which must be adjacent and in order.
func (l *PackList) findRun(names []string) (start, end int, ok bool) {
	if len(names) == 0 {
		return 0, 0, false
	}
	named := func(p *Pack, name string) bool { return p.Link.Name() == name }
	start = slices.IndexFunc(l.Packs, func(p *Pack) bool { return named(p, names[0]) })
	end = start + len(names)
	return start, end, start >= 0 && end <= len(l.Packs) && slices.EqualFunc(l.Packs[start:end], names, named)
}

// An Intent protects a key from the sweep while a long upload writes to it.
type Intent struct {
	Key string `cbor:"1,keyasint"`
	// Position is where it was logged, from which the [Timeline] tells its age.
	Position Position `cbor:"2,keyasint"`
	Actor    string   `cbor:"3,keyasint,omitempty"`
	Repack   bool     `cbor:"4,keyasint,omitempty"`
}

// Intend logs an [Intent]. The key must be of the current generation: an older
// one may already be on a sweeper's list.
//
// It is never refused for want of room, but takes the place of another intent.
// That upload has to start again only if a generation closes before it ends.
type Intend struct {
	Key string `cbor:"1,keyasint"`
	// Repack says that the upload is not a client's, so no client can displace it.
	Repack bool `cbor:"2,keyasint,omitempty"`
}

func (i *Intend) apply(s *State, e *Entry) (Verdict, error) {
	if !s.isCurrent(i.Key) {
		return verdict(Stale)
	}
	s.Log.Intents = append(slices.Clip(s.Log.Intents), Intent{Key: i.Key, Position: s.Position, Actor: e.Actor, Repack: i.Repack})
	rivals := slices.DeleteFunc(slices.Clone(s.Log.Intents), func(other Intent) bool { return other.Repack != i.Repack })
	if len(rivals) > maxIntents {
		s.Log.dropIntent(oldestOfBusiest(rivals).Key)
	}
	return verdict(Accepted)
}

// oldestOfBusiest returns the first intent of an actor who has the most.
func oldestOfBusiest(intents []Intent) Intent {
	counts := make(map[string]int)
	for _, i := range intents {
		counts[i.Actor]++
	}
	return slices.MaxFunc(intents, func(a, b Intent) int { return counts[a.Actor] - counts[b.Actor] })
}

// Revoke withdraws intents. An upload that was only slow must start again.
type Revoke struct {
	Keys []string `cbor:"1,keyasint"`
}

func (r *Revoke) apply(s *State, _ *Entry) (Verdict, error) {
	for _, key := range r.Keys {
		s.Log.dropIntent(key)
	}
	return verdict(Accepted)
}

// MayLink reports whether no sweep can have touched the pack.
func (s *State) MayLink(p *Pack) bool { return s.isCurrent(p.Link.Key) || s.Log.Intends(p.Link.Key) }

func (s *State) isCurrent(key string) bool {
	g, ok := s.Repo.GenerationOf(key)
	return ok && g == s.Generation
}

// Intends reports whether an intent protects the key.
func (f *LogFacts) Intends(key string) bool {
	return slices.ContainsFunc(f.Intents, func(i Intent) bool { return i.Key == key })
}

// dropIntents drops the intents of packs that are now linked.
func (f *LogFacts) dropIntents(packs ...*Pack) {
	for _, p := range packs {
		f.dropIntent(p.Link.Key)
	}
}

func (f *LogFacts) dropIntent(key string) {
	if f.Intends(key) {
		f.Intents = slices.DeleteFunc(slices.Clone(f.Intents), func(i Intent) bool { return i.Key == key })
	}
}
