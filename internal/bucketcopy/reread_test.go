package bucketcopy_test

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
)

const day = 24 * time.Hour

// frozen lists each key with the version that it first had.
type frozen struct {
	bucket.Bucket
	versions map[string]bucket.Version
}

func (b frozen) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	page, err := b.Bucket.List(ctx, prefix, after, limit)
	for i, o := range page {
		if version, had := b.versions[o.Key]; had {
			page[i].Version = version
		}
	}
	return page, err
}

// passOnce is one run of the command.
func passOnce(t *testing.T, from, to bucket.Bucket) error {
	c := must(bucketcopy.Open(t.Context(), bucketcopy.Config{From: from, To: to, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}))
	defer c.Close()
	_, err := c.Pass(t.Context())
	must(0, c.Save(t.Context()))
	return err
}

func TestPassesFindBytesThatChangedUnderTheirVersion(t *testing.T) {
	t.Parallel()
	files, large := withLargeFiles(t)
	audited, ofTrail := withTrail(t)
	for name, c := range map[string]struct {
		whole *buckettest.Memory
		key   string
	}{
		"pack": {files, large[0]}, "LFS object": {files, large[1]}, "index": {files, "index/acme/web"}, "audit": {audited, ofTrail},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, to := c.whole.Copy(), buckettest.NewMemory()
				from, sound := frozen{b, keysOf(b, "")}, read(b, c.key)
				must(0, passOnce(t, from, to))
				copied := read(to, c.key) // An index is not copied byte for byte.
				flip(b, c.key, len(sound)/2)
				var err error
				for days := 0; days < 30 && err == nil; days += 5 {
					time.Sleep(5 * day)
					err = passOnce(t, from, to)
				}
				for range 3 {
					if err == nil || !strings.Contains(err.Error(), c.key) {
						t.Fatalf("a pass gives %v; want it to name %s", err, c.key)
					}
					if read(to, c.key) != copied {
						t.Fatalf("the copy has lost the sound bytes of %s", c.key)
					}
					time.Sleep(time.Hour)
					err = passOnce(t, from, to)
				}
				write(b, c.key, sound)
				if err := passOnce(t, from, to); err != nil {
					t.Errorf("after the repair: %v", err)
				}
			})
		})
	}
}

func TestEachFileIsReadAgainOnceInThirtyDays(t *testing.T) {
	t.Parallel()
	whole, large := withLargeFiles(t)
	synctest.Test(t, func(t *testing.T) {
		var (
			mu     sync.Mutex
			passes = map[string]map[int]bool{large[0]: {}, large[1]: {}}
			nth    int
		)
		b, to := whole.Copy(), buckettest.NewMemory()
		must(0, passOnce(t, b, to))
		counted := before(b, func(call buckettest.Call) error {
			mu.Lock()
			defer mu.Unlock()
			if call.Op == buckettest.ReadAt && passes[call.Key] != nil {
				passes[call.Key][nth] = true
			}
			return nil
		})
		for range 60 {
			time.Sleep(day)
			mu.Lock()
			nth++
			mu.Unlock()
			must(0, passOnce(t, counted, to))
		}
		for key, read := range passes {
			if len(read) != 2 {
				t.Errorf("in 60 days, %s was read by the passes %v", key, read)
			}
		}
	})
}
