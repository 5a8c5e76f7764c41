// Package spelling keeps two repositories from having names that differ only in case. Start with [Keeper.Claim].
//
// The log of the name in lower case decides which spelling may be created: see [wal.Claim].
// Repositories of format 4 have no claim, and are found by listing the bucket (census.go).
package spelling

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// A Keeper decides who may have a name. It is safe for concurrent use, and a nil one refuses nobody.
type Keeper struct {
	bucket   bucket.Bucket
	replicas *propose.Set
	log      *slog.Logger

	// census is nil until a whole one is known. Counting says that it is being taken, in the background.
	census   atomic.Pointer[census]
	counting atomic.Bool
	// seen is the last version of the stored census that the background work has read or written.
	seen bucket.Version

	running context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup
}

// New returns a Keeper, which must be closed. It reads nothing before the first creation.
func New(b bucket.Bucket, replicas *propose.Set, log *slog.Logger) *Keeper {
	k := &Keeper{bucket: b, replicas: replicas, log: log}
	k.running, k.stop = context.WithCancel(context.Background())
	return k
}

// Close ends the work in the background.
func (k *Keeper) Close() {
	k.stop()
	k.tasks.Wait()
}

// Claim must come between the reading of base and an entry that creates its repository. It returns the
// spelling that stands in the way, if any: one whose state holds the name, as every living one must.
// Otherwise the entry is either stale, or makes the only one.
func (k *Keeper) Claim(ctx context.Context, base *wal.State, holds func(*wal.State) bool) (rival wal.Repo, err error) {
	if k == nil {
		return "", nil
	}
	want := base.Repo
	unclaimed, err := k.unclaimed(ctx, want)
	if err != nil {
		return "", err
	}
	for _, other := range unclaimed {
		if rival, err = k.ifHeld(ctx, other, holds); rival != "" || err != nil {
			return rival, err
		}
	}
	if want == want.Lower() && base.Log.Claim.Repo == "" {
		return "", nil
	}
	lower := k.replicas.Open(want.Lower())
	defer lower.Close()
	err = lower.WithSnapshot(ctx, lower.Confirm, nil, func(s *replica.Snapshot) error {
		rival, err = k.take(ctx, lower, s.State, want, holds)
		return err
	})
	return rival, err
}

// take gives the claim in s, a state of the log in lower case, to a spelling, or returns the one that holds it.
func (k *Keeper) take(ctx context.Context, lower *propose.Proposer, s *wal.State, want wal.Repo, holds func(*wal.State) bool) (rival wal.Repo, err error) {
	if want == s.Repo {
		want = ""
	}
	holder, revision := s.Log.Claim.Repo, s.Log.Claim.Revision
	replace := func(next wal.Claim) error {
		next.Revision = revision
		verdict, err := lower.Propose(ctx, s, wal.Entry{Claim: &next})
		if err == nil && verdict.Code != wal.Accepted {
			return replica.ErrOvertaken
		}
		revision = verdict.Position
		return err
	}
	switch {
	case holder == want && !s.Log.Claim.Closing:
		return "", nil
	case holds(s):
		return s.Repo, nil
	case holder == "" || holder == want:
		return "", replace(wal.Claim{Repo: want})
	}
	if rival, err = k.ifHeld(ctx, holder, holds); rival != "" || err != nil {
		return rival, err
	}
	// A creation of the holder may be on its way. One that saw the claim open was prepared before now, so
	// closing its generation makes it stale. A later one opens the claim again, and then the last step fails.
	if err := replace(wal.Claim{Repo: holder, Closing: true}); err != nil {
		return "", err
	}
	if err := k.closeGeneration(ctx, holder); err != nil {
		return "", err
	}
	if rival, err = k.ifHeld(ctx, holder, holds); rival != "" || err != nil {
		return rival, err
	}
	return "", replace(wal.Claim{Repo: want})
}

func (k *Keeper) closeGeneration(ctx context.Context, repo wal.Repo) error {
	r := k.replicas.Open(repo)
	defer r.Close()
	return r.WithSnapshot(ctx, r.Confirm, nil, func(s *replica.Snapshot) error {
		_, err := r.Propose(ctx, s.State, wal.Entry{Condemn: &wal.Condemn{}}) // It does so whatever its verdict.
		return err
	})
}

// ifHeld returns a spelling if its state holds the name, and otherwise "".
func (k *Keeper) ifHeld(ctx context.Context, repo wal.Repo, holds func(*wal.State) bool) (held wal.Repo, err error) {
	r := k.replicas.Open(repo)
	defer r.Close()
	err = r.WithSnapshot(ctx, r.Confirm, nil, func(s *replica.Snapshot) error {
		if holds(s.State) {
			held = repo
		}
		return nil
	})
	return held, err
}
