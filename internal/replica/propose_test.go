package replica_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

func TestPushOutlastsItsStampWhileItUploads(t *testing.T) {
	inWorld(t, func(t *testing.T, s, other *server) {
		base, b := s.confirm(), newBlob(1, 100)
		defer base.Release()
		e := wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: b.ref(), New: b.id()}}}, Inline: b.pack()}
		other.flood(2*int(wal.Window) + 1)
		s.confirm().Release()
		verdict, err := s.Submit(t.Context(), propose.Submission{Base: base.State, Entry: e})
		if err != nil || verdict.Code != wal.Accepted {
			t.Errorf("%v, %v", verdict.Code, err)
		}
	})
}

func TestSmallPushPassesLargeOnesThatWaitForEachOther(t *testing.T) {
	inWorld(t, func(t *testing.T, s, _ *server) {
		b := s.push(newBlob(1, 100))
		base := s.confirm()
		defer base.Release()
		letGo := s.holdBack(func(call buckettest.Call) bool { return call.Op == buckettest.Swap })
		var (
			pushes    sync.WaitGroup
			positions [4]wal.Position
		)
		for n, refs := range []int{10_000, 10_000, 10_000, 1} {
			push := new(wal.Push)
			for i := range refs {
				push.Updates = append(push.Updates, wal.Update{Name: fmt.Sprint("refs/many/", n, "/", i), New: b.id()})
			}
			pushes.Go(func() {
				verdict, err := s.Propose(t.Context(), base.State, wal.Entry{Push: push})
				if err != nil || verdict.Code != wal.Accepted {
					t.Errorf("push %d: %v, %v", n, verdict.Code, err)
				}
				positions[n] = verdict.Position
			})
			time.Sleep(100 * time.Millisecond)
			synctest.Wait()
		}
		letGo()
		pushes.Wait()
		if positions[3] > positions[1] {
			t.Errorf("want the last push, which is small, behind one large push only; they are at %v", positions)
		}
	})
}

func TestUnconfirmedSnapshotWaitsForNoPackWithoutStorage(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, s *server) {
		defer s.holdBack(packReads)()
		var last blob
		for i := range 6 {
			last = writer.push(newBlob(byte(i), 2*wal.MaxInlinePackBytes))
			s.confirm().Release()
		}
		defer s.holdBack(func(buckettest.Call) bool { return true })()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		unconfirmed, confirm, err := s.ConfirmOptimistically(ctx)
		if err != nil || confirm == nil {
			t.Fatalf("the snapshot is not optimistic: %v", err)
		}
		defer unconfirmed.Release()
		if err := read(unconfirmed.Live(ctx), last); !errors.Is(err, replica.ErrUnconfirmed) {
			t.Errorf("the wait ended with %v", err)
		}
	})
}

func TestReplicaThatLagsBeyondTheIndexsTailStillInstallsItsCheckpoint(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		writer.tick()
		base := reader.confirm()
		defer base.Release()
		var carried atomic.Value // No swap is made until that one is known to be durable.
		defer reader.holdBack(func(call buckettest.Call) bool {
			return strings.HasSuffix(call.Key, string(wal.KindRecord)) && call.Key != carried.Load()
		})()
		for range 200 {
			writer.tick()
		}
		last, _ := must(reader.ConfirmHead(t.Context())).Index.Carried()
		carried.Store(last.Link(testRepo).Key)
		checkpoint := must(base.NewCheckpoint(&wal.Manifest{Position: base.Position, Facts: base.Facts}, nil))
		if !must(reader.Install(t.Context(), base.State, checkpoint)) {
			t.Error("the checkpoint was refused")
		}
	})
}
