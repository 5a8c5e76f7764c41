package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

const (
	// collectionGap is the mean rest between requested collections.
	collectionGap = 2 * time.Second
	// commandTicks is how long a command may take, apart from pauses of its server or of the machine.
	commandTicks = 90
)

// commandTick is shorter in tests.
var commandTick = time.Second

// endedByDrain is what a server says of a job that outlasts its drain.
const endedByDrain = "the server is stopping, so the work may be unfinished"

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

// administer runs a command. Faults may make it fail, but the run fails if it hangs. A drain
// ends a job that hangs, so one is run again as it is told to, with the time that it has left.
func (r *Rig) administer(ctx context.Context, args ...string) error {
	for ticksLeft := commandTicks; ; {
		s := r.servers[rand.IntN(len(r.servers))]
		healed := r.faultsHealed.Load()
		hung, err := r.runWithin(ctx, &ticksLeft, s, args)
		cutOff := err != nil && strings.Contains(err.Error(), endedByDrain)
		switch {
		case hung:
			r.fail(fmt.Errorf("kedge %s through %s had not ended at %v, after %v: %w", args, s.name, history.Now(), commandTicks*commandTick, err))
		case cutOff && r.faultsBegun.Load() == healed:
			r.fail(fmt.Errorf("kedge %s through %s outlasted a drain at %v, with no other fault to hold it up: %w", args, s.name, history.Now(), err))
		case cutOff:
			continue
		}
		return err
	}
}

func (r *Rig) runWithin(ctx context.Context, ticksLeft *int, s *server, args []string) (hung bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		_, err := r.kedge(ctx, append(args, "--server", s.url, "--token", r.Token)...)
		ended <- err
	}()
	for *ticksLeft > 0 {
		select {
		case err := <-ended:
			return false, err
		case <-time.After(commandTick):
			if !s.paused.Load() {
				*ticksLeft--
			}
		}
	}
	cancel()
	err := <-ended
	return err != nil, err
}

// KeepCollecting collects each repository again and again until the context ends,
// and returns how often that succeeded. Faults may rightly make it fail. The last
// ones are waited for, since one that hangs would otherwise pass unseen.
func (r *Rig) KeepCollecting(ctx context.Context, repos []string) int64 {
	var succeeded atomic.Int64
	var collectors sync.WaitGroup
	for _, repo := range repos {
		collectors.Go(func() {
			for ctx.Err() == nil {
				sleep(ctx, rand.N(2*collectionGap))
				if ctx.Err() == nil && r.Collect(context.WithoutCancel(ctx), repo) == nil {
					succeeded.Add(1)
				}
			}
		})
	}
	collectors.Wait()
	return succeeded.Load()
}
