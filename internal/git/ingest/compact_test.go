package ingest_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

type smallDisk struct {
	cost.Free
	usedBytes atomic.Int64
}

func (d *smallDisk) AddDisk(bytes int64) error {
	if d.usedBytes.Add(bytes) > 2<<20 {
		d.usedBytes.Add(-bytes)
		return cost.ErrDiskFull
	}
	return nil
}

func TestDeltasOfLargeFilesNeedOnlyTheirCompressedSize(t *testing.T) {
	others := scratch.NewSpace("", 1<<30)
	defer others.Close()
	if _, _, err := others.Map(256 << 20); err != nil { // That is all the memory for buffers.
		t.Fatal(err)
	}
	large := blob(strings.Repeat("some,rows,of,a,table\n", 800_000)) // That is too much for a worker's heap.
	edited, short := blob(large.body+"edited"), blob(large.body[7:100_000])
	again := blob("again" + edited.body)
	set, disk := pack.NewSet(nil), &smallDisk{}
	for _, objects := range [][]object{{large, edited.on(large)}, {again.on(edited), blob(again.body + "!").on(again), short.on(large)}} {
		result, err := ingest.Receive(cost.With(t.Context(), disk), bytes.NewReader(craft(objects...)), ingest.Options{Live: set, TempDir: t.TempDir})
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
