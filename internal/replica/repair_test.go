package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// unlink takes away the files' names, as a wipe does.
func (s *server) unlink() {
	for _, path := range s.files() {
		os.Remove(path)
	}
}

func TestCorruptPackIsRepairedUnderItsReader(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, largeBytes))
		reader.serves(b)
		snap := reader.confirm()
		defer snap.Release()
		reader.corrupt()
		if err := read(pack.NewSet(nil, snap.Objects(t.Context()).Files()...), b); err != nil {
			t.Fatal(err)
		}
	})
}

func TestCorruptPackIsFetchedAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, largeBytes))
		reader.serves(b)
		reader.corrupt()
		reader.unlink()
		snap := reader.confirm()
		defer snap.Release()
		if err := read(pack.NewSet(nil, snap.Objects(t.Context()).Files()...), b); err != nil || reader.Repair(errStore) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestRepairReusesAPackThatIsStillBeingRead(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		b := writer.push(newBlob(1, 2*bucket.ChunkBytes+largeBytes))
		reader.serves(b)
		clone := reader.confirm()
		defer clone.Release()
		reader.corrupt()
		reader.when(packReads, func(context.Context, func() error) error { return errStore })
		err := read(clone.Objects(t.Context()), b)
		chunks := reader.count(packReads)
		if !errors.Is(err, errStore) {
			t.Fatalf("got %v", err)
		}
		reader.serves(b)
		if chunks.Load() != 1 || len(reader.files()) != 1 {
			t.Errorf("%d chunks were fetched, into %v", chunks.Load(), reader.files())
		}
		if err := read(clone.Objects(t.Context()), b); err != nil {
			t.Errorf("the earlier snapshot: %v", err)
		}
	})
}

// pushManyRefs returns a push whose refs are now in a table that is kept on disk.
func (s *server) pushManyRefs() *wal.Push {
	b, bulk := s.push(newBlob(1, 100)), new(wal.Push)
	for i := range 12000 {
		bulk.Updates = append(bulk.Updates, wal.Update{Name: fmt.Sprint("refs/", wal.NewNonce(), i), New: b.id()})
	}
	s.log(wal.Entry{Push: bulk})
	s.gc()
	return bulk
}

// list counts the refs, and calls begun once it has the first.
func (s *server) list(begun func()) (n int, failure error) {
	err := s.WithSnapshot(s.t.Context(), s.Confirm, nil, func(snap *replica.Snapshot) error {
		snap.KeepTables()
		if err := snap.CheckTables(s.t.Context()); err != nil {
			return err
		}
		for _, err := range snap.Refs.Scan("", "") {
			n, failure = n+1, err
			if n == 1 {
				begun()
			}
		}
		return nil
	})
	return n, errors.Join(failure, err)
}

func TestCorruptRefTableIsRepairedUnderAListing(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		bulk := writer.pushManyRefs()
		n, err := reader.list(reader.corrupt)
		if repairs := reader.metric("kedge_replica_repairs_total"); err != nil || n != len(bulk.Updates)+1 || repairs != 1 {
			t.Fatalf("%d refs are listed, with %d repairs: %v", n, repairs, err)
		}
	})
}

func tableReads(call buckettest.Call) bool { return wal.KindOf(call.Key) == wal.KindTable }

func TestCorruptRefTableIsFetchedAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		bulk := writer.pushManyRefs()
		ruin := func() {
			reader.corrupt()
			reader.unlink()
		}
		ruinForGood := func() {
			ruin()
			reader.when(tableReads, func(context.Context, func() error) error { return errStore })
		}
		_, err := reader.list(ruinForGood)
		reader.store.Intercept(nil)
		if !reader.Repair(err) {
			t.Fatalf("got %v", err)
		}
		if n := must(reader.list(func() {})); n != len(bulk.Updates)+1 {
			t.Fatalf("%d refs are listed", n)
		}

		// Damage that applying an entry runs into is repaired with no caller's help.
		ruin()
		for i := range bulk.Updates {
			u := &bulk.Updates[i]
			u.Old, u.New = u.New, u.Old
		}
		writer.log(wal.Entry{Push: bulk})
		if n := must(reader.list(func() {})); n != 1 {
			t.Fatalf("%d refs are listed", n)
		}
	})
}

