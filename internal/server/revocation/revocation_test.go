package revocation

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

var token = &auth.Grant{ID: "token", Parents: []string{"grandparent", "parent"}}

// start returns the list of a server that no peer can reach.
func start(t *testing.T, b *buckettest.Memory) *List {
	disk, err := cache.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	copies := replica.New(replica.Config{Bucket: b, Cache: disk})
	l := New(Config{Bucket: b, Copies: copies, Now: time.Now})
	t.Cleanup(func() {
		l.Close()
		copies.Close()
		disk.Close()
		time.Sleep(time.Minute) // Lets the last timers fire.
	})
	synctest.Wait()
	return l
}

func revoke(t *testing.T, l *List, id, under string) {
	if _, err := l.Revoke(t.Context(), Request{By: token, ID: id, Under: under, Until: time.Now().Add(time.Hour)}); err != nil {
		t.Fatal(err)
	}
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
		if time.Sleep(time.Hour); busy > int64(time.Minute/refreshAge) || reads.Load() != busy {
			t.Errorf("%d reads in a busy minute, and %d in an idle hour", busy, reads.Load()-busy)
		}
	})
}

func TestRevocationReachesOnlyDownALine(t *testing.T) {
	for _, c := range []struct {
		id, under string
		revokes   bool
	}{
		{"token", "", true}, {"grandparent", "", true}, {"token", "grandparent", true}, {"parent", "grandparent", true},
		{"child", "", false}, {"token", "stranger", false}, {"parent", "token", false},
	} {
		if got := (set{hash(c.id): {hash(c.under)}}).revokes(token); got != c.revokes {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestExpiredRevocationsAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, buckettest.NewMemory())
		revoke(t, l, "old", "")
		l.config.Now = func() time.Time { return time.Now().Add(time.Hour + clockSlack - time.Minute) }
		revoke(t, l, "new", "")
		if n := len(l.known.Load().set); n != 2 {
			t.Errorf("%d revocations are left within the slack", n)
		}
		l.config.Now = func() time.Time { return time.Now().Add(2*time.Hour + clockSlack) }
		revoke(t, l, "newest", "")
		if n := len(l.known.Load().set); n != 1 {
			t.Errorf("%d revocations are left after it", n)
		}
	})
}

func TestDescendantsCannotUseUpTheRoomToRevokeThem(t *testing.T) {
	parent := &auth.Grant{ID: "parent", Parents: []string{"grandparent"}}
	s, now := wal.NewState(logRepo), time.Now()
	fits := func(r Request) bool {
		r.Until = now.Add(time.Hour)
		_, err := r.updates(s, git.ID{1}, now)
		return err == nil
	}
	count := 0
	for fits(Request{By: token, ID: token.ID}) {
		for range reservedPlaces {
			count++
			name := fmt.Sprintf("%s%s/%d/x/%d", refPrefix, hash(token.Subject), count, now.Unix())
			s.Refs.Set(refs.Ref{Ref: git.Ref{Name: name, ID: git.ID{1}}}, 1)
		}
	}
	if !fits(Request{By: parent, ID: token.ID}) {
		t.Errorf("after %d revocations by its child, a token cannot revoke it", count)
	}
}

func TestServerIsBoundByWhatItAnswersEvenIfItCannotReadTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := start(t, buckettest.NewMemory())
		// A read that was begun during an outage keeps all others waiting.
		if err := l.turn.Acquire(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
		revoke(t, l, "parent", "")
		l.turn.Release(1)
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
		r := Request{By: token, ID: "child", Under: token.ID, Until: time.Now().Add(time.Hour)}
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
