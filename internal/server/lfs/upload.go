package lfs

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
)

// upload stores an object. It passes through the disk, because nothing may
// reach its key before all of it has been hashed.
func (x *exchange) upload(oid string) error {
	if err := x.admit(auth.Write); err != nil {
		return err
	}
	ctx := x.r.Context()
	leave, err := x.Lanes.Upload.Enter(ctx, x.caller.Account())
	if err != nil {
		return err
	}
	defer leave()
	shelf, err := x.shelfToWrite(ctx)
	if err != nil {
		return err
	}
	spool, err := os.CreateTemp(x.caller.TempDir(), "lfs")
	if err != nil {
		return err
	}
	defer spool.Close()
	_ = os.Remove(spool.Name()) // It then goes with the process. A leftover goes at the next start.
	size, err := x.receive(spool, oid, shelf.maxBytes)
	if err != nil {
		return err
	}
	owner, err := x.createIfAbsent(ctx)
	if err != nil {
		return err
	}
	if err := x.Bucket.Put(ctx, owner.LFSKey(oid), spool, size); err != nil {
		return fmt.Errorf("store %s: %w", oid, err)
	}
	return x.confirmOwner(ctx, owner)
}

func (x *exchange) receive(dst io.Writer, oid string, maxBytes int64) (int64, error) {
	tooLarge := refuse(http.StatusRequestEntityTooLarge, "the object is over the limit of %d bytes", maxBytes)
	if x.r.ContentLength > maxBytes {
		return 0, tooLarge
	}
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(dst, hash), io.LimitReader(promptBody{x}, maxBytes+1))
	switch sum := hex.EncodeToString(hash.Sum(nil)); {
	case err != nil:
		return 0, err
	case size > maxBytes:
		return 0, tooLarge
	case sum != oid:
		return 0, refuse(http.StatusUnprocessableEntity, "the bytes that arrived have the SHA-256 %s; run: git lfs fsck", sum)
	}
	return size, nil
}

// createIfAbsent returns the repository that has the name. Git uploads its LFS
// objects before it pushes, so it is an upload that creates a new repository.
func (x *exchange) createIfAbsent(ctx context.Context) (wal.Incarnation, error) {
	before, err := x.caller.Confirm(ctx)
	if err != nil {
		return wal.Incarnation{}, err
	}
	defer before.Release()
	if before.Life == wal.Alive {
		return before.Incarnation(), nil
	}
	// It does not matter whether this entry creates it or a rival's does.
	if _, err := x.caller.Propose(ctx, before.State, wal.Entry{Actor: x.caller.Actor(), Create: &wal.Create{}}); err != nil {
		return wal.Incarnation{}, err
	}
	after, err := x.caller.Read(ctx)
	if err != nil {
		return wal.Incarnation{}, err
	}
	defer after.Release()
	return after.Incarnation(), nil
}

// confirmOwner fails if the repository was deleted while an object was being
// stored for it. Otherwise no sweep can have touched the object's key.
func (x *exchange) confirmOwner(ctx context.Context, owner wal.Incarnation) error {
	shelf, err := x.shelfToWrite(ctx)
	if err == nil && (len(shelf.owners) == 0 || shelf.owners[0] != owner) {
		return refuse(http.StatusConflict, "the repository was deleted during the upload")
	}
	return err
}
