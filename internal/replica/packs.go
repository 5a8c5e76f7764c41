package replica

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
)

// ErrSuperseded means that a pack is no longer part of the repository.
var ErrSuperseded = errors.New("pack has been replaced")

// A localPack is one of the state's packs, here or on its way. Its fields belong
// to the replica's lock, but file never changes once it is set.
type localPack struct {
	localFile
	// link is what the replica holds: the pack, or its partial pack if partial is set.
	link    bucket.Link
	partial *partial
	file    *pack.File
	// pushed says that the pack is as a client sent it, and not a repack's.
	pushed bool
	// staged says that it came beside the packs whose objects it holds, and that
	// those have not been condemned yet.
	staged bool
	// after is a position that the log had reached before this pack was pushed, so that
	// a snapshot up to there does not need it. It is zero for a repack's output.
	after wal.Position
	// liveIn is the generation in which the pack was last seen live.
	liveIn    wal.Generation
	condemned bool
	// successors, for a superseded pack, are the live packs that took over its objects.
	successors []*localPack

	stopDownload context.CancelFunc
	// promoted ends once a request is waiting for the pack, which moves the download to
	// the foreground. It is nil if that would change nothing, as for a pack too large to
	// take from the bucket.
	promoted     context.Context
	promote      context.CancelFunc
	dropped      bool
	failingSince time.Time
}

// mayReplace reports whether the pack may hold objects that were stored before.
func (p *localPack) mayReplace() bool { return p.after == 0 }

// objects is what a read state knows of packs. A pack is listed while the state names
// it, and pending until it has been downloaded. It is live unless collection has
// condemned it. Once a repack replaces it, it is superseded: see [localFiles].
type objects struct {
	// listed is in step with the state's packs. Pending is those that are not here.
	listed, pending []*localPack
	// all has every pack that is here, and live those on which a push may depend.
	all, live *pack.Set
	// prefix has the first prefixPacks of listed, in order, up to the first that is
	// pending. Unlike the others, each start of it has all that its objects name.
	prefix      *pack.Set
	prefixPacks int
	// allLive says that there is no condemned pack.
	allLive bool
	// arrivals counts the downloads that have finished.
	arrivals int
}

// covers reports whether every object of a position has arrived: whatever is still
// pending was pushed later.
func (o *objects) covers(position wal.Position) bool {
	return !slices.ContainsFunc(o.pending, func(p *localPack) bool { return p.after < position })
}

func (o *objects) missingBytes() (total int) {
	for _, p := range o.pending {
		total += int(p.link.Size)
	}
	return total
}

// localFiles is the files that a replica has.
//
// A repack must never make a request wait, so the packs that it replaces are kept, as
// superseded packs, until its outputs have arrived. But only the listed packs say that an
// object exists, so a superseded pack is kept only while all of its objects are sure to be
// in live ones. Within a generation they are, unless it was condemned. Once the generation
// closes, they are only if all of its successors are still live.
type localFiles struct {
	objects
	// of is the state for which objects was computed.
	of         *wal.State
	superseded []*localPack
	tables     []*localTable
	kept       []keptFile

	downloading bool
	foreground  foregroundBudget
	// packWaiters counts the requests that are waiting for a download.
	packWaiters atomic.Int64
	// downloadFailure is the last that came after [downloadFailureGrace] had run out.
	downloadFailure  error
	downloadFailures int
	// added is the live packs that the sets do not have yet.
	added []*pack.File
	// filesChanged says that the next read state needs a new pin, and setsChanged
	// that it needs new sets.
	filesChanged, setsChanged bool
}

// listPacksLocked brings the local files in step with a state.
func (r *Replica) listPacksLocked(state *wal.State, inline map[string][]byte) {
	old := r.of
	r.of = state
	if old != nil && !state.Continues(old) {
		old = nil // The local packs may be of another log, so none can stand in for a listed one.
	}
	if old != nil && old.Generation == state.Generation && old.Born == state.Born &&
		len(old.Packs) <= len(state.Packs) && slices.Equal(old.Packs, state.Packs[:len(old.Packs)]) {
		r.appendPacksLocked(state.Packs[len(old.Packs):], old.Position, inline)
	} else {
		r.relistPacksLocked(old, inline)
	}
	if len(r.superseded) > 0 && !slices.ContainsFunc(r.pending, (*localPack).mayReplace) {
		r.dropSupersededLocked()
	}
	r.updateSetsLocked()
	if r.downloading {
		r.downloadPendingLocked()
	}
}

