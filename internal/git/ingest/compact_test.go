package ingest_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

type smallDisk struct {
	cost.Free
	usedBytes atomic.Int64
	maxBytes  int64
}

func (d *smallDisk) AddDisk(bytes int64) error {
	if d.usedBytes.Add(bytes) > d.maxBytes {
		d.usedBytes.Add(-bytes)
		return cost.ErrDiskFull
	}
	return nil
}

func takeAllMemoryForBuffers(t *testing.T) {
	others := scratch.NewSpace("", 1<<30)
	t.Cleanup(func() { others.Close() })
	if _, _, err := others.Map(256 << 20); err != nil {
		t.Fatal(err)
	}
}

func TestDeltasOfLargeFilesNeedOnlyTheirCompressedSize(t *testing.T) {
	takeAllMemoryForBuffers(t)
	large := blob(strings.Repeat("some,rows,of,a,table\n", 800_000)) // That is too much for a worker's heap.
	edited, short := blob(large.body+"edited"), blob(large.body[7:100_000])
	again := blob("again" + edited.body)
	set, disk := pack.NewSet(nil), &smallDisk{maxBytes: 2 << 20}
	for _, objects := range [][]object{{large, edited.on(large)}, {again.on(edited), blob(again.body + "!").on(again), short.on(large)}} {
		result, err := ingest.Receive(cost.With(t.Context(), disk), bytes.NewReader(craft(objects...)), ingest.Options{Hash: hashtest.Hash, Live: set, TempDir: t.TempDir})
		if err != nil {
			t.Fatal(err)
		}
		checkHolds(t, set, result.File, objects...)
		set = set.With(result.File)
		result.Close()
	}
	if used := disk.usedBytes.Load(); used != 0 {
		t.Errorf("%d bytes of disk are still taken", used)
	}
}

func TestDeltasOfAFileThatDoesNotCompress(t *testing.T) {
	long.Test(t)
	takeAllMemoryForBuffers(t)
	noise := make([]byte, pack.MaxDeltaBytes)
	rand.NewChaCha8([32]byte{}).Read(noise)
	large := blob(string(noise))
	first, err := ingest.Receive(t.Context(), bytes.NewReader(craft(large)), ingest.Options{Hash: hashtest.Hash, Live: pack.NewSet(nil), TempDir: t.TempDir})
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	set, edited := pack.NewSet(nil).With(first.File), blob(large.body+"edited").on(large)
	push := func(t *testing.T, objects ...object) error {
		ctx := cost.With(t.Context(), &smallDisk{maxBytes: pack.MaxDeltaBytes * 5 / 2})
		result, err := ingest.Receive(ctx, bytes.NewReader(craft(objects...)), ingest.Options{Hash: hashtest.Hash, Live: set, TempDir: t.TempDir})
		if err == nil {
			checkHolds(t, set, result.File, objects...)
			result.Close()
		}
		return err
	}
	t.Run("one needs no more disk than the whole file", func(t *testing.T) {
		if err := push(t, edited); err != nil {
			t.Fatal(err)
		}
	})
	t.Run("two fit since they are small", func(t *testing.T) {
		knownbug.ShowsAs(t, "large-versions-find-no-disk", push(t, edited, blob(large.body+"other").on(large)), "no more disk space")
	})
	t.Run("four fit on a disk with no limit", func(t *testing.T) {
		versions := []object{edited}
		for _, line := range []string{"a", "b", "c"} {
			versions = append(versions, blob(large.body+line).on(large))
		}
		result, err := ingest.Receive(t.Context(), bytes.NewReader(craft(versions...)), ingest.Options{Hash: hashtest.Hash, Live: set, TempDir: t.TempDir})
		if err == nil {
			result.Close()
		}
		knownbug.ShowsAs(t, "large-versions-find-no-disk", err, "to store")
	})
}
