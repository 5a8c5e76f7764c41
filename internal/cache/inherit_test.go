package cache

import (
	"bytes"
	"os"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

func TestFilesOfAnEarlierRunAreKnown(t *testing.T) {
	old, fresh := newSource("old", 100), newSource("fresh", 100)
	c := reopenWith(t, 0, old)
	if left := c.Leftovers(); len(left) != 1 || left[0].Key != old.link.Key || left[0].Size != old.link.Size {
		t.Errorf("the leftovers are %v, want %s", left, old.link.Key)
	}
	defer old.get(t, c).Release()
	defer fresh.get(t, c, 0).Release()
	if !c.Inherited(old.link) || c.Inherited(fresh.link) {
		t.Error("want only the file of the earlier run to count as inherited")
	}
}

func TestFileOfAnotherBucketIsKeptButNotUsed(t *testing.T) {
	dir, s := t.TempDir(), newSource("pack", 100)
	c := open(t, dir, 0)
	c.Bind("first")
	held := s.get(t, c, 0)
	must(t, c.Close())
	held.Release()
	for _, id := range []string{"second", "first"} {
		c = open(t, dir, 0)
		foreign := c.Bind(id)
		if own := id == "first"; c.Inherited(s.link) != own || (foreign == 0) != own {
			t.Errorf("with the %s bucket, %d files are foreign, and the pack may be used: %v", id, foreign, c.Inherited(s.link))
		}
		must(t, c.Close())
	}
	paths := Find(dir, s.link.Key)
	if len(paths) != 1 {
		t.Fatalf("found %v, want one copy", paths)
	}
	if data, err := os.ReadFile(paths[0]); !bytes.Equal(data, s.data) {
		t.Errorf("the copy has other bytes: %v", err)
	}
}

func TestNextRunHashesOnlyBlocksThatWereNotVouchedFor(t *testing.T) {
	dir, s := t.TempDir(), newSource("pack", threeBlocksBytes)
	c := open(t, dir, 0)
	f := s.get(t, c, 0, 1, 2)
	// No bytes have these hashes, so only the table can make them match.
	claimed := []bucket.Sum{{1}, {2}, {3}}
	f.Vouch(0, claimed[0])
	f.Vouch(1, claimed[1])
	flipByte(t, f, blockBytes)
	for range checksumTicks {
		c.Tick()
	}
	if !c.checksums.has(claimed[0], f.blocks[0].checksum) {
		t.Error("a crash would now lose what was vouched for a minute ago")
	}
	must(t, c.Close())
	f.Release()

	f, err := open(t, dir, 0).File(s.link, blockBytes)
	must(t, err)
	defer f.Release()
	if f.Adopt(0, claimed[1]) || f.Adopt(2, claimed[0]) {
		t.Error("a block passed for another")
	}
	if !f.Adopt(0, claimed[0]) || f.Adopt(1, claimed[1]) || !s.adopt(f, 2) {
		t.Error("want the first block by its checksum, the damaged one refused, and the last by its hash")
	}
}
