package rig

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// collectionGap is the mean rest between requested collections.
	collectionGap = 2 * time.Second
	// collectionTimeout gives up on a server that a fault has silenced.
	collectionTimeout = 90 * time.Second
)

// Collect repacks and collects a repository now, through any server.
func (r *Rig) Collect(ctx context.Context, repo string) error {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	s := r.servers[rand.IntN(len(r.servers))]
	_, err := r.kedge(ctx, "repo", "gc", repo, "--server", s.url, "--token", r.Token)
	return err
}

// keepCollecting collects a repository again and again until the context ends,
// and returns how often that succeeded. Faults may rightly make it fail.
func (r *Rig) keepCollecting(ctx context.Context, repo string) (succeeded int64) {
	for ctx.Err() == nil {
		sleep(ctx, rand.N(2*collectionGap))
		if r.Collect(ctx, repo) == nil {
			succeeded++
		}
	}
	return succeeded
}
