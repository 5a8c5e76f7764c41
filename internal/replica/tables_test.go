package replica_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const fetchedBlocks = "kedge_replica_range_read_bytes_total"

// pushLargeTable returns the refs of a table that a cold replica reads on demand.
func (s *server) pushLargeTable() []wal.Update {
	b, bulk := s.push(newBlob(1, 100)), new(wal.Push)
	for i := range 20_000 {
		bulk.Updates = append(bulk.Updates, wal.Update{Name: fmt.Sprintf("refs/%06d/%s", i, strings.Repeat("x", 480)), New: b.id()})
	}
	s.log(wal.Entry{Push: bulk})
	s.gc()
	return bulk.Updates
}

func (s *server) mustHave(u wal.Update) {
	s.t.Helper()
	err := s.WithSnapshot(s.t.Context(), s.Confirm, nil, func(snap *replica.Snapshot) error {
		ref, _, err := snap.Refs.Get(u.Name)
		if err == nil && ref.ID != u.New {
			s.t.Errorf("the ref is %v, want %v", ref.ID, u.New)
		}
		return err
	})
	if err != nil {
		s.t.Fatal(err)
	}
}

func TestColdReplicaReadsALargeTableOnDemand(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		refs := writer.pushLargeTable()
		reader.mustHave(refs[5000])
		snap := reader.confirm()
		size := snap.Tables[0].Size
		synctest.Wait()
		if read := reader.metric(fetchedBlocks); int64(read) > size*3/4 {
			t.Errorf("%d bytes of %d were read for one ref", read, size)
		}
		reader.corrupt()
		reader.mustHave(refs[5000])

		for range 100 {
			snap.NoteDemand()
		}
		snap.Release()
		time.Sleep(5 * time.Second)
		if read := reader.metric(fetchedBlocks); int64(read) < size {
			t.Errorf("a replica in demand has read %d bytes of %d", read, size)
		}
	})
}

func TestTableThatIsReadOnDemandMayBeSwept(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		refs := writer.pushLargeTable()
		reader.mustHave(refs[0])
		old := reader.confirm()
		defer old.Release()
		for i := range refs[:6000] {
			refs[i].Old, refs[i].New = refs[i].New, refs[i].Old
		}
		writer.log(wal.Entry{Push: &wal.Push{Updates: refs[:6000]}})
		writer.gc()
		if _, _, err := old.Refs.Get(refs[15_000].Name); !reader.Recover(err) {
			t.Errorf("a swept table gave %v; want an error after which a request begins again", err)
		}
		reader.mustHave(refs[3000])
		reader.mustHave(refs[15_000])
	})
}

func TestTableThatFitsNeitherDiskNorMemoryIsRead(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, _ *server) {
		refs := writer.pushLargeTable()
		reader := startWithDisk(t, writer.store, 1)
		reader.cache.Share(2*bucket.StripeBytes, func() int64 { return 0 })
		if n := must(reader.list(func() {})); n != len(refs)+1 {
			t.Errorf("%d refs are listed, want %d", n, len(refs)+1)
		}
	})
}

func TestListingOutlastsTheSweepOfATableThatIsReadOnDemand(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		refs := writer.pushLargeTable()
		n, err := reader.list(func() {
			for i := range refs[:6000] {
				refs[i].Old, refs[i].New = refs[i].New, refs[i].Old
			}
			writer.log(wal.Entry{Push: &wal.Push{Updates: refs[:6000]}})
			writer.gc()
		})
		if err != nil || n != len(refs)+1 {
			t.Errorf("%d refs of %d are listed: %v", n, len(refs)+1, err)
		}
	})
}

func TestListingOutlastsABriefFailureToReadATable(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		refs := writer.pushLargeTable()
		n, err := reader.list(func() {
			recovers := time.Now().Add(2 * time.Second)
			fails := func(call buckettest.Call) bool { return tableReads(call) && time.Now().Before(recovers) }
			reader.when(fails, func(context.Context, func() error) error { return errStore })
		})
		if err != nil || n != len(refs)+1 {
			t.Errorf("%d refs of %d are listed: %v", n, len(refs)+1, err)
		}
	})
}

func TestListingBeginsOnNoTableThatACheckpointHasReplaced(t *testing.T) {
	t.Parallel()
	inWorld(t, func(t *testing.T, writer, reader *server) {
		refs := writer.pushLargeTable()
		reader.mustHave(refs[0])
		for i := range refs[:6000] {
			refs[i].Old, refs[i].New = refs[i].New, refs[i].Old
		}
		writer.log(wal.Entry{Push: &wal.Push{Updates: refs[:6000]}})
		old := reader.confirm()
		defer old.Release()
		letGo := reader.holdBack(func(call buckettest.Call) bool { return tableReads(call) && call.Key != old.Tables[0].Key })
		writer.when(func(call buckettest.Call) bool { return call.Op == buckettest.Delete }, func(_ context.Context, apply func() error) error {
			reader.confirm().Release() // So it needs none of the records that are swept.
			return apply()
		})
		writer.gc()
		time.AfterFunc(time.Second, letGo)
		if n, err := reader.list(func() {}); err != nil || n != len(refs)+1-6000 {
			t.Errorf("%d refs of %d are listed: %v", n, len(refs)+1-6000, err)
		}
	})
}