// appendPacksLocked is the path that nearly every batch of pushes takes. Its cost does
// not depend on how many packs there are.
func (r *Replica) appendPacksLocked(packs []*wal.Pack, after wal.Position, inline map[string][]byte) {
	for _, listed := range packs {
		p := r.newPackLocked(listed, inline)
		p.after = after
		r.listed = append(r.listed, p)
		if p.file != nil {
			r.added = append(r.added, p.file)
		} else {
			r.pending = append(slices.Clip(r.pending), p)
		}
	}
}

// relistPacksLocked follows a repack, a collection or a restore.
func (r *Replica) relistPacksLocked(old *wal.State, inline map[string][]byte) {
	var fresh []*localPack
	local := slices.Concat(r.listed, r.superseded)
	unlisted := make(map[string]*localPack, len(local))
	for _, p := range local {
		unlisted[p.name] = p
	}
	r.listed, r.pending, r.superseded = nil, nil, nil
	for _, listed := range r.of.Packs {
		name := listed.Link.Name()
		p := unlisted[name]
		delete(unlisted, name)
		if p == nil {
			p = r.newPackLocked(listed, inline)
			fresh = append(fresh, p)
		}
		if old == nil {
			p.after = 0
		}
		p.liveIn, p.condemned = r.of.Generation, listed.Condemned
		r.listed = append(r.listed, p)
		if p.file == nil {
			r.pending = append(r.pending, p)
		}
	}
	for _, p := range local {
		arrivesSoon := p.promote != nil && p.pushed
		sameRepository := old != nil && old.Born == r.of.Born
		switch {
		case unlisted[p.name] == nil:
		case !sameRepository, p.file == nil && !arrivesSoon:
			r.dropPackLocked(p)
		default:
			r.superseded = append(r.superseded, p)
			if p.file == nil {
				// A push that is nearly here will come long before what replaces it.
				r.pending = append(r.pending, p)
			}
			if p.successors == nil && old.Generation == r.of.Generation {
				p.successors = fresh
			}
		}
	}
	if old != nil && old.Generation != r.of.Generation {
		r.renewSupersededLocked(old.Generation)
		for _, p := range r.pending {
			p.staged = false
		}
	} else if old != nil && len(unlisted) == 0 {
		for _, p := range fresh {
			p.staged = !p.pushed
		}
	}
	r.dropSupersededIfLocked(func(p *localPack) bool { return p.condemned || p.liveIn != r.of.Generation })
	r.setsChanged = true
}

// renewSupersededLocked keeps, in a new generation, the superseded packs whose successors
// are all live. Otherwise every push would wait for a download whenever a generation
// closes.
func (r *Replica) renewSupersededLocked(from wal.Generation) {
	lost := func(successor *localPack) bool { return successor.condemned || successor.liveIn != r.of.Generation }
	for _, p := range r.superseded {
		if p.liveIn == from && len(p.successors) > 0 && !slices.ContainsFunc(p.successors, lost) {
			p.liveIn = r.of.Generation
		}
	}
}

func (r *Replica) newPackLocked(listed *wal.Pack, inline map[string][]byte) *localPack {
	p := &localPack{localFile: localFile{name: listed.Link.Name()}, link: listed.Link, pushed: !listed.Repacked, liveIn: r.of.Generation}
	if r.skipsLargeBlobsLocked(listed) {
		p.link, p.partial = listed.Partial, &partial{whole: listed.Link}
	}
	if data, ok := inline[p.link.Name()]; ok {
		local := r.set.inHeap(p.name, data)
		if file, err := r.open(p, local); err == nil {
			p.localFile, p.file = local, file
		}
	}
	return p
}

// open opens the bytes of a pack's link. If it fails, it releases them.
func (r *Replica) open(p *localPack, local localFile) (file *pack.File, err error) {
	if p.partial != nil {
		readAbsent := func(o pack.Object) (pack.Entry, error) { return r.readAbsent(p, o) }
		file, err = pack.OpenPartial(local.data, p.partial.whole.Size, readAbsent)
	} else {
		file, err = pack.Open(local.data)
	}
	switch {
	case err != nil:
		local.discard()
		local.release()
	case local.mapped != nil:
		file.Repair = func() bool { return r.repairInPlace(local.mapped) }
	}
	return file, err
}

