package webhook

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// posts bounds the deliveries under way, in all and for each owner.
type posts struct {
	all *semaphore.Weighted

	mu      sync.Mutex
	byOwner map[string]*ownerPosts
}

type ownerPosts struct {
	places *semaphore.Weighted
	users  int
}

func (p *posts) enter(ctx context.Context, owner string) (leave func(), err error) {
	own := p.use(owner, 1)
	if err = own.Acquire(ctx, 1); err == nil {
		if err = p.all.Acquire(ctx, 1); err != nil {
			own.Release(1)
		}
	}
	if err != nil {
		p.use(owner, -1)
		return nil, err
	}
	return func() {
		p.all.Release(1)
		own.Release(1)
		p.use(owner, -1)
	}, nil
}

// use counts an owner's deliveries that are waiting or under way, and forgets an owner with none.
func (p *posts) use(owner string, change int) *semaphore.Weighted {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.byOwner[owner]
	if own == nil {
		own = &ownerPosts{places: semaphore.NewWeighted(maxOwnerPosts)}
		p.byOwner[owner] = own
	}
	own.users += change
	if own.users == 0 {
		delete(p.byOwner, owner)
	}
	return own.places
}
