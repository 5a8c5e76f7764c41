package confirm

import (
	"testing"
	"time"
)

func TestHeadOfAMomentAgo(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// The last read takes lastRead, where others take usualRead. It is sent just before a swap, and age before the call.
		usualRead, lastRead, age time.Duration
		wantWait                 time.Duration
		wantSwap                 bool
	}{
		"a read has just ended":                 {10 * ms, 10 * ms, 29 * ms, 0, false},
		"a read is in flight":                   {10 * ms, 10 * ms, 6 * ms, 4 * ms, false},
		"a push could have been made":           {10 * ms, 10 * ms, 31 * ms, 10 * ms, true},
		"on a fast store, that takes less":      {2 * ms, 2 * ms, 7 * ms, 2 * ms, true},
		"one slow read makes no moment longer":  {2 * ms, 15 * ms, 16 * ms, 2 * ms, true},
		"a read has been in flight for long":    {10 * ms, time.Second, 31 * ms, 10 * ms, true},
		"other servers may be nearer the store": {40 * ms, 40 * ms, 51 * ms, 40 * ms, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				s := w.servers[0]
				w.swap()
				s.readTime.Store(int64(c.usualRead))
				s.sees(1)
				time.Sleep(time.Minute)
				s.readTime.Store(int64(c.lastRead))
				s.Next()
				time.Sleep(ms)
				w.swap()
				s.readTime.Store(int64(c.usualRead))
				time.Sleep(c.age - ms)

				began := time.Now()
				head, err := s.AMomentAgo(w.t.Context())
				if err != nil {
					w.t.Fatal(err)
				}
				if waited, hasSwap := time.Since(began), head.Index.Swaps == 2; waited != c.wantWait || hasSwap != c.wantSwap {
					w.t.Errorf("waited %v, and saw the swap: %v; want %v and %v", waited, hasSwap, c.wantWait, c.wantSwap)
				}
				time.Sleep(time.Minute)
			})
		})
	}
}

func TestSlowFirstReadOfARepositoryMakesNoMomentLonger(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.servers[0]
		w.swap()
		s.readTime.Store(int64(2 * time.Millisecond))
		s.sees(1)
		s.Stop()
		s.Reader = s.service.Reader(w.t.Context(), testRepo, s)
		defer s.Stop()
		s.readTime.Store(int64(15 * time.Millisecond))
		s.sees(1)
		w.swap()
		if head, err := s.AMomentAgo(w.t.Context()); err != nil || head.Index.Swaps != 2 {
			w.t.Errorf("got %+v and %v; want the second swap, since a push fits in 15 ms", head.Index, err)
		}
	})
}
