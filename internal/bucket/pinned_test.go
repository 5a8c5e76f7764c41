package bucket_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestAnotherStoreIsNotTakenForOurs(t *testing.T) {
	get := func(ctx context.Context, b bucket.Bucket) error {
		_, _, err := b.Get(ctx, "k", bucket.Absent)
		return err
	}
	for name, call := range map[string]func(context.Context, bucket.Bucket) error{
		"get":    get,
		"read":   func(ctx context.Context, b bucket.Bucket) error { return b.ReadAt(ctx, "k", make([]byte, 1), 0) },
		"delete": func(ctx context.Context, b bucket.Bucket) error { return b.Delete(ctx, "k") },
		"ready":  func(ctx context.Context, b bucket.Bucket) error { return bucket.Monitored(b).Ready(ctx) },
		"list": func(ctx context.Context, b bucket.Bucket) error {
			_, err := b.List(ctx, "k", "", 1)
			return err
		},
		"create": func(ctx context.Context, b bucket.Bucket) error {
			_, err := b.Swap(ctx, "new", bucket.Absent, nil)
			return err
		},
		"get at once what it has too": func(ctx context.Context, b bucket.Bucket) error {
			_, _, err := b.Get(ctx, "both", bucket.Absent)
			return err
		},
		"list at once what it has too": func(ctx context.Context, b bucket.Bucket) error {
			_, err := b.List(ctx, "both", "", 1)
			return err
		},
		"get what it has too": func(ctx context.Context, b bucket.Bucket) error {
			time.Sleep(time.Minute)
			_, _, err := b.Get(ctx, "both", bucket.Absent)
			return err
		},
	} {
		for _, other := range []string{"", "theirs", "witnessed", "witnessed theirs"} {
			otherID, witnessed := strings.CutPrefix(other, "witnessed")
			t.Run(name+"/"+other, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					ours, theirs := buckettest.NewMemory(), buckettest.NewMemory()
					for _, key := range []string{"id", "k", "both"} {
						put(t, ours, key, []byte("ours"))
					}
					put(t, theirs, "both", nil)
					if otherID != "" {
						put(t, theirs, "id", []byte(otherID))
					}
					address := &struct{ bucket.Bucket }{ours}
					b := bucket.NewPinned(address)
					b.Pin("id", "ours")
					if witnessed {
						useWitness(t, b)
						put(t, theirs, "own", []byte(otherID))
					}
					address.Bucket = theirs
					wantError(t, call(t.Context(), b), bucket.ErrOtherStore)
					wantError(t, b.Put(t.Context(), "litter", strings.NewReader(""), 0), bucket.ErrOtherStore)
					address.Bucket = ours
					must(t, call(t.Context(), b))
					_, _, err := b.Get(t.Context(), "missing", bucket.Absent)
					wantError(t, err, bucket.ErrNotFound)
				})
			})
		}
	}
}

// useWitness gives b a witness, and checks until that is what it reads.
func useWitness(t *testing.T, b *bucket.Pinned) {
	t.Helper()
	put(t, b, "own", []byte("password"))
	used := false
	b.SetWitness(bucket.Witness{Key: "own", IsOurs: func(content []byte) bool {
		used = true
		return string(content) == "password"
	}})
	for !used {
		must(t, b.Delete(t.Context(), "nothing"))
	}
}

func TestWitnessTakesTheChecksButFailsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		put(t, store, "id", []byte("ours"))
		b := bucket.NewPinned(store)
		b.Pin("id", "ours")
		useWitness(t, b)
		reads := map[string]int{}
		store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			reads[call.Key]++
			return apply()
		})
		miss := func() error {
			_, _, err := b.Get(t.Context(), "missing", bucket.Absent)
			return err
		}
		for range 1000 {
			time.Sleep(10 * time.Millisecond)
			wantError(t, miss(), bucket.ErrNotFound)
		}
		if reads["id"] > 5 || reads["id"]+reads["own"] != 1000 {
			t.Errorf("1,000 misses in 10 s made the reads %v; want a check for each, and 5 of the id at most", reads)
		}

		must(t, store.Delete(t.Context(), "own"))
		wantError(t, miss(), bucket.ErrNotFound)

		put(t, store, "own", []byte("password"))
		put(t, store, "id", []byte("theirs"))
		time.Sleep(2 * time.Second)
		wantError(t, miss(), bucket.ErrOtherStore)
		wantError(t, miss(), bucket.ErrOtherStore)
	})
}

