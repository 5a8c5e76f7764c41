package replica_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
)

func pushOfRefs(b blob, folder, count int) wal.Entry {
	e := wal.Entry{Push: new(wal.Push)}
	for i := range count {
		e.Push.Updates = append(e.Push.Updates, wal.Update{Name: fmt.Sprint("refs/blobs/", folder, "/", i), New: b.id()})
	}
	return e
}

// Nothing writes a checkpoint here until the end.
func TestPushesOfManyRefsAreRefusedBeforeTheyFillTheMemory(t *testing.T) {
	const memoryBytes, refs, refBytes = 32 << 20, 200, 320
	synctest.Test(t, func(t *testing.T) {
		s, set := startWithMemory(t, buckettest.NewMemory(), memoryBytes)
		s.Proposer = set.Open(testRepo)
		defer s.Close()
		b := s.push(newBlob(1, 10))
		var err error
		pushes, lostCreditAt := 0, 0
		for ; err == nil && pushes < memoryBytes/refs/refBytes; pushes++ {
			if lostCreditAt == 0 && set.Credit(testRepo) < credit.Full {
				lostCreditAt = pushes
			}
			_, err = s.propose(pushOfRefs(b, pushes, refs))
		}
		if !errors.Is(err, cost.ErrBusy) || errors.Is(err, replica.ErrUnknown) || pushes*refs*refBytes > memoryBytes/3 {
			t.Fatalf("push %d got %v; want a refusal by a third of the memory", pushes, err)
		}
		if lostCreditAt == 0 || lostCreditAt > pushes/2 {
			t.Errorf("the credit fell at push %d of %d", lostCreditAt, pushes)
		}
		s.log(pushOfRefs(b, -1, 1))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		needs := slices.Collect(set.Needs(ctx))
		if !slices.ContainsFunc(needs, func(n replica.Need) bool { _, ok := n.(replica.Heavy); return ok }) {
			t.Errorf("it has asked for no checkpoint: %v", needs)
		}
		upkeep := maintain.New(maintain.Config{Bucket: s.store, Replicas: set, Retain: time.Hour})
		defer upkeep.Close()
		must(upkeep.GC(t.Context(), testRepo, maintain.Options{}, func(string) {}))
		s.log(pushOfRefs(b, -2, refs))
		if c := set.Credit(testRepo); c != credit.Full {
			t.Errorf("after a checkpoint the credit is %v", c)
		}
	})
}

// Nothing writes a checkpoint here.
func TestBulkPushesAreRefusedAndLeaveSmallOnesTheirCredit(t *testing.T) {
	const memoryBytes, refs = 16 << 20, 13_000 // They take over a quarter of it.
	synctest.Test(t, func(t *testing.T) {
		s, set := startWithMemory(t, buckettest.NewMemory(), memoryBytes)
		s.Proposer = set.Open(testRepo)
		defer s.Close()
		b := s.push(newBlob(1, 10))
		s.log(pushOfRefs(b, 0, refs))
		s.log(pushOfRefs(b, 1, 1))
		synctest.Wait()
		if c := set.Credit(testRepo); c != credit.Full {
			t.Errorf("after one bulk push the credit is %v", c)
		}
		if _, err := s.propose(pushOfRefs(b, 2, refs)); !errors.Is(err, cost.ErrBusy) || errors.Is(err, replica.ErrUnknown) {
			t.Errorf("a second bulk push got %v; want a refusal", err)
		}
	})
}

// Few entries take long to apply if each has many refs.
func TestReplicaThatLagsByManyRefsLosesItsCredit(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, 10))
		reader.confirm().Release()
		writer.log(pushOfRefs(b, -1, 250))
		reader.confirm().Release()
		defer reader.holdBack(recordReads)()
		writer.crowd(100, func(i int) wal.Entry { return pushOfRefs(b, i, 250) })
		for range 2 {
			writer.tick()
			must(reader.ConfirmHead(t.Context()))
			time.Sleep(2 * time.Second)
		}
		if c := reader.set.Credit(testRepo); c > credit.Full/4 {
			t.Errorf("2 s and 25,000 refs behind, its credit is %v", c)
		}
	})
}

func TestLineOfPushesOfManyRefsHasACredit(t *testing.T) {
	const pushes, refs, swapTime = 300, 1000, 200 * time.Millisecond
	inWorld(t, func(t *testing.T, writer, _ *server) {
		b := writer.push(newBlob(1, 10))
		writer.store.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(swapTime)
			return apply()
		})
		snap := writer.confirm()
		defer snap.Release()
		ctx, cancel := context.WithCancel(t.Context())
		var all sync.WaitGroup
		for i := range pushes {
			all.Go(func() { _, _ = writer.Propose(ctx, snap.State, pushOfRefs(b, i, refs)) })
		}
		synctest.Wait()
		if c := writer.set.Credit(testRepo); c != credit.Full {
			t.Errorf("before any has ended, the credit is %v", c)
		}
		least := credit.Full
		for range 30 {
			time.Sleep(swapTime)
			least = min(least, writer.set.Credit(testRepo))
		}
		cancel()
		all.Wait()
		if least > credit.Full/2 {
			t.Errorf("with a line of several seconds, the credit was never under %v", least)
		}
	})
}

type cutMeter struct {
	cost.Free
	isCut         bool
	spared, ended int
}

func (m *cutMeter) Spare() (func(), error) {
	if m.isCut {
		return nil, cost.ErrBusy
	}
	m.spared++
	return func() { m.ended++ }, nil
}

func TestEntryIsSparedOnceSentAndNotSentOnceCutOff(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, _ *server) {
		writer.tick()
		snap := writer.confirm()
		defer snap.Release()
		meter := new(cutMeter)
		ctx := cost.With(t.Context(), meter)
		if _, err := writer.Propose(ctx, snap.State, wal.Entry{Revoke: new(wal.Revoke)}); err != nil || meter.spared != 1 || meter.ended != 1 {
			t.Errorf("got %v, and the meter %+v", err, meter)
		}
		before := must(writer.ConfirmHead(t.Context())).Index.Position
		meter.isCut = true
		_, err := writer.Propose(ctx, snap.State, wal.Entry{Revoke: new(wal.Revoke)})
		time.Sleep(time.Minute)
		if after := must(writer.ConfirmHead(t.Context())).Index.Position; !errors.Is(err, cost.ErrBusy) || errors.Is(err, replica.ErrUnknown) || after != before {
			t.Errorf("one that was cut off got %v, and the log went from %d to %d", err, before, after)
		}
	})
}
