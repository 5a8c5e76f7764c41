package fork

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A fork of format 4 has a [wal.Hold] in place of pins. Sweeps honour that, but no push rests on it: the guard first pins what it holds.

// heldFor returns what some shares keep for a fork.
func heldFor(shares []wal.Share, fork wal.Repo) wal.FileSet {
	held := wal.FileSet{LFSBefore: math.MaxUint64}
	for _, share := range shares {
		if slices.ContainsFunc(share.Holders, func(h wal.Holder) bool { return h.Repo == fork }) {
			held.Keys = append(held.Keys, share.Keys...)
		}
	}
	slices.Sort(held.Keys)
	return held
}

// holds returns a state's shares, and then the holds of which there is only a copy, as after its index has been put back.
func (s *Service) holds(ctx context.Context, state *wal.State) (shares []wal.Share, damage error) {
	logged := map[string]bool{}
	for _, share := range state.Log.Holds {
		for _, holder := range share.Holders {
			logged[state.Repo.HoldKey(holder)] = true
		}
	}
	shares = slices.Clone(state.Log.Holds)
	for o, err := range bucket.Objects(ctx, s.Bucket, state.Repo.HoldPrefix(), "") {
		if err != nil {
			return nil, err
		}
		if logged[o.Key] || !wal.IsDataKey(o.Key) {
			continue
		}
		data, _, err := s.Bucket.Get(ctx, o.Key, bucket.Absent)
		if errors.Is(err, bucket.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		hold, err := wal.DecodeHold(data)
		if err != nil {
			damage = fmt.Errorf("read %s: %w", o.Key, err)
			continue
		}
		slices.Sort(hold.Keys)
		shares = append(shares, wal.Share{Keys: hold.Keys, Holders: []wal.Holder{hold.Holder}, Latest: math.MaxUint64})
	}
	return shares, damage
}

// A LogReader lends a confirmed snapshot of any repository.
type LogReader func(context.Context, wal.Repo, func(*replica.Snapshot) error) error

func (s *Service) readLog(ctx context.Context, repo wal.Repo, use func(*replica.Snapshot) error) error {
	j := s.NewJob(repo, 1, nil)
	defer j.Close()
	return j.Confirmed(ctx, func(_ context.Context, snap *replica.Snapshot) error { return use(snap) })
}

// strikeHeld removes from wanted what its owners hold for a fork.
func (s *Service) strikeHeld(ctx context.Context, wanted usage, fork wal.Repo, read LogReader) error {
	for _, owner := range slices.Sorted(maps.Keys(wanted)) {
		err := read(ctx, owner, func(snap *replica.Snapshot) error {
			shares, err := s.holds(ctx, snap.State)
			wanted.strike(owner, heldFor(shares, fork))
			return err
		})
		if err != nil {
			return fmt.Errorf("read the holds of %s: %w", owner, err)
		}
	}
	return nil
}

// releaseHolds ends each hold whose fork has pins for all that it uses of it, and narrows the others to what their forks use.
func (r releaser) releaseHolds(ctx context.Context, snap *replica.Snapshot) error {
	shares, err := r.holds(ctx, snap.State)
	if err != nil && !errors.Is(err, wal.ErrFormat) { // The sweep will report that.
		return err
	}
	var holds []wal.Hold
	for _, share := range shares {
		for _, holder := range share.Holders {
			holds = append(holds, wal.Hold{Holder: holder, Keys: share.Keys})
		}
	}
	return inParallel(ctx, sample(holds, r.thorough), func(hold wal.Hold) error {
		keep := r.needs(ctx, hold)
		if len(keep) == len(hold.Keys) {
			return nil
		}
		var err error
		if key := snap.Repo.HoldKey(hold.Holder); len(keep) == 0 {
			err = r.Bucket.Delete(ctx, key)
		} else {
			_, err = bucket.Write(ctx, r.Bucket, key, (&wal.Hold{Holder: hold.Holder, Keys: keep}).Encode())
		}
		if err != nil {
			return err
		}
		return r.owner.Propose(ctx, snap.State, wal.Entry{Release: &wal.Release{Holder: hold.Holder, Keep: keep}})
	})
}

// needs returns the keys of a hold on which its fork may rest.
func (r releaser) needs(ctx context.Context, hold wal.Hold) []string {
	u := r.ask(ctx, hold.Holder, true)
	if u.unknown {
		return hold.Keys
	}
	owner := r.owner.Repo
	uses := u.files(owner).Within(wal.FileSet{Keys: hold.Keys})
	wanted := usage{owner: uses.Without(wal.FileSet{Keys: u.optional})}
	if _, err := r.strikePinned(ctx, wanted, u.pins, r.relyOn); err == nil && len(wanted[owner].Keys) == 0 {
		return nil
	}
	return uses.Keys
}
