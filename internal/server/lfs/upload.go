package lfs

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/maintain"
)

// upload stores an object. It passes through the disk, because nothing may
// reach its key before all of it has been hashed.
func (x *exchange) upload() error {
	ctx := x.r.Context()
	x.uploading = true
	if err := x.caller.BeginUpload(ctx); err != nil {
		return err
	}
	store, err := x.storeToWrite(ctx)
	if err != nil {
		return err
	}
	space := scratch.NewSpaceFor(ctx, x.caller.TempDir(), store.maxBytes+1)
	defer space.Close()
	spool := space.Spool()
	if err := x.receive(spool, x.oid, store.maxBytes); err != nil {
		return err
	}
	var (
		stamp wal.Position
		key   string
	)
	err = x.caller.StoreOutsideLog(ctx, spool.Len(), func() (err error) {
		if store, stamp, err = x.begin(ctx); err != nil {
			return err
		}
		key, err = store.put(ctx, x.oid, stamp, spool, spool.Len())
		return err
	})
	if err != nil {
		return err
	}
	own := wal.LFSKey{Incarnation: store.lineage[0].Incarnation, OID: x.oid, Stamp: stamp}
	again := false
	_, err = x.change(ctx, func(*replica.Snapshot) (wal.Entry, error) {
		if again && errors.Is(bucket.Look(ctx, store.bucket, key), bucket.ErrNotFound) {
			return wal.Entry{}, refuse(http.StatusServiceUnavailable, "the object was removed from storage during its upload; try again")
		}
		again = true
		finish := &wal.FinishUpload{Stamp: stamp, NoKey: key != own.String(), Tag: wal.TagOf(x.oid)}
		return wal.Entry{FinishUpload: finish, Needs: []string{key}}, nil
	})
	return err
}

func (x *exchange) receive(dst io.Writer, oid string, maxBytes int64) error {
	tooLarge := refuse(http.StatusRequestEntityTooLarge, "the object is over the limit of %d bytes", maxBytes)
	if x.r.ContentLength > maxBytes {
		return tooLarge
	}
	// A long upload is of no use once storage is down, so it ends then.
	ctx, done := bucket.Wait(x.r.Context(), x.Bucket)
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

// begin logs the start of an upload. Git uploads its LFS objects before it pushes,
// so it is an upload that creates a new repository.
func (x *exchange) begin(ctx context.Context) (found store, stamp wal.Position, err error) {
	// This is read before the entry is logged, so only a log that has been put back can be behind it.
	forked, err := maintain.ForkedThrough(ctx, x.Bucket, x.caller.Repo())
	for err == nil && found.lineage == nil {
		stamp, err = x.change(ctx, func(s *replica.Snapshot) (wal.Entry, error) {
			if s.Life != wal.Alive {
				return wal.Entry{Create: &wal.Create{}}, nil // It does not matter if a rival's comes first.
			}
			found = x.storeOf(s)
			return wal.Entry{BeginUpload: &wal.BeginUpload{}}, nil
		})
		if err == nil && found.lineage != nil && stamp <= forked {
			found = store{}
			err = x.skipPositions(ctx, stamp, forked)
		}
	}
	return found, stamp, err
}

// maxSkipped bounds the entries that one upload logs only to use up their positions.
const maxSkipped = 64

// skipPositions gives up an upload whose stamp a fork would see, and takes the log past all such positions.
func (x *exchange) skipPositions(ctx context.Context, stamp, forked wal.Position) error {
	for range maxSkipped {
		at, err := x.change(ctx, func(*replica.Snapshot) (wal.Entry, error) {
			return wal.Entry{FinishUpload: &wal.FinishUpload{Stamp: stamp, NoKey: true}}, nil
		})
		if err != nil || at >= forked {
			return err
		}
	}
	return refuse(http.StatusConflict, "an older index of this repository has been put back, and its forks would see new LFS objects "+
		"until its log has passed position %d: each attempt brings that nearer, and a new fork of it takes them at once", forked)
}

// change logs an entry of an upload, and returns its position.
func (x *exchange) change(ctx context.Context, draft func(*replica.Snapshot) (wal.Entry, error)) (wal.Position, error) {
	verdict, err := x.caller.Change(ctx, draft)
	switch {
	case err != nil:
		return 0, err
	case verdict.Code == wal.NoRepository:
		return 0, access.ErrDeleted
	case verdict.Code == wal.Void:
		return 0, replica.ErrOvertaken
	}
	return verdict.Position, nil
}
