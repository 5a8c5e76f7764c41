package replica

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// maxRestarts bounds the corrupt or replaced files that one request outlasts.
	maxRestarts = 16
	// maxRaces bounds the races with other entries that it may lose.
	maxRaces = 64
)

// ErrOvertaken means that a change lost a race with another, and was not applied.
// Prepared again from a newer snapshot, it may be.
var ErrOvertaken = errors.New("other changes kept coming first; try again")

// ErrUnknown means that an entry may or may not have been applied, and that it
// may yet be. Whoever gets it must claim neither success nor failure.
var ErrUnknown = errors.New("the outcome is unknown")

// An unknownError is an [ErrUnknown], and of no other class, since each of those says that nothing was changed.
type unknownError struct {
	// cause is what the change met after it was sent.
	cause error
}

func (e *unknownError) Error() string { return fmt.Sprintf("%v: %v", ErrUnknown, e.cause) }
func (*unknownError) Unwrap() error   { return ErrUnknown }

// Unknown is the only way to make an [ErrUnknown]. A cause that has one is reduced to that.
func Unknown(cause error) error {
	if unknown, ok := errors.AsType[*unknownError](cause); ok {
		return unknown
	}
	return &unknownError{cause}
}

// CauseOf returns what an [ErrUnknown] has met, or any other error as it is. It is for choosing what to do next, and not what to report.
func CauseOf(err error) error {
	if unknown, ok := errors.AsType[*unknownError](err); ok {
		return unknown.cause
	}
	return err
}

// A Source takes a snapshot, as [Replica.Confirm] and [Replica.Recent] do.
type Source func(context.Context) (*Snapshot, error)

// WithSnapshot is the one loop of every request, whether it reads or writes. It calls use
// with a snapshot, and releases it. If use fails with [ErrOvertaken], or for another reason
// that a newer snapshot will not have, it is called again with one. That never happens
// after [ErrUnknown], or once answering reports that part of the answer has been sent.
// Answering may be nil.
func (r *Replica) WithSnapshot(ctx context.Context, take Source, answering func() bool, use func(*Snapshot) error) error {
	for restarts, races := 0, 0; ; {
		snapshot, err := take(ctx)
		if err != nil {
			return err
		}
		err = func() error {
			defer snapshot.Release()
			return use(snapshot)
		}()
		switch {
		case errors.Is(err, ErrUnknown):
			return err
		case errors.Is(err, ErrOvertaken):
			races++
		case r.Recover(err):
			restarts++
		default:
			return err
		}
		if restarts > maxRestarts || races == maxRaces || (answering != nil && answering()) {
			return err
		}
		if wasReplaced(err) {
			if err := r.awaitCheckpoint(ctx); err != nil {
				return err
			}
		}
	}
}

// Recover reports whether work that failed with err may succeed on a newer snapshot:
// a local file was corrupt, and is now being fetched again, or a file was replaced.
func (r *Replica) Recover(err error) bool { return r.Repair(err) || wasReplaced(err) }

// wasReplaced reports whether a file has been replaced, and perhaps swept, since
// the snapshot that names it was taken.
func wasReplaced(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, pack.ErrGone) || errors.Is(err, pack.ErrCollected)
}

// awaitCheckpoint waits for the replica to move to the latest checkpoint. Until then
// even a fresh snapshot names the segments of history that the one before had.
func (r *Replica) awaitCheckpoint(ctx context.Context) error {
	head, err := r.ConfirmHead(ctx)
	if err != nil {
		return err
	}
	snapshot, err := r.AwaitBase(ctx, head.Index.Checkpoint.Position)
	if err == nil {
		snapshot.Release()
	}
	return err
}

// AwaitBase returns a snapshot once the replica has moved to a checkpoint that the index has had, or to a later
// one. If an older index is put back meanwhile, that may never happen, and the snapshot has an earlier Base.
// It fails if the checkpoint cannot be loaded, though the replica goes on following the log, and trying.
func (r *Replica) AwaitBase(ctx context.Context, checkpoint wal.Position) (*Snapshot, error) {
	earlier := r.log.observe().rebaseFailure
	r.log.wantBase(checkpoint)
	var (
		moved   bool
		failure error
	)
	snapshot, err := r.await(ctx, func(p progress) bool {
		moved = p.current.state.Base >= min(checkpoint, p.head.Index.Checkpoint.Position)
		failure = p.rebaseFailure
		return moved || failure != earlier //nolint:errorlint // It asks for a later failure, of any kind.
	})
	if err == nil && !moved {
		snapshot.Release()
		return nil, failure
	}
	return snapshot, err
}
