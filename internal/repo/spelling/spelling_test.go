package spelling

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

type server struct {
	*testing.T
	*Keeper
}

func got[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newServer(t *testing.T, store *buckettest.Memory) server {
	disk := got(cache.Open(t.TempDir(), 0))
	replicas := propose.New(replica.Config{Bucket: store, Cache: disk}, propose.Config{})
	k := New(store, replicas, slog.Default())
	t.Cleanup(func() {
		k.Close()
		replicas.Close()
		disk.Close()
	})
	return server{t, k}
}

// submit prepares an entry, and sends it if between allows. It reports whether it was accepted.
func (s server) submit(repo wal.Repo, e wal.Entry, between func(*wal.State) bool) bool {
	r := s.replicas.Open(repo)
	defer r.Close()
	base := got(r.Confirm(s.Context()))
	defer base.Release()
	return between(base.State) && got(r.Propose(s.Context(), base.State, e)).Code == wal.Accepted
}

func withNoClaim(*wal.State) bool { return true }

var creation, deletion = wal.Entry{Create: &wal.Create{}}, wal.Entry{Delete: &wal.Delete{}}

// create holds the entry back for a while after its claim, as a paused server would.
func (s server) create(repo wal.Repo, delay time.Duration) bool {
	return s.submit(repo, creation, func(base *wal.State) bool {
		rival, err := s.Claim(s.Context(), base, func(other *wal.State) bool { return other.Life == wal.Alive })
		time.Sleep(delay)
		return rival == "" && err == nil
	})
}

func slow(store *buckettest.Memory, latency time.Duration) *buckettest.Memory {
	client := store.Client()
	client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
		time.Sleep(latency)
		return apply()
	})
	return client
}

func TestHolderReturnsAtEachStepOfATakeover(t *testing.T) {
	t.Parallel()
	const latency = 10 * time.Millisecond
	for begin := latency / 2; begin < 40*latency; begin += latency {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			holder, taker := newServer(t, store), newServer(t, slow(store, latency))
			holder.create("a/Web", 0)
			holder.submit("a/Web", deletion, withNoClaim)
			taken := make(chan bool)
			go func() { taken <- taker.create("a/web", 0) }()
			time.Sleep(begin)
			if kept := holder.create("a/Web", time.Second); kept == <-taken {
				t.Fatalf("after %v: want one repository, and both creations gave %v", begin, kept)
			}
		})
	}
}

func TestLateCreationsNeverMakeAPair(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random, store := rand.New(rand.NewPCG(seed, 0)), buckettest.NewMemory()
			upTo := func(ms int) time.Duration { return time.Duration(random.IntN(ms*1000)) * time.Microsecond }
			var made atomic.Int32
			var racers sync.WaitGroup
			for range 4 {
				client, begin, delay := slow(store, upTo(40)), upTo(600), upTo(1+random.IntN(2)*600)
				s, name := newServer(t, client), []wal.Repo{"a/web", "a/Web", "a/Web", "a/WEB"}[random.IntN(4)]
				racers.Go(func() {
					time.Sleep(begin)
					if s.create(name, delay) {
						made.Add(1)
					}
				})
			}
			racers.Wait()
			if newServer(t, store).create("a/weB", 0) {
				made.Add(1)
			}
			if made.Load() != 1 {
				t.Fatalf("seed %d: want one repository, got %d", seed, made.Load())
			}
		})
	}
}

func TestRepositoriesWithNoClaimCountToo(t *testing.T) {
	t.Parallel()
	for _, others := range []int{0, 3 * pageNames} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			for i := range others {
				name := []string{"ACME/", "Acme/W", "Acme/We", "acme/w", "b/"}[i%5]
				got(store.Swap(t.Context(), fmt.Sprint(wal.IndexPrefix, name, i), bucket.Absent, []byte("x")))
			}
			var lists atomic.Int32
			store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Key == wal.IndexPrefix {
					lists.Add(1)
				} else if call.Key == censusKey {
					time.Sleep(time.Minute)
				}
				return apply()
			})
			s := newServer(t, store)
			for _, old := range []wal.Repo{"Acme/Web", "acme/WEB"} {
				s.submit(old, creation, withNoClaim)
			}
			for _, when := range []string{"before", "after"} {
				if s.create("acme/web", 0) || s.create("ACME/web", 0) {
					t.Errorf("%s the census of %d names, a third spelling was created", when, others)
				}
				time.Sleep(time.Hour)
			}

			lists.Store(0)
			later := newServer(t, store)
			later.create("acme/first", 0)
			listed := lists.Load()
			time.Sleep(time.Hour)
			for _, name := range []wal.Repo{"acme/new", "acme/Other"} {
				if !later.create(name, 0) || lists.Load() != listed {
					t.Errorf("want %s created with no more listings, got %d", name, lists.Load()-listed)
				}
			}
			for i, old := range []wal.Repo{"Acme/Web", "acme/WEB"} {
				s.submit(old, deletion, withNoClaim)
				if made := later.create("acme/web", 0); made != (i == 1) {
					t.Errorf("after the deletion of %s, the name is free: %v", old, made)
				}
			}
		})
	}
}

func FuzzSpellingAfter(f *testing.F) {
	for _, text := range []string{"", "A", "AB/C1", "Ab/C1x", "Ab/D", "B", "aB/c", "ab/c1", "b"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want := ""
		for _, spelling := range strings.Fields("ab/c1 ab/C1 aB/c1 aB/C1 Ab/c1 Ab/C1 AB/c1 AB/C1") {
			if spelling > text {
				want = spelling
			}
		}
		if next := spellingAfter("aB/c1", text); next != want {
			t.Errorf("after %q: got %q, want %q", text, next, want)
		}
	})
}
