package cache

import (
	"cmp"
	"crypto/sha256"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
)

// maxLabelKeyBytes keeps a file's name within the 255 bytes that file systems allow.
const maxLabelKeyBytes = 180

// A leftover is a file of an earlier run. It may have holes, so it can use less than its size.
type leftover struct {
	path                 string
	sizeBytes, usedBytes int64
}

// label ends the name of a file. It tells the next run the file's key and its bucket.
func (f *folder) label(key string) string {
	escaped := url.PathEscape(key)
	if len(escaped) > maxLabelKeyBytes {
		escaped = ""
	}
	return "," + escaped + "," + f.owner
}

// Leftovers returns the keys and sizes of the unused files of an earlier run, even of
// another bucket. The links have no sums.
func (c *Cache) Leftovers() (links []bucket.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.leftovers {
		_, label, _ := strings.Cut(filepath.Base(s.path), ",")
		escaped, _, _ := strings.Cut(label, ",")
		if key, _ := url.PathUnescape(escaped); key != "" && s.sizeBytes > 0 {
			links = append(links, bucket.Link{Key: key, Size: s.sizeBytes})
		}
	}
	slices.SortFunc(links, func(a, b bucket.Link) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(b.Size, a.Size)) })
	return links
}

// Bind says which bucket the cache is for, before its first use. It returns the number
// of files that came from another. Those are never used, but are removed no sooner than
// the rest, since after a move to another bucket they may be the only copies.
func (c *Cache) Bind(bucketID string) (foreign int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.folder.owner = string(nameOf(bucketID, 0))[:12]
	return c.fileLeftoversLocked(slices.Collect(maps.Values(c.leftovers)))
}

// PathFor returns where another package may keep a small file about the bucket between runs. The cache neither counts nor removes it.
func (c *Cache) PathFor(purpose string) string {
	return filepath.Join(c.folder.filesDir, purpose+"-"+c.folder.owner)
}

// fileLeftoversLocked files each under its link's name. One that is of another bucket, or
// whose name is taken, is filed under its path, where only eviction finds it.
func (c *Cache) fileLeftoversLocked(found []leftover) (foreign int) {
	c.leftovers = map[name]leftover{}
	for _, l := range found {
		n, _, _ := strings.Cut(filepath.Base(l.path), ".")
		if !strings.HasSuffix(l.path, c.folder.owner) {
			n = l.path
			foreign++
		} else if _, taken := c.leftovers[name(n)]; taken {
			n = l.path
		}
		c.leftovers[name(n)] = l
	}
	return foreign
}

// Inherited reports whether an earlier run left a file for the link. Such a file is no
// evidence that the bucket still has it.
func (c *Cache) Inherited(link bucket.Link) bool {
	n := nameOf(link.Key, link.Offset)
	c.mu.Lock()
	defer c.mu.Unlock()
	_, left := c.leftovers[n]
	return left || (c.files[n] != nil && c.files[n].inherited)
}

// Find returns the files in a cache's folder that may hold the whole object with a key.
// It changes nothing, so the cache may be in use. The caller must check their bytes.
func Find(dir, key string) []string {
	files := filepath.Join(dir, filesFolder)
	paths, _ := fs.Glob(os.DirFS(files), string(nameOf(key, 0))+".*") // The pattern is well formed.
	for i, path := range paths {
		paths[i] = filepath.Join(files, path)
	}
	return paths
}

// MayHave is Has, or that an earlier run left the block.
func (f *File) MayHave(i int) bool {
	if f.inherited && !f.Has(i) {
		f.takeOver()
	}
	return f.blocks[i].state.Load() != absent
}

// Reserve keeps block i until the file is released, without reading it, if an earlier run left it
// and it has not been checked.
func (f *File) Reserve(i int) bool {
	if !f.MayHave(i) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	b := &f.blocks[i]
	if b.state.CompareAndSwap(unchecked, reserved) {
		f.cache.disk.withdraw(b.slot, 0, f.length(i))
		b.slot = nil
	}
	return b.state.Load() == reserved
}

// Vouch tells later runs that block i, as it was put on the disk, has a hash.
func (f *File) Vouch(i int, sum bucket.Sum) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.Has(i) {
		f.cache.checksums.add(sum, f.blocks[i].checksum)
	}
}

// Adopt makes block i one that is here, if an earlier run left it and it has a hash.
func (f *File) Adopt(i int, sum bucket.Sum) bool {
	if !f.MayHave(i) {
		return false
	}
	// Checking is slow, so it must not keep the file's readers out.
	b, found, ok := &f.blocks[i], uint64(0), false
	f.mu.RLock()
	if state := b.state.Load(); state == unchecked || state == reserved {
		readable(func() {
			found = checksum(f.bytesOf(i))
			if ok = f.cache.checksums.has(sum, found); !ok && sha256.Sum256(f.bytesOf(i)) == sum {
				ok = true
				f.cache.checksums.add(sum, found)
			}
		})
	}
	f.mu.RUnlock()

	f.mu.Lock()
	defer f.mu.Unlock()
	if ok && (b.state.CompareAndSwap(unchecked, cached) || b.state.CompareAndSwap(reserved, pinned)) {
		b.checksum = found
	}
	return f.Has(i)
}

// takeOver opens an earlier run's file, after which its blocks can be adopted or evicted.
func (f *File) takeOver() {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.openLocked() // Then it has none.
}
