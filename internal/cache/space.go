package cache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// A space is one path on the disk and the bytes that are counted for it. No path
// is used for two spaces, so one can be removed without a lock while another
// for the same link is being filled.
type space struct {
	name name
	path string

	// These are guarded by Cache.mu.
	sizeBytes int64
	// occupants counts the Files that map the path. There are several only when
	// one is repairing it in place, which writes nothing but right bytes.
	occupants int
	// keep says that a later download could use it, even with no occupant left.
	keep bool
}

// occupyLocked returns the unused space for n, or else a new one.
func (c *Cache) occupyLocked(n name) *space {
	s := c.unused[n]
	if s == nil {
		s = &space{name: n, path: c.folder.newPath(n)}
	}
	delete(c.unused, n)
	s.occupants++
	return s
}

// vacate is the inverse of occupy.
func (c *Cache) vacate(s *space) {
	c.mu.Lock()
	s.occupants--
	unused := c.unused[s.name] == s
	remove := s.occupants == 0 && !(unused && s.keep) && c.closing.Err() == nil
	if remove && unused {
		delete(c.unused, s.name)
	}
	c.mu.Unlock()
	if remove {
		c.remove(s)
	}
}

// addUnusedLocked files s under its name. If that is taken, it is filed under one that no
// link has, where only eviction finds it.
func (c *Cache) addUnusedLocked(s *space) {
	if c.unused[s.name] != nil || c.files[s.name] != nil {
		s.name = name(s.path)
	}
	c.unused[s.name] = s
}

// remove deletes a space that nothing refers to. If the disk refuses, it becomes
// unused, to be tried again.
func (c *Cache) remove(s *space) {
	err := os.Remove(s.path)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil || s.sizeBytes == 0 || errors.Is(err, fs.ErrNotExist) {
		c.usedBytes -= s.sizeBytes
	} else {
		c.addUnusedLocked(s)
	}
}

// reserve counts s as sizeBytes long, evicting unused files to stay within the limit.
func (c *Cache) reserve(s *space, sizeBytes int64) error {
	for {
		c.mu.Lock()
		needBytes, usedBytes := max(sizeBytes-s.sizeBytes, 0), c.usedBytes
		fits := needBytes <= c.limitBytes-usedBytes
		if fits {
			s.sizeBytes += needBytes
			c.usedBytes += needBytes
		}
		c.mu.Unlock()
		if fits {
			return nil
		}
		if sizeBytes > c.limitBytes || !c.evict(needBytes) {
			return fmt.Errorf("%w: %d of %d bytes are in use and %d more are needed", ErrFull, usedBytes, c.limitBytes, needBytes)
		}
	}
}

// Prune removes the unused files: files from an earlier run, and unfinished downloads.
func (c *Cache) Prune() {
	c.removeUnused(func(int64) bool { return false })
}

// evict removes unused files until needBytes are free under the limit, and reports
// whether they are.
func (c *Cache) evict(needBytes int64) bool {
	enough := func(usedBytes int64) bool { return needBytes <= c.limitBytes-usedBytes }
	c.removeUnused(enough)
	return enough(c.Usage())
}

func (c *Cache) removeUnused(enough func(usedBytes int64) bool) {
	c.evicting.Lock()
	defer c.evicting.Unlock()

	var taken []*space
	c.mu.Lock()
	usedBytes := c.usedBytes
	for n, s := range c.unused {
		if enough(usedBytes) || c.closing.Err() != nil {
			break
		}
		if s.occupants == 0 {
			delete(c.unused, n)
			taken = append(taken, s)
			usedBytes -= s.sizeBytes
		}
	}
	c.mu.Unlock()

	for _, s := range taken {
		c.remove(s)
	}
}

// withRoom runs write, and once more without the unused files if the disk is full.
func (c *Cache) withRoom(write func() error) error {
	err := write()
	if isDiskFull(err) {
		c.Prune()
		err = write()
	}
	if isDiskFull(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
