package lfs

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// Git LFS gives a batch up after 30 s, and then gets none of its objects. The clock is the test's own.
func TestBatchDoesNotWaitLongForLargeMarkedObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		small := &object{bucket: store, key: wal.LFSKey{OID: fmt.Sprintf("%x", sha256.Sum256([]byte("whole")))}, size: 5, marked: true}
		if _, err := bucket.Write(t.Context(), store, small.key.String(), []byte("whole")); err != nil {
			t.Fatal(err)
		}
		slow := store.Client()
		slow.Intercept(func(ctx context.Context, _ buckettest.Call, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		})
		var objects []*object
		for i := range 2 * batchChecks {
			objects = append(objects, &object{bucket: slow, key: wal.LFSKey{OID: fmt.Sprintf("%064x", i)}, size: 1 << 30, marked: true, hashed: new(checkpointCache)})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		x := &exchange{r: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)}
		if err := x.checkMarked(append(objects, small)); err != nil || small.marked {
			t.Errorf("got %v; want an answer in time, which offers the small object: %v", err, !small.marked)
		}
		for _, o := range objects {
			if !o.marked {
				t.Error("an object that was not read lost its mark")
			}
		}
	})
}

// A garbling bucket changes a byte of its first read.
type garbling struct {
	bucket.Bucket
	done bool
}

func (b *garbling) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	err := b.Bucket.ReadAt(ctx, key, dst, offset, opts...)
	if !b.done {
		b.done = true
		dst[0]++
	}
	return err
}

func TestOneBadReadMarksNoSoundObject(t *testing.T) {
	store := buckettest.NewMemory()
	o := &object{bucket: &garbling{Bucket: store}, key: wal.LFSKey{OID: fmt.Sprintf("%x", sha256.Sum256([]byte("whole")))}, size: 5}
	if _, err := bucket.Write(t.Context(), store, o.key.String(), []byte("whole")); err != nil {
		t.Fatal(err)
	}
	var sent bytes.Buffer
	if err := o.copyTo(t.Context(), &sent, 0); err == nil || errors.Is(err, errDamaged) || sent.Len() > 0 {
		t.Errorf("a download gives %q, %v; want a failure that does not blame the object", &sent, err)
	}
	if err := bucket.Look(t.Context(), store, o.markKey().String()); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("a look for the mark gives %v, want none", err)
	}
}
