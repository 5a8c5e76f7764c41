package revocation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
)

var token = &auth.Grant{ID: "token", Parents: []string{"grandparent", "parent"}}

// of returns the grant with a lineage.
func of(lineage ...string) *auth.Grant {
	return &auth.Grant{ID: lineage[len(lineage)-1], Parents: lineage[:len(lineage)-1]}
}

// open returns the list of a server that no peer can reach.
func open(t testing.TB, b *buckettest.Memory, dir string, memoryBytes int64) *List {
	disk, err := cache.Open(dir, 0)
	if err != nil {
		t.Fatal(err)
	}
	replicas := propose.New(replica.Config{Bucket: b, Cache: disk, MemoryBytes: memoryBytes}, propose.Config{})
	l := New(Config{Bucket: b, Replicas: replicas})
	t.Cleanup(func() {
		l.Close()
		replicas.Close()
		disk.Close()
	})
	return l
}

// start is open under a fake clock.
func start(t *testing.T, b *buckettest.Memory) *List { return startIn(t, b, t.TempDir(), 0) }

// A server with littleMemoryBytes has a table of thousands of entries only on its disk.
const littleMemoryBytes = 32 << 20

func startIn(t *testing.T, b *buckettest.Memory, dir string, memoryBytes int64) *List {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Lets the last timers fire.
	l := open(t, b, dir, memoryBytes)
	synctest.Wait()
	return l
}

func revoke(t *testing.T, l *List, id, under string) {
	if _, err := l.Revoke(t.Context(), Request{ID: id, Under: under, Until: time.Now().Add(time.Hour)}); err != nil {
		t.Error(err)
	}
}

// fill revokes the children of "root" with the ids from first up to end, for an hour, and
// moves the whole list into ref tables.
func fill(t testing.TB, l *List, first, end int) {
	const batch = 50_000
	c := l.config.Replicas.Open(logRepo)
	defer c.Close()
	upkeep := maintain.New(maintain.Config{Bucket: l.config.Bucket, Replicas: l.config.Replicas})
	defer upkeep.Close()
	for ; first < end; first += batch {
		var updates []wal.Update
		for i := first; i < min(first+batch, end); i++ {
			e := entry{keyOf("root", fmt.Sprint(i)).String(), sortable(time.Now().Add(time.Hour).Unix())}
			updates = append(updates, wal.Update{Name: e.keyName(), New: refValue}, wal.Update{Name: e.expiryName(), New: refValue})
		}
		_, err := change(t.Context(), c, "test", func(*wal.State) ([]wal.Update, error) { return updates, nil })
		if err != nil {
			t.Fatal(err)
		}
		if _, err := upkeep.GC(t.Context(), logRepo, maintain.Options{}, func(string) {}); err != nil {
			t.Fatal(err)
		}
	}
}

// countRefs reads the list again, and counts its refs.
func countRefs(t *testing.T, l *List) (n int) {
	if err := l.refresh(t.Context(), time.Now()); err != nil {
		t.Fatal(err)
	}
	s := l.cached.borrow()
	defer s.Release()
	for _, err := range s.Refs.Scan("", "") {
		if err != nil {
			t.Fatal(err)
		}
		n++
	}
	return n
}

func TestServerThatIsNotToldIsBoundInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		revoker, idle, cutOff := start(t, b), start(t, b), b.Client()
		blind := start(t, cutOff)
		cutOff.Intercept(func(context.Context, buckettest.Call, func() error) error { return errors.New("cut off") })
		revoke(t, revoker, token.ID, "")
		time.Sleep(MaxAge + time.Millisecond)
		if err := idle.Check(t.Context(), token); !errors.Is(err, errRevoked) {
			t.Errorf("an idle server says %v", err)
		}
		if err := blind.Check(t.Context(), token); !errors.Is(err, replica.ErrUnconfirmed) {
			t.Errorf("a server without storage says %v", err)
		}
	})
}

func TestChecksNeitherWaitNorRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		l := start(t, b)
		var reads atomic.Int64
		b.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			reads.Add(1)
			time.Sleep(time.Second)
			return apply()
		})
		for range 6000 {
			time.Sleep(10 * time.Millisecond)
			if before := time.Now(); l.Check(t.Context(), token) != nil || time.Since(before) > 0 {
				t.Fatal("a check failed, or waited")
			}
		}
		synctest.Wait()
		busy := reads.Load()
		time.Sleep(time.Hour)
		if busy > int64(time.Minute/refreshAge) || reads.Load() != busy {
			t.Errorf("%d reads in a busy minute, and %d in an idle hour", busy, reads.Load()-busy)
		}
	})
}

