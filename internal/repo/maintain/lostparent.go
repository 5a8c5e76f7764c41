package maintain

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

// isUnreadable reports whether a log cannot be read until someone repairs it.
func isUnreadable(err error) bool {
	otherBuild := errors.Is(err, wal.ErrVersion) || errors.Is(err, wal.ErrOldVersion)
	return loss.Is(err) || (errors.Is(err, wal.ErrFormat) && !otherBuild)
}

// survivingHolds returns a fork's holds on a repository whose log is unreadable. A hold counts if its copy is
// there, less what the rest of the log shows to have been released. It looks no further once it has all the keys.
func (l lender) survivingHolds(ctx context.Context, fork wal.Repo, keys []string) (held []string, _ error) {
	logged, err := l.readableHolds(ctx)
	if err != nil {
		return nil, err
	}
	var known wal.Share
	for holder, keys := range logged {
		known.Holders = append(known.Holders, holder)
		if holder.Repo != fork {
			continue
		}
		if err := bucket.Look(ctx, l.config.Bucket, l.repo.HoldKey(holder)); err == nil {
			held = append(held, keys...)
		} else if !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	if len(within(keys, held)) == len(keys) {
		return held, nil
	}
	var s wal.State
	s.Holds = []wal.Share{known}
	copies, err := l.unloggedHolds(ctx, &s)
	for _, hold := range copies {
		if hold.Holder.Repo == fork {
			held = append(held, hold.Keys...)
		}
	}
	return held, err
}

// readableHolds replays the holds and releases in those files of the log that can be read.
func (l lender) readableHolds(ctx context.Context) (map[wal.Holder][]string, error) {
	held := map[wal.Holder][]string{}
	head, err := commit.ReadHead(ctx, l.config.Bucket, l.repo, commit.Head{})
	if isUnreadable(err) {
		return held, nil
	} else if err != nil {
		return nil, err
	}
	if m, err := head.Index.Checkpoint.Manifest(ctx, l.replica.ReadFile); err == nil {
		for _, share := range m.Facts.Holds {
			for _, holder := range share.Holders {
				held[holder] = share.Keys
			}
		}
	} else if !isUnreadable(err) {
		return nil, err
	}
	records, _, err := head.Index.RecordsAfter(ctx, head.Index.Checkpoint.Fingerprint(), l.replica.ReadFile)
	if isUnreadable(err) {
		records = head.Index.Tail
	} else if err != nil {
		return nil, err
	}
	for _, record := range records {
		entries, err := record.Read(ctx, l.repo, l.replica.ReadFile)
		if err != nil && !isUnreadable(err) {
			return nil, err
		}
		for _, e := range entries {
			replayHold(held, e)
		}
	}
	return held, nil
}

func replayHold(held map[wal.Holder][]string, e *wal.Entry) {
	switch {
	case e.Hold != nil && held[e.Hold.Holder] == nil:
		held[e.Hold.Holder] = e.Hold.Keys
	case e.Release == nil:
	case len(e.Release.Keep) == 0:
		delete(held, e.Release.Holder) // The sweep goes by its copy from then on.
	case held[e.Release.Holder] == nil:
		held[e.Release.Holder] = e.Release.Keep
	default:
		held[e.Release.Holder] = within(held[e.Release.Holder], slices.Clone(e.Release.Keep))
	}
}
