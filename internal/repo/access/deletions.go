package access

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/repo/push"
)

// No limit refuses the deletion of a ref, so that a full owner can make room. But an entry that deletes
// nothing only takes room. So the entry of a deletion is charged for until it has deleted its refs. A caller
// who is past a limit has it judged beforehand, and logs it only if it would.

// spareBytes is how much an entry may spend, past a limit, on its options and on refs that are already gone.
const spareBytes = 8 << 10

func onlyDeletes(updates []wal.Update) bool {
	return !slices.ContainsFunc(updates, func(u wal.Update) bool { return !u.New.IsZero() })
}

// weigh divides the bytes of a deletion's entry into those of the refs that it expects to delete, and the rest.
func weigh(r push.Request) (useful, wasted int64) {
	wasted = push.OptionBytes(r.Options)
	for _, u := range r.Updates {
		if size := refBytes + int64(len(u.Name)); u.Old.IsZero() {
			wasted += size
		} else {
			useful += size
		}
	}
	return useful, wasted
}

// deleteRefs is [push.Do] for a push that only deletes. Past is nil unless the caller is already past a limit.
func (d *door) deleteRefs(ctx context.Context, r push.Request, past error) (position wal.Position, err error) {
	limits := d.gate.Limits
	useful, wasted := weigh(r)
	if past == nil {
		past = overLimit(limits.Take(ctx, d.token, d.Repo(), 0, limit.Amounts{limit.Bytes: useful + wasted}))
	}
	if past != nil {
		return d.deletePastLimit(ctx, r, past)
	}
	position, err = push.Do(ctx, d, r)
	refusal, _ := errors.AsType[*push.Refusal](err)
	switch logged := refusal != nil && refusal.Verdict.Position > 0; {
	case err == nil:
		limits.Give(d.token, d.Repo(), limit.Amounts{limit.Bytes: useful})
	case !logged && !errors.Is(err, replica.ErrUnknown):
		limits.Give(d.token, d.Repo(), limit.Amounts{limit.Bytes: useful + wasted})
	}
	return position, err
}

func (d *door) deletePastLimit(ctx context.Context, r push.Request, past error) (wal.Position, error) {
	position, err := push.Try(ctx, d, r)
	switch useful, wasted := weigh(r); {
	case err != nil || useful == 0:
		return position, err
	case wasted > useful+spareBytes:
		return 0, past
	}
	return push.Do(ctx, d, r)
}
