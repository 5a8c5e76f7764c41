package webhook

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// subscribe makes a repository with a hook, as the API does.
func (s *server) subscribe(repo wal.Repo, url string) {
	s.push(repo, "a")
	id, err := Mark(s.t.Context(), s.config.Bucket, wal.NewState(repo))
	if err != nil {
		s.t.Fatal(err)
	}
	s.log(repo, wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: id, URL: url, Secret: dataKey.Seal("secret")}}})
}

func TestEventThatWakesNobodyIsDeliveredAndIdleHooksAreNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		s := &server{t: t, self: cluster.Member{Name: "a"}}
		s.first = s
		s.run(store)
		// Markers and indexes sort differently, and many indexes lie between these.
		repos := []wal.Repo{"team/app", "team/app-2", "team/z"}
		for i := range 2 * listKeys {
			if _, err := bucket.Write(t.Context(), store, wal.Repo(fmt.Sprint("team/m", i)).IndexKey(), nil); err != nil {
				t.Fatal(err)
			}
		}
		for _, repo := range repos {
			s.subscribe(repo, promptURL)
		}
		for round := 1; round <= 2; round++ {
			time.Sleep(4 * patrolGap)
			for _, repo := range repos {
				s.push(repo, fmt.Sprint(round))
			}
			time.Sleep(2 * patrolGap)
			if got := s.delivered.Load(); got != int64(round*len(repos)) {
				t.Fatalf("after %d pushes to each, %d posts", round, got)
			}
		}

		time.Sleep(4*patrolGap + patrolGap/2)
		var calls, others atomic.Int64
		store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			calls.Add(1)
			if strings.Contains(call.Key, "team/app") && call.Op != buckettest.List {
				others.Add(1)
			}
			return apply()
		})
		const rounds = 10
		time.Sleep(rounds * patrolGap)
		if calls.Load() > 3*rounds || others.Load() > 0 {
			t.Errorf("idle hooks took %d calls, %d of them for one repository", calls.Load(), others.Load())
		}
	})
}

func TestOneOwnerCannotTakeEveryTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{t: t}
		s.first = s
		s.run(buckettest.NewMemory())
		s.mu.Lock()
		s.maxTasks = 8
		s.mu.Unlock()
		s.subscribe("other/app", promptURL)
		for i := range 16 {
			repo := wal.Repo(fmt.Sprint("down/app", i))
			s.subscribe(repo, downURL)
			s.push(repo, "b")
			s.committed(repo)
			time.Sleep(time.Second)
		}
		time.Sleep(4 * patrolGap)
		s.push("other/app", "b")
		s.committed("other/app")
		time.Sleep(time.Second)
		if s.delivered.Load() != 1 {
			t.Fatal("another owner's event waits")
		}

		s.subscribe("down/healthy", promptURL)
		s.push("down/healthy", "b")
		time.Sleep(100 * maxPause)
		if s.delivered.Load() != 2 {
			t.Error("the owner's healthy hook never gets a turn")
		}
	})
}

func TestSharedHookFindsEventsThatWokeNobodyAndThenOnlyLists(t *testing.T) {
	for _, repos := range []string{"team/*", "*"} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			s := &server{t: t, shared: []wal.SharedHook{{Repos: repos, Hook: wal.Hook{ID: "h", URL: promptURL, Secret: dataKey.Seal("secret")}}}}
			s.first = s
			s.run(store)
			for i := range 20 {
				s.push(wal.Repo(fmt.Sprint("team/app", i)), "a")
			}
			time.Sleep(4*patrolGap + patrolGap/2)
			if got := s.delivered.Load(); got != 20 {
				t.Fatalf("%d posts; want one for each repository", got)
			}
			var calls atomic.Int64
			store.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
				calls.Add(1)
				return apply()
			})
			const rounds = 10
			time.Sleep(rounds * patrolGap)
			if calls.Load() > 2*rounds {
				t.Errorf("idle repositories took %d calls; want two listings a round", calls.Load())
			}
		})
	}
}
