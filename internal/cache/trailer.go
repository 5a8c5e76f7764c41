package cache

// Blocks are evicted for trailers, which cannot be evicted themselves, until those have one part in trailerShare of the cache.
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
	isDue := func() bool { return t != nil && f.disk != nil && f.trailerBytes == 0 }
	f.mu.RLock()
	due := isDue()
	f.mu.RUnlock()
	if !due {
		return
	}
	c, start, data := f.cache, t.Offset, t.Bytes
	if size := int64(len(data)); c.trailerBytes.Load()+size > c.Room()/trailerShare || !c.reserveDisk(size) {
		start, data = f.size, data[f.size-start:] // A repair needs only what no block has.
		if !c.disk.fits(int64(len(data))) {
			return
		}
		c.disk.add(int64(len(data)))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !isDue() {
		c.disk.add(-int64(len(data)))
		return
	}
	f.trailerBytes, f.sharedBytes = int64(len(data)), f.size-start
	c.trailerBytes.Add(f.trailerBytes)
	_, _ = f.disk.WriteAt(data, start) // Only a repair would miss it.
}
