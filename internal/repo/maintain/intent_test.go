package maintain

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// largePushBytes is enough for a push to log an intent.
const largePushBytes = 33 << 20

// failPackUploads fails each upload of a pack. With an outage, every other call
// fails too, from the first such upload until the outage has passed.
func (s *server) failPackUploads(outage time.Duration) {
	var until atomic.Int64
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		upload := call.Op == buckettest.Put && strings.HasSuffix(call.Key, ".pack")
		if upload {
			until.CompareAndSwap(0, time.Now().Add(outage).UnixNano())
		}
		if upload || time.Now().UnixNano() < until.Load() {
			return errors.New("storage is out")
		}
		return apply()
	})
}

func TestPushThatDoesNotLandWithdrawsItsIntent(t *testing.T) {
	long(t)
	large := adding(blob(1, largePushBytes))
	for name, prepare := range map[string]func(*server){
		"refused":   func(s *server) { s.push("large", git.ID{}, adding(blob(2, 10))) },
		"failed":    func(s *server) { s.failPackUploads(0) },
		"in outage": func(s *server) { s.failPackUploads(5 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.start()
				prepare(s)
				if err := s.tryPush("large", git.ID{}, large.id, large.objects...); err == nil {
					t.Fatal("the push landed")
				}
				time.Sleep(10 * time.Minute)
				if state := w.start().state(); len(state.Log.Intents) > 0 || state.Position == 0 {
					t.Errorf("at position %d the intents are %v", state.Position, state.Log.Intents)
				}
			})
		})
	}
}

func TestUploadsCannotStopACollection(t *testing.T) {
	long(t)
	inWorld(t, func(w *world) {
		s := w.start()
		large, stray := adding(blob(2, intentBytes)), blob(3, 100)
		large.objects = append(large.objects, stray)
		s.push("main", git.ID{}, large)
		w.outliveRetention()
		const uploads = 300
		for i := range uploads {
			s.log(wal.Entry{Actor: fmt.Sprint(i), Intend: &wal.Intend{Key: testRepo.NewKey(s.state().Generation, wal.KindPack)}})
		}
		before := len(s.state().Log.Intents)

		s.failPackUploads(time.Minute)
		if _, err := s.GC(w.Context(), testRepo, Options{}, func(string) {}); err == nil {
			t.Fatal("the collection uploaded no pack")
		}
		time.Sleep(10 * time.Minute)
		if left := len(s.state().Log.Intents); left != before {
			t.Errorf("a repack that failed left %d intents", left-before)
		}

		s.client.Intercept(nil)
		s.gc()
		if s.stores(stray.id()) {
			t.Error("the garbage is still stored")
		}
	})
}

func TestIntentsAgeByTheBucketsClock(t *testing.T) {
	for _, skew := range []time.Duration{-10 * abandonedAfter, 10 * abandonedAfter} {
		inWorld(t, func(w *world) {
			primary := w.start()
			primary.litter()
			skewed := w.startWith(func(_ *server, c *replica.Config) {
				c.Now = func() time.Time { return time.Now().Add(skew) }
			})
			key := testRepo.NewKey(skewed.state().Generation, wal.KindPack)
			skewed.log(wal.Entry{Intend: &wal.Intend{Key: key}})
			time.Sleep(abandonedAfter - time.Hour)
			primary.gc()
			if !primary.state().Log.Intends(key) {
				t.Errorf("with a skew of %v, a young intent was revoked", skew)
			}
			time.Sleep(2 * time.Hour)
			primary.gc()
			if primary.state().Log.Intends(key) {
				t.Errorf("with a skew of %v, an abandoned intent stays", skew)
			}
		})
	}
}
