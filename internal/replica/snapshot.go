package replica

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
)

// A Snapshot is a repository at one position. Nothing that happens to the replica
// or the log changes it. Its blocks may be evicted and its packs swept, but then its objects are found again.
type Snapshot struct {
	*wal.State
	Head commit.Head

	replica *Replica
	current *readState
	// keepsObjects says that it is among the replica's answers.
	keepsObjects atomic.Bool
	// isFinal says that its packs are those of a deletion, which nothing replaces.
	isFinal bool

	mu   sync.Mutex
	pins []*holding
	// later is the result of successor.
	later *Snapshot
	// withheld is nil until [Snapshot.WithheldFile] has been asked.
	withheld *localPack
	// loans is nil until [Snapshot.WithShortcut] has had a use for it.
	loans *pack.Borrower
}

// snapshotOf takes over a read state that has been retained.
func (r *Replica) snapshotOf(v *readState) *Snapshot {
	return &Snapshot{State: v.state, Head: v.head, replica: r, current: v, pins: []*holding{v.pin}}
}

// Clone returns the same snapshot, to be released separately. S must not have been released.
func (s *Snapshot) Clone() *Snapshot {
	return &Snapshot{
		State: s.State, Head: s.Head, replica: s.replica, current: s.current,
		pins: []*holding{s.current.pin.retain()},
	}
}

