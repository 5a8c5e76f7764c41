package standin

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// watchSyncs returns a file system that calls before at each fsync of the
// database's log.
func watchSyncs(before func()) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".log") {
			before()
		}
		return nil
	}))
}

func (d *disk) set(key string, data string) error {
	return d.update([]string{key}, func(m objects) error {
		m[key] = &inlineDraft([]byte(data)).object
		return nil
	})
}

func wantFiles(t *testing.T, fs vfs.FS, n int) {
	t.Helper()
	if names, err := fs.List("/store/files"); err != nil || len(names) != n {
		t.Errorf("files: %v, %v; want %d", names, err, n)
	}
}

func TestNoOneSeesAWriteBeforeItsFsync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalled atomic.Bool
		resume := make(chan struct{})
		d, err := openDisk(watchSyncs(func() {
			if stalled.Load() {
				<-resume
			}
		}), "/store")
		must(t, err)
		defer d.close()
		must(t, d.set("k", "old"))

		stalled.Store(true)
		finished := make(chan error, 2)
		go func() { finished <- d.set("k", "new") }()
		synctest.Wait()
		go func() { finished <- d.scan("", "", func(string, header) bool { return true }) }()
		synctest.Wait()
		if o, _ := d.load("k"); string(o.Data) != "new" {
			t.Error("the database hides the write by itself, so this test shows nothing")
		}
		if o, _ := d.get("k"); string(o.Data) != "old" || len(finished) > 0 {
			t.Errorf("during the fsync a read gave %q, and %d calls finished", o.Data, len(finished))
		}

		close(resume)
		must(t, errors.Join(<-finished, <-finished))
		if o, _ := d.get("k"); string(o.Data) != "new" {
			t.Errorf("after the fsync a read gave %q", o.Data)
		}
	})
}

// Power is cut again and again while writers count upward. A count that was
// acknowledged, or that anyone read, must still be there.
func TestPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r := start(t, fs, inMemory)
	paddings := []string{"", large}
	known := make([]atomic.Int64, len(paddings))
	var stop atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	for i, padding := range paddings {
		r.want(200, fmt.Sprint("PUT /b/", i), "0 "+padding)
		writers.Go(func() {
			for n := int64(1); !stop.Load(); n++ {
				if r.do(fmt.Sprint("PUT /b/", i), fmt.Sprint(n, " ", padding)).status == 200 {
					known[i].Store(n)
				}
			}
		})
	}
	count := func(r *rig, i int) int64 {
		text, padding, _ := strings.Cut(r.want(200, fmt.Sprint("GET /b/", i), "").body, " ")
		n, err := strconv.ParseInt(text, 10, 64)
		if err != nil || padding != paddings[i] {
			t.Fatalf("object %d is damaged", i)
		}
		return n
	}
	for round := range 40 {
		i := round % len(paddings)
		floor := max(count(r, i), known[i].Load())
		revived := start(t, fs.CrashClone(vfs.CrashCloneCfg{}), inMemory)
		if n := count(revived, i); n < floor {
			t.Fatalf("object %d went back from %d to %d", i, floor, n)
		}
		revived.stop()
	}
}

func TestRestartRemovesFilesThatWereNeverStored(t *testing.T) {
	fs := vfs.NewMem()
	r := start(t, fs, inMemory)
	r.want(200, "PUT /b/kept", large)
	r.want(412, "PUT /b/kept", large, "If-None-Match: *")
	r.want(200, "PUT /b/deleted", large)
	r.want(204, "DELETE /b/deleted", "")
	abandoned, err := r.store.disk.fileDraft(strings.NewReader("x"), 1)
	must(t, errors.Join(err, abandoned.file.Close()))
	r.stop()
	wantFiles(t, fs, 2)

	d, err := openDisk(fs, inMemory.Dir)
	must(t, err)
	must(t, errors.Join(d.removeOrphans(t.Context()), d.close()))
	wantFiles(t, fs, 1)
	start(t, fs, inMemory).wantBody("/b/kept", large)
}

func TestDeletedSmallObjectsLeaveTheDisk(t *testing.T) {
	fs := vfs.NewMem()
	d, err := openDisk(fs, "/store")
	must(t, err)
	keys, data := make([]string, 1000), make([]byte, 10_000)
	for i := range keys {
		keys[i] = rand.Text()
		rand.Read(data)
		must(t, d.set(keys[i], string(data)))
	}
	must(t, d.db.Flush())
	must(t, d.update(keys[500:], func(m objects) error {
		for key := range m {
			m[key] = nil
		}
		return nil
	}))
	must(t, errors.Join(d.compactIfSparse(t.Context()), d.close()))

	names, err := fs.List("/store/db")
	must(t, err)
	var size int64
	for _, name := range names {
		info, err := fs.Stat("/store/db/" + name)
		must(t, err)
		size += info.Size()
	}
	if size > 5_500_000 {
		t.Errorf("5 MB of objects take %d bytes", size)
	}
}

func TestRestartLeavesOtherPeoplesFiles(t *testing.T) {
	fs := vfs.NewMem()
	must(t, fs.MkdirAll("/store/files", 0o700))
	for _, name := range []string{"thesis.pdf", "photo-1.jpg", "CHAPTER-1"} {
		file, err := fs.Create("/store/files/"+name, vfs.WriteCategoryUnspecified)
		must(t, errors.Join(err, file.Close()))
	}
	d, err := openDisk(fs, "/store")
	must(t, err)
	must(t, errors.Join(d.removeOrphans(t.Context()), d.close()))
	wantFiles(t, fs, 3)
}
