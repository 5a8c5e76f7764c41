package cache

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
)

// A keep is the range of a stored file that the bucket has damaged. It is empty if the file is missing.
type keep struct {
	Key        string
	Start, End int64
	Reason     []byte
}

// Keep leaves on the disk whatever it has, or gets, of a file that the bucket has lost, until release is called. That includes
// an earlier run's file. Unlike [File.Hold] it may take the whole disk, since the other blocks can be read again. It does no I/O.
//
// A repair needs the whole file. But the sound blocks of a damaged one go on coming, so of a large one only the damaged range stays.
// Unless it is released it lasts into the next run, which is given the reason.
func (c *Cache) Keep(key string, damageStart, damageEnd int64, reason []byte) (release func()) {
	n, k := nameOf(key, 0), &keep{key, damageStart, damageEnd, reason}
	c.mu.Lock()
	c.keeps[n] = append(c.keeps[n], k)
	c.mu.Unlock()
	c.keepFile.isStale.Store(true)
	open := c.retainAll(key)
	return func() {
		c.mu.Lock()
		c.keeps[n] = slices.DeleteFunc(c.keeps[n], func(other *keep) bool { return other == k })
		if len(c.keeps[n]) == 0 {
			delete(c.keeps, n)
		}
		c.mu.Unlock()
		c.keepFile.isStale.Store(true)
		for _, f := range append(open, c.retainAll(key)...) {
			f.requeue()
			f.Release()
		}
	}
}

// Salvage returns a part of some linked bytes, if the disk has it with the right sums. It may lie in the trailer, or in an earlier run's file.
func (c *Cache) Salvage(whole, part bucket.Link) ([]byte, bool) {
	n := nameOf(whole.Key, whole.Offset)
	c.mu.Lock()
	f, path := c.files[n], c.leftovers[n].path
	c.mu.Unlock()
	if f != nil {
		path = f.path()
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, false
	}
	defer file.Close()
	data := make([]byte, part.Size)
	_, err = file.ReadAt(data, part.Offset-whole.Offset)
	return data, err == nil && part.Check(data) == nil
}

// path is empty if nothing is on the disk.
func (f *File) path() string {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.disk != nil {
		return f.disk.Name()
	}
	return f.leftover.path
}

// retainAll returns the open parts of a stored file.
func (c *Cache) retainAll(key string) (parts []*File) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		if f.key == key {
			f.refs++
			parts = append(parts, f)
		}
	}
	return parts
}

func (f *File) isKept(i int) bool {
	c := f.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.keeps) > 0 && slices.ContainsFunc(c.keeps[nameOf(f.key, 0)], func(k *keep) bool {
		return k.Start == k.End || f.size <= c.Capacity()/2 || (k.Start < f.start(i+1) && f.start(i) < k.End)
	})
}

func (c *Cache) keepsLocked(l leftover) bool {
	n, _, _ := strings.Cut(filepath.Base(l.path), ".")
	return len(c.keeps[name(n)]) > 0
}

// requeue has the blocks whose turn to leave has passed wait for another.
func (f *File) requeue() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.blocks {
		if b := &f.blocks[i]; b.slot != nil {
			b.tierIn(f.cache).enter(b.slot)
		}
	}
}
