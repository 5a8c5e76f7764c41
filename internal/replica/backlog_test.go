package replica_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// crowd logs many entries at once.
func (s *server) crowd(n int, entry func(i int) wal.Entry) {
	snap := s.confirm()
	defer snap.Release()
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { must(s.Propose(s.t.Context(), snap.State, entry(i))) })
	}
	all.Wait()
}

func recordReads(call buckettest.Call) bool { return wal.KindOf(call.Key) == wal.KindRecord }

func TestLaggingReplicaHoldsBackPushesAndThenRefusesThem(t *testing.T) {
	for entries, counts := range map[int]bool{10: false, 2100: true} {
		inWorld(t, func(t *testing.T, writer, reader *server) {
			writer.tick()
			reader.confirm().Release()
			expect := func(after time.Duration, behind, refuses bool) {
				t.Helper()
				time.Sleep(after)
				writer.tick()
				must(reader.ConfirmHead(t.Context()))
				synctest.Wait()
				isBehind, err := reader.set.Credit(testRepo) < credit.Full/4, reader.CheckRoom(&wal.Entry{Push: new(wal.Push)})
				if isBehind != behind || (reader.set.Credit(testRepo) == credit.Full) == behind || errors.Is(err, cost.ErrBusy) != refuses {
					t.Errorf("%d entries: behind: %t, and a push gets %v; want %t, and a refusal: %t", entries, isBehind, err, behind, refuses)
				}
			}
			letGo := reader.holdBack(recordReads)
			writer.crowd(entries, func(int) wal.Entry { return wal.Entry{Revoke: new(wal.Revoke)} })
			expect(time.Millisecond, false, false)
			expect(2*time.Second, counts, false)
			expect(3*time.Second, counts, counts)
			letGo()
			expect(time.Millisecond, false, false)
		})
	}
}

func TestReplicaThatIsCatchingUpPublishesOnItsWay(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.tick()
		reader.confirm().Release()
		var gates sync.Map
		reader.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if gate, ok := gates.Load(call.Key); ok {
				<-gate.(chan struct{})
			}
			return apply()
		})
		var steps []func()
		for i := range 4 {
			// No index can carry these.
			writer.crowd(6, func(k int) wal.Entry { return pushOf(newBlob(byte(10*i+k), 100<<10)) })
			gate := make(chan struct{})
			for _, record := range must(writer.ConfirmHead(t.Context())).Index.Tail {
				gates.LoadOrStore(record.Link(testRepo).Key, gate)
			}
			want := must(reader.ConfirmHead(t.Context())).Index.Position
			steps = append(steps, func() {
				close(gate)
				synctest.Wait()
				if _, state := reader.Latest(); state.Position != want {
					t.Errorf("after step %d the replica is at %d, want %d", i, state.Position, want)
				}
			})
			time.Sleep(time.Second)
		}
		for _, step := range steps {
			step()
		}
	})
}

func pushOf(b blob) wal.Entry {
	return wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: b.ref(), New: b.id()}}}, Inline: b.pack()}
}

// Its lag is short of hopeless, but a step of one entry has just taken a second.
func TestSlowReplicaSendsNoPushUntilItHasCaughtUp(t *testing.T) {
	for _, catchesUp := range []bool{true, false} {
		inWorld(t, func(t *testing.T, writer, reader *server) {
			writer.tick()
			base := reader.confirm()
			defer base.Release()
			letGo := reader.holdBack(recordReads)
			writer.tick()
			writer.tick() // No index carries the record before this.
			must(reader.ConfirmHead(t.Context()))
			time.Sleep(time.Second)
			letGoOfTheRest := reader.holdBack(recordReads)
			letGo()
			writer.crowd(2100, func(int) wal.Entry { return wal.Entry{Revoke: new(wal.Revoke)} })
			must(reader.ConfirmHead(t.Context()))

			result := make(chan error)
			go func() {
				_, err := reader.Propose(t.Context(), base.State, pushOf(newBlob(1, 10)))
				result <- err
			}()
			time.Sleep(5 * time.Second)
			var want error
			if catchesUp {
				letGoOfTheRest()
			} else {
				want = cost.ErrBusy
				defer letGoOfTheRest()
			}
			if err := <-result; !errors.Is(err, want) || errors.Is(err, replica.ErrUnknown) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}

func TestLaggingReplicaWitnessesAVerdictWithoutCatchingUp(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.tick()
		stranger := start(t, writer.store.Copy())
		stranger.tick()
		writer.tick()
		own, foreign := reader.confirm(), stranger.confirm()
		defer own.Release()
		defer foreign.Release()
		defer reader.holdBack(recordReads)()
		for must(writer.ConfirmHead(t.Context())).Index.Includes(own.Fingerprint()) {
			writer.tick()
		}
		for state, want := range map[*wal.State]bool{own.State: true, foreign.State: false} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if err := reader.Witness(ctx, state, time.Now()); (err == nil) != want {
				t.Errorf("a state that is of the bucket's log: %t; got %v", want, err)
			}
			cancel()
		}
	})
}
