package packer

import (
	"cmp"
	"slices"
	"weak"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

const (
	maxCachedBitmaps = 4
	// cacheLevels is the least distance from a clone's tip back to the commit whose
	// bitmap is cached. That far back a branch has usually joined the default one, so
	// the bitmap serves later clones of any branch.
	cacheLevels = 64
)

// A BitmapCache holds reachability bitmaps for a few commits of one repository, so
// that a full clone walks only the history since. The zero value is ready for
// concurrent use.
type BitmapCache struct {
	// lock is held throughout markHistory, so that clones which arrive together walk
	// the history once. It guards entries.
	lock    Mutex
	entries []*cachedBitmap // most recently used first
}

// A cachedBitmap is immutable. It refers to its files weakly, and only to compare them.
type cachedBitmap struct {
	commit *history.Commit
	files  []weak.Pointer[pack.File]
	bitmap bitmap
}

// markHistory marks a commit some way behind the wants, and all that it reaches. It
// starts from the best cached bitmap and caches a new one.
func (l *BitmapCache) markHistory(m *marker) error {
	top, err := m.commitToCache()
	if err != nil || top == nil {
		return err
	}
	if err := l.lock.Acquire(m.ctx, m.Account); err != nil {
		return err
	}
	defer l.lock.Release()
	start, err := l.highestBelowLocked(m.Graph, top)
	if err != nil {
		return err
	}
	if start != nil {
		start.restore(m)
	}
	if _, err := m.markSpan(history.Span{Wants: []git.ID{top.ID}}); err != nil {
		return err
	}
	next := &cachedBitmap{commit: top, bitmap: m.bitmap.clone()}
	for _, file := range m.packs.files {
		next.files = append(next.files, weak.Make(file))
	}
	l.addLocked(next)
	return nil
}

// commitToCache follows first parents from the highest want down to a round level.
// It returns nil if the history is too short to need a cached bitmap.
func (j *job) commitToCache() (*history.Commit, error) {
	var top *history.Commit
	for _, id := range j.Span.Wants {
		commit, err := j.Graph.Commit(id)
		if err != nil {
			return nil, err
		}
		if top == nil || commit.Level > top.Level {
			top = commit
		}
	}
	if top.Level < 2*cacheLevels {
		return nil, nil
	}
	level := (top.Level/cacheLevels - 1) * cacheLevels
	for top.Level > level {
		var err error
		if top, err = j.Graph.Commit(top.Parents[0]); err != nil {
			return nil, err
		}
	}
	return top, nil
}

// highestBelowLocked returns the entry of the highest commit that top reaches, or nil.
func (l *BitmapCache) highestBelowLocked(graph *history.Graph, top *history.Commit) (*cachedBitmap, error) {
	entries := slices.Clone(l.entries)
	slices.SortFunc(entries, func(a, b *cachedBitmap) int { return cmp.Compare(b.commit.Level, a.commit.Level) })
	for _, r := range entries {
		if reached, err := graph.Reaches(top.ID, r.commit); err != nil || reached {
			return r, err
		}
	}
	return nil, nil
}

// restore copies the bits of the leading packs that are unchanged. Every prefix of
// the pack list is closed, so whatever those objects name is marked too, as the
// marker requires. Objects of packs that have since been replaced stay unmarked,
// and the walk finds them again.
func (r *cachedBitmap) restore(m *marker) {
	for i, file := range m.packs.files {
		if i == len(r.files) || r.files[i].Value() != file {
			return
		}
		copy(m.bitmap[i], r.bitmap[i])
	}
}

func (l *BitmapCache) addLocked(r *cachedBitmap) {
	others := slices.DeleteFunc(l.entries, func(old *cachedBitmap) bool { return old.commit.ID == r.commit.ID })
	l.entries = append([]*cachedBitmap{r}, others[:min(len(others), maxCachedBitmaps-1)]...)
}
