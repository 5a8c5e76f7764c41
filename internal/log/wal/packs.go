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
	// Closings counts the latest entries of that kind, back to one that named packs or was not of format 9.
	Closings Generation `cbor:"980,keyasint,omitempty"`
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
	// deltas on them.
	Reversed bool `cbor:"7,keyasint,omitempty"`
	// Sealing is nil unless it was written as the last pack of a segment. See [PackList.Segments].
	Sealing *Sealing `cbor:"970,keyasint,omitempty"`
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
func (l *PackList) Collecting() bool { return slices.ContainsFunc(l.Packs, isCondemned) }

func isCondemned(p *Pack) bool { return p.Condemned }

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

// Repack puts new packs in the place of others.
//
// If the inputs are live, they are a run, and the outputs must hold all of their objects. If they are the
// condemned packs, this is the drop that ends a collection, and the outputs hold what was rescued.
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
	// Places is for a stage or a drop whose inputs are not a run. It has, for each output, the number of
	// the input before which that goes. Otherwise they all go before the first. Only format 9 has it.
	Places []int `cbor:"20,keyasint,omitempty"`
	// Run, unless nil, stands for the inputs, and Inputs then names only the first. Only format 9 has it. See [Repack.NameInputs].
	Run *Run `cbor:"21,keyasint,omitempty"`
}

func (r *Repack) apply(s *State, e *Entry) (Verdict, error) {
	if e.Generation != s.Generation || slices.ContainsFunc(r.Outputs, func(p *Pack) bool { return !s.MayLink(p) }) {
		return verdict(Stale)
	}
	at, ok := r.findInputs(&s.PackList)
	if !ok || r.Forked != s.Log.Forked {
		return verdict(Outdated)
	}
	isDrop := slices.ContainsFunc(at, func(i int) bool { return s.Packs[i].Condemned })
	if isDrop && (r.Stage || r.KeepLargeBlobs || !slices.Equal(r.Inputs, PackNames(s.Condemned()))) {
		return verdict(Outdated)
	}
	if isRun(at) && len(r.Places) == 0 {
		s.Packs = r.replaceRun(s.Packs, at[0], at[0]+len(at))
	} else if e.Format >= Format9 && (isDrop || r.Stage) && r.placesEachOutput() {
		s.Packs = r.replaceEach(s.Packs, at)
	} else {
		return verdict(Outdated)
	}
	s.Log.dropIntents(r.Outputs...)
	s.dropDerived(func(d Derived) bool { return d.Packs > at[0] })
	return verdict(Accepted)
}

func (r *Repack) replaceRun(packs []*Pack, start, end int) []*Pack {
	if r.Stage {
		end = start
	}
	kept := slices.DeleteFunc(slices.Clone(packs[start:end]), func(p *Pack) bool { return !p.LargeBlobs || !r.KeepLargeBlobs })
	return slices.Concat(packs[:start], kept, r.Outputs, packs[end:])
}

func (r *Repack) placesEachOutput() bool {
	isOutside := func(n int) bool { return n < 0 || n >= len(r.Inputs) }
	return len(r.Places) == len(r.Outputs) && slices.IsSorted(r.Places) && !slices.ContainsFunc(r.Places, isOutside)
}

// replaceEach is given where the list has each input.
func (r *Repack) replaceEach(packs []*Pack, at []int) (next []*Pack) {
	from, output := 0, 0
	for input, i := range at {
		next = append(next, packs[from:i]...)
		for ; output < len(r.Outputs) && r.Places[output] == input; output++ {
			next = append(next, r.Outputs[output])
		}
		if from = i; !r.Stage {
			from++
		}
	}
	return append(next, packs[from:]...)
}

// Condemn begins a collection of some packs, which before format 9 must be a run. It closes the generation, so
// every push accepted after it was checked in the knowledge of it, and brings
// its own copy of whatever it needs from them. What the log named before is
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

func (c *Condemn) apply(s *State, e *Entry) (Verdict, error) {
	if len(c.Packs) > 0 && !s.condemn(c.Packs, e.Format) {
		return verdict(Outdated)
	}
	s.Closed = s.Position
	s.Closings++
	if len(c.Packs) > 0 || e.Format < Format9 {
		s.Closings = 0
	}
	s.expire(min(c.Expire, s.Position), c.KeepForHooks)
	s.Past = s.Past.After(s.Expired)
	s.Collected = cmp.Or(c.Collected, s.Collected)
	return verdict(Accepted)
}

// HasCondemnedNothingSince reports whether s shows that no collection has begun since an earlier state of its log.
// Nothing else takes an object from a repository's live packs, or moves one towards the end.
func (s *State) HasCondemnedNothingSince(old *State) bool {
	return s.Generation-old.Generation <= s.Closings
}

// condemn fails if the list lacks any of the packs, or if a collection is open. It need not
// know what the other packs need of them, because the rescue is worked out afterwards.
func (l *PackList) condemn(names []string, format Format) bool {
	at, ok := l.find(names)
	if !ok || l.Collecting() || (format < Format9 && !isRun(at)) {
		return false
	}
	l.Packs = slices.Clone(l.Packs)
	for _, i := range at {
		condemned := *l.Packs[i]
		condemned.Condemned = true
		l.Packs[i] = &condemned
	}
	return true
}

// Condemned returns the packs of the open collection, if there is one.
func (l *PackList) Condemned() (packs []*Pack) {
	for _, p := range l.Packs {
		if p.Condemned {
			packs = append(packs, p)
		}
	}
	return packs
}

// find returns where the list has each of the named packs, which must be in its order.
func (l *PackList) find(names []string) (at []int, ok bool) {
	for i := 0; i < len(l.Packs) && len(at) < len(names); i++ {
		if l.Packs[i].Link.Name() == names[len(at)] {
			at = append(at, i)
		}
	}
	return at, len(at) > 0 && len(at) == len(names)
}

func isRun(at []int) bool { return at[len(at)-1]-at[0] == len(at)-1 }

// HasRun reports whether some of the list's own packs, which are in its order, are adjacent.
func (l *PackList) HasRun(packs []*Pack) bool {
	return slices.Index(l.Packs, packs[len(packs)-1])-slices.Index(l.Packs, packs[0]) == len(packs)-1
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
