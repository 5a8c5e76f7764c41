package propose

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// An address leads to one store or another. It dates the next backdated reads of an object a day too early.
type address struct {
	bucket.Bucket
	backdated atomic.Int64
}

func (a *address) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	data, info, err := a.Bucket.Get(ctx, key, known, opts...)
	if err == nil && a.backdated.Add(-1) >= 0 {
		info.Modified = info.Modified.Add(-25 * time.Hour)
	}
	return data, info, err
}

// logOne adds an entry through a new server, and returns the state that has it.
func logOne(t *testing.T, store bucket.Bucket, e wal.Entry) *wal.State {
	t.Helper()
	r := newSet(t, store, nil).Open(peerRepo)
	defer r.Close()
	if _, err := propose(t, r, e); err != nil {
		t.Fatal(err)
	}
	after, err := r.Confirm(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer after.Release()
	return after.State
}

func propose(t *testing.T, r *Proposer, e wal.Entry) (wal.Verdict, error) {
	base, err := r.Confirm(t.Context())
	if err != nil {
		return wal.Verdict{}, err
	}
	defer base.Release()
	return r.Propose(t.Context(), base.State, e)
}

// newCluster returns a bucket with an id and a repository.
func newCluster(t *testing.T, id string) *buckettest.Memory {
	t.Helper()
	store := buckettest.NewMemory()
	if _, err := store.Swap(t.Context(), "id", bucket.Absent, []byte(id)); err != nil {
		t.Fatal(err)
	}
	logOne(t, store, wal.Entry{Create: new(wal.Create)})
	return store
}

func pinnedTo(store bucket.Bucket, id string) bucket.Bucket {
	pinned := bucket.NewPinned(store)
	pinned.Pin("id", id)
	return pinned
}

func TestAnotherClustersIndexIsNeverConfirmed(t *testing.T) {
	for _, warm := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := newCluster(t, "ours"), newCluster(t, "theirs")
			logOne(t, theirs, wal.Entry{Revoke: new(wal.Revoke)})
			store := &address{Bucket: ours}
			r := newSet(t, pinnedTo(store, "ours"), nil).Open(peerRepo)
			defer r.Close()
			if warm {
				if _, err := r.ConfirmHead(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			synctest.Wait()
			store.Bucket = theirs
			if head, err := r.ConfirmHead(t.Context()); !errors.Is(err, bucket.ErrUnavailable) {
				t.Errorf("warm: %v: got %+v, %v", warm, head.Index, err)
			}
		})
	}
}

// The second read joins the first, unless that has left already.
func TestReadThatIsSharedWithAPresumingOneIsChecked(t *testing.T) {
	for range 20 {
		for _, begin := range []func(*replica.Replica) *replica.Confirmation{(*replica.Replica).BeginConfirm, (*replica.Replica).BeginConfirmPatiently} {
			synctest.Test(t, func(t *testing.T) {
				r := newSet(t, pinnedTo(buckettest.NewMemory(), "ours"), nil).Open(peerRepo)
				defer r.Close()
				r.BeginConfirmPresuming()
				if head, err := begin(r.Replica).Head(t.Context()); !errors.Is(err, bucket.ErrOtherStore) {
					t.Errorf("got %+v and %v from an empty store", head.Index, err)
				}
			})
		}
	}
}

func TestIndexThatContinuesOursNeedsNoCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours := newCluster(t, "ours")
		store := ours.Client()
		r := newSet(t, pinnedTo(store, "ours"), nil).Open(peerRepo)
		defer r.Close()
		if _, err := r.ConfirmHead(t.Context()); err != nil {
			t.Fatal(err)
		}
		store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == "id" {
				t.Error("the id is read")
			}
			return apply()
		})
		state := logOne(t, ours, wal.Entry{Revoke: new(wal.Revoke)})
		if head, err := r.ConfirmHead(t.Context()); err != nil || head.Index.Position != state.Position {
			t.Errorf("got %+v, %v", head.Index, err)
		}
	})
}

// An exact copy gives every answer that the store would, which is outside the guarantees. Back on the store, the server must notice.
func TestServerThatComesBackFromAnExactCopyHoldsWhatItAcknowledgedThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours := newCluster(t, "ours")
		store := &address{Bucket: ours.Copy()}
		r := newSet(t, fence.New(fence.Config{Bucket: pinnedTo(store, "ours")}), nil).Open(peerRepo)
		defer r.Close()
		if _, err := propose(t, r, wal.Entry{Revoke: new(wal.Revoke)}); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		store.Bucket = ours
		if _, err := r.ConfirmHead(t.Context()); !errors.Is(err, wal.ErrHeld) {
			t.Errorf("got %v, want %v", err, wal.ErrHeld)
		}
	})
}

func TestStoreWhoseClockWasWrongAgesNothingInTheLog(t *testing.T) {
	for _, wrongDates := range []int64{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			store := &address{Bucket: newCluster(t, "ours")}
			store.backdated.Store(wrongDates)
			set := newSet(t, store, nil)
			set.KeepTime()
			r := set.Open(peerRepo)
			defer r.Close()
			for range 2 {
				if _, err := propose(t, r, wal.Entry{Revoke: new(wal.Revoke)}); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Minute)
			}
			_, state := r.Latest()
			if now := set.Config().Clock.Now(); now.Add(-time.Minute).Reached(state.Dates) == 0 || now.Add(-3*time.Minute).Reached(state.Dates) > 0 {
				t.Errorf("a change that was made two minutes ago has the dates %v", state.Dates)
			}
		})
	}
}
