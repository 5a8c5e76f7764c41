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

// MayConfirmLFS reports whether [Addition.ConfirmLFS] can have anything to do, since a snapshot.
func (a *Addition) MayConfirmLFS(s *replica.Snapshot) bool {
	return s.MayHavePrivateLFS() || (a.Administers && s.Dropped.From != 0)
}

// ConfirmLFS logs that the actor's uploads of some objects were meant for the repository: see [replica.Snapshot.ConfirmLFS]. It comes
// before the change that points to them, which must be known to be for the repository that had the name at a position.
func (a *Addition) ConfirmLFS(ctx context.Context, t Target, since wal.Position, oids []string) error {
	if len(oids) == 0 {
		return nil
	}
	// An upload may have come through another server a moment ago.
	return t.WithSnapshot(ctx, t.Confirm, nil, func(s *replica.Snapshot) error {
		if s.Log.Deleted > since {
			return ErrDeleted
		}
		entries, err := s.ConfirmLFS(ctx, a.reader(), oids)
		if err == nil && len(entries) > 0 && a.judge != nil {
			err = a.judge(s.State)
		}
		for i := 0; i < len(entries) && err == nil; i++ {
			var verdict wal.Verdict
			entries[i].Actor, entries[i].Since = a.Actor, s.Position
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

// judgeBeforeOffer refuses an administrator's push as a confirmed state would. Once its withheld objects are offered, any pointer shows them.
func (p *pusher) judgeBeforeOffer(s *wal.State) error {
	if p.Rights != wal.MayChangeDefault || s.Dropped.From == 0 || p.Wait != nil {
		return nil
	}
	verdict, err := s.Try(&wal.Push{Updates: p.Updates, Options: p.Options, Rights: p.Rights}, p.Actor, p.replica.Format())
	if err == nil && verdict.Code != wal.Accepted {
		return refusalOf(verdict)
	}
	return err
}

// confirmReceivedLFS is [Addition.ConfirmLFS] for the pointers in a pack that has been checked against a snapshot.
func (a *Addition) confirmReceivedLFS(ctx context.Context, t Target, s *replica.Snapshot, since wal.Position, r *ingest.Result) error {
	mayHavePointers := r.HasLFSPointers || (a.Administers && s.Withheld != nil) // Those that were copied from that pack do not count.
	if r.File == nil || !mayHavePointers || !a.MayConfirmLFS(s) {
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
	return a.ConfirmLFS(ctx, t, since, oids)
}
