package revocation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/replica"
)

var token = &auth.Grant{ID: "token", Parents: []string{"grandparent", "parent"}}

// start returns the list of a server that no peer can reach.
func start(t *testing.T, b *buckettest.Memory) *List {
	disk, err := cache.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	replicas := replica.New(replica.Config{Bucket: b, Cache: disk})
	l := New(Config{Bucket: b, Replicas: replicas})
	t.Cleanup(func() {
		l.Close()
		replicas.Close()
		disk.Close()
		time.Sleep(time.Minute) // Lets the last timers fire.
	})
	synctest.Wait()
	return l
}

func revoke(t *testing.T, l *List, id string, under ...string) {
	if _, err := l.Revoke(t.Context(), Request{ID: id, Under: under, Until: time.Now().Add(time.Hour)}); err != nil {
		t.Error(err)
	}
}

func TestServerThatIsNotToldIsBoundInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := buckettest.NewMemory()
		revoker, idle, cutOff := start(t, b), start(t, b), b.Client()
		blind := start(t, cutOff)
		cutOff.Intercept(func(context.Context, buckettest.Call, func() error) error { return errors.New("cut off") })
		revoke(t, revoker, token.ID)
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
		if got := setOf([]entry{{lineage: keysOf(strings.Fields(c.under + " " + c.id))}}).revokes(token); got != c.revokes {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestExpiredRevocationsAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, buckettest.NewMemory())
		revoke(t, l, "old")
		remainsAfter := func(wait time.Duration) bool {
			time.Sleep(wait)
			// The log learns the bucket's time from the entry after a write.
			for range 3 {
				revoke(t, l, rand.Text())
				time.Sleep(2 * replica.RecentAge)
			}
			return l.cached.Load().set.revokes(&auth.Grant{ID: "old"})
		}
		if !remainsAfter(time.Hour + clockSlack - time.Minute) {
			t.Error("it was dropped within the slack")
		}
		if remainsAfter(time.Minute) {
			t.Error("it is left after the slack")
		}
		if n := len(l.cached.Load().set.exact); n != 6 {
			t.Errorf("%d of the 6 later revocations are left", n)
		}
	})
}

func TestFloodOfRevocationsHarmsOnlyItsSender(t *testing.T) {
	of := func(lineage ...string) *auth.Grant {
		return &auth.Grant{ID: lineage[len(lineage)-1], Parents: lineage[:len(lineage)-1]}
	}
	floods := map[string]func(id string) *auth.Grant{
		"of children":      func(id string) *auth.Grant { return of("root", "team", "evil", id) },
		"of grandchildren": func(id string) *auth.Grant { return of("root", "team", "evil", id, id) },
		"in pairs":         func(id string) *auth.Grant { return of("root", "team", "evil", id[:len(id)-1], id) },
	}
	for name, flood := range floods {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := buckettest.NewMemory()
				l := start(t, b)
				l.quota = 32
				revoked := []*auth.Grant{of("root", "x"), of("root", "y"), of("root", "team", "x"), of("root", "team", "y")}
				for i := range 4 * l.quota {
					revoked = append(revoked, flood(fmt.Sprintf("%08b", i)))
				}
				for burst := range slices.Chunk(revoked, 2*l.quota) {
					var racers sync.WaitGroup
					for _, g := range burst {
						racers.Go(func() { revoke(t, l, g.ID, g.Parents...) })
					}
					racers.Wait()
				}
				revoke(t, l, "sibling", "root", "team")
				revoked = append(revoked, of("root", "team", "sibling"))

				other := start(t, b)
				if n := len(other.cached.Load().set.exact); n > l.quota {
					t.Errorf("the list has %d entries", n)
				}
				for _, g := range revoked {
					if !errors.Is(other.Check(t.Context(), g), errRevoked) {
						t.Errorf("%q works again", g.Lineage())
					}
				}
				for _, g := range []*auth.Grant{of("root", "a"), of("root", "team", "a"), of("root", "team", "evil", "younger")} {
					if err := other.Check(t.Context(), g); err != nil {
						t.Errorf("%q: %v", g.Lineage(), err)
					}
				}
				revoke(t, l, "evil", "root")
				if !errors.Is(start(t, b).Check(t.Context(), of("root", "team", "evil")), errRevoked) {
					t.Error("the sender could not be revoked")
				}
			})
		})
	}
}

func TestFoldingRevokesNoLessForNoLessTime(t *testing.T) {
	id := rapid.SampledFrom([]string{"a", "b", "c"})
	rapid.Check(t, func(t *rapid.T) {
		draw := rapid.Custom(func(t *rapid.T) entry {
			lineage := append([]string{"root"}, rapid.SliceOfN(id, 1, 3).Draw(t, "line")...)
			return entry{lineage, rapid.Bool().Draw(t, "range"), rapid.Int64Range(1, 3).Draw(t, "until")}
		})
		entries := rapid.SliceOfNDistinct(draw, 2, 20, entry.name).Draw(t, "entries")
		slices.SortFunc(entries, func(a, b entry) int { return strings.Compare(a.name(), b.name()) })
		folded := fold(entries, 1)
		if len(folded) >= len(entries) {
			t.Fatalf("%v became %v", entries, folded)
		}
		for _, e := range entries {
			covers := func(f entry) bool {
				last := len(f.lineage) - 1
				within := f.isRange && len(e.lineage) > last && slices.Equal(e.lineage[:last], f.lineage[:last]) && e.lineage[last] <= f.lineage[last]
				return f.name() == e.name() || (within && f.until >= e.until)
			}
			if !slices.ContainsFunc(folded, covers) {
				t.Fatalf("%v is lost in %v", e, folded)
			}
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
		revoke(t, l, "parent")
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
		r := Request{ID: "child", Under: token.Lineage(), Until: time.Now().Add(time.Hour)}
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
