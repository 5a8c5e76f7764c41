package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestNewerFormatIsNamed(t *testing.T) {
	const want = "written by a newer Kedge"
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	ann.Commit(files{"a": "2"})

	store := buckettest.Open(t, c.Bucket, "test")
	for name, index := range map[string]string{
		"acme/version": "KIDX\x7f\xa0",
		"acme/field":   "KIDX\x04\xa1\x18\x63\x01", // {99: 1}
		"acme/web":     "KIDX\x7f\xa0",
	} {
		data := binary.BigEndian.AppendUint32([]byte(index), crc32.Checksum([]byte(index), crc32.MakeTable(crc32.Castagnoli)))
		if err := store.Put(t.Context(), "index/"+name, bytes.NewReader(data), int64(len(data))); err != nil {
			t.Fatal(err)
		}
		ann.Fails(want, "ls-remote", s.Remote(name))
		ann.Fails(want, "-c", "protocol.version=0", "ls-remote", s.Remote(name))
		ann.Fails(want, "push", s.Remote(name), "main")
		_, answer := s.Do(http.MethodGet, "/api/v1/repos/"+name, c.Token, nil)
		checkSays(t, answer, want)
		if now, _, err := store.Get(t.Context(), "index/"+name, bucket.Absent); err != nil || !bytes.Equal(now, data) {
			t.Errorf("the index of %s is now %q, %v", name, now, err)
		}
	}
}

// Version 3 has the same fields, but its logs would be replayed to other verdicts.
func TestOlderBucketIsRefusedAndLeftAlone(t *testing.T) {
	for version := range 3 {
		t.Run(fmt.Sprint(version+1), func(t *testing.T) { checkOlderBucket(t, "KIDX"+string(rune(version+1))) })
	}
}

func checkOlderBucket(t *testing.T, index string) {
	c := start(t, config{})
	c.Servers[0].Kill()
	store := buckettest.Open(t, c.Bucket, "test")
	if err := store.Put(t.Context(), "index/acme/old", strings.NewReader(index), 5); err != nil {
		t.Fatal(err)
	}
	before, _ := store.List(t.Context(), "", "", 1000)
	for _, command := range [][]string{{"serve", "--listen", "127.0.0.1:0", "--cache", t.TempDir(), "--secret", c.Secret}, {"repo", "create", "acme/new"}} {
		_, err := c.Kedge(append(command, "--bucket", c.Bucket)...)
		checkSays(t, fmt.Sprint(err), "run kedge export")
	}
	if after, _ := store.List(t.Context(), "", "", 1000); len(before) == 0 || !slices.Equal(before, after) {
		t.Errorf("the bucket went from %v to %v", before, after)
	}
}
