package rig

import (
	"context"
	"errors"
	"math/rand/v2"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// collectionGap is the mean rest between requested collections.
	collectionGap = 2 * time.Second
	// commandTimeout gives up on a server that a fault has silenced.
	commandTimeout = 90 * time.Second
)

// Collect repacks and collects a repository now, through any server.
func (r *Rig) Collect(ctx context.Context, repo string) error {
	err := r.administer(ctx, "repo", "gc", repo)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 3 {
		return nil // It ran to its end, and spared what a slow clone or a webhook needs, as it must.
	}
	return err
}

// CollectUnderClones is Collect that spares nothing for the answers that are being sent.
func (r *Rig) CollectUnderClones(ctx context.Context, repo string) error {
	return r.administer(ctx, "repo", "gc", repo, "--break-clones")
}

// Verify has Kedge check its own bucket, which covers what no ref reaches any more.
func (r *Rig) Verify(ctx context.Context, repo string) error {
	return r.administer(ctx, "verify", repo)
}

func (r *Rig) administer(ctx context.Context, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	s := r.servers[rand.IntN(len(r.servers))]
	_, err := r.kedge(ctx, append(args, "--server", s.url, "--token", r.Token)...)
	return err
}

// KeepCollecting collects each repository again and again until the context ends,
// and returns how often that succeeded. Faults may rightly make it fail.
func (r *Rig) KeepCollecting(ctx context.Context, repos []string) int64 {
	var succeeded atomic.Int64
	var collectors sync.WaitGroup
	for _, repo := range repos {
		collectors.Go(func() {
			for ctx.Err() == nil {
				sleep(ctx, rand.N(2*collectionGap))
				if r.Collect(ctx, repo) == nil {
					succeeded.Add(1)
				}
			}
		})
	}
	collectors.Wait()
	return succeeded.Load()
}
