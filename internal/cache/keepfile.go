package cache

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
)

// A keepFile carries what is kept to the next run, which would otherwise evict it before finding the loss again.
type keepFile struct {
	isStale atomic.Bool
	writing sync.Mutex
	// reasons and releases are of the last run's keeps.
	reasons  [][]byte
	releases []func()
}

func (c *Cache) keepPath() string { return filepath.Join(c.folder.filesDir, "kept") }

func (c *Cache) inheritKeeps() {
	var all []keep
	data, _ := os.ReadFile(c.keepPath()) // Usually there is none.
	if len(data) > sha256.Size && [sha256.Size]byte(data) == sha256.Sum256(data[sha256.Size:]) {
		_ = json.Unmarshal(data[sha256.Size:], &all) // Its hash vouches for it.
	}
	for _, k := range all {
		c.keepFile.reasons = append(c.keepFile.reasons, k.Reason)
		c.keepFile.releases = append(c.keepFile.releases, c.Keep(k.Key, k.Start, k.End, k.Reason))
	}
}

// HandOverKeeps calls renew with the reason for each [Cache.Keep] of the last run, and then ends those. It is for a server's start.
func (c *Cache) HandOverKeeps(renew func(reason []byte)) {
	for i, reason := range c.keepFile.reasons {
		renew(reason)
		c.keepFile.releases[i]()
	}
	c.keepFile.reasons, c.keepFile.releases = nil, nil
}

// saveKeeps leaves a failure to the next tick.
func (c *Cache) saveKeeps() {
	c.keepFile.writing.Lock()
	defer c.keepFile.writing.Unlock()
	if !c.closed.Load() && c.keepFile.isStale.Load() {
		c.keepFile.isStale.Store(false)
		if err := c.temp.Do(c.writeKeeps, nil); err != nil {
			c.keepFile.isStale.Store(true)
		}
	}
}

func (c *Cache) writeKeeps() error {
	c.mu.Lock()
	all := slices.Concat(slices.Collect(maps.Values(c.keeps))...)
	c.mu.Unlock()
	if len(all) == 0 {
		return os.RemoveAll(c.keepPath())
	}
	data, _ := json.Marshal(all) // It has nothing that JSON lacks.
	draft := filepath.Join(c.TempDir(), "kept")
	sum := sha256.Sum256(data)
	if err := os.WriteFile(draft, append(sum[:], data...), 0o600); err != nil {
		return err
	}
	return os.Rename(draft, c.keepPath())
}
