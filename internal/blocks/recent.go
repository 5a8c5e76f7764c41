package blocks

import (
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// MaxRecentFileBytes bounds a file that is kept in memory. Any server has room for two.
const MaxRecentFileBytes = bucket.ChunkBytes

// recentFiles holds small files that were just written or read, records above
// all, for this server's replica and for peers that are a moment behind.
type recentFiles struct {
	limitBytes int

	mu    sync.Mutex
	byKey map[string][]byte
	// own has the keys of the files that this server wrote or fetched, until it is sent them.
	own   map[string]bool
	order []recentFile
	bytes int
}

type recentFile struct {
	key   string
	since time.Time
}

// put reports whether the file is new, but for putOwn. Data must never change.
func (r *recentFiles) put(key string, data []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	wasOwn := r.own[key]
	delete(r.own, key)
	return r.putLocked(key, data) || wasOwn
}

func (r *recentFiles) putOwn(key string, data []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.putLocked(key, data) {
		r.own[key] = true
	}
}

func (r *recentFiles) putLocked(key string, data []byte) bool {
	if _, ok := r.byKey[key]; ok || len(data) > MaxRecentFileBytes {
		return false
	}
	if r.byKey == nil {
		r.byKey, r.own = map[string][]byte{}, map[string]bool{}
	}
	r.byKey[key], r.order = data, append(r.order, recentFile{key, time.Now()})
	for r.bytes += len(data); r.bytes > r.limitBytes; {
		r.dropOldestLocked()
	}
	return true
}

// get returns what is held for a link, unchecked.
func (r *recentFiles) get(link bucket.Link) ([]byte, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if data := r.byKey[link.Name()]; int64(len(data)) == link.Size {
		return data, true
	}
	data := r.byKey[link.Key]
	if link.Offset > int64(len(data)) || link.Size > int64(len(data))-link.Offset {
		return nil, false
	}
	return data[link.Offset : link.Offset+link.Size], true
}

func (r *recentFiles) expire() (anyLeft bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.order) > 0 && time.Since(r.order[0].since) > keepTime {
		r.dropOldestLocked()
	}
	if len(r.order) == 0 {
		r.byKey, r.own, r.order = nil, nil, nil
	}
	return len(r.order) > 0
}

func (r *recentFiles) dropOldestLocked() {
	key := r.order[0].key
	r.bytes -= len(r.byKey[key])
	delete(r.byKey, key)
	delete(r.own, key)
	r.order = r.order[1:]
}
