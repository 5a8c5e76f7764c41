package webhook

import (
	"context"
	"sync"
)

// posts bounds the deliveries under way, in all and for each owner. One of each owner's has
// a place apart from the shared ones, which a few owners' slow endpoints can fill.
type posts struct {
	shared, apart places

	mu      sync.Mutex
	byOwner map[string]*ownerPosts
}

type ownerPosts struct {
	all, apart places
	users      int
}

// places has an element for each that is taken.
type places chan struct{}

func newPosts() *posts {
	return &posts{shared: make(places, maxPosts), apart: make(places, maxPosts), byOwner: map[string]*ownerPosts{}}
}

func (p *posts) enter(ctx context.Context, owner string) (leave func(), err error) {
	own := p.use(owner, 1)
	var taken []places
	takeEither := func(a, b places) (got places) {
		select {
		case a <- struct{}{}:
			got = a
		case b <- struct{}{}:
			got = b
		case <-ctx.Done():
			return nil
		}
		taken = append(taken, got)
		return got
	}
	takeEither(own.all, nil)
	if takeEither(own.apart, p.shared) == own.apart {
		takeEither(p.apart, p.shared)
	}
	leave = func() {
		for _, place := range taken {
			<-place
		}
		p.use(owner, -1)
	}
	if err := ctx.Err(); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}

// use counts an owner's deliveries that are waiting or under way, and forgets an owner with none.
func (p *posts) use(owner string, change int) *ownerPosts {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.byOwner[owner]
	if own == nil {
		own = &ownerPosts{all: make(places, maxOwnerPosts), apart: make(places, 1)}
		p.byOwner[owner] = own
	}
	own.users += change
	if own.users == 0 {
		delete(p.byOwner, owner)
	}
	return own
}
