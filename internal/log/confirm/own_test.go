package confirm

import (
	"context"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestPeersOlderIndexIsNotBelieved(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		s, peer := w.servers[0], w.servers[1]
		w.swap()
		backup := w.store.Copy()
		w.swap()
		s.sees(2)
		peer.service.config.Bucket = backup
		s.sees(2)
	})
}

func TestOwnHeadIsNotAnsweredByAPeersLaterRead(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		s, peer := w.servers[0], w.servers[1]
		w.swap()
		ours := w.store.Copy()
		w.swap()
		peer.service.config.Bucket = w.store.Copy()
		slow := ours.Client()
		slow.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(time.Second)
			return apply()
		})
		s.service.config.Bucket = slow
		time.AfterFunc(time.Second/2, func() { s.Next() })
		if head, err := s.OwnHead(w.t.Context()); err != nil || head.Index.Swaps != 1 {
			t.Errorf("got %+v, %v", head.Index, err)
		}
	})
}