// Release ends the use of the snapshot, and of all that came from it.
func (s *Snapshot) Release() {
	if s.keepsObjects.Load() {
		s.replica.answers.end(s)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.pins {
		p.release()
	}
	s.pins = nil
	if s.later != nil {
		s.later.Release()
	}
}

// ReadFile returns the bytes of a file that the snapshot names. It is a [wal.ReadFile].
func (s *Snapshot) ReadFile(ctx context.Context, link bucket.Link) ([]byte, error) {
	return s.replica.ReadFile(ctx, link)
}

// UploadCache returns what the fetches of this repository remember of each other's work.
func (s *Snapshot) UploadCache() *upload.Cache { return &s.replica.served }

// Bytes returns the size of the snapshot's packs and ref tables.
func (s *Snapshot) Bytes() int64 { return sizeOf(s.State, math.MaxInt64) }

// Objects returns every object that may be served. Reads wait for blocks for as long as ctx allows.
func (s *Snapshot) Objects(ctx context.Context) *pack.Set {
	if s.Life != wal.Alive {
		return pack.NewSet(s.replica.set.objects)
	}
	return s.ObjectsEvenDeleted(ctx)
}

// ObjectsEvenDeleted is Objects for those who may read a deleted repository.
func (s *Snapshot) ObjectsEvenDeleted(ctx context.Context) *pack.Set {
	if s.isFinal {
		return s.current.packs.all.For(ctx, nil)
	}
	return s.objects(ctx, s.current.packs.all, func(later *Snapshot) (*pack.Set, error) { return later.ObjectsEvenDeleted(ctx), nil })
}

// Live returns the objects on which a push may depend.
func (s *Snapshot) Live(ctx context.Context) *pack.Set {
	if s.Life != wal.Alive {
		return pack.NewSet(s.replica.set.objects)
	}
	return s.objects(ctx, s.current.packs.live, func(later *Snapshot) (*pack.Set, error) {
		switch {
		case !later.Continues(s.State): // Any log's packs supply the right bytes, but only this one's say what exists.
			return nil, fmt.Errorf("%s was rebuilt: %w", s.Repo, pack.ErrGone)
		case later.Generation != s.Generation:
			return later.Objects(ctx), nil // The push will be stale, and be checked again.
		}
		return later.Live(ctx), nil
	})
}

// Copyable returns objects that a push may copy, if it needs them and they are not
// live. It is nil unless a collection is under way.
func (s *Snapshot) Copyable(ctx context.Context) *pack.Set {
	if s.current.packs.live == s.current.packs.all {
		return nil
	}
	return s.Objects(ctx)
}

func (s *Snapshot) objects(ctx context.Context, set *pack.Set, again func(later *Snapshot) (*pack.Set, error)) *pack.Set {
	s.replica.log.startOpening(s.current.packs.young(pack.YoungBytes))
	return set.For(ctx, func() (*pack.Set, error) {
		later, err := s.successor(ctx)
		if err != nil {
			return nil, err
		}
		return again(later)
	})
}

// successor returns a snapshot that was taken after one of s's packs was replaced. It lasts as long as s.
func (s *Snapshot) successor(ctx context.Context) (*Snapshot, error) {
	s.mu.Lock()
	later := s.later
	s.mu.Unlock()
	if later != nil {
		return later, nil
	}
	if !s.current.packs.hasLostPacks() {
		return nil, pack.ErrGone
	}
	later, err := s.replica.Confirm(ctx)
	if err != nil {
		return nil, err
	}
	if s.keepsObjects.Load() {
		later = s.goOnIn(later)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !later.isFinal && (later.Born != s.Born || later.Life != wal.Alive):
		err = fmt.Errorf("%s was deleted: %w", s.Repo, pack.ErrGone)
	case s.later == nil && s.pins != nil:
		s.later = later
		s.replica.set.metrics.outlasted.Inc()
		return later, nil
	case s.later == nil:
		err = pack.ErrGone
	}
	later.Release()
	return s.later, err
}

// Files returns the given packs of the snapshot, open, in order. Reading one that has since
// been replaced may fail with [pack.ErrGone].
func (s *Snapshot) Files(ctx context.Context, packs []*wal.Pack) ([]*pack.File, error) {
	byID := make(map[packID]*localPack, len(s.Packs))
	for _, p := range s.current.packs.listed {
		byID[p.id] = p
	}
	local, files := make([]*localPack, len(packs)), make([]*pack.File, len(packs))
	for i, wanted := range packs {
		if local[i] = byID[idOf(wanted.Link)]; local[i] == nil {
			return nil, fmt.Errorf("%s: %w", wanted.Link.Name(), pack.ErrGone)
		}
		files[i] = local[i].file
	}
	return files, openAll(ctx, local)
}

// Unlisted opens a pack that is in the bucket, and that the log does not link yet. It lasts as long as s.
// Tail is nil unless the caller has it. Reading fails with [pack.ErrGone] if the bucket lacks the pack.
func (s *Snapshot) Unlisted(ctx context.Context, link *wal.Pack, tail []byte) (*pack.Set, error) {
	p := s.replica.newPack(link, logged{tails: map[string][]byte{link.Tail.Name(): tail}})
	p.stored.unlisted.Store(true)
	s.mu.Lock()
	s.pins = append(s.pins, p.holding)
	s.mu.Unlock()
	if err := p.file.Open(ctx); err != nil {
		return nil, err
	}
	if p.stored.head != nil {
		p.stored.head.Linger() // It may be listed soon.
	}
	return pack.NewSet(s.replica.set.objects, p.file).For(ctx, nil), nil
}

// ObjectsAtDeletion counts the objects with which a deleted repository would be undeleted. It must still be recoverable.
func (s *Snapshot) ObjectsAtDeletion(ctx context.Context) (count int, _ error) {
	kept := s.goOnIn(s.Clone())
	defer kept.Release()
	if err := openAll(ctx, kept.current.packs.listed); err != nil {
		return 0, err
	}
	for _, p := range kept.current.packs.listed {
		count += p.file.Len()
	}
	return count, nil
}

// WithDeleted lends fn the packs and the refs of the i'th recoverable repository.
func (s *Snapshot) WithDeleted(ctx context.Context, i int, fn func([]*pack.File, *refs.Map) error) error {
	kept := s.withPacksOf(s.Log.Recoverable[i])
	defer kept.Release()
	files, err := kept.Files(ctx, s.Log.Recoverable[i].Fork.Packs)
	if err != nil {
		return err
	}
	return s.WithTables(ctx, s.DeletedRefs[i].Tables, s.DeletedRefs[i].Changes, func(last *refs.Map) error { return fn(files, last) })
}

// WithTables lends fn the refs of some tables, with any changes since.
func (s *Snapshot) WithTables(ctx context.Context, links []bucket.Link, changes *refs.Map, fn func(*refs.Map) error) error {
	tables, err := builder{Files: s.replica.Files}.loadTables(ctx, links)
	if err != nil {
		return err
	}
	defer releaseTables(tables)
	if changes != nil {
		return fn(changes.Rebase(opened(tables), 0))
	}
	return fn(refs.NewMap(opened(tables)...))
}

// maxPrefetchNames covers the forms in which Git asks for a few refs.
const maxPrefetchNames = 32

// Prefetch is told of refs that a client is about to fetch. If they came in large pushes it
// sends for those now, two reads of the index before the fetch would. Names that are not refs are ignored.
func (r *Replica) Prefetch(names []string) {
	if len(names) == 0 || len(names) > maxPrefetchNames {
		return
	}
	v := r.log.present()
	if v == nil {
		return
	}
	defer v.release()
	here := v.packs.all.For(ended, nil)
	for _, name := range names {
		ref, exists, _ := v.state.Refs.Get(name) // The request itself will report any damage.
		if !exists {
			continue
		}
		if tip, found, _ := here.Find(ref.ID); found {
			if p, ok := tip.File.Source().(*storedPack); ok && !p.Repacked {
				p.prefetch()
			}
		}
	}
}
