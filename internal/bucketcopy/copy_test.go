package bucketcopy_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

func isWrite(call buckettest.Call) bool {
	return call.Op == buckettest.Put || call.Op == buckettest.Swap || call.Op == buckettest.Delete
}

// before returns a handle on a bucket that calls a function before each call, and fails with its error.
func before(b *buckettest.Memory, fn func(buckettest.Call) error) *buckettest.Memory {
	b = b.Client()
	b.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if err := fn(call); err != nil {
			return err
		}
		return apply()
	})
	return b
}

func wantSame(t *testing.T, got, want map[string]string) {
	t.Helper()
	if !maps.Equal(got, want) {
		t.Errorf("the copy has\n%v\nwant\n%v", got, want)
	}
}

// A kill leaves the copy as it was after some write.
func TestCopyIsWholeAfterEveryWrite(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	c := open(t, before(source.bucket, func(call buckettest.Call) error {
		if isWrite(call) {
			t.Errorf("the copier wrote to the source: %v", call)
		}
		return nil
	}), to)
	var (
		mu     sync.Mutex
		killed []*buckettest.Memory
		had    = map[[2]string]bool{}
	)
	to.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		mu.Lock()
		defer mu.Unlock()
		err := apply()
		if isWrite(call) && !strings.HasPrefix(call.Key, "copy/") {
			killed = append(killed, to.Copy())
		}
		return err
	})
	var deleted int64
	for _, step := range life {
		step(source)
		want := source.verified()
		for repo, facts := range want {
			had[[2]string{repo, facts}] = true
		}
		deleted += prune(t, c)
		wantSame(t, factsOf(t, to), want)
	}
	if facts := source.verified()["acme/web"]; deleted == 0 || !strings.HasSuffix(facts, "{2}}") {
		t.Errorf("%d keys were pruned, and acme/web is %s; want some, and two LFS objects", deleted, facts)
	}
	for i, b := range killed {
		for repo, facts := range factsOf(t, b) {
			if !had[[2]string{repo, facts}] {
				t.Fatalf("after write %d, %s is as it never was in the source: %s", i, repo, facts)
			}
		}
	}
}

func TestForksOutliveCollectionWhateverTheirParentsAge(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	var stages []*buckettest.Memory
	for _, step := range life {
		step(source)
		stages = append(stages, source.bucket.Copy())
	}
	// Each repository is copied only so many times.
	for _, stuck := range []struct {
		repo   string
		passes int
	}{{"acme/web", 0}, {"acme/web", 1}, {"bob/web", 1}, {"cat/web", 2}} {
		t.Run(fmt.Sprint(stuck), func(t *testing.T) {
			t.Parallel()
			from, to, passes := stages[0].Copy(), buckettest.NewMemory(), 0
			c := open(t, from, before(to, func(call buckettest.Call) error {
				if call == (buckettest.Call{Op: buckettest.Swap, Key: "index/" + stuck.repo}) && passes >= stuck.passes {
					return errors.New("refused")
				}
				return nil
			}))
			for ; passes < len(stages); passes++ {
				from.Become(stages[passes])
				if report, err := c.Pass(t.Context()); report.Failed > 1 || (err != nil) != (report.Failed == 1) {
					t.Fatalf("%+v, %v; want one failure at most, and an error with it", report, err)
				}
				if passes%2 == 1 {
					s := serve(t, to.Copy())
					if len(keysOf(to, "index/acme/web")) == 0 { // A name with no log cannot be collected.
						s.do("PUT", "acme/web", "")
					}
					want := s.verified()
					s.collect(append([]string{"acme/web"}, s.names()...)...)
					s.Close()
					wantSame(t, factsOf(t, s.bucket), want)
				}
			}
			if c.AsOf().IsZero() != (stuck.passes == 0) {
				t.Errorf("the copy is as of %v after %d complete passes", c.AsOf(), stuck.passes)
			}
		})
	}
}

