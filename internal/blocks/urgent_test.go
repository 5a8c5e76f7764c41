package blocks

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
)

// spendAllowance leaves a server only its patience, against a peer that does not answer.
func (s *server) spendAllowance() { s.hedges = rate.NewLimiter(0, 0) }

func (s *server) openFromPeer() reader {
	for {
		if f := s.world.put(blockBytes, blockBytes); s.asksPeer(f) {
			return s.open(f)
		}
	}
}

func TestRequestTakesFromTheBucketWhatAPeerIsSlowToSend(t *testing.T) {
	for _, isReadAhead := range []bool{false, true} {
		inWorld(t, 2, func(t *testing.T, _ *world, s *server) {
			s.answer = stuck
			f := s.openFromPeer()
			if isReadAhead {
				f.Prefetch(0, blockBytes)
				time.Sleep(ownerPatience / 2)
			}
			if s.reads.Load() > 0 {
				t.Error("the bucket was asked though nobody was waiting")
			}
			begun := time.Now()
			must(0, f.read(t.Context(), 0, 1))
			if took := time.Since(begun); took > 100*time.Millisecond || s.calls.Load() != 1 {
				t.Errorf("read ahead: %t; the request waited %v, and peers had %d calls", isReadAhead, took, s.calls.Load())
			}
			if !s.asksOwners() {
				t.Error("one slow answer has sent all other reads to the bucket")
			}
		})
	}
}

func TestStuckOwnerSendsNoOtherReadToTheBucketWhileOthersAnswer(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, _ *world, s *server) {
		s.answer = stuck
		s.openFromPeer().Prefetch(0, blockBytes)
		time.Sleep(ownerPatience / 2)
		synctest.Wait()
		s.answer = nil
		must(0, s.openFromPeer().read(t.Context(), 0, 1))
		time.Sleep(ownerPatience)
		if s.reads.Load() != 1 || !s.asksOwners() {
			t.Errorf("after %d reads of the bucket, want one, owners are asked: %t", s.reads.Load(), s.asksOwners())
		}
	})
}

func TestOverdueReadsOfTheBucketHaveAnAllowance(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, _ *world, s *server) {
		s.answer = stuck
		for range 40 {
			s.openFromPeer().begin(t, 0, 1)
		}
		time.Sleep(ownerPatience / 2)
		if read := s.readBytes.Load(); read < maxSavedHedgedBytes || read > maxSavedHedgedBytes+hedgedBytesPerSecond/2 {
			t.Errorf("%d bytes were read", read)
		}
	})
}

func TestPeersAnswerIsTakenThoughTheBucketFailsOrIsSlower(t *testing.T) {
	for _, before := range []func(context.Context) error{never, func(context.Context) error { return errBroken }} {
		inWorld(t, 2, func(t *testing.T, _ *world, s *server) {
			f := s.openFromPeer()
			s.before = before
			s.answer = func(ctx context.Context, to io.Writer) error {
				clock.Sleep(ctx, ownerPatience/2)
				_, _ = to.Write(f.data)
				return ctx.Err()
			}
			if err := f.read(t.Context(), 0, 1); err != nil || s.reads.Load() != 1 {
				t.Errorf("got %v after %d reads of the bucket, want one", err, s.reads.Load())
			}
		})
	}
}

func TestRequestDoesNotWaitBehindTheBulkOfOthers(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s.hold()
		for _, key := range []string{"a", "b", "c"} {
			f := s.open(huge(key))
			begin(t, func(ctx context.Context) error { return f.Keep(ctx, 0, 64*stripeBytes) })
		}
		s.before = nil
		if k := s.open(w.put(blockBytes, blockBytes)).begin(t, 0, 1); !k.done || k.err != nil {
			t.Errorf("it has not ended well: %+v", k)
		}
	})
}

// A link passes reads in turn, each in a round trip and the time for a stripe.
type link struct {
	stripeTime time.Duration
	mu         sync.Mutex
	free       time.Time
	longest    time.Duration
}

func (l *link) pass(ctx context.Context) error {
	l.mu.Lock()
	wait := max(time.Until(l.free), 0) + l.stripeTime
	l.free, l.longest = time.Now().Add(wait), max(l.longest, wait)
	l.mu.Unlock()
	clock.Sleep(ctx, wait+roundTrip)
	return nil
}

func TestBulkInALargeZoneFillsALinkButNotItsQueue(t *testing.T) {
	const stripes = 48
	for _, stripeTime := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		inWorld(t, 1, func(t *testing.T, w *world, s *server) {
			shared := link{stripeTime: stripeTime}
			s.view, s.before = named(2*smallZone), shared.pass
			s.answer = func(context.Context, io.Writer) error { return cluster.ErrUnreachable }
			f, begun := s.open(w.put(stripes*stripeBytes, bucket.StripeBytes)), time.Now()
			must(f.Map(t.Context()))
			synctest.Wait()
			if took := time.Since(begun); took > stripes*stripeTime+8*roundTrip || shared.longest > 200*time.Millisecond {
				t.Errorf("at %v for a stripe, all took %v, and the queue was up to %v long", stripeTime, took, shared.longest)
			}
		})
	}
}
