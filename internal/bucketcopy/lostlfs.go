package bucketcopy

import (
	"context"
	"maps"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// searchCacheBytes is for the resolved objects of one search.
const searchCacheBytes = 32 << 20

// An lfsSearch remembers which packs of a repository point to its lost LFS objects, so that later passes read only new ones.
type lfsSearch struct {
	oids map[string]bool
	// points is by the names of the packs' links.
	points map[string]bool
}

// lacksLFS reports whether the copy does without a table of LFS objects, or an object that something points to.
// Like verify it passes over other objects, since no push would send them again.
func (r *repoCopy) lacksLFS(ctx context.Context, searches *sync.Map) (bool, error) {
	now := lfsSearch{oids: map[string]bool{}, points: map[string]bool{}}
	for _, key := range r.lost {
		if wal.KindOf(key) == wal.KindLFSTable {
			return true, nil
		} else if object, ok := wal.OwnerOf(key).ParseLFSKey(key); ok {
			now.oids[object.OID] = true
		}
	}
	var known map[string]bool
	if last, ok := searches.LoadAndDelete(r.repo); ok && maps.Equal(last.(lfsSearch).oids, now.oids) {
		known = last.(lfsSearch).points
	}
	if len(now.oids) == 0 {
		return false, nil
	}
	if err := r.searchPacks(ctx, now, known); err != nil {
		return false, err
	}
	searches.Store(r.repo, now)
	return slices.Contains(slices.Collect(maps.Values(now.points)), true), nil
}

func (r *repoCopy) searchPacks(ctx context.Context, s lfsSearch, known map[string]bool) error {
	release, err := r.reserve(ctx, searchCacheBytes)
	if err != nil {
		return err
	}
	defer release()
	search := func(packs []*wal.Pack, files []*pack.File) (err error) {
		objects := pack.NewSet(pack.NewCache(searchCacheBytes), files...)
		for i := 0; i < len(packs) && err == nil; i++ {
			name := packs[i].Link.Name()
			points, isKnown := known[name]
			if !isKnown {
				err = jobs.EachLFSPointerIn(ctx, objects, files[i], func(oid string) { points = points || s.oids[oid] })
			}
			s.points[name] = points
		}
		return err
	}
	// It reads the copy, since the source may sweep its packs meanwhile.
	return r.copy.withSnapshot(ctx, r.repo, func(snap *replica.Snapshot) error {
		for i, d := range snap.Log.Recoverable {
			if err := snap.WithDeleted(ctx, i, func(files []*pack.File, _ *refs.Map) error { return search(d.Fork.Packs, files) }); err != nil {
				return err
			}
		}
		files, err := snap.FilesWithWithheld(ctx)
		if err != nil {
			return err
		}
		return search(snap.PacksWithWithheld(), files)
	})
}