func TestSourceMovesOnAndSweepsAtEveryRequest(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	life[0](source)
	first := source.bucket.Copy()
	for _, step := range life[1:] {
		step(source)
	}
	old, want := factsOf(t, first), source.verified()
	for at, reached := int64(1), true; reached; at++ {
		var calls atomic.Int64
		from, to := first.Copy(), buckettest.NewMemory()
		c := open(t, before(from, func(buckettest.Call) error {
			if calls.Add(1) == at {
				from.Become(source.bucket)
			}
			return nil
		}), to)
		if report := pass(t, c); report.Damaged > 0 {
			t.Errorf("at request %d, a swept file was taken for lost", at)
		}
		reached = calls.Load() >= at
		for repo, facts := range factsOf(t, to) {
			if facts != old[repo] && facts != want[repo] {
				t.Fatalf("at request %d, %s is as it never was in the source: %s", at, repo, facts)
			}
		}
	}
}

func TestWritesThatLandWithNoAnswer(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	life[0](source)
	c := open(t, source.bucket, to)
	var struck sync.Map
	to.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		err := apply()
		if _, again := struck.LoadOrStore(call, nil); call.Op == buckettest.Swap && !again {
			return errors.New("no answer")
		}
		return err
	})
	pass(t, c)
	wantSame(t, factsOf(t, to), source.verified())
}

func TestPositionsBeyondTheCopyAreRefused(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	kept, lost := source.commit("acme/web", "one"), map[string][]wal.Position{}
	// The second source is the first copy.
	for generation := range 2 {
		to, late := buckettest.NewMemory(), fmt.Sprint("acme/late", generation)
		pass(t, open(t, source.bucket, to))
		for _, repo := range []string{"acme/web", late} {
			lost[repo] = append(lost[repo], source.commit(repo, "lost"), source.commit(repo, "lost too"))
		}
		s := serve(t, to)
		t.Cleanup(func() { s.Close() })
		if status, _ := s.try("GET", late, ""); status != http.StatusNotFound {
			t.Errorf("%s gives %d, want 404", late, status)
		}
		for i := range 4 {
			for repo, positions := range lost {
				if now := s.commit(repo, fmt.Sprint("new", generation, i)); now <= positions[len(positions)-1] {
					t.Errorf("%s has used position %d, after the source had %v", repo, now, positions)
				}
				for _, p := range positions {
					for _, query := range []string{"/events?after=", "/refs?at="} {
						if status, answer := s.try("GET", fmt.Sprint(repo, query, p), ""); status != http.StatusGone {
							t.Errorf("%s%s%d gives %d %s, want 410", repo, query, p, status, answer)
						}
					}
					if status, answer := s.try("DELETE", fmt.Sprint(repo, "?since=", p), ""); status != http.StatusConflict {
						t.Fatalf("deleting %s since %d gives %d %s, want 409", repo, p, status, answer)
					}
				}
			}
		}
		s.do("GET", fmt.Sprint("acme/web/refs?at=", kept), "")
		if events := s.do("GET", fmt.Sprint("acme/web/events?after=", kept), ""); strings.Count(events, `"kind"`) != 4*(generation+1) {
			t.Errorf("a cursor within the copy gives %s, want each new commit", events)
		}
		source = s
	}
}

func TestNothingThatAServerWroteIsReplaced(t *testing.T) {
	t.Parallel()
	source, first := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	pass(t, open(t, source.bucket, first))
	source.commit("acme/web", "two")
	write(source.bucket, "new/key", "the source's")
	for at, reached := 1, true; reached; at++ {
		var (
			mu    sync.Mutex
			calls int
			want  map[string]string
		)
		to := first.Copy()
		c, err := tryOpen(t, source.bucket, before(to, func(buckettest.Call) error {
			mu.Lock()
			defer mu.Unlock()
			calls++
			if calls == at {
				s := serve(t, to)
				defer s.Close()
				s.commit("acme/web", "pushed to the copy")
				write(to, "new/key", "the server's")
				want = s.verified()
			}
			return nil
		}))
		if err == nil {
			_, err = c.Pass(t.Context())
		}
		if reached = want != nil; reached {
			wantSame(t, factsOf(t, to), want)
			if data, _, _ := to.Get(t.Context(), "new/key", bucket.Absent); !errors.Is(err, bucketcopy.ErrRefused) || string(data) != "the server's" {
				t.Errorf("at request %d: %v, and the key is %s; want a refusal", at, err, data)
			}
		}
	}
}

