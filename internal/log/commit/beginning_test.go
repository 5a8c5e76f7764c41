package commit

import (
	"context"
	"errors"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// The proposer still has the head of the lost log, and so makes no check of its own.
func TestCommitterBeginsNoLogOverALostOne(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		next := func(h Head) wal.Proposal {
			return proposalOf(wal.Entry{Abandon: &wal.Abandon{}, After: h.Index.Fingerprint()})
		}
		a.submit(newProposal())
		a.submit(next(w.head()))
		last := w.head()
		must(0, w.bucket.Delete(w.Context(), testRepo.IndexKey()))
		ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
		defer cancel()
		if _, _, err := a.Submit(ctx, testRepo, next(last), last); err == nil || w.head().Version != bucket.Absent {
			w.Errorf("the proposal gives %v, and the log is at %d; want an error and no index", err, w.head().Index.Position)
		}
		if err := CheckNoLostLog(w.Context(), w.bucket, testRepo); !errors.Is(err, wal.ErrLostIndex) {
			w.Errorf("the check gives %v", err)
		}
	})
}

func TestPushWithAPackBeginsNoLogOverALostOne(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.submit(newProposal())
		a.submit(proposalOf(wal.Entry{Abandon: &wal.Abandon{}, After: w.head().Index.Fingerprint()}))
		last := w.head()
		push := proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: a.write(wal.KindPack)}}, After: last.Index.Fingerprint()})
		must(0, w.bucket.Delete(w.Context(), testRepo.IndexKey()))
		ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
		defer cancel()
		if _, _, err := a.Submit(ctx, testRepo, push, last); err == nil || w.head().Version != bucket.Absent {
			w.Errorf("the push gives %v, and the index has the version %q; want an error and no index", err, w.head().Version)
		}
	})
}

func TestFailedBeginningIsNotALoss(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap {
				return errStore
			}
			return apply()
		}
		ctx, cancel := context.WithTimeout(w.Context(), time.Second)
		defer cancel()
		_, _, _ = a.Submit(ctx, testRepo, newProposal(), Head{})
		left := must(bucket.ListAll(w.Context(), w.bucket, testRepo.DataPrefix()))
		if err := CheckNoLostLog(w.Context(), w.bucket, testRepo); err != nil || len(left) == 0 {
			w.Errorf("the files %v give %v, want some, and no error", left, err)
		}
	})
}
