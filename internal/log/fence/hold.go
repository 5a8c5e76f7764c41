package fence

import (
	"context"
	"errors"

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
