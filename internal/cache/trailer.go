package cache

// Blocks are evicted for trailers, which cannot be evicted themselves, until those have one part in trailerShare of the cache.
// Beyond that, only a file that the bucket has lost gets all of its trailer.
const trailerShare = 4

// A Trailer is the end of a stored file: all that follows the linked bytes, and perhaps the last of those.
type Trailer struct {
	// Offset counts from the first linked byte.
	Offset int64
	Bytes  []byte
}

// PutTrailer writes one, unless it is nil, once any block is on the disk.
// A file with all its blocks is then a copy from which the bucket can be repaired.
func (f *File) PutTrailer(t *Trailer) {
	if t != nil {
		f.trailer.Store(t)
		f.writeTrailer(false)
	}
}

// completeKeptTrailers writes the whole trailers of the files that the bucket has lost. The next run can open no file without.
func (c *Cache) completeKeptTrailers() {
	var keys []string
	c.mu.Lock()
	for _, keeps := range c.keeps {
		keys = append(keys, keeps[0].Key)
	}
	c.mu.Unlock()
	for _, key := range keys {
		for _, f := range c.retainAll(key) {
			f.writeTrailer(true)
			f.Release()
		}
	}
}

func (f *File) writeTrailer(isLost bool) {
	c, t := f.cache, f.trailer.Load()
	isDue := func() bool {
		return t != nil && f.disk != nil && (f.trailerBytes == 0 || (isLost && f.trailerBytes < int64(len(t.Bytes))))
	}
	f.mu.RLock()
	due := isDue()
	f.mu.RUnlock()
	if !due || c.temp.IsStalled() {
		return
	}
	start, data := t.Offset, t.Bytes
	if size := int64(len(data)); (!isLost && c.trailerBytes.Load()+size > c.Room()/trailerShare) || !c.reserveDisk(size) {
		start, data = f.size, data[f.size-start:] // A repair needs only what no block has, which is a few bytes for each block.
		if !c.reserveDisk(int64(len(data))) {
			return
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !isDue() {
		c.disk.add(-int64(len(data)))
		return
	}
	c.disk.add(-f.trailerBytes)
	c.trailerBytes.Add(int64(len(data)) - f.trailerBytes)
	f.trailerBytes, f.sharedBytes = int64(len(data)), f.size-start
	_ = f.writeLocked(data, start) // Only a repair would miss it.
}
