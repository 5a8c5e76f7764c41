package e2e

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"net/http"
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
		"acme/version": "KIDX\x02\xa0",
		"acme/field":   "KIDX\x01\xa1\x18\x63\x01", // {99: 1}
		"acme/web":     "KIDX\x02\xa0",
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
