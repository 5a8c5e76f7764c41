package cache

import (
	"bytes"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

func TestKeptFileOutlastsOtherReadsAndRestartsUntilItIsReleased(t *testing.T) {
	dir, block := t.TempDir(), bytes.Repeat([]byte{1}, bucket.BlockBytes)
	const lost = "lost"
	var c *Cache
	start := func() {
		var err error
		if c, err = Open(dir, 4*bucket.BlockBytes); err != nil {
			t.Fatal(err)
		}
	}
	read := func(key string) *File {
		f, err := c.File(bucket.Link{Key: key, Size: bucket.BlockBytes}, bucket.BlockBytes)
		if err == nil {
			err = f.PutOnDisk(0, block, false)
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(f.Release)
		return f
	}
	flood := func(prefix string) {
		for i := range 16 {
			read(fmt.Sprint(prefix, i))
		}
	}
	start()
	kept, released := read(lost), read("back")
	c.Keep(lost, 0, 0, nil)
	release := c.Keep("back", 0, 1, nil)
	flood("a")
	release()
	flood("b")
	if !kept.Has(0) || released.Has(0) {
		t.Errorf("the cache has the kept block: %v, and the released one: %v", kept.Has(0), released.Has(0))
	}
	_ = c.Close()
	start()
	defer c.Close()
	flood("c")
	c.Prune()
	if len(Find(dir, lost)) != 1 {
		t.Error("the earlier run's file is gone")
	}
	c.HandOverKeeps(func([]byte) {})
	c.Prune()
	if len(Find(dir, lost)) != 0 {
		t.Error("the file stays though nobody has renewed its keep")
	}
}
