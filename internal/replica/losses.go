package replica

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

// ConfirmIndex implements [loss.Log].
func (r *Replica) ConfirmIndex(ctx context.Context) (*wal.Index, error) {
	head, err := r.ConfirmHead(ctx)
	return head.Index, err
}

// ConfirmPacks implements [loss.Log].
func (r *Replica) ConfirmPacks(ctx context.Context) ([]bucket.Link, error) {
	s, err := r.Confirm(ctx)
	if err != nil {
		return nil, err
	}
	defer s.Release()
	return append(s.PackLinks(), s.KeptPast()...), nil
}

// CheckWhole fails if the bucket is known to have lost a file that a push to a state would build on.
func (r *Replica) CheckWhole(ctx context.Context, state *wal.State) error {
	return r.set.losses.AdmitPush(ctx, state)
}

// KnownLoss returns a loss for which a push to the snapshot would be refused, or nil. It looks only for files that are in question already.
func (s *Snapshot) KnownLoss(ctx context.Context) *loss.Error {
	if s.replica.set.losses.Empty() {
		return nil
	}
	cost.Of(ctx).Pause()
	lost, _ := errors.AsType[*loss.Error](s.replica.CheckWhole(ctx, s.State))
	return lost
}

func (s *Set) keepLost(lost loss.Suspect, question []byte) (release func()) {
	return s.config.Cache.Keep(lost.Link.Key, lost.Link.Offset+lost.Start, lost.Link.Offset+lost.End, question)
}

// suspectLeftovers has the files of an earlier run looked for in the bucket, so that none
// is pruned while it is the only copy, even if its repository is not used.
func (s *Set) suspectLeftovers() {
	s.config.Cache.HandOverKeeps(func(question []byte) {
		_ = s.losses.Hear(question) // The last run has checked it.
	})
	for _, link := range s.config.Cache.Leftovers() {
		s.losses.Suspect(wal.OwnerOf(link.Key), loss.Suspect{Link: link})
	}
}

// suspectInherited is called before a state that was built from nothing is published. A
// fork may have leftovers that their owner no longer links, and will never read them
// from the bucket.
func (f *Files) suspectInherited(state *wal.State) {
	for _, link := range slices.Concat(state.Tables, state.PackLinks()) {
		if wal.OwnerOf(link.Key) != f.repo && f.set.config.Cache.Inherited(link) {
			f.set.losses.SuspectOnce(f.repo, link)
		}
	}
}

// CheckNamed is [commit.CheckNamedLog].
func (r *Replica) CheckNamed(ctx context.Context) error {
	return commit.CheckNamedLog(ctx, r.set.storage, r.repo)
}
