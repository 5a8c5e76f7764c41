package limit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

const web wal.Repo = "acme/web"

var agent = &auth.Grant{ID: "a", Subject: "agent", Repos: []string{"*"}, Access: auth.Write}

// A fleet is servers that share a bucket and hear nothing from each other, under a fake clock.
type fleet struct {
	*testing.T
	servers []*Keeper
	// stored is what a count of any owner finds, except that lender has only what it has lent to acme.
	stored, lent  atomic.Int64
	calls, writes atomic.Int64
}

func withFleet(t *testing.T, servers int, test func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f, store := &fleet{T: t}, buckettest.NewMemory()
		for range servers {
			client := store.Client()
			client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				f.calls.Add(1)
				if call.Op == buckettest.Swap {
					f.writes.Add(1)
				}
				return apply()
			})
			count := func(_ context.Context, owner string) (Usage, error) {
				if owner == "lender" {
					return Usage{Lent: map[string]int64{"acme": f.lent.Load()}}, nil
				}
				return Usage{Own: Amounts{Bytes: f.stored.Load()}}, nil
			}
			k := New(Config{Bucket: client, Count: count, Log: slog.New(slog.DiscardHandler)})
			defer k.Close()
			f.servers = append(f.servers, k)
		}
		synctest.Wait()
		test(f)
	})
}

// set also lets every server's table grow too old to use.
func (f *fleet) set(a Account, r Resource, n int64) {
	if err := f.servers[0].Set(f.Context(), a, 0, map[Resource]*int64{r: &n}); err != nil {
		f.Fatal(err)
	}
	time.Sleep(maxAge + time.Second)
}

func (f *fleet) add(server int, repo wal.Repo, growth Amounts) *Exceeded {
	k := f.servers[server]
	exceeded, _ := errors.AsType[*Exceeded](errors.Join(k.Request(agent, repo), k.Take(f.Context(), agent, repo, 0, growth)))
	return exceeded
}

func TestFloodThroughEveryServerIsStopped(t *testing.T) {
	const servers, limit, perSecond = 4, 1000, 10
	for _, account := range []Account{"owner:acme", "owner:*", "subject:agent", "subject:*", "token:a"} {
		withFleet(t, servers, func(f *fleet) {
			f.set(account, Bytes, limit)
			for range 100 * perSecond {
				for server := range servers {
					if f.add(server, web, Amounts{Bytes: 1}) == nil {
						f.stored.Add(1)
					}
				}
				time.Sleep(time.Second / perSecond)
			}
			if got := f.stored.Load(); got < limit || got > limit+2*servers*perSecond {
				t.Errorf("%s: want the limit of %d, and at most two seconds' more; got %d", account, limit, got)
			}
		})
	}
}

func TestBytesThatOnlyAForkNeedsCountForItsOwnerUntilItLetsGo(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		f.set("owner:acme", Bytes, 1000)
		f.stored.Store(300)
		f.lent.Store(800)
		f.set("owner:lender", Bytes, 1000)
		f.set("owner:acme", Bytes, 1000)
		retry := func() (exceeded *Exceeded) {
			for range 4 {
				if exceeded = f.add(1, web, Amounts{Bytes: 1}); exceeded == nil {
					break
				}
				time.Sleep(2 * minRest)
			}
			return exceeded
		}
		if retry() == nil {
			t.Error("the fork's owner is not charged, or a count has forgotten it")
		}
		if table, _, _ := f.servers[0].Table(f.Context()); table["owner:acme"].Used[Bytes] != 1100 {
			t.Errorf("after several counts of each, want 1,100 bytes used, got %+v", table["owner:acme"])
		}
		f.lent.Store(0)
		if exceeded := retry(); exceeded != nil {
			t.Errorf("once the fork is gone: %v", exceeded)
		}
	})
}

func TestSpreadingOverOwnersEscapesNothingAndTheNextDayIsNew(t *testing.T) {
	long.Test(t)
	withFleet(t, 2, func(f *fleet) {
		const limit = 2 * maxTallies
		f.set("subject:agent", Repositories, limit)
		one := Amounts{Repositories: 1}
		for i := range limit {
			if exceeded := f.add(0, wal.Repo(fmt.Sprint(i, "/web")), one); exceeded != nil {
				t.Fatal(exceeded)
			}
		}
		if n := len(f.servers[0].tallies); n > maxTallies {
			t.Errorf("want at most %d tallies, got %d", maxTallies, n)
		}
		time.Sleep(maxAge)
		exceeded := f.add(1, web, one)
		if exceeded == nil {
			t.Fatal("want a server that was idle to refuse its first request")
		}
		time.Sleep(exceeded.RetryAfter)
		if exceeded := f.add(1, web, one); exceeded != nil {
			t.Errorf("after the wait that it asked for: %v", exceeded)
		}
	})
}