func TestWrongBucketsAreRefused(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/web", "one")
	earlier := open(t, source.bucket, to)
	c := open(t, source.bucket, to)
	if _, err := earlier.Pass(t.Context()); !errors.Is(err, bucketcopy.ErrRefused) {
		t.Errorf("a copier that has been replaced gives %v, want a refusal", err)
	}
	pass(t, c)
	other := source.bucket.Copy()
	write(other, cluster.IDKey, "other")
	for name, b := range map[string][2]*buckettest.Memory{
		"the wrong way round": {to, source.bucket}, "another cluster": {other, to}, "an empty source": {buckettest.NewMemory(), to},
	} {
		had := keysOf(b[1], "")
		if _, err := tryOpen(t, b[0], b[1]); err == nil || !maps.Equal(had, keysOf(b[1], "")) {
			t.Errorf("%s gives %v, want an error and no change", name, err)
		}
	}
	reader := must(tryServe(t, to))
	reader.verified()
	reader.Close()
	pass(t, c) // Reading does not claim it.

	had := keysOf(to, "")
	write(source.bucket, "format/level", fmt.Sprint(wal.NewestFormat+1))
	if _, err := c.Pass(t.Context()); !errors.Is(err, wal.ErrVersion) {
		t.Errorf("a newer format gives %v", err)
	}
	source.bucket.Become(other)
	if _, err := c.Pass(t.Context()); !errors.Is(err, bucket.ErrOtherStore) || !maps.Equal(had, keysOf(to, "")) {
		t.Errorf("a source that has been swapped gives %v, want that error and no change", err)
	}
}

func TestCopyKeepsWhatTheSourceLoses(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	life[0](source)
	life[1](source)
	from := source.bucket.Copy()
	c := open(t, from, to)
	pass(t, c)
	// The loss of a file does not stop the pruning.
	had, unpruned := keysOf(to, ""), regexp.MustCompile(`^(index|cluster|format|limits|maintain)/`)
	for key := range keysOf(from, "") {
		if !unpruned.MatchString(key) {
			must(0, from.Delete(t.Context(), key))
		}
	}
	_ = pruneDespiteLosses(t, c, lostFiles)
	wantSame(t, factsOf(t, to), source.verified())
	if len(keysOf(to, "forks/acme/web/bob/web")) == 0 || len(keysOf(to, wal.ExpiryPrefix)) == 0 {
		t.Errorf("the copy had %v, and has lost a fork's listing or its lifetime", had)
	}
	must(0, from.Delete(t.Context(), slices.Collect(maps.Keys(keysOf(from, wal.IndexPrefix)))...))
	for range 3 {
		if report, err := c.Pass(t.Context()); err == nil || report.Damaged != len(source.names()) {
			t.Errorf("%+v, %v; want a failure, and every repository counted as damaged", report, err)
		}
		must(c.Prune(t.Context()))
	}
	wantSame(t, factsOf(t, to), source.verified())
}

func TestDamageIsNeverCopied(t *testing.T) {
	t.Parallel()
	source := newSource(t)
	source.commit("acme/web", noise(1))
	source.upload("acme/web", "tabled")
	source.pointTo("acme/web", "tabled")
	source.tableLFS("acme/web")
	for key := range keysOf(source.bucket, wal.DataPrefix) {
		isPack := wal.KindOf(key) == wal.KindPack
		if !isPack && !strings.Contains(key, "lfs") {
			continue
		}
		from, to := source.bucket.Copy(), buckettest.NewMemory()
		good, _, _ := from.Get(t.Context(), key, bucket.Absent)
		write(from, key, strings.Repeat("x", len(good)))
		c := open(t, from, to)
		// Without LFS, the rest is still worth having.
		if report, err := c.Pass(t.Context()); err == nil || report.Failed+report.Damaged != 1 || isPack != (report.Copied == 0) || len(keysOf(to, key)) > 0 {
			t.Errorf("with %s damaged: %+v, and the copy has %v", key, report, keysOf(to, key))
		}
		write(from, key, string(good))
		pass(t, c)
		wantSame(t, factsOf(t, to), source.verified())
	}
}

