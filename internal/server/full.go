package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/repo/maintain"
)

// A start writes: it probes the store, and enters the server in the bucket. On a store that is full it puts those off, and
// serves reads meanwhile. Nobody knows of such a server, so it logs nothing, and reads the revocations for each request.

// stalledAfter is longer than any server that can write leaves the count of ticks as it is.
const stalledAfter = 20 * time.Second

// A lateStart is a bucket that makes no swap while the writes of a start are put off.
type lateStart struct {
	bucket.Bucket
	isPutOff atomic.Bool
	// entered, unless nil, is when they were made up for.
	entered atomic.Pointer[time.Time]
	// ticks is the version that the count of ticks has had since a write failed at failedAt.
	ticks    bucket.Version
	failedAt time.Time
	// othersWrote, unless nil, is when the count was last seen to move after the start.
	othersWrote atomic.Pointer[time.Time]
}

// Unwrap is for [bucket.As].
func (b *lateStart) Unwrap() any { return b.Bucket }

// Swap implements [bucket.Bucket].
func (b *lateStart) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	if err := b.Probe(); err != nil {
		return bucket.Absent, err
	}
	return b.Bucket.Swap(ctx, key, old, body, opts...)
}

// Probe implements [maintain.Prober].
func (b *lateStart) Probe() error {
	if b.isPutOff.Load() {
		return bucket.ErrNoWrites
	}
	return nil
}

// unheardUntil returns the last time at which the bucket lacked the server's entry.
func (b *lateStart) unheardUntil() time.Time {
	if b.isPutOff.Load() {
		return time.Now()
	} else if at := b.entered.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// holdsAllWrites is called after each write that got no answer. If others can write, the fault is this server's, and it must not be ready.
func (b *lateStart) holdsAllWrites(ctx context.Context) bool {
	_, info, err := b.Get(ctx, age.Key, bucket.Absent)
	if err != nil || info.Version != b.ticks {
		b.ticks, b.failedAt = info.Version, time.Now()
	}
	return time.Since(b.failedAt) >= stalledAfter
}

// watchOthers follows the count of ticks while the writes are put off. It runs beside them, since the store may hold each for long.
func (b *lateStart) watchOthers(ctx context.Context) {
	for last := bucket.Absent; b.isPutOff.Load(); {
		if _, info, err := b.Get(ctx, age.Key, bucket.Absent); err == nil {
			if last != bucket.Absent && info.Version != last {
				b.othersWrote.Store(new(time.Now()))
			}
			last = info.Version
		}
		if !clock.Sleep(ctx, watchGap) {
			return
		}
	}
}

// failsAlone reports whether the writes are still put off though other servers can write.
func (b *lateStart) failsAlone() bool {
	at := b.othersWrote.Load()
	return b.isPutOff.Load() && at != nil && time.Since(*at) < stalledAfter
}

// probeUnlessFull puts the writes off only where servers of this format level have run, and so have probed the store.
func (s *server) probeUnlessFull(ctx context.Context) error {
	s.late.isPutOff.Store(false)
	err := bucket.Probe(ctx, s.bucket)
	mayPutOff := errors.Is(err, bucket.ErrUnavailable) && !s.level.Unused() && !s.level.Outdated()
	s.late.isPutOff.Store(mayPutOff && (errors.Is(err, bucket.ErrNoWrites) || s.late.holdsAllWrites(ctx)))
	if s.late.isPutOff.Load() {
		s.Log.Warn("the store takes no writes, and may be full; this server serves only reads until it does", "error", err)
		return nil
	}
	return err
}

// enterLate makes the writes that a start has put off, once the store takes them.
func (s *server) enterLate(ctx context.Context) {
	for s.late.isPutOff.Load() && clock.Sleep(ctx, watchGap) {
		switch err := s.makeUpForStart(ctx); {
		case err == nil:
			s.late.entered.Store(new(time.Now()))
			s.late.isPutOff.Store(false)
			s.replicas.SetFull(false)
			s.Log.Info("the store takes writes again, and so does this server")
		case errors.Is(err, bucket.ErrUnsafe):
			s.Log.Error("this server will go on refusing changes", "error", err)
			return
		}
	}
}

func (s *server) makeUpForStart(ctx context.Context) error {
	if err := s.cluster.Enter(ctx); err != nil {
		return err
	}
	if err := bucket.Probe(ctx, s.late.Bucket); err != nil {
		return err
	}
	if err := s.level.Reread(ctx); err != nil {
		return err
	}
	_, err := maintain.PublishRetention(ctx, s.late.Bucket, s.Retain, s.ShortenRetainFrom)
	return err
}
