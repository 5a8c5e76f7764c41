package bucketcopy

import (
	"context"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// divergedPrefix, a name and a fingerprint make an empty key. It says that the source's log has been seen not
	// to continue that one, since the proof is collected in time.
	divergedPrefix = ownPrefix + "diverged/"
)

var errDiverged = errors.New("its log does not continue the copy's, so it is an older one or was begun anew")

// copiedLog returns the fingerprint of the log from which an index was copied. One that is absent or damaged gives that of the empty log.
func copiedLog(stored []byte) wal.Fingerprint {
	ix, err := wal.DecodeIndex(stored)
	if err != nil {
		return wal.Fingerprint{}
	}
	return ix.BeforeBareSkips().Fingerprint()
}

// CopiedPosition returns the position that a log had in the source, if the bucket is a copy that nothing has used, and else zero.
// No client has had a later one of that copy, so an export names this. Its import would otherwise take the source beyond the copy.
func CopiedPosition(ctx context.Context, b bucket.Bucket, repo wal.Repo) (wal.Position, error) {
	m, err := readMarker(ctx, b)
	if err != nil || !m.isUnusedCopy() {
		return 0, err
	}
	head, err := commit.ReadHead(ctx, b, repo, commit.Head{})
	switch {
	case err != nil || len(head.Index.Tail) == 0:
		return 0, err
	case m.Rehearsal: // Its source's skip is no client's either.
		return head.Index.BeforeBareSkips().Position, nil
	}
	return head.Index.Position - wal.Position(head.Index.Tail[len(head.Index.Tail)-1].Entries), nil
}

// continues fails with errDiverged or history.ErrNoProof unless the log that a bucket has continues one with a fingerprint.
func (n *needs) continues(ctx context.Context, b bucket.Bucket, earlier wal.Fingerprint) error {
	if n.Includes(earlier) {
		return nil
	}
	err := history.CheckContinues(ctx, b, n.Repo, n.head.Index, earlier)
	if errors.Is(err, wal.ErrDiverged) || (errors.Is(err, history.ErrNoProof) && n.Remembers(earlier.Position)) {
		return errDiverged
	}
	return err
}

// checkContinues holds the copy's index unless the source's log continues the one that it was copied from.
func (r *repoCopy) checkContinues(ctx context.Context, n *needs, copied wal.Fingerprint) error {
	note := fmt.Sprintf("%s%s/%d-%x", divergedPrefix, r.repo, copied.Position, copied.Sum)
	err := n.continues(ctx, r.From, copied)
	if errors.Is(err, history.ErrNoProof) {
		if err = bucket.Look(ctx, r.To, note); err == nil {
			err = errDiverged
		} else if errors.Is(err, bucket.ErrNotFound) {
			err = r.compareStates(ctx, n.State, copied.Position)
		}
	}
	if errors.Is(err, history.ErrNoProof) {
		return &heldError{r.key, err}
	} else if !errors.Is(err, errDiverged) {
		return err
	}
	if err := r.ensure(ctx, note, func() error { return put(ctx, r.To, note, nil) }); err != nil {
		return err
	}
	return &heldError{r.key, err}
}

// hasGoneBack is for a log whose state cannot be read.
func (r *repoCopy) hasGoneBack(ctx context.Context, copied wal.Fingerprint) bool {
	head, err := commit.ReadHead(ctx, r.From, r.repo, commit.Head{})
	return err == nil && head.Index.Position <= copied.Position && head.Index.Fingerprint() != copied
}

// isLoss reports whether a log could not be read for want of a sound file.
func isLoss(err error) bool {
	return loss.Is(err) || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch)
}

// compareStates is for a log whose fingerprints do not reach back to the last pass. It fails with errDiverged if what the source
// still knows of the position that was copied is not what the copy has, and with history.ErrNoProof if that is too little.
func (r *repoCopy) compareStates(ctx context.Context, now *wal.State, copied wal.Position) error {
	old, err := r.copy.needs(ctx, r.repo)
	if err != nil {
		return err
	}
	then := old.State
	isSame := now.Life == wal.Alive && now.Born == then.Born
	isOther := then.Life != wal.Alive || !isSame
	hasExpired := then.Changed <= max(history.Oldest(now), history.Oldest(then))
	switch {
	case now.Log.Skipped.Has(copied), now.Generation < then.Generation, now.Log.Deleted < then.Log.Deleted:
		return errDiverged
	case then.Life == wal.Alive && !isSame && now.Log.Deleted <= copied:
		return errDiverged
	// Below format 8, a server that keeps no fingerprints may have swept it. A copy keeps none, but its own copier has had the proof.
	case (isOther || hasExpired) && !old.head.Index.Format.Legacy().NoFingerprints && !r.isOfCopy:
		return history.ErrNoProof
	case isOther:
		return nil
	case hasExpired:
		return r.compareRefs(ctx, copied)
	}
	ours, err := eventAt(ctx, r.To, then, then.Changed)
	if err != nil {
		return err
	}
	theirs, err := eventAt(ctx, r.From, now, then.Changed)
	if errors.Is(err, bucket.ErrNotFound) {
		return errOvertaken
	} else if err == nil && (ours.UnixMillis != theirs.UnixMillis || ours.Actor != theirs.Actor) {
		return errDiverged
	}
	return err
}

// eventAt returns the zero event if the position has none.
func eventAt(ctx context.Context, b bucket.Bucket, s *wal.State, at wal.Position) (wal.Event, error) {
	read := func(ctx context.Context, link bucket.Link) ([]byte, error) { return bucket.Read(ctx, b, link) }
	for event, err := range history.Select(ctx, s, read, history.Query{After: at - 1, Through: at}) {
		return event, err
	}
	return wal.Event{}, nil
}