func TestDeletionsWaitForKeep(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	c := open(t, source.bucket, to)
	c.Keep = 1000 * time.Hour
	for _, step := range life {
		step(source)
		if deleted := prune(t, c); deleted > 0 {
			t.Errorf("%d keys were deleted at once", deleted)
		}
	}
	c.Keep = 0
	prune(t, c)
	left, fresh := keysOf(source.bucket, ""), buckettest.NewMemory()
	pass(t, open(t, source.bucket, fresh))
	maps.Copy(left, keysOf(fresh, ""))
	for key := range keysOf(to, "") {
		if _, ok := left[key]; !ok && !strings.HasPrefix(key, "copy/") {
			t.Errorf("the copy still has %s", key)
		}
	}
}

func TestUnchangedKeysCostOnlyTheListing(t *testing.T) {
	t.Parallel()
	const keys = 25_000
	source, to := newSource(t), buckettest.NewMemory()
	life[0](source)
	for i := range keys {
		write(source.bucket, fmt.Sprint("unknown/", i), "")
	}
	for i := range 2500 {
		write(source.bucket, fmt.Sprint("announce/", i), "")
	}
	var calls atomic.Int64
	count := func(call buckettest.Call) error {
		if call.Key != cluster.IDKey { // Calls share those reads as they happen to overlap.
			calls.Add(1)
		}
		return nil
	}
	var earlier int64
	for i := range 5 {
		write(source.bucket, fmt.Sprint("unknown/0-", i), "changed")
		calls.Store(0)
		c := open(t, before(source.bucket, count), before(to, count))
		report := pass(t, c)
		must(0, c.Save(t.Context()))
		if i > 0 && (report.Copied > 0 || report.Bytes != int64(len("changed")) || calls.Load() > keys/100) {
			t.Errorf("a pass after one change made %d calls: %+v", calls.Load(), report)
		}
		if i > 2 && calls.Load() > earlier {
			t.Errorf("pass %d made %d calls, and the one before it %d", i, calls.Load(), earlier)
		}
		earlier = calls.Load()
		if !maps.Equal(keysOf(to, "unknown/"), keysOf(source.bucket, "unknown/")) || len(keysOf(to, "announce/"))+len(keysOf(to, cluster.IDKey)) > 0 {
			t.Fatal("want every unknown key in the copy, and none of the cluster's")
		}
	}
}

func TestBusyRepositoryDoesNotWaitForAPass(t *testing.T) {
	t.Parallel()
	source, to := newSource(t), buckettest.NewMemory()
	source.commit("acme/slow", "one")
	for isLong := false; !isLong; {
		source.commit("acme/web", time.Now().String())
		index, _, _ := source.bucket.Get(t.Context(), "index/acme/web", bucket.Absent)
		isLong = !must(wal.DecodeIndex(index)).Older.IsZero()
	}
	from := source.bucket.Copy()
	source.commit("acme/web", "later")
	ctx, stop := context.WithCancel(t.Context())
	c, swaps := open(t, from, to), 0
	stuck := make(chan struct{})
	// The hook waits for the call's own context, since the test's ends a moment before the pass's.
	to.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		err := apply()
		switch {
		case call.Op != buckettest.Swap:
		case call.Key == "index/acme/slow":
			close(stuck)
			<-ctx.Done()
		case call.Key == "index/acme/web":
			<-stuck // The pass copies both at once, in either order.
			from.Become(source.bucket)
			swaps++
			if swaps == 2 {
				stop()
			}
		}
		return err
	})
	must(0, c.Follow(ctx, time.Millisecond, func(_ bucketcopy.Report, err error) { t.Fatalf("the pass has ended: %v", err) }))
	wantSame(t, factsOf(t, to), source.verified())
}
