package maintain

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// The forks whose lifetimes have passed are looked for once in expiryTicks, and expiriesAtOnce are deleted side by side.
	expiryTicks    = 3
	expiriesAtOnce = 128
	// One that is old enough, and cannot be deleted yet, is looked at again after one part in expiryLooks of its lifetime.
	expiryLooks = 16
	// The note of a fork that has not been made is kept for unmadeNoteAge. A slower one is left to the sweep of idle repositories.
	unmadeNoteAge = 10 * time.Minute
)

// endLifetime deletes a fork that has had its time, as its administrator might. That is no mistake, so its name is free.
func (c collector) endLifetime(ctx context.Context, snap *replica.Snapshot) error {
	s := snap.State
	isOver := s.Life == wal.Alive && s.Descent.LifetimeSeconds > 0 && max(s.Born, s.Descent.LifetimeFrom) <= c.olderThan(s, s.Lifetime())
	if !isOver || !s.Log.RoomForDeletion() || !s.RoomForPartingHooks() {
		return nil
	}
	if err := c.beforeDeletion(ctx); err != nil {
		return err
	}
	return c.Propose(ctx, s, wal.Entry{Delete: &wal.Delete{FreesName: c.Replica.Format() >= wal.Format9}})
}

// ExpireForks deletes, in the background, the forks whose lifetimes have passed, whenever ours says that it is this server's turn.
func (s *Service) ExpireForks(ours func() bool) {
	s.work.Go(func() {
		for clock.Sleep(s.ctx, expiryTicks*s.clock.Interval()) {
			if !ours() {
				continue
			}
			if err := s.expireDue(s.ctx); err != nil && s.ctx.Err() == nil {
				s.config.Log.Warn("cannot delete every fork whose lifetime has passed; will try again", "error", err)
			}
		}
	})
}

func (s *Service) expireDue(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(expiriesAtOnce)
	now := s.clock.Now()
	for o, err := range bucket.Objects(ctx, s.config.Bucket, wal.ExpiryPrefix, "") {
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		note, ok := wal.ParseExpiryKey(o.Key)
		if ok && now.Since(note.Due) < 0 {
			break
		} else if ok {
			group.Go(guard.Func(func() error { return s.heedExpiry(ctx, note, o.Modified) }))
		}
	}
	return group.Wait()
}

func (s *Service) heedExpiry(ctx context.Context, note wal.ExpiryNote, written time.Time) error {
	j := s.newJob(note.Repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	if err := j.expireNow(ctx); err != nil {
		return err
	}
	return j.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life == wal.Alive && snap.Descent.LifetimeSeconds > 0 {
			next, err := s.Forks.NoteExpiry(ctx, snap.State, s.untilNextLook(snap.State))
			if err == nil {
				err = s.config.Replicas.LookForEmpty(ctx, next)
			}
			if err != nil {
				return err
			}
		}
		if snap.Life != wal.Alive && snap.Generation <= note.Generation && time.Since(written).Abs() < unmadeNoteAge {
			return nil
		}
		return s.config.Bucket.Delete(ctx, note.Key())
	})
}

// untilNextLook returns the time that a fork has left.
func (s *Service) untilNextLook(fork *wal.State) time.Duration {
	dated := slices.IndexFunc(fork.Dates, func(d wal.Date) bool { return d.Position >= max(fork.Born, fork.Descent.LifetimeFrom) })
	if dated < 0 {
		return s.clock.Interval()
	}
	left := fork.Lifetime() + s.clock.Lag() - s.clock.Now().Since(fork.Dates[dated].Tick)
	if left < -fork.Lifetime()/expiryLooks {
		return fork.Lifetime() / expiryLooks
	}
	return max(left, s.clock.Interval())
}
