package maintain

import (
	"context"
	"errors"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// pushWithLook makes a large push through a server that has a fence, and calls before as it looks for the pack.
func (w *world) pushWithLook(before func(key string) error) (git.ID, error) {
	s := w.startWith(func(_ *server, c *replica.Config) { c.Bucket = fence.New(fence.Config{Bucket: c.Bucket}) })
	s.push("main", git.ID{}, adding(blob(1, 100)))
	looks := 0
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op != buckettest.Put && wal.KindOf(call.Key) == wal.KindPack {
			looks++
			if err := before(call.Key); err != nil {
				return err
			}
		}
		return apply()
	})
	large := adding(blob(2, 2*wal.MaxInlinePackBytes))
	err := s.tryPush("large", git.ID{}, large.id, large.objects...)
	s.client.Intercept(nil)
	if looks != 1 {
		w.Errorf("the server looked for the pack %d times, want once", looks)
	}
	return large.id, err
}

func (w *world) isHeld() bool {
	_, err := commit.ReadHead(w.Context(), w.bucket, testRepo, commit.Head{})
	return errors.Is(err, wal.ErrHeld)
}

func TestPackThatTheStoreDropsHoldsTheRepository(t *testing.T) {
	inWorld(t, func(w *world) {
		var dropped string
		_, err := w.pushWithLook(func(key string) error {
			dropped = key
			return w.bucket.Delete(w.Context(), key)
		})
		if !errors.Is(err, replica.ErrUnknown) || !w.isHeld() {
			w.Errorf("the push gives %v, and the repository is held: %v; want an unknown outcome and a hold", err, w.isHeld())
		}
		if err := bucket.Look(w.Context(), w.bucket, dropped); err != nil {
			w.Errorf("the pack was not written again: %v", err)
		}
	})
}

func TestPackThatIsCollectedBeforeTheLookHoldsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		_, err := w.pushWithLook(func(key string) error {
			other := w.start()
			names := []string{other.state().Packs[1].Link.Name()}
			other.log(wal.Entry{Condemn: &wal.Condemn{Packs: names}})
			other.log(wal.Entry{Repack: &wal.Repack{Inputs: names}})
			return w.bucket.Delete(w.Context(), key)
		})
		if err != nil || w.isHeld() {
			w.Errorf("the push gives %v, and the repository is held: %v", err, w.isHeld())
		}
	})
}

func TestLookThatFailsProvesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		tip, err := w.pushWithLook(func(string) error { return bucket.ErrUnavailable })
		if err != nil {
			w.Fatal(err)
		}
		w.check(tip)
	})
}