func TestFleetThatWakesAtOnceSparesTheID(t *testing.T) {
	for _, servers := range []int{4, 31, 125, 400} {
		synctest.Test(t, func(t *testing.T) {
			store, reads := buckettest.NewMemory(), 0
			put(t, store, "id", []byte("ours"))
			put(t, store, "own", nil)
			store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Key == "id" {
					reads++
				}
				return apply()
			})
			for range servers {
				b := bucket.NewPinned(store)
				b.Pin("id", "ours")
				b.SetWitness(bucket.Witness{Key: "own", IsOurs: func([]byte) bool { return true }, Servers: func() int { return servers }})
				for range 10 {
					wantError(t, bucket.Look(t.Context(), b, "missing"), bucket.ErrNotFound)
				}
			}
			if reads < servers || reads > 400 {
				t.Errorf("%d servers read the id %d times, want each to, and 400 at most", servers, reads)
			}
		})
	}
}

func TestCheckThatHangsHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		put(t, store, "id", []byte("ours"))
		b := bucket.NewPinned(store)
		b.Pin("id", "ours")
		store.Intercept(func(ctx context.Context, _ buckettest.Call, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		})
		go b.Delete(t.Context(), "k")
		synctest.Wait()
		store.Intercept(nil)
		must(t, bucket.Monitored(b).Ready(t.Context()))
	})
}

// A store that is asked for the id too often turns some reads away, again and again, while it answers others.
func TestLaterCheckAnswersForOneThatIsStuck(t *testing.T) {
	for id, want := range map[string]error{"ours": bucket.ErrNotFound, "theirs": bucket.ErrOtherStore} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			put(t, store, "id", []byte(id))
			b := bucket.NewPinned(store)
			b.Pin("id", "ours")
			var checks atomic.Int64
			store.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
				if call.Key != "id" || checks.Add(1) > 3 {
					return apply()
				}
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-time.After(10 * time.Second):
					return bucket.ErrUnavailable
				}
			})
			var callers sync.WaitGroup
			for range 4 {
				callers.Go(func() {
					if _, _, err := b.Get(t.Context(), "missing", bucket.Absent); !errors.Is(err, want) {
						t.Errorf("with the id %q, a read gave %v", id, err)
					}
				})
				synctest.Wait()
			}
			callers.Wait()
		})
	}
}

// The id is one key for all servers. A store that is slow to serve it must not be asked more often for that.
// If it waited through an outage, its old answer would then pass for a sign that the store is back.
func TestEarlierCheckAnswersForACallerWhoCameBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		put(t, store, "id", []byte("ours"))
		b := bucket.NewPinned(store)
		b.Pin("id", "ours")
		var checks, ended atomic.Int64
		store.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == "id" && checks.Add(1) > 2 {
				<-ctx.Done()
				return ctx.Err()
			}
			time.Sleep(time.Second)
			return apply()
		})
		// The last two come during the first check, so the second will do for both.
		for range 3 {
			go func() {
				if b.Delete(t.Context(), "k") == nil {
					ended.Add(1)
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		if ended.Load() != 3 {
			t.Errorf("%d of 3 calls have ended, after %d checks", ended.Load(), checks.Load())
		}
	})
}

func TestChecksOverlapButStayFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const read = 10 * time.Millisecond
		store := buckettest.NewMemory()
		put(t, store, "id", []byte("ours"))
		b := bucket.NewPinned(store)
		b.Pin("id", "ours")
		var checks, late atomic.Int64
		store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == "id" {
				checks.Add(1)
				time.Sleep(read)
			}
			return apply()
		})
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() {
				begun := time.Now()
				if err := bucket.Look(t.Context(), b, "missing"); !errors.Is(err, bucket.ErrNotFound) || time.Since(begun) > read*3/2 {
					late.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		if checks.Load() > 250 || late.Load() > 0 {
			t.Errorf("1,000 misses in a second made %d checks, and %d failed or took over a read and a half; want at most 250, and none", checks.Load(), late.Load())
		}
	})
}

func TestChecksAreSharedOnASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		put(t, store, "id", []byte("ours"))
		b := bucket.NewPinned(store)
		b.Pin("id", "ours")
		var checks atomic.Int64
		store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Key == "id" {
				checks.Add(1)
				time.Sleep(time.Second)
			}
			return apply()
		})
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() {
				if _, _, err := b.Get(t.Context(), "missing", bucket.Absent); !errors.Is(err, bucket.ErrNotFound) {
					t.Error(err)
				}
			})
		}
		callers.Wait()
		if checks.Load() > 20 {
			t.Errorf("the id was read %d times", checks.Load())
		}
	})
}

