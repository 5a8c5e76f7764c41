package bucket_test

import (
	"bytes"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/dev/standin/control"
)

const erasablePack = "data/a/b/0/0123456789abcdef01234567.pack"

func TestWriteThatWasGivenUpDoesNotUndoAnErasure(t *testing.T) {
	t.Parallel()
	lfs := "data/a/b/lfs/1/" + strings.Repeat("a", 64) + "-00000000000000000007"
	for _, c := range []struct{ name, key, before string }{{"pack", erasablePack, ""}, {"LFS object", lfs, ""}, {"repair", erasablePack, "damaged"}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			url, store := buckettest.StartStandin(t)
			b := buckettest.Open(t, url, "a")
			if c.before != "" {
				put(t, b, c.key, []byte(c.before))
			}
			held, err := store.AddFault(t.Context(), control.Fault{Kind: control.Hold, Ops: []control.Op{control.Put}, Count: 1})
			must(t, err)
			put(t, b, c.key, []byte("secret"))
			wantContent(t, b, c.key, []byte("secret"))
			must(t, bucket.Erase(t.Context(), b, c.key))
			must(t, store.RemoveFault(t.Context(), held))
			wantError(t, bucket.Look(t.Context(), b, c.key), bucket.ErrNotFound)
		})
	}
}

func TestErasedKeyIsAbsentUntilItIsWrittenAnew(t *testing.T) {
	t.Parallel()
	url, _ := buckettest.StartStandin(t)
	for _, b := range []bucket.Bucket{buckettest.Open(t, url, "a"), buckettest.NewMemory()} {
		const note = "data/a/b/note"
		put(t, b, erasablePack, []byte("secret"))
		put(t, b, note, nil)
		put(t, b, "other", nil)
		wantError(t, b.ReadAt(t.Context(), erasablePack, make([]byte, 1), 6), bucket.ErrMismatch)
		must(t, bucket.Erase(t.Context(), b, erasablePack, "other"))
		wantKeys(t, b, "", "", 1, note)
		wantKeys(t, b, "", "", 9, note)
		_, _, err := b.Get(t.Context(), erasablePack, bucket.Absent)
		wantError(t, err, bucket.ErrNotFound)
		wantError(t, b.ReadAt(t.Context(), erasablePack, make([]byte, 2), 3), bucket.ErrNotFound)
		put(t, b, erasablePack, []byte("again"))
		wantContent(t, b, erasablePack, []byte("again"))
	}
}

func TestRepeatOfAWriteWhoseReplyWasHeldDoesNotUndoAnErasure(t *testing.T) {
	t.Parallel()
	url, store := buckettest.StartStandin(t)
	writer, purger := buckettest.Open(t, url, "writer"), buckettest.Open(t, url, "purger")
	held, err := store.AddFault(t.Context(), control.Fault{Kind: control.HoldReply, Client: "writer"})
	must(t, err)
	written := make(chan error)
	go func() { written <- writer.Put(t.Context(), erasablePack, bytes.NewReader([]byte("secret")), 6) }()
	_, err = store.AwaitFault(t.Context(), held, 1)
	must(t, err)
	must(t, bucket.Erase(t.Context(), purger, erasablePack))
	_, err = store.AwaitFault(t.Context(), held, 2)
	must(t, err)
	must(t, store.RemoveFault(t.Context(), held))
	wantError(t, <-written, bucket.ErrErased)
	wantError(t, bucket.Look(t.Context(), purger, erasablePack), bucket.ErrNotFound)
}
