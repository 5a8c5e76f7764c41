package lfs

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// upload stores an object. It passes through the disk, because nothing may
// reach its key before all of it has been hashed.
func (x *exchange) upload(oid string) error {
	if err := x.admit(auth.Write); err != nil {
		return err
	}
	ctx := x.r.Context()
	if err := x.seat.Take(ctx, x.Lanes.Upload); err != nil {
		return err
	}
	store, err := x.storeToWrite(ctx)
	if err != nil {
		return err
	}
	space := x.caller.Disk().NewSpace(x.caller.TempDir(), store.maxBytes+1)
	defer space.Close()
	spool := space.Spool()
	if err := x.receive(spool, oid, store.maxBytes); err != nil {
		return err
	}
	if store, err = x.createIfAbsent(ctx); err != nil {
		return err
	}
	if err := store.put(ctx, oid, spool, spool.Len()); err != nil {
		return err
	}
	return x.confirmOwner(ctx, store.owner())
}

func (x *exchange) receive(dst io.Writer, oid string, maxBytes int64) error {
	tooLarge := refuse(http.StatusRequestEntityTooLarge, "the object is over the limit of %d bytes", maxBytes)
	if x.r.ContentLength > maxBytes {
		return tooLarge
	}
	// A long upload is of no use once storage is down, so it ends then.
	ctx, done := bucket.Wait(x.r.Context())
	defer done()
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(untilDone{ctx}, dst, hash), io.LimitReader(requestBody{x}, maxBytes+1))
	switch sum := hex.EncodeToString(hash.Sum(nil)); {
	case err != nil:
		return err
	case size > maxBytes:
		return tooLarge
	case sum != oid:
		return refuse(http.StatusUnprocessableEntity, "the bytes that arrived have the SHA-256 %s; run: git lfs fsck", sum)
	}
	return nil
}

// untilDone is a writer that fails once its context has ended.
type untilDone struct{ ctx context.Context }

func (u untilDone) Write(p []byte) (int, error) { return len(p), context.Cause(u.ctx) }

// createIfAbsent returns the repository that has the name. Git uploads its LFS
// objects before it pushes, so it is an upload that creates a new repository.
func (x *exchange) createIfAbsent(ctx context.Context) (store, error) {
	before, err := x.caller.ReadToWrite(ctx)
	if err != nil {
		return store{}, err
	}
	defer before.Release()
	if before.Life == wal.Alive {
		return x.storeOf(before), nil
	}
	// It does not matter whether this entry creates it or a concurrent one does.
	if _, err := x.caller.Propose(ctx, before.State, wal.Entry{Create: &wal.Create{}}); err != nil {
		return store{}, err
	}
	after, err := x.caller.Read(ctx)
	if err != nil {
		return store{}, err
	}
	defer after.Release()
	return x.storeOf(after), nil
}

// confirmOwner fails if the repository was deleted while an object was being
// stored for it. Otherwise no sweep can have touched the object's key.
func (x *exchange) confirmOwner(ctx context.Context, owner wal.Incarnation) error {
	store, err := x.storeToWrite(ctx)
	if err == nil && (!store.exists() || store.owner() != owner) {
		return refuse(http.StatusConflict, "the repository was deleted during the upload")
	}
	return err
}