// A gateway chooses a store for each request, which is outside the guarantees. The first check that it sends astray must notice.
func TestGatewayThatChangesStoresIsNoticedOnceACheckGoesAstray(t *testing.T) {
	ours, theirs := buckettest.NewMemory(), buckettest.NewMemory()
	put(t, ours, "id", []byte("ours"))
	put(t, ours, "k", nil)
	address := &struct{ bucket.Bucket }{ours}
	ours.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
		address.Bucket = theirs
		return apply()
	})
	theirs.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
		address.Bucket = ours
		return apply()
	})
	b := bucket.NewPinned(address)
	b.Pin("id", "ours")
	if _, _, err := b.Get(t.Context(), "k", bucket.Absent); !errors.Is(err, bucket.ErrOtherStore) {
		t.Errorf("got %v, want %v", err, bucket.ErrOtherStore)
	}
}

// A context can end because something else was not found, and a read that it cuts off then fails with that cause.
func TestCheckThatIsCutOffFindsNoOtherStore(t *testing.T) {
	store := buckettest.NewMemory()
	if err := store.Put(t.Context(), "id", strings.NewReader("ours"), 4); err != nil {
		t.Fatal(err)
	}
	b := bucket.NewPinned(store)
	b.Pin("id", "ours")
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	store.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		if call.Key != "id" {
			return apply()
		}
		cancel(bucket.ErrNotFound)
		return context.Cause(ctx)
	})
	if err := b.ReadAt(ctx, "swept", make([]byte, 1), 0); errors.Is(err, bucket.ErrOtherStore) || b.Astray() {
		t.Errorf("our store is taken for another: %v", err)
	}
}

func TestAnotherStoresAnswerIsNotBelievedWhenItsCheckIsCutOff(t *testing.T) {
	store := buckettest.NewMemory()
	b := bucket.NewPinned(store)
	b.Pin("id", "ours")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Key == "id" {
			defer cancel()
		}
		return apply()
	})
	if _, _, err := b.Get(ctx, "index", bucket.Absent); err == nil || errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("an empty store's answer is passed on: %v", err)
	}
}

func TestAnswersThatNeedNoCheck(t *testing.T) {
	ctx, store := t.Context(), buckettest.NewMemory()
	put(t, store, "id", []byte("ours"))
	put(t, store, "hints/a/1", nil)
	listed, err := store.List(ctx, "hints/", "", 1)
	must(t, err)
	b := bucket.NewPinned(store)
	b.Hints = "hints/"
	b.Pin("id", "ours")
	checks := 0
	store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Key == "id" {
			checks++
		}
		return apply()
	})
	get := func(key string, opt bucket.Option) func() {
		return func() { _, _, _ = b.Get(ctx, key, bucket.Absent, opt) }
	}
	list := func(prefix string) func() { return func() { _, _ = b.List(ctx, prefix, "", 1) } }
	for name, c := range map[string]struct {
		call func()
		want int
	}{
		"the listed version":    {get("hints/a/1", bucket.Listed(listed[0].Version)), 0},
		"another version":       {get("hints/a/1", bucket.Listed("other")), 1},
		"listed, and then gone": {get("gone", bucket.Listed(listed[0].Version)), 1},
		"from any store":        {get("gone", bucket.AnyStore()), 0},
		"no hints":              {list("hints/b/"), 0},
		"some hints":            {list("hints/a/"), 1},
		"nothing else":          {list("index/"), 1},
		"presumed missing":      {func() { _, _, _ = b.Get(bucket.Presuming(ctx), "gone", bucket.Absent) }, 0},
		"presumed, but found":   {func() { _, _, _ = b.Get(bucket.Presuming(ctx), "hints/a/1", bucket.Absent) }, 1},
		"presumed empty":        {func() { _, _ = b.List(bucket.Presuming(ctx), "index/", "", 1) }, 0},
		"presumed, but listed":  {func() { _, _ = b.List(bucket.Presuming(ctx), "hints/a/", "", 1) }, 1},
	} {
		checks = 0
		c.call()
		if checks != c.want {
			t.Errorf("%s: %d checks, want %d", name, checks, c.want)
		}
	}
}
