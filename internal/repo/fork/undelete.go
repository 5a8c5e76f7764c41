package fork

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A log keeps each deleted repository for seven times the retention window, as a [wal.DeletedRepo].
// Undeleting is a fork of that, under any free name, its own included. So it copies
// nothing, and pins keep its files, even when the fork and its parent share a log.

// ErrNotRecoverable means that a log has no such deleted repository, or no longer has.
var ErrNotRecoverable = errors.New("no such deleted repository is still kept")

// A HookMarker returns the id for a new webhook of a repository.
type HookMarker func(context.Context, bucket.Bucket, *wal.State) (id string, err error)

// Undelete is [Service.Fork] for the parent that was deleted at a position. Its webhooks
// come back too, under ids from markHook.
func (s *Service) Undelete(ctx context.Context, parent, child *access.Caller, deleted wal.Position, markHook HookMarker) (Result, error) {
	return s.fork(ctx, parent.Repo(), parent.ReadDeletions, &forker{child: child, deleted: deleted, Options: Options{MarkHook: markHook}})
}

// prepareUndelete returns the fork of a deleted repository, once a checkpoint has stored its refs.
func (f *forker) prepareUndelete(ctx context.Context, snap *replica.Snapshot, child *wal.State) (*wal.Fork, error) {
	deleted, found := snap.Log.FindDeleted(f.deleted)
	if !found {
		return nil, ErrNotRecoverable
	}
	checkpoint := snap.Head.Index.Checkpoint
	if checkpoint.Position < f.deleted {
		return nil, cmp.Or(f.upkeep.AwaitCheckpoint(ctx, snap.Repo, checkpoint.Position), errOvertaken)
	}
	m, err := checkpoint.Manifest(ctx, snap.ReadFile)
	if err != nil {
		return nil, err
	}
	fork := &deleted.Fork
	fork.Tables = m.TablesOf(f.deleted)
	if f.child.Format() >= wal.Format10 {
		err := snap.WithTables(ctx, fork.Tables, nil, func(last *refs.Map) (err error) {
			fork.Leftovers, err = deleted.Leftovers(last)
			return err
		})
		if errors.Is(err, bucket.ErrUnavailable) { // A damaged table can be put back only once the repository is.
			return nil, err
		}
	}
	fork.Past = m.PastOf(deleted)
	if shift := fork.Past.ShiftFor(child); child.Repo != snap.Repo && shift > 0 {
		fork.ShiftPast(shift)
	}
	fork.Ancestors, err = f.shorten(ctx, fork.Ancestors)
	return fork, err
}

// A shortLog is one that has to reach a position before an undelete.
type shortLog struct{ needs wal.Position }

func (s shortLog) Error() string { return fmt.Sprintf("the log has yet to reach position %d", s.needs) }

// checkRoomForPast returns a shortLog unless the positions of the deleted repository's events lie behind the child's.
func (f *forker) checkRoomForPast(past wal.Past, child *wal.State) error {
	var needs wal.Position
	if len(past) > 0 {
		needs = past[len(past)-1].Last
	} else if child.Log.Deleted == 0 {
		needs = f.deleted
	}
	if child.Position < needs {
		return shortLog{needs}
	}
	return nil
}

// makeRoomForPast moves a log on. It returns errOvertaken if that has outdated the snapshot.
func (f *forker) makeRoomForPast(ctx context.Context, child *replica.Snapshot, short shortLog) error {
	skip := &wal.Skip{By: min(short.needs-child.Position-1, wal.MaxSkip), ForPast: true}
	_, err := f.child.Propose(ctx, child.State, wal.Entry{Skip: skip})
	if err == nil || errors.Is(err, propose.ErrForgotten) { // A long skip forgets its own verdict.
		return errOvertaken
	}
	return jobs.Definite(err)
}

// shorten is [wal.Shorten] for a deleted repository's lineage.
func (s *Service) shorten(ctx context.Context, lineage []wal.Ancestor) ([]wal.Ancestor, error) {
	idle := make([]bool, len(lineage))
	for i, a := range lineage {
		// If it had uploads and has no objects, those are lost, and can be put back.
		idle[i] = i > 0 && a.Undeleted && a.Uploads == 0 && a.LFS.Folder == 0
		if idle[i] && !a.Copied {
			objects, err := s.Bucket.List(ctx, a.LFSPrefix(), "", 1)
			if err != nil {
				return nil, err
			}
			idle[i] = len(objects) == 0
		}
	}
	return wal.Shorten(lineage, idle), nil
}

// canCopyPast reports whether an undelete keeps a file of events that it could not pin. Of the name's own files, those have expired.
func (f *forker) canCopyPast(ctx context.Context, key string) bool {
	return wal.OwnerOf(key) != f.parent.Repo && !errors.Is(bucket.Look(ctx, f.Bucket, key), bucket.ErrNotFound)
}
