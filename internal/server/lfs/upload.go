package lfs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

var errRemoved = errors.New("the object was removed from storage during its upload; try again")

// upload stores an object. It passes through the disk, because nothing may
// reach its key before all of it has been hashed.
func (x *exchange) upload() error {
	ctx := x.r.Context()
	x.uploading = true
	if err := x.caller.BeginUpload(ctx); err != nil {
		return err
	}
	s, err := x.snapshot(ctx)
	if err != nil {
		return err
	}
	store := x.storeOf(s)
	s.Release()
	if err := cmp.Or(store.tooSoon, x.caller.CheckRoom(ctx, store.growth)); err != nil {
		return err
	}
	space := scratch.NewSpaceFor(ctx, x.caller.TempDir, store.maxBytes+1)
	defer space.Close()
	spool := space.Spool()
	hashed, err := x.receive(spool, x.oid, store.maxBytes)
	if err != nil {
		return err
	}
	key, err := x.add(ctx, x.oid, spool)
	if err == nil && x.r.ContentLength == spool.Len() { // Otherwise they have another size's stride.
		x.hashed.put(key, spool.Len(), hashed)
	}
	return err
}

// add writes an object to the bucket, and then names it in the log. Like a push, it needs no second read
// of the index, since the log refuses an entry that was made for a repository that has gone.
func (x *exchange) add(ctx context.Context, oid string, content *scratch.Spool) (wal.LFSKey, error) {
	var add wal.AddLFS
	verdict, err := x.caller.ChangeFrom(ctx, x.caller.ReadRecentToWrite, func(s *replica.Snapshot) (_ wal.Entry, err error) {
		if s.RefusesLFS(oid, content.Len()) {
			x.eraseOvertaken(ctx, s, add)
			return wal.Entry{}, refuse(http.StatusUnprocessableEntity, purgedMessage)
		}
		if err := x.makeRoom(ctx, s); err != nil {
			return wal.Entry{}, err
		}
		if !add.Suits(s.State, x.caller.LFS().Uploader()) {
			add.Folder = s.LFSFolder()
			err = x.caller.LFS().StoreOutsideLog(ctx, content.Len(), func() (err error) {
				add.Key, err = x.put(ctx, s, oid, content, content.Len())
				return err
			})
		} else if errors.Is(bucket.Look(ctx, x.Bucket, add.Key.String()), bucket.ErrNotFound) {
			err = refuse(http.StatusServiceUnavailable, "%v", errRemoved)
		}
		return wal.Entry{AddLFS: &add}, err
	})
	switch {
	case err != nil:
	case verdict.Code == wal.NoRepository:
		err = access.ErrDeleted
	case verdict.Code == wal.Full:
		err = refuse(http.StatusConflict, "too many subjects have uploaded to this free name; create the repository first")
	case verdict.Code != wal.Accepted:
		err = replica.ErrOvertaken
	case content.Len() > 0 && errors.Is(bucket.Look(ctx, x.Bucket, add.Key.String()), bucket.ErrNotFound):
		err = replica.Unknown(errRemoved) // A rollback of the store, or a purge, has come between the write and the answer.
	}
	return add.Key, err
}

// eraseOvertaken is for an upload that a purge has overtaken, and that may have been written after the purge's sweep.
func (x *exchange) eraseOvertaken(ctx context.Context, s *replica.Snapshot, add wal.AddLFS) {
	switch {
	case add.Key.OID == "":
	case add.Folder != s.LFSFolder() || s.LineageToPush()[0].LFS.HasPurged(add.Key.OID): // Only a sweep can tell whether a fork keeps the key.
		x.SweepPurged(x.repo)
	default:
		// The purge never met the object, or has kept it. If no key of it is named, then none has been, and none will be.
		named, err := catalog.Find(ctx, x.Bucket, s.LineageToPush(), []string{add.Key.OID})
		if err == nil && len(named) == 0 && !s.LineageToPush()[0].LFS.Hides(add.Key) {
			err = bucket.Erase(ctx, x.Bucket, add.Key.String())
		}
		if err != nil {
			x.warn(err)
		}
	}
}

// makeRoom moves the catalog's recent keys into a table, if that is due. One upload on each server does so. The others
// go on meanwhile, as it does if it fails, unless the catalog is full.
func (x *exchange) makeRoom(ctx context.Context, s *replica.Snapshot) error {
	recent := len(s.LineageToPush()[0].LFS.Recent)
	if recent < catalog.DueKeys {
		return nil
	}
	full := recent >= wal.MaxRecentLFS
	if _, busy := x.flushing.LoadOrStore(x.repo, true); busy && full {
		return cost.ErrBusy
	} else if busy {
		return nil
	}
	defer x.flushing.Delete(x.repo)
	e, err := catalog.Flush(ctx, x.Bucket, x.caller.Format(), s.State)
	if err == nil {
		_, err = x.caller.Propose(ctx, s.State, e) // It does not matter if a rival's comes first.
	}
	if err != nil && !full {
		x.warn(err)
		return nil
	}
	return err
}

func (x *exchange) receive(dst io.Writer, oid string, maxBytes int64) (none checkpoints, _ error) {
	tooLarge := refuse(http.StatusRequestEntityTooLarge, "the object is over the limit of %d bytes", maxBytes)
	expected := x.r.ContentLength
	if expected > maxBytes {
		return none, tooLarge
	} else if expected < 0 {
		expected = maxBytes
	}
	// A long upload is of no use once storage is down, so it ends then.
	ctx, done := bucket.Wait(x.r.Context(), x.Bucket)
	defer done()
	hash := newDigest(expected, none)
	size, err := io.Copy(io.MultiWriter(untilDone{ctx}, dst, hash), io.LimitReader(requestBody{x}, maxBytes+1))
	hash.finish(oid)
	switch {
	case err != nil:
		return none, err
	case size > maxBytes:
		return none, tooLarge
	case !hash.proven:
		return none, refuse(http.StatusUnprocessableEntity, "the bytes that arrived have the SHA-256 %s; run: git lfs fsck", hash.sum())
	}
	return hash.checkpoints, nil
}

// untilDone is a writer that fails once its context has ended.
type untilDone struct{ ctx context.Context }

func (u untilDone) Write(p []byte) (int, error) { return len(p), context.Cause(u.ctx) }
