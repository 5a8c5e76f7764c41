package commit

import (
	"context"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
)

func TestStuckCommitterIsLeftInTimeThoughPeersWereSlow(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		log, stuck, s := watchLog(w), w.servers[0], w.servers[2]
		s.peerless.Store(false)
		stuck.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if call.Op != buckettest.Swap {
				return apply()
			}
			<-ctx.Done()
			return ctx.Err()
		}
		s.pingTime.Store(int64(1500 * time.Millisecond))
		for i := 0; s.config.Watchdog.Stretch(forwardTimeout) < patience; i++ {
			s.config.Watchdog.Alive(w.servers[i%2].self)
			time.Sleep(2 * time.Second)
		}
		s.pingTime.Store(0)
		s.suspected.Clear()
		log.wantCommitted(s)
	})
}

func TestOnlyTheFirstPushWaitsForACommitterThatHasPaused(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		s := w.servers[2]
		for range 4 * busyWins {
			s.submit(newProposal())
		}
		w.servers[0].Handle(commitCall, func(ctx context.Context, _ cluster.Member, _ []byte) ([]byte, error) {
			w.servers[0].silent.Store(true)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		s.submit(newProposal())
		if _, suspected := s.suspected.Load(w.servers[0].self); suspected || s.nextCommitter(testRepo, nil) != w.servers[1].self {
			t.Errorf("suspected: %v; want the paused committer passed over before it is", suspected)
		}
	})
}

func TestServerThatIsCutOffDoesNotWaitForEachPeerInTurn(t *testing.T) {
	inWorld(t, maxForwards+2, func(w *world) {
		lonely := w.servers[maxForwards+1]
		w.servers[0].warmUp()
		for _, s := range w.servers[:maxForwards+1] {
			s.silent.Store(true)
		}
		const onePeer = 350 * time.Millisecond
		began := time.Now()
		lonely.submit(newProposal())
		if took := time.Since(began); took >= 3*onePeer {
			w.Errorf("it took %v, want a wait of %v for the committer and one for all the others", took, onePeer)
		}
	})
}

func TestServerWhosePingsWereSlowFollowsThoseWhoHaveLeftACommitterButIsNotTheFirst(t *testing.T) {
	for _, othersLeft := range []bool{true, false} {
		inWorld(t, 3, func(w *world) {
			paused, next, s := w.servers[0], w.servers[1], w.servers[2]
			s.pingTime.Store(int64(1500 * time.Millisecond))
			for i := 0; s.config.Watchdog.Stretch(time.Second) < 16*time.Second; i++ {
				s.config.Watchdog.Alive(w.servers[i%2].self)
				time.Sleep(2 * time.Second)
			}
			s.pingTime.Store(0)
			s.suspected.Clear()
			paused.silent.Store(true)
			if othersLeft {
				defer next.keepBusy()()
			}
			begun := time.Now()
			s.submit(newProposal())
			if took := time.Since(begun); (took < 400*time.Millisecond) != othersLeft {
				t.Errorf("others have left: %v; the push took %v", othersLeft, took)
			}
			if othersLeft && s.nextCommitter(testRepo, nil) != next.self {
				t.Error("its next push would wait too")
			}
		})
	}
}