func TestRevocationReachesOnlyDescendants(t *testing.T) {
	for _, c := range []struct {
		id, under string
		revokes   bool
	}{
		{"token", "", true}, {"grandparent", "", true}, {"token", "grandparent", true}, {"parent", "grandparent", true},
		{"child", "", false}, {"token", "stranger", false}, {"parent", "token", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := buckettest.NewMemory()
			revoker := start(t, b)
			revoke(t, revoker, c.id, c.under)
			for _, l := range []*List{revoker, start(t, b)} {
				if err := l.Check(t.Context(), token); errors.Is(err, errRevoked) != c.revokes {
					t.Errorf("%+v: got %v", c, err)
				}
			}
		})
	}
}

func TestLongListRevokesExactlyWhatWasRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const revoked = 20_000
		b := buckettest.NewMemory()
		revoker := start(t, b)
		fill(t, revoker, 0, revoked)
		revoke(t, revoker, "last", "root")
		l := start(t, b)
		for i := range 2 * revoked {
			var want error
			if i < revoked {
				want = errRevoked
			}
			if err := l.Check(t.Context(), of("root", fmt.Sprint(i))); !errors.Is(err, want) {
				t.Fatalf("token %d: %v", i, err)
			}
		}
	})
}

func TestCorruptTableAdmitsNoRevokedToken(t *testing.T) {
	zero := func(path string) error {
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer f.Close()
		info, err := f.Stat()
		if err == nil {
			_, err = f.WriteAt(make([]byte, info.Size()), 0)
		}
		return err
	}
	harms := map[string]func(path string) error{
		"zeroed":             zero,
		"truncated":          func(path string) error { return os.Truncate(path, 0) },
		"zeroed and deleted": func(path string) error { return errors.Join(zero(path), os.Remove(path)) },
	}
	for name, harm := range harms {
		// After an hour the replica has been dropped, and only the snapshot is left.
		for _, idle := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprint(name, " after ", idle), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					b, dir := buckettest.NewMemory(), t.TempDir()
					fill(t, start(t, b), 0, 5000)
					store := b.Client()
					l := startIn(t, store, dir, littleMemoryBytes)
					time.Sleep(idle)
					if err := l.Check(t.Context(), token); err != nil {
						t.Fatal(err)
					}
					tables, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
					if len(tables) == 0 {
						t.Fatal("no table is on the disk")
					}
					for _, path := range tables {
						if err := harm(path); err != nil {
							t.Fatal(err)
						}
					}

					store.Intercept(func(context.Context, buckettest.Call, func() error) error { return errors.New("cut off") })
					if err := l.Check(t.Context(), of("root", "7")); !errors.Is(err, replica.ErrUnconfirmed) {
						t.Errorf("without storage, a revoked token gets %v", err)
					}
					store.Intercept(nil)
					if err := l.Check(t.Context(), of("root", "7")); !errors.Is(err, errRevoked) {
						t.Errorf("a revoked token gets %v", err)
					}
					if revoked, err := l.cached.revokes(token); revoked || err != nil {
						t.Errorf("the repaired snapshot says %v, %v of another token", revoked, err)
					}
				})
			})
		}
	}
}

func TestExpiredRevocationsAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const old = 2*maxDropped + 1
		l := start(t, buckettest.NewMemory())
		fill(t, l, 0, old)
		leftAfter := func(wait time.Duration) int {
			time.Sleep(wait)
			// The log learns the bucket's time from the entry after a write.
			for range 3 {
				revoke(t, l, rand.Text(), "")
				time.Sleep(2 * replica.RecentAge)
			}
			return countRefs(t, l) / 2
		}
		if n := leftAfter(time.Hour + clockSlack - time.Minute); n != old+3 {
			t.Errorf("%d entries were dropped within the slack", old+3-n)
		}
		if n := leftAfter(time.Minute); n != 6 || countRefs(t, l) != 12 {
			t.Errorf("%d entries are left, not just the 6 later ones", n)
		}
		if err := l.Check(t.Context(), of("root", "0")); err != nil {
			t.Errorf("an entry is left after the slack: %v", err)
		}
	})
}

func TestPruningReadsOnlyWhatExpires(t *testing.T) {
	s := wal.NewState(logRepo)
	s.Timeline.Latest.Unix = int64(clockSlack.Seconds()) + 10
	add := func(until int64) {
		var ref refs.Ref
		ref.Name = entry{keyOf("", rand.Text()).String(), sortable(until)}.expiryName()
		s.Refs.Set(ref, 1)
	}
	for until := range int64(10_000) {
		add(until)
	}
	updates, next, err := dropExpired(s, "")
	if len(updates) != 2*10 || err != nil {
		t.Fatalf("%d updates, %v", len(updates), err)
	}
	s.Timeline.Latest.Unix++
	if updates, _, err := dropExpired(s, next); len(updates) != 2 || err != nil {
		t.Errorf("a second later: %d updates, %v", len(updates), err)
	}
}

func TestRacingRevocationsAreAllLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		l := start(t, b)
		var racers sync.WaitGroup
		for i := range 128 {
			racers.Go(func() { revoke(t, l, fmt.Sprint(i/2), "root") })
		}
		racers.Wait()
		other := start(t, b)
		for i := range 64 {
			if err := other.Check(t.Context(), of("root", fmt.Sprint(i))); !errors.Is(err, errRevoked) {
				t.Errorf("token %d: %v", i, err)
			}
		}
	})
}

func TestCheckIsFreeIfNothingWasEverRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, buckettest.NewMemory())
		allocations := testing.AllocsPerRun(100, func() { _ = l.Check(t.Context(), token) })
		if allocations > 0 || l.cached.borrow() != nil {
			t.Errorf("a check makes %v allocations, or the server holds a snapshot", allocations)
		}
	})
}

func TestServerIsBoundByWhatItAnswersEvenIfItCannotReadTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, buckettest.NewMemory())
		// A read that was begun during an outage keeps all others waiting.
		if err := l.readLock.Acquire(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
		revoke(t, l, "parent", "")
		l.readLock.Release(1)
		for range 2 * MaxAge / time.Second {
			if err := l.Check(t.Context(), token); !errors.Is(err, errRevoked) {
				t.Fatalf("the server that revoked the token says %v", err)
			}
			time.Sleep(time.Second)
		}
	})
}

// A repeat is not logged, so nothing limits how often a holder can make one.
func TestRepeatedRevocationsDoNotSlowEveryCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, buckettest.NewMemory())
		r := Request{ID: "child", Under: token.ID, Until: time.Now().Add(time.Hour)}
		costAfter := func(repeats int) (allocations float64) {
			for range repeats {
				if _, err := l.Revoke(t.Context(), r); err != nil {
					t.Fatal(err)
				}
			}
			return testing.AllocsPerRun(100, func() { _ = l.Check(t.Context(), token) })
		}
		if first, later := costAfter(1), costAfter(100); later > 2*first {
			t.Errorf("a check made %v allocations, and now makes %v", first, later)
		}
	})
}

// BenchmarkCheck checks a token that is not revoked, which takes the most lookups.
func BenchmarkCheck(b *testing.B) {
	store, filled := buckettest.NewMemory(), 0
	writer := open(b, store, b.TempDir(), 0)
	for _, entries := range []int{0, 1000, 1_000_000} {
		b.Run(fmt.Sprint(entries, " entries"), func(b *testing.B) {
			fill(b, writer, filled, entries)
			filled = entries
			l := open(b, store, b.TempDir(), 0)
			for _, parents := range []int{0, 2, auth.MaxParents} {
				b.Run(fmt.Sprint(parents, " parents"), func(b *testing.B) {
					g := of(rand.Text())
					for range parents {
						g.Parents = append(g.Parents, rand.Text())
					}
					if err := l.Check(b.Context(), g); err != nil {
						b.Fatal(err)
					}
					b.ReportAllocs()
					for b.Loop() {
						if err := l.Check(b.Context(), g); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
		})
	}
}

func TestRevocationOutlastsAnOlderIndex(t *testing.T) {
	for _, first := range []string{"check", "revoke another"} {
		synctest.Test(t, func(t *testing.T) {
			b := buckettest.NewMemory()
			running := start(t, b)
			revoke(t, running, "earlier", "")
			backup, _, errGet := b.Get(t.Context(), logRepo.IndexKey(), bucket.Absent)
			revoke(t, running, token.ID, "")
			time.Sleep(2 * MaxAge)
			if _, errPut := bucket.Write(t.Context(), b, logRepo.IndexKey(), backup); errGet != nil || errPut != nil {
				t.Fatal(errGet, errPut)
			}
			// The token stays refused while the list is being mended.
			var admitted atomic.Bool
			b.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
				if revoked, _ := running.cached.revokes(token); !revoked {
					admitted.Store(true)
				}
				return apply()
			})
			if first == "check" {
				_ = running.Check(t.Context(), token) // Its answer is judged below.
			} else {
				revoke(t, running, "later", "")
			}
			for _, l := range []*List{start(t, b), running} {
				if err := l.Check(t.Context(), token); !errors.Is(err, errRevoked) {
					t.Errorf("%s: the revoked token gets %v", first, err)
				}
				if err := l.Check(t.Context(), of("innocent")); err != nil {
					t.Error(err)
				}
			}
			if admitted.Load() {
				t.Errorf("%s: for a moment the token was not revoked", first)
			}
		})
	}
}
