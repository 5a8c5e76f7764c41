package lfs

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/reply"
)

// A watched bucket asks before each read.
type watched struct {
	bucket.Bucket
	before func(size int) error
}

func (b watched) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	if err := b.before(len(dst)); err != nil {
		return err
	}
	return b.Bucket.ReadAt(ctx, key, dst, offset, opts...)
}

func watchedObject(t *testing.T, size int, before func(int) error) (*object, []byte) {
	t.Helper()
	content := make([]byte, size)
	_, _ = rand.Read(content)
	key := wal.LFSKey{OID: fmt.Sprintf("%x", sha256.Sum256(content))}
	o := &object{bucket: watched{buckettest.NewMemory(), before}, key: key, size: int64(size), hashed: new(checkpointCache)}
	if _, err := bucket.Write(t.Context(), o.bucket, key.String(), content); err != nil {
		t.Fatal(err)
	}
	return o, content
}

// A firstPiece wants no more than that.
type firstPiece []byte

func (w *firstPiece) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	*w = bytes.Clone(p)
	return len(p), browse.ErrEnough
}

func TestRangesHashAnObjectOnceThoughTheirClientsGiveUp(t *testing.T) {
	for _, size := range []int{16 << 20, 16<<20 + 1} {
		for _, from := range []int{0, 5<<20 + 1, size - 1} {
			synctest.Test(t, func(t *testing.T) {
				var patience int
				o, content := watchedObject(t, size, func(n int) error {
					patience -= n
					if patience < 0 {
						return context.Canceled
					}
					return nil
				})
				read := func(from, most int) error {
					patience = most
					var got firstPiece
					err := o.copyTo(t.Context(), &got, int64(from))
					if err == nil && (len(got) == 0 || !bytes.HasPrefix(content[from:], got)) {
						t.Errorf("wrong bytes from %d", from)
					}
					return err
				}
				for tries := 1; read(from, 4<<20) != nil; tries++ {
					if tries == 8 {
						t.Fatalf("a range from %d of %d gets no further", from, size)
					}
				}
				if err := read(9<<20+7, minStrideBytes); err != nil {
					t.Errorf("another range reads over a stride: %v", err)
				}
			})
		}
	}
}

func TestResumedDownloadIsNotSilentWhileItsStartIsHashed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const from = 30 << 20
		for _, garbled := range []bool{false, true} {
			answer, reads := httptest.NewRecorder(), 0
			o, content := watchedObject(t, from+leadBytes, func(int) error {
				if answer.Body.Len() < reads {
					t.Errorf("after %d slow reads the client has %d bytes", reads, answer.Body.Len())
				}
				reads++
				time.Sleep(10 * time.Second)
				return nil
			})
			body := &answerBody{x: &exchange{w: reply.NewWriter(answer)}, from: from, size: o.size, lead: bytes.Clone(content[from:]), active: time.Now()}
			if garbled {
				body.lead[1]++
			}
			err := o.copyTo(t.Context(), body, from)
			if errors.Is(err, errGarbled) != garbled || bytes.Equal(answer.Body.Bytes(), content[from:]) == garbled {
				t.Errorf("garbled %v: got %d bytes, and %v", garbled, answer.Body.Len(), err)
			}
		}
	})
}
