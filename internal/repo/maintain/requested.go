package maintain

import (
	"context"
	"sync"

	"kedge.dev/kedge/internal/log/wal"
)

// requested has the repositories on which someone's gc is running. That does all that a sweep's
// visit would, and may first wait for half a minute. So a visit leaves the repository to it.
type requested struct {
	// running has each such repository, and visits has the repository of each *context.CancelFunc.
	running, visits sync.Map
}

// begin is for a gc that has its slot, so no other collection of the repository is running.
func (r *requested) begin(repo wal.Repo) (end func()) {
	r.running.Store(repo, nil)
	for cancel, visited := range r.visits.Range {
		if visited == repo {
			(*cancel.(*context.CancelFunc))()
		}
	}
	return func() { r.running.Delete(repo) }
}

// yieldTo returns a context that ends if a gc of the repository is running, or begins.
func (r *requested) yieldTo(ctx context.Context, repo wal.Repo) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancel(ctx)
	r.visits.Store(&cancel, repo)
	if _, isRunning := r.running.Load(repo); isRunning {
		cancel()
	}
	return ctx, func() {
		r.visits.Delete(&cancel)
		cancel()
	}
}
