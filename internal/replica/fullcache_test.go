package replica_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// readThroughTooSmallACache returns how a read of every object ends, if their pack's index fits neither the disk nor the memory.
func readThroughTooSmallACache(t *testing.T) (err error) {
	inWorld(t, func(t *testing.T, writer, _ *server) {
		var out bytes.Buffer
		blobs := make([]blob, 30_000)
		w := must(pack.NewWriter(&out, len(blobs), nil))
		for i := range blobs {
			blobs[i].body = fmt.Append(nil, i)
			must(0, w.Add(blobs[i].object(), blobs[i].body))
		}
		must(0, w.Close())
		link := bucket.NewLink(testRepo.NewKey(0, wal.KindPack), out.Bytes())
		e := wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: blobs[0].ref(), New: blobs[0].id()}}, Pack: &wal.Pack{Link: link}}}
		must(0, e.AttachTail(e.Push.Pack, must(pack.Open(out.Bytes())), bytes.NewReader(out.Bytes())))
		must(bucket.Write(t.Context(), writer.store, link.Key, out.Bytes()))
		writer.log(e)

		reader := startWithDisk(t, writer.store, 1)
		reader.cache.Share(2*bucket.BlockBytes, func() int64 { return 0 })
		snap := reader.confirm()
		objects := snap.Objects(t.Context())
		for i := 0; i < len(blobs) && err == nil; i += 100 {
			err = read(objects, blobs[i])
		}
		snap.Release()
		reader.checkEviction()
	})
	return err
}

// No read of a pack or of refs fails for lack of room. That of a derived file does.
func TestCacheThatIsTooSmallIsNamed(t *testing.T) {
	inWorld(t, func(t *testing.T, writer, _ *server) {
		writer.log(wal.Entry{Create: &wal.Create{}})
		file := wal.Derived{Kind: wal.KindPaths}
		file.Link = must(bucket.Write(t.Context(), writer.store, testRepo.NewKey(0, file.Kind), make([]byte, 32*bucket.BlockBytes)))
		writer.log(wal.Entry{Derive: &wal.Derive{Kind: file.Kind, Add: &file}})

		reader := startWithDisk(t, writer.store, 1)
		reader.cache.Share(2*bucket.BlockBytes, func() int64 { return 0 })
		snap := reader.confirm()
		defer snap.Release()
		_, failure := snap.ReadDerived(t.Context(), file)
		for _, err := range []error{failure, cache.ErrFull} {
			if err == nil || !strings.Contains(replica.Explain(err), "--cache-limit") {
				t.Errorf("got %v, want an error that tells the client of --cache-limit", err)
			}
		}
	})
}

func TestCacheThatIsTooSmallCostsOnlyTime(t *testing.T) {
	if err := readThroughTooSmallACache(t); err != nil {
		t.Error(err)
	}
}
