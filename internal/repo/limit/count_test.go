package limit

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

const ownedRepositories = 1000

// slowCounter returns a Keeper whose counts take a while, and find an owner at its limit.
func slowCounter(store *buckettest.Memory, takes time.Duration, fleeting bool) *Keeper {
	count := func(ctx context.Context, _ string) (Usage, error) {
		clock.Sleep(ctx, takes)
		return Usage{Own: Amounts{Repositories: ownedRepositories}}, ctx.Err()
	}
	return New(Config{Bucket: store.Client(), Count: count, Fleeting: fleeting, Log: slog.New(slog.DiscardHandler)})
}

func limitRepositories(t *testing.T, k *Keeper, n int64) {
	t.Helper()
	if err := k.Set(t.Context(), "owner:acme", 0, map[Resource]*int64{Repositories: &n}); err != nil {
		t.Fatal(err)
	}
}

func TestLimitBindsThoughItsCountIsAbandoned(t *testing.T) {
	for name, c := range map[string]struct {
		fleeting bool
		within   time.Duration
	}{"a command ends": {true, 0}, "a server stops": {false, maxAge + 5*time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			setter := slowCounter(store, time.Minute, c.fleeting)
			limitRepositories(t, setter, ownedRepositories)
			setter.Close()
			server := slowCounter(store, 3*time.Second, false)
			defer server.Close()
			for end := time.Now().Add(c.within); time.Now().Before(end); time.Sleep(time.Second) {
				if err := server.Request(agent, "other/web"); err != nil {
					t.Fatal(err)
				}
			}
			if err := server.Take(t.Context(), agent, web, 0, Amounts{Repositories: 1}); !errors.As(err, new(*Exceeded)) {
				t.Errorf("%s: a creation beyond the limit gets %v", name, err)
			}
		})
	}
}

func TestOverlappingCountsDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := slowCounter(buckettest.NewMemory(), time.Minute, false)
		defer k.Close()
		limitRepositories(t, k, 1)
		limitRepositories(t, k, ownedRepositories+1)
		time.Sleep(2 * time.Minute)
		if err := k.Take(t.Context(), agent, web, 0, Amounts{Repositories: 1}); err != nil {
			t.Errorf("a creation within the limit gets %v", err)
		}
	})
}
