package replica

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/cost"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A readState is a state, the head that it was computed from, and the objects that
// have arrived. The three are published together, and never change.
type readState struct {
	head  commit.Head
	state *wal.State
	objects
	pin *pin
}

// A pin keeps files mapped. Read states that use the same files share one.
type pin struct {
	refs  atomic.Int64
	files []*cache.File
}

func (p *pin) retain() *pin {
	p.refs.Add(1)
	return p
}

func (p *pin) release() {
	if p.refs.Add(-1) == 0 {
		for _, f := range p.files {
			f.Release()
		}
	}
}

// publishLocked makes a step the replica's read state.
func (r *Replica) publishLocked(next step) {
	if next.tables != nil {
		r.setTablesLocked(next.tables)
	}
	r.listPacksLocked(next.state, next.inline)
	r.setCurrentLocked(&readState{head: next.head, state: next.state, objects: r.objects, pin: r.pinFilesLocked()})
}

// republishLocked publishes a change in the local files alone.
func (r *Replica) republishLocked() {
	if r.current != nil {
		r.publishLocked(step{head: r.current.head, state: r.current.state})
	}
}

func (r *Replica) setCurrentLocked(v *readState) {
	if r.current != nil {
		r.current.pin.release()
	}
	r.current = v
	r.notifyLocked()
}

// A Snapshot is a repository at one position. Nothing that happens to the replica
// or the log changes it, or takes its files away, until it is released.
type Snapshot struct {
	*wal.State
	Head commit.Head

	replica *Replica
	current *readState
	// confirmation, unless nil, is the read that is to confirm the snapshot.
	confirmation *indexRead

	mu   sync.Mutex
	pins []*pin
}

// snapshotLocked returns the present read state.
func (r *Replica) snapshotLocked() *Snapshot {
	v := r.current
	return &Snapshot{State: v.state, Head: v.head, replica: r, current: v, pins: []*pin{v.pin.retain()}}
}

// present returns the read state as it is, if there is one.
func (r *Replica) present() (*Snapshot, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == nil {
		return nil, false
	}
	return r.snapshotLocked(), true
}

// Clone returns the same snapshot, to be released separately. S must not have been released.
func (s *Snapshot) Clone() *Snapshot {
	return &Snapshot{
		State: s.State, Head: s.Head, replica: s.replica, current: s.current, confirmation: s.confirmation,
		pins: []*pin{s.current.pin.retain()},
	}
}

// Release ends the use of the snapshot, and of all that came from it.
func (s *Snapshot) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.pins {
		p.release()
	}
	s.pins = nil
}

// keep makes a later read state's files part of the snapshot.
func (s *Snapshot) keep(v *readState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.pins, v.pin) {
		s.pins = append(s.pins, v.pin.retain())
	}
}

// ReadFile returns the bytes of a file that the snapshot names. It is a [wal.ReadFile].
func (s *Snapshot) ReadFile(ctx context.Context, link bucket.Link) ([]byte, error) {
	return s.replica.ReadFile(ctx, link)
}

// UploadCache returns what the fetches of this repository remember of each other's work.
func (s *Snapshot) UploadCache() *upload.Cache { return &s.replica.served }

// Complete reports whether all of the snapshot's packs are here.
func (s *Snapshot) Complete() bool { return len(s.current.pending) == 0 }

// Bytes returns the size of the snapshot's packs and ref tables.
func (s *Snapshot) Bytes() int64 { return sizeOf(s.State, math.MaxInt64) }

// Exceeds reports whether Bytes is over a limit, without visiting every pack.
func (s *Snapshot) Exceeds(limit int64) bool { return sizeOf(s.State, limit+1) > limit }

// Objects returns every object that may be served. A lookup that needs a pack
// which has not arrived waits for it, for as long as ctx allows.
func (s *Snapshot) Objects(ctx context.Context) *pack.Set {
	return s.awaiting(ctx, func(v *readState) *pack.Set {
		if v.covers(s.Position) {
			return v.prefix
		}
		return v.all
	})
}

// Live returns the objects on which a push may depend.
func (s *Snapshot) Live(ctx context.Context) *pack.Set {
	return s.awaiting(ctx, func(v *readState) *pack.Set { return v.live })
}

// Copyable returns objects that a push may copy, if it needs them and they are not
// live. It is nil unless a collection is under way, or may
// begin while the push waits for a pack.
func (s *Snapshot) Copyable(ctx context.Context) *pack.Set {
	if s.current.allLive && s.Complete() {
		return nil
	}
	return s.Objects(ctx)
}

func (s *Snapshot) awaiting(ctx context.Context, set func(*readState) *pack.Set) *pack.Set {
	if s.Life != wal.Alive {
		return pack.NewSet(s.replica.set.objects)
	}
	meter := cost.Of(ctx)
	if s.Complete() {
		return set(s.current).Metered(meter)
	}
	r, seen := s.replica, s.current
	r.mu.Lock()
	r.startDownloadsLocked()
	r.mu.Unlock()
	return set(seen).Metered(meter).Awaiting(func() (*pack.Set, error) {
		if seen.covers(s.Position) {
			return nil, nil
		}
		if s.confirmation != nil {
			if _, err := r.awaitRead(ctx, s.confirmation); err != nil {
				return nil, err
			}
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		progressed := func() bool { return r.current.arrivals != seen.arrivals || r.current.covers(s.Position) }
		for r.current == nil || !progressed() {
			if err := r.waitForPacksLocked(ctx); err != nil {
				return nil, err
			}
		}
		seen = r.current
		if seen.state.Born != s.Born {
			return nil, fmt.Errorf("%s was deleted", r.repo)
		}
		if !seen.state.Continues(s.State) {
			// The packs of a rebuilt replica may be another log's, and prove no absence.
			return nil, fmt.Errorf("%s was rebuilt: %w", r.repo, ErrSuperseded)
		}
		s.keep(seen)
		return set(seen).Metered(meter), nil
	})
}

// Files returns the given packs of the snapshot, open, in order. If one has been
// replaced before it ever arrived, Files fails with [ErrSuperseded].
func (s *Snapshot) Files(ctx context.Context, packs []*wal.Pack) ([]*pack.File, error) {
	r := s.replica
	files := make([]*pack.File, len(packs))
	local := make(map[string]*localPack, len(s.current.listed))
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range s.current.listed {
		local[p.name] = p
	}
	r.startDownloadsLocked()
	for i, wanted := range packs {
		p := local[wanted.Link.Name()]
		if p != nil && !slices.Contains(s.current.pending, p) {
			files[i] = p.file
			continue
		}
		downloading := func() bool { return p != nil && p.file == nil && !p.dropped }
		for r.current == nil || downloading() {
			if err := r.waitForPacksLocked(ctx); err != nil {
				return nil, err
			}
		}
		if p == nil || p.dropped {
			return nil, fmt.Errorf("%s: %w", wanted.Link.Name(), ErrSuperseded)
		}
		files[i] = p.file
		s.keep(r.current)
	}
	return files, nil
}
