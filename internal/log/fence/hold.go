package fence

import (
	"context"
	"errors"
	"io"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// HoldForLoss holds a repository whose log names a file that the store has confirmed, and has then dropped. Naming is an index that
// was read after the file was missed. It returns [wal.ErrHeld] once the hold is written, and nil if the log has been recovered since.
func (f *Fence) HoldForLoss(ctx context.Context, repo wal.Repo, naming *wal.Index, key string) error {
	if f == nil {
		return nil
	}
	for {
		if err := f.Review(ctx); err != nil {
			return err
		}
		data, info, err := f.Get(ctx, repo.IndexKey(), bucket.Absent)
		if hold, isHeld := wal.DecodeHeldIndex(data); isHeld {
			return hold.Err()
		} else if err != nil {
			return err
		}
		if ix, err := wal.DecodeIndex(data); err != nil || markOf(naming).isReplacedBy(ix) {
			return err
		}
		hold := wal.HeldIndex{Index: data, Reached: naming.Position}
		if _, err = f.Swap(ctx, repo.IndexKey(), info.Version, hold.Encode()); errors.Is(err, bucket.ErrConflict) {
			continue
		} else if err != nil {
			return err
		}
		f.config.Log.Error(wal.HeldAdvice, "repo", repo, "dropped_key", key)
		f.noteHeld(repo, true)
		return hold.Err()
	}
}

// PutBack stores an uploaded file again if it is missing, and the entry that links it has got no verdict because of a stop or a hold.
// That entry may have landed after the rollback, and whoever resumes the log should find it whole. No purge can run beside a stop or
// a hold, and a key that exists is left alone. After any other cause it makes no call.
func (f *Fence) PutBack(ctx context.Context, repo wal.Repo, cause error, key string, body io.ReaderAt, size int64) error {
	isHeld := errors.Is(cause, wal.ErrHeld) || f.IsHeld(repo)
	if f == nil || (!isHeld && !f.Stopped() && !MayBeStop(cause)) {
		return nil
	}
	// Only Store takes calls in a stopped cluster, so this also checks that it is ours.
	if err := f.Review(ctx); !errors.Is(err, ErrStopped) && (err != nil || !isHeld) {
		return err
	}
	if err := bucket.Look(ctx, f.config.Store, key); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	return f.config.Store.Put(ctx, key, body, size)
}

// MayBeStop reports whether a call has failed as calls do in a stopped cluster. A server may see that the id has changed before it knows how.
func MayBeStop(err error) bool {
	return errors.Is(err, ErrStopped) || errors.Is(err, bucket.ErrOtherStore)
}
