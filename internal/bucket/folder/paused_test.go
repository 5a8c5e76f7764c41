package folder

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

func openTemp(t *testing.T) *Folder {
	f, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	return f
}

func TestWriterThatIsPausedStopsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, checks := openTemp(t), 0
		err := f.write(t.Context(), "index", io.NewSectionReader(bytes.NewReader([]byte("late")), 0, 4), func() error {
			checks++
			if checks > 1 {
				return bucket.ErrConflict
			}
			// The first writer has found the key absent, and stands still here.
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := f.Swap(ctx, "index", bucket.Absent, []byte("another's"))
			return err
		})
		if data, _, _ := f.Get(t.Context(), "index", bucket.Absent); !errors.Is(err, bucket.ErrConflict) || string(data) != "another's" {
			t.Errorf("the paused writer got %v, and the key has %q; want it to look again, and the other's write to stand", err, data)
		}
	})
}

func TestPausedDeletionCannotLandInAnothersSwap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openTemp(t)
		err := f.locked(t.Context(), "index", func(seat string) error {
			if _, err := f.Swap(t.Context(), "index", bucket.Absent, []byte("another's")); err != nil {
				return err
			}
			return f.unlessEvicted(seat, f.root.Rename("index", path.Join(seat, "old")))
		})
		if !errors.Is(err, errEvicted) {
			t.Errorf("got %v; want an eviction", err)
		}
	})
}

func TestSwapsWithoutTheLockLoseNoWrite(t *testing.T) {
	t.Parallel()
	f := openTemp(t)
	const writers, each = 16, 3
	var won atomic.Int64
	err := f.locked(t.Context(), "count", func(string) error {
		var group sync.WaitGroup
		for range writers {
			group.Go(func() {
				for range each {
					data, info, _ := f.Get(t.Context(), "count", bucket.Absent)
					n, _ := strconv.Atoi(string(data))
					if _, err := f.Swap(t.Context(), "count", info.Version, fmt.Append(nil, n+1)); err == nil {
						won.Add(1)
					} else if !errors.Is(err, bucket.ErrConflict) {
						t.Error(err)
					}
				}
			})
		}
		group.Wait()
		return nil
	})
	if data, _, _ := f.Get(t.Context(), "count", bucket.Absent); err != nil || string(data) != fmt.Sprint(won.Load()) {
		t.Errorf("%d swaps won, and the count is %q: %v", won.Load(), data, err)
	}
}
