package e2e

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
)

// format7Bucket is what testdata/format4/write.py made with the program of 4cf4473d, less its server's address.
const format7Bucket = "testdata/format7/bucket.zip"

func TestFormat7IsReadInPlace(t *testing.T) { unpackOld(t, format7Bucket).checkReadInPlace(t) }

func TestFormat7GoesOnAtTheNewestLevel(t *testing.T) {
	b := unpackOld(t, format7Bucket)
	c := b.serve(t)
	s := c.Servers[0]
	if _, err := c.Kedge("bucket", "format", c.Bucket, fmt.Sprint(wal.NewestFormat)); err != nil {
		t.Fatal(err)
	}
	s.Kill()
	s.Start()
	clone := c.Clone(t, "--bare", s.Remote("bob/web"))
	clone.Git("tag", "upgraded", "main")
	clone.Git("push", "origin", "upgraded")
	if index, err := wal.DecodeIndex([]byte(b.under("index")["bob/web"])); err != nil || index.Format != wal.NewestFormat {
		t.Errorf("bob/web has not moved on: %v", err)
	}
	s.Kill()
	s.Wipe()
	s.Start()
	checkSame(t, c, clone, s.Remote("bob/web"))
	b.checkLFS(t, s)
}
