package bucketcopy_test

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/log/wal"
)

func passesVerify(t *testing.T, b *buckettest.Memory) bool {
	s := serve(t, b.Copy())
	defer s.Close()
	for _, repo := range s.names() {
		if _, answer := s.try("POST", repo+"/verify", ""); strings.Contains(answer, `"error"`) {
			return false
		}
	}
	return true
}

// Verify is the oracle of whether a file matters.
func TestPassReportsTheLossOfAFileThatItHasCopied(t *testing.T) {
	t.Parallel()
	source, first := newSource(t), buckettest.NewMemory()
	life[0](source)
	source.do("POST", "acme/web/commits", `{"branch": "main", "message": "m", "files": [{"path": "big", "content": `+
		`"version https://git-lfs.github.com/spec/v1\noid sha256:`+strings.Split(lfsPath("", "tabled"), "objects/")[1]+`\nsize 6\n"}]}`)
	source.collect("acme/web")
	source.commit("acme/web", "later")
	whole := source.bucket.Copy()
	pass(t, open(t, whole, first))
	keys := keysOf(whole, wal.DataPrefix)
	maps.Copy(keys, keysOf(whole, wal.MemberPrefix))
	for key := range keys {
		for _, fault := range []string{"lost", "flipped"} {
			from, to := whole.Copy(), first.Copy()
			if fault == "lost" {
				must(0, from.Delete(t.Context(), key))
			} else if size := len(read(from, key)); size > 0 {
				flip(from, key, size/2)
			}
			t.Run(fault+" "+key, func(t *testing.T) {
				t.Parallel()
				c, isSound := open(t, from, to), passesVerify(t, from)
				for range 2 {
					report, err := c.Pass(t.Context())
					isReported := err != nil && report.Damaged > 0 && strings.Contains(err.Error(), "kedge repair")
					if (err == nil) != isSound || isReported == isSound {
						t.Fatalf("a pass gives %+v, %v; and verify passes: %v", report, err, isSound)
					}
				}
				from.Become(whole.Copy())
				pass(t, c)
			})
		}
	}
}

// An otherStore gives files versions that no other has, and counts their reads.
type otherStore struct {
	bucket.Bucket
	reads atomic.Int64
}

func (b *otherStore) List(ctx context.Context, prefix, after string, limit int) ([]bucket.Info, error) {
	page, err := b.Bucket.List(ctx, prefix, after, limit)
	for i := 0; i < len(page) && prefix == wal.DataPrefix; i++ {
		page[i].Version += "-other"
	}
	return page, err
}

func (b *otherStore) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	b.reads.Add(1)
	return b.Bucket.ReadAt(ctx, key, dst, offset, opts...)
}

func TestFilesOfUnlikeStoresAreComparedOnceForEachVersion(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), &otherStore{Bucket: buckettest.NewMemory()}
	life[0](source)
	from := source.bucket.Copy()
	c := open(t, from, to)
	pass(t, c)
	must(0, c.Save(t.Context()))
	c = open(t, from, to)
	to.reads.Store(0)
	pass(t, c)
	if to.reads.Load() > 0 {
		t.Errorf("a second pass made %d reads, want none", to.reads.Load())
	}
	for key := range keysOf(from, wal.DataPrefix) {
		if wal.KindOf(key) == wal.KindPack {
			flip(from, key, 100)
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	failures := 0
	must(0, c.Follow(ctx, time.Microsecond, func(_ bucketcopy.Report, err error) {
		if err != nil {
			failures++
		} else if failures > 0 {
			t.Error("a pass that did not wait for its audit has forgotten the last")
		}
		if failures == 10 {
			stop()
		}
	}))
}

func TestPassReportsTheLossOfAnEmptyKey(t *testing.T) {
	t.Parallel()
	source, first := newSource(t), buckettest.NewMemory()
	life[0](source)
	source.fork("acme/web", "cat/web")
	source.fork("cat/web", "dan/web")
	source.erase("cat/web")
	source.commit("eve/old", "one")
	source.do("DELETE", "eve/old", "")
	source.do("POST", "eve/old/undelete", `{"name": "eve/new"}`)
	source.do("POST", "/api/v1/tokens/revoke", `{"id": "leaked", "exact": true}`)
	whole := source.bucket.Copy()
	pass(t, open(t, whole, first))
	for prefix, count := range map[string]int{"erased/": 1, "expiring/": 1, "forks/": 4, "hooks/": 1, "revoked/": 1} {
		if keys := keysOf(whole, prefix); len(keys) != count {
			t.Errorf("the source has %v, want %d under %s", keys, count, prefix)
		}
		for key := range keysOf(whole, prefix) {
			t.Run(key, func(t *testing.T) {
				from, to := whole.Copy(), first.Copy()
				must(0, from.Delete(t.Context(), key))
				c := open(t, from, to)
				_, named, _ := strings.Cut(fmt.Sprint(pruneDespiteLosses(t, c, lostEmptyKeys)), "take-back COPY SOURCE ")
				if named == "" {
					t.Fatal("a pass does not say how to put it back")
				}
				must(0, takeBack(t, to, from, strings.Trim(named, "'"), false))
				pass(t, c)
				if keys := keysOf(from, prefix); len(keys) != count {
					t.Errorf("after it was taken back, the source has %v", keys)
				}
			})
		}
	}
}

func TestPassMissesNoKeyAfterRenamesThatReturnToAName(t *testing.T) {
	t.Parallel()
	for _, names := range []string{"abcbde", "abcbbb", "abcbcb", "abcabca"} {
		t.Run(names, func(t *testing.T) {
			t.Parallel()
			source := newSource(t)
			source.erase("zed/web") // A purge has all forks listed, and only then are their keys looked for.
			source.commit("acme/a", "one")
			for i := range len(names) - 1 {
				old := "acme/" + names[i:i+1]
				source.do("DELETE", old, "")
				source.do("POST", old+"/undelete", fmt.Sprintf(`{"name": "acme/%c"}`, names[i+1]))
			}
			prune(t, open(t, source.bucket.Copy(), buckettest.NewMemory()))
		})
	}
}

// withOnePack returns a source, and the key of its pack.
func withOnePack(t *testing.T) (*buckettest.Memory, string) {
	source := newSource(t)
	source.commit("acme/web", noise(1))
	from := source.bucket.Copy()
	for key := range keysOf(from, "data/") {
		if strings.HasSuffix(key, ".pack") {
			return from, key
		}
	}
	t.Fatal("the source has no pack")
	return nil, ""
}

func TestFileThatIsLostBeforeItIsCopiedCountsAsDamage(t *testing.T) {
	t.Parallel()
	from, key := withOnePack(t)
	must(0, from.Delete(t.Context(), key))
	if report, err := open(t, from, buckettest.NewMemory()).Pass(t.Context()); err == nil || report.Damaged != 1 {
		t.Errorf("a pass gives %+v, %v; want one damaged repository", report, err)
	}
}

func TestPassReportsAFileThatIsDamagedInTheCopy(t *testing.T) {
	t.Parallel()
	from, key := withOnePack(t)
	to := buckettest.NewMemory()
	c := open(t, from, to)
	pass(t, c)
	good, _, _ := from.Get(t.Context(), key, "")
	for _, bad := range []string{"short", strings.Repeat("x", len(good))} {
		write(to, key, bad)
		for range 2 {
			if _, err := c.Pass(t.Context()); err == nil || !strings.Contains(err.Error(), key+" is damaged in the copy") {
				t.Errorf("the pass gives %v; want it to name the copy's damage", err)
			}
		}
		write(to, key, string(good))
		pass(t, c)
	}
}
