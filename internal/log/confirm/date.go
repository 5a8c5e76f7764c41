package confirm

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A secondLook is shared by all who doubt the date of one version.
type secondLook struct {
	version bucket.Version
	done    chan struct{}
	// dated is not known if the read failed, or gave no date.
	dated commit.Head
	err   error
}

// SurelyDated is Dated for an entry of a log that has time marks up to a position. A mark that lay too
// far back would end the retention of what it dates. So an old date is read again, and the later one counts.
// If that fails, the entry must not leave: its swap would replace the date, and their retention would begin again.
func (r *Reader) SurelyDated(ctx context.Context, marked wal.Position) (commit.Head, error) {
	r.mu.Lock()
	dated, look := r.dated, r.secondLook
	if !dated.Known() || dated.Index.Position <= marked || time.Since(dated.Modified) < commit.DoubtedAge || r.ctx.Err() != nil {
		r.mu.Unlock()
		return dated, nil
	}
	if look == nil || look.version != dated.Version {
		look = &secondLook{version: dated.Version, done: make(chan struct{})}
		r.secondLook = look
		r.service.config.Work.Go(func() { r.lookAgain(look, dated) })
	}
	r.mu.Unlock()
	cost.Of(ctx).Pause()
	select {
	case <-look.done:
		return look.dated, look.err
	case <-ctx.Done():
		return commit.Head{}, context.Cause(ctx)
	}
}

func (r *Reader) lookAgain(look *secondLook, dated commit.Head) {
	defer close(look.done)
	r.service.fromBucket.Inc()
	// If the index has changed meanwhile, the first had been written by the date of the second too.
	again, err := commit.ReadHead(r.ctx, r.service.config.Bucket, r.repo, commit.Head{Index: dated.Index})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil || again.Modified.IsZero() {
		r.secondLook, look.err = nil, err
		return
	}
	if again.Modified.After(dated.Modified) {
		dated.Modified = again.Modified
	}
	look.dated = dated
}