func TestRefusalFindsTheRoomThatCollectionMade(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		f.stored.Store(100)
		f.set("owner:acme", Bytes, 100)
		f.stored.Store(10)
		if exceeded := f.add(1, web, Amounts{Bytes: 50}); exceeded == nil || exceeded.RetryAfter != 0 {
			t.Fatalf("want a refusal by the last count, with no time to wait; got %v", exceeded)
		}
		synctest.Wait()
		if exceeded := f.add(1, web, Amounts{Bytes: 50}); exceeded != nil {
			t.Errorf("after a new count: %v", exceeded)
		}
	})
}

func TestUseIsNotCountedTwiceWhenALimitIsLowered(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		f.add(1, web, Amounts{Bytes: 60})
		f.stored.Store(60)
		time.Sleep(time.Second)
		f.set("owner:acme", Bytes, 100)
		if exceeded := f.add(1, web, Amounts{Bytes: 40}); exceeded != nil {
			t.Error(exceeded)
		}
	})
}

func TestDefaultsAdmitTheFullSizeOnOneTokenAndOneServer(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		k := f.servers[0]
		if exceeded := f.add(0, web, Amounts{Bytes: 30e9, Refs: 2e6, Repositories: 3e6}); exceeded != nil {
			t.Fatal(exceeded)
		}
		// A loop is a push of two requests and a fetch of three, and there are more reads than pushes.
		for range 5 * 2500 {
			for range 7 {
				if err := k.Request(agent, web); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Second / 2500)
		}
		if err := k.Take(f.Context(), agent, web, 2e6, Amounts{Bytes: 2500 * 40e3 * 86400, Refs: 5000}); err != nil {
			t.Errorf("a day's pushes: %v", err)
		}
	})
}

func TestFarFromALimitNothingIsWrittenAndAnIdleServerIsSilent(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		for range 600 {
			f.add(0, web, Amounts{Bytes: 1 << 20, Refs: 1})
			time.Sleep(time.Second / 10)
		}
		calls := f.calls.Load()
		if f.writes.Load() > 0 || calls > 5 {
			t.Errorf("in a minute want a read each 15 s and no write; got %d calls, %d of them writes", calls, f.writes.Load())
		}
		time.Sleep(7 * day)
		if more := f.calls.Load() - calls; more > 0 {
			t.Errorf("an idle server made %d calls", more)
		}
	})
}

func TestNobodyElseUsesUpAnOwnersRate(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		f.set("owner:acme", Requests, 100)
		f.set("subject:flooder", Requests, 1)
		k := f.servers[0]
		for range 1000 {
			_ = k.Request(nil, web)
			_ = k.Request(&auth.Grant{Subject: "stranger", Repos: []string{"other/*"}, Access: auth.Read}, web)
			_ = k.Request(&auth.Grant{Subject: "flooder", Repos: []string{"*"}, Access: auth.Read}, web)
		}
		if k.Request(nil, web) == nil {
			t.Error("want strangers to be limited")
		}
		admitted := 0
		for ; k.Request(agent, web) == nil; admitted++ {
		}
		if want := 100 - commandRequests; admitted != want {
			t.Errorf("want %d requests left for the owner's own, got %d", want, admitted)
		}
	})
}

func TestMalformedLimitsAreRefused(t *testing.T) {
	for account, limits := range map[Account]map[Resource]*int64{
		"acme": nil, "subject": nil, "owner:a/b": nil, "token:*": nil, "team:a": nil,
		"owner:a": {"ref": nil}, "owner:b": {Refs: new(int64(-1))}, "owner:c": {Requests: new(int64(0))},
	} {
		if !errors.Is(account.check(limits), ErrInvalid) {
			t.Errorf("want %s %v to be refused", account, limits)
		}
	}
}

func BenchmarkPush(b *testing.B) {
	k := New(Config{Bucket: buckettest.NewMemory(), Log: slog.New(slog.DiscardHandler)})
	defer k.Close()
	for b.Loop() {
		_ = k.Request(agent, web)
		_ = k.Take(b.Context(), agent, web, 0, Amounts{Bytes: 1})
	}
}

func TestAskingForManyOwnersDoesNotMakeAServerForgetWhatWasAdded(t *testing.T) {
	withFleet(t, 1, func(f *fleet) {
		const limit, step = 1_000_000, 500 // A step is too small for the table to hear of.
		f.set("subject:agent", Bytes, limit)
		f.add(0, web, Amounts{Bytes: step})
		for n := range 4 * maxTallies {
			f.servers[0].Request(nil, wal.Repo(fmt.Sprint("owner", n, "/name")))
		}
		if f.add(0, web, Amounts{Bytes: limit - step + 1}) == nil {
			t.Error("the subject has added more than its limit")
		}
	})
}
