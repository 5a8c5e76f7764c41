package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/scratch"
)

const (
	// Files up to smallFileBytes are kept in memory, so a small repository never
	// touches the disk.
	smallFileBytes = 256 << 10
	// When the disk fails, larger files are kept in memory too, up to this total.
	maxEmergencyHeapBytes = maxHeapBytes + 64<<20
	// keepTime is how long a file that the state does not name yet is kept.
	keepTime = 15 * time.Second
)

// A localFile is the bytes of a link, either mapped or in memory.
type localFile struct {
	name   string
	data   []byte
	mapped *cache.File
	// heapBytes is the total that a file in memory counts toward.
	heapBytes *atomic.Int64
}

func (s *Set) inHeap(name string, data []byte) localFile {
	f := localFile{name: name, data: data, heapBytes: &s.heapBytes}
	f.retain()
	return f
}

func onDisk(link bucket.Link, file *cache.File) localFile {
	return localFile{name: link.Name(), data: file.Bytes(), mapped: file}
}

func (f localFile) retain() {
	if f.mapped != nil {
		f.mapped.Retain()
	} else {
		f.heapBytes.Add(int64(len(f.data)))
	}
}

func (f localFile) release() {
	if f.mapped != nil {
		f.mapped.Release()
	} else {
		f.heapBytes.Add(-int64(len(f.data)))
	}
}

func (f localFile) discard() {
	if f.mapped != nil {
		f.mapped.Discard()
	}
}

// load brings the bytes of a link here. The caller must release them.
func (r *Replica) load(ctx context.Context, link bucket.Link) (localFile, error) {
	s := r.set
	if !link.Valid() {
		return localFile{}, fmt.Errorf("malformed link to %q", link.Key)
	}
	if link.Size > smallFileBytes {
		file, err := s.config.Cache.Get(ctx, link, r.fetchChunk)
		for errors.Is(err, cache.ErrFull) && s.evictOldest(r) {
			file, err = s.config.Cache.Get(ctx, link, r.fetchChunk)
		}
		if err == nil {
			return onDisk(link, file), nil
		}
		if errors.Is(err, errFetch) || ctx.Err() != nil || s.heapBytes.Load()+link.Size > maxEmergencyHeapBytes {
			return localFile{}, err
		}
	}
	data, err := r.ReadFile(ctx, link)
	if err != nil {
		return localFile{}, err
	}
	return s.inHeap(link.Name(), data), nil
}

// Store puts a link's content in the bucket, and keeps it here for long enough
// that an entry which names it will not cause it to be downloaded again.
func (r *Replica) Store(ctx context.Context, link bucket.Link, content *scratch.Spool) error {
	var (
		data  = content.Bytes()
		file  *cache.File
		local sync.WaitGroup
	)
	local.Go(func() {
		if link.Size <= smallFileBytes {
			r.set.recent.put(link.Key, bytes.Clone(data))
			return
		}
		file, _ = r.set.config.Cache.Put(link, data) // Failing costs only a download.
	})
	err := r.set.config.Bucket.Put(ctx, link.Key, content, link.Size)
	local.Wait()
	if err == nil {
		// The bucket was sent checked bytes, but the caller may have used the mapping too.
		err = content.Check()
	}
	if file != nil {
		defer file.Release()
		r.mu.Lock()
		defer r.mu.Unlock()
		if err == nil {
			r.keepAWhileLocked(onDisk(link, file))
		}
	}
	return err
}

type keptFile struct {
	localFile
	since time.Time
}

// keepAWhileLocked holds a file for keepTime.
func (r *Replica) keepAWhileLocked(f localFile) {
	if r.ctx.Err() == nil {
		f.retain()
		r.kept = append(r.kept, keptFile{f, time.Now()})
	}
}

func (r *Replica) releaseKeptLocked(age time.Duration) {
	r.kept = slices.DeleteFunc(r.kept, func(f keptFile) bool {
		old := time.Since(f.since) >= age
		if old {
			f.release()
		}
		return old
	})
}
