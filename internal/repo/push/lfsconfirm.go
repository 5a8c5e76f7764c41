package push

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// ConfirmLFS logs that an actor's uploads of some objects were meant for the repository: see [wal.PrivateLFS]. It comes
// before the change that points to them, which must be known to be for the repository that had the name at a position.
func ConfirmLFS(ctx context.Context, t Target, since wal.Position, actor string, oids []string) error {
	if len(oids) == 0 {
		return nil
	}
	// An upload may have come through another server a moment ago.
	return t.WithSnapshot(ctx, t.Confirm, nil, func(s *replica.Snapshot) error {
		if s.Log.Deleted > since {
			return ErrDeleted
		}
		entries, err := s.ConfirmLFS(ctx, wal.UploaderOf(actor), oids)
		for i := 0; i < len(entries) && err == nil; i++ {
			var verdict wal.Verdict
			entries[i].Actor, entries[i].Since = actor, s.Position
			if verdict, err = t.Submit(ctx, propose.Submission{Base: s.State, Entry: entries[i]}); err == nil && verdict.Code != wal.Accepted {
				err = replica.ErrOvertaken
			}
		}
		if errors.Is(err, replica.ErrUnknown) {
			return replica.ErrUnconfirmed // The change itself has not left, so this must not wrap.
		}
		return err
	})
}

// confirmReceivedLFS is [ConfirmLFS] for the pointers in a pack that has been checked against a snapshot.
func confirmReceivedLFS(ctx context.Context, t Target, s *replica.Snapshot, since wal.Position, actor string, r *ingest.Result) error {
	if r.File == nil || !r.HasLFSPointers || !s.MayHavePrivateLFS() {
		return nil
	}
	defer cost.Of(ctx).Release(lfsPurpose)
	var oids []string
	err := withPack(s.Objects(ctx), r).EachLFSPointer(ctx, r.File, func(_ git.ID, oid string) error {
		oids = append(oids, oid)
		return cost.Of(ctx).Reserve(lfsPurpose, int64(lfsItemBytes*len(oids)))
	})
	if err != nil {
		return err
	}
	return ConfirmLFS(ctx, t, since, actor, oids)
}