// updateSetsLocked extends the sets with what was added, or builds them anew.
func (r *Replica) updateSetsLocked() {
	all, live := r.added, r.added
	if r.setsChanged {
		empty := pack.NewSet(r.set.objects)
		r.all, r.live, r.prefix, r.prefixPacks = empty, empty, empty, 0
		all, live = r.sortFilesLocked()
	}
	r.added, r.setsChanged = nil, false

	var whole []*pack.File
	for ; r.prefixPacks < len(r.listed) && r.listed[r.prefixPacks].file != nil; r.prefixPacks++ {
		whole = append(whole, r.listed[r.prefixPacks].file)
	}
	r.prefix = extend(r.prefix, whole)
	if len(r.pending) == 0 {
		r.all = r.prefix
	} else {
		r.all = extend(r.all, all)
	}
	if r.allLive {
		r.live = r.all
	} else {
		r.live = extend(r.live, live)
	}
}

func extend(set *pack.Set, files []*pack.File) *pack.Set {
	if len(files) == 0 {
		return set
	}
	return set.With(files...)
}

// sortFilesLocked returns the packs that are here, and those of them that are live.
func (r *Replica) sortFilesLocked() (all, live []*pack.File) {
	r.allLive = true
	for _, p := range slices.Concat(r.listed, r.superseded) {
		r.allLive = r.allLive && !p.condemned
		if p.file == nil {
			continue
		}
		all = append(all, p.file)
		if !p.condemned {
			live = append(live, p.file)
		}
	}
	return all, live
}

// pinFilesLocked returns a pin on every mapped file that the replica holds.
func (r *Replica) pinFilesLocked() *pin {
	if r.current != nil && !r.filesChanged {
		return r.current.pin.retain()
	}
	r.filesChanged = false
	p := new(pin)
	add := func(f *cache.File) {
		if f != nil {
			f.Retain()
			p.files = append(p.files, f)
		}
	}
	for _, local := range slices.Concat(r.listed, r.superseded) {
		add(local.mapped)
	}
	for _, t := range r.tables {
		add(t.mapped)
	}
	return p.retain()
}

func (r *Replica) dropPackLocked(p *localPack) {
	p.dropped = true
	if p.stopDownload != nil {
		p.stopDownload()
	}
	if p.file != nil {
		p.release()
	}
	r.filesChanged, r.setsChanged = true, true
}

func (r *Replica) dropSupersededLocked() {
	r.dropSupersededIfLocked(func(*localPack) bool { return true })
}

func (r *Replica) dropSupersededIfLocked(should func(*localPack) bool) {
	for _, p := range r.superseded {
		if should(p) {
			r.dropPackLocked(p)
		}
	}
	dropped := func(p *localPack) bool { return p.dropped }
	r.superseded = slices.DeleteFunc(slices.Clone(r.superseded), dropped)
	r.pending = slices.DeleteFunc(slices.Clone(r.pending), dropped)
}

func (r *Replica) dropPacksLocked() {
	r.superseded = slices.Concat(r.superseded, r.listed)
	r.dropSupersededLocked()
	r.objects, r.of = objects{}, nil
}

// repairPackLocked has a damaged pack downloaded again.
func (r *Replica) repairPackLocked(file *pack.File) {
	damaged := func(p *localPack) bool { return file != nil && p.file == file }
	if slices.ContainsFunc(r.superseded, damaged) {
		r.dropSupersededLocked()
	}
	if i := slices.IndexFunc(r.listed, damaged); i >= 0 {
		old := r.listed[i]
		old.discard()
		r.keepAWhileLocked(old.localFile) // So that only its bad chunks are fetched.
		fresh := r.newPackLocked(r.of.Packs[i], nil)
		r.replacePackLocked(i, fresh)
		r.pending = append(slices.Clip(r.pending), fresh)
	}
	r.republishLocked()
}

// replacePackLocked has another form of a listed pack take its place.
func (r *Replica) replacePackLocked(i int, fresh *localPack) {
	old := r.listed[i]
	r.dropPackLocked(old)
	fresh.pushed, fresh.liveIn, fresh.condemned = old.pushed, old.liveIn, old.condemned
	r.listed = slices.Clone(r.listed)
	r.listed[i] = fresh
	for _, p := range r.superseded {
		if k := slices.Index(p.successors, old); k >= 0 {
			p.successors[k] = fresh
		}
	}
}