// The refs have all moved, so the two tables differ only in their values, and each block of one is sound where it lies in the other.
func TestBlockOfAnotherRefTableIsNotServed(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, reader *server) {
		bulk := writer.pushManyRefs()
		stored := func() []byte {
			snap := writer.confirm()
			defer snap.Release()
			return must(bucket.Read(t.Context(), writer.store, snap.Tables[0]))
		}
		earlier, moved := stored(), writer.push(newBlob(2, 100)).id()
		for i := range bulk.Updates {
			u := &bulk.Updates[i]
			u.Old, u.New = u.New, moved
		}
		writer.log(wal.Entry{Push: bulk})
		writer.gc()
		present := stored()

		snap := reader.confirm()
		defer snap.Release()
		for _, path := range reader.files() {
			if bytes.Equal(must(os.ReadFile(path)), present) {
				f := must(os.OpenFile(path, os.O_WRONLY, 0))
				must(f.WriteAt(earlier[:8192], 0))
				f.Close()
			}
		}
		for _, u := range bulk.Updates {
			if ref, _, err := snap.Refs.Get(u.Name); err != nil || ref.ID != moved {
				t.Fatalf("%s is at %v, want %v: %v", u.Name, ref.ID, moved, err)
			}
		}
		if repairs := reader.metric("kedge_replica_repairs_total"); repairs != 1 {
			t.Errorf("there were %d repairs, want 1", repairs)
		}
	})
}

// The packs are of one length, so each row and bucket of one index is sound where it lies in the other.
func TestPartOfAnotherPacksIndexHidesNoObject(t *testing.T) {
	const count, rowBytes = 2000, 42
	packOf := func(seed byte) (blobs []blob, data []byte) {
		var out bytes.Buffer
		w := must(pack.NewWriter(&out, count, nil))
		for body := range slices.Chunk(newBlob(seed, count*200).body, 200) {
			blobs = append(blobs, blob{body: body})
			must(0, w.Add(blob{body: body}.object(), body))
		}
		must(0, w.Close())
		return blobs, out.Bytes()
	}
	blobs, present := packOf(1)
	_, other := packOf(2)
	rows := len(must(pack.Open(present)).GitPack())
	// A page holds only whole buckets. Each ends with its CRC-32C, so all such pages have the same CRC-32C.
	page := (rows + count*rowBytes + 128 + 4095) &^ 4095
	for name, at := range map[string]int{"rows": rows, "buckets": rows + count*rowBytes + 128, "page of buckets": page} {
		inWorld(t, func(t *testing.T, writer, reader *server) {
			link := must(bucket.Write(t.Context(), writer.store, testRepo.NewKey(0, wal.KindPack), present))
			e := wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: blobs[0].ref(), New: blobs[0].id()}}, Pack: &wal.Pack{Link: link}}}
			must(0, e.AttachTail(e.Push.Pack, must(pack.Open(present)), bytes.NewReader(present)))
			writer.log(e)
			snap := reader.confirm()
			defer snap.Release()
			must(0, read(snap.Objects(t.Context()), blobs[0]))
			synctest.Wait()

			f := must(os.OpenFile(reader.files()[0], os.O_WRONLY, 0))
			must(f.WriteAt(other[at:at+4096], int64(at)))
			f.Close()
			for _, b := range blobs {
				if err := read(snap.Objects(t.Context()), b); err != nil {
					t.Fatalf("with another pack's %s: %v", name, err)
				}
			}
			if repairs := reader.metric("kedge_replica_repairs_total"); repairs != 1 {
				t.Errorf("with another pack's %s there were %d repairs, want 1", name, repairs)
			}
		})
	}
}
