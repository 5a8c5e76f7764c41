package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

var dataKey = auth.Sealer{make([]byte, 32)}

const (
	promptURL = "http://prompt.example"
	slowURL   = "http://slow.example"
	// flakyURL fails every other post, and downURL all of them.
	flakyURL = "http://flaky.example"
	downURL  = "http://down.example"
)

// A server is a Service, with its peers and its receivers.
type server struct {
	*Service
	t         *testing.T
	self      cluster.Member
	first     *server
	handlers  sync.Map
	posted    atomic.Int64
	delivered atomic.Int64
	// mended has downURL take its posts, and keeps them in received.
	mended   atomic.Bool
	received chan Delivery
	shared   []wal.SharedHook
}

func (s *server) Self() cluster.Member         { return s.self }
func (s *server) Rank(string) []cluster.Member { return []cluster.Member{s.first.self} }

func (s *server) Call(ctx context.Context, _ cluster.Member, name string, body []byte) ([]byte, error) {
	time.Sleep(time.Millisecond)
	handler, _ := s.first.handlers.Load(name)
	return handler.(func(context.Context, cluster.Member, []byte) ([]byte, error))(ctx, s.self, body)
}

func (s *server) Handle(name string, handler func(context.Context, cluster.Member, []byte) ([]byte, error)) {
	s.handlers.Store(name, handler)
}

func (s *server) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.String() == slowURL {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	if r.URL.String() == downURL && s.mended.Load() {
		var d Delivery
		err := json.NewDecoder(r.Body).Decode(&d)
		s.received <- d
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
	}
	if n := s.posted.Add(1); r.URL.String() == downURL || (r.URL.String() == flakyURL && n%2 == 1) {
		return &http.Response{StatusCode: http.StatusInternalServerError, Body: http.NoBody}, nil
	}
	s.delivered.Add(1)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func (s *server) run(b *buckettest.Memory) {
	disk, err := cache.Open(s.t.TempDir(), 0)
	if err != nil {
		s.t.Fatal(err)
	}
	replicas := propose.New(replica.Config{Bucket: b, Cache: disk}, propose.Config{
		SharedHooks: func(context.Context) ([]wal.SharedHook, error) { return s.shared, nil },
	})
	s.Service = New(Config{
		SharedHooks: func(context.Context, time.Duration) ([]wal.SharedHook, error) { return s.shared, nil },
		DataKey:     dataKey, Bucket: b, Replicas: replicas, Peers: s, Now: time.Now, Log: slog.New(slog.DiscardHandler),
	})
	s.client.Transport = s
	s.t.Cleanup(func() {
		s.Close()
		replicas.Close()
		disk.Close()
		time.Sleep(time.Minute) // Lets the last timers fire.
	})
}

func (s *server) log(repo wal.Repo, e wal.Entry) {
	c := s.config.Replicas.Open(repo)
	defer c.Close()
	base, err := c.Confirm(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	defer base.Release()
	if v, err := c.Propose(s.t.Context(), base.State, e); err != nil || v.Code != wal.Accepted {
		s.t.Fatal(v, err)
	}
}

func (s *server) push(repo wal.Repo, branch string) {
	s.log(repo, wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: "refs/heads/" + branch, New: hashtest.ID(1)}}}})
}

// fallBehind gives a repository hooks, and an event for them to deliver.
func (s *server) fallBehind(repo wal.Repo, url string, hooks int) {
	s.push(repo, "a")
	for i := range hooks {
		s.log(repo, wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: fmt.Sprint(i), URL: url, Secret: dataKey.Seal("secret")}}})
	}
	s.push(repo, "b")
}

func (s *server) committed(repo wal.Repo) {
	s.OnCommit(repo, commit.Head{Index: &wal.Index{MaybeHooksOrExpiry: true}})
}

func TestServersThatEachRankTheOtherFirstDeliver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		a := &server{t: t, self: cluster.Member{Name: "a"}}
		b := &server{t: t, self: cluster.Member{Name: "b"}, first: a}
		a.first = b
		a.run(store)
		b.run(store)
		a.fallBehind("team/app", promptURL, 1)
		a.committed("team/app")
		b.committed("team/app")
		time.Sleep(time.Minute)
		if a.delivered.Load()+b.delivered.Load() == 0 {
			t.Error("nothing was delivered")
		}
	})
}

func TestSlowHooksDoNotHoldUpAnotherOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{t: t}
		s.first = s
		s.run(buckettest.NewMemory())
		s.fallBehind("prompt/app", promptURL, 1)
		for i := range maxPosts/wal.MaxHooks + 1 {
			repo := wal.Repo(fmt.Sprint("slow/app", i))
			s.fallBehind(repo, slowURL, wal.MaxHooks)
			s.committed(repo)
		}
		time.Sleep(time.Second)
		s.committed("prompt/app")
		time.Sleep(time.Second)
		if s.delivered.Load() != 1 {
			t.Error("the delivery waits behind another owner's")
		}
	})
}

func TestSlowHooksOfManyOwnersDoNotHoldUpAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hooks = 3
		s := &server{t: t}
		s.first = s
		s.run(buckettest.NewMemory())
		s.fallBehind("prompt/app", promptURL, hooks)
		for i := range 2 * maxPosts / wal.MaxHooks {
			repo := wal.Repo(fmt.Sprint("slow", i%8, "/app", i))
			s.fallBehind(repo, slowURL, wal.MaxHooks)
			s.committed(repo)
		}
		time.Sleep(time.Second)
		s.committed("prompt/app")
		time.Sleep(2 * time.Second)
		if got := s.delivered.Load(); got != hooks {
			t.Errorf("%d deliveries were made, want %d", got, hooks)
		}
	})
}

func TestPauseGrowsOnlyWhileNothingIsDelivered(t *testing.T) {
	const batches = 8
	// Pauses that double from firstPause leave time for six posts.
	for url, want := range map[string]int64{flakyURL: 2 * batches, downURL: 6} {
		synctest.Test(t, func(t *testing.T) {
			s := &server{t: t}
			s.first = s
			s.run(buckettest.NewMemory())
			s.fallBehind("team/app", url, 1)
			for i := range (batches - 1) * maxDeliveryEvents {
				s.push("team/app", fmt.Sprint(i))
			}
			s.committed("team/app")
			time.Sleep(48 * firstPause)
			if got := s.posted.Load(); got != want {
				t.Errorf("%s got %d posts, want %d", url, got, want)
			}
		})
	}
}

func TestPostsDoNotEachWaitForTheLog(t *testing.T) {
	const batches = 20
	synctest.Test(t, func(t *testing.T) {
		s, store := &server{t: t}, buckettest.NewMemory()
		s.first = s
		s.run(store)
		s.fallBehind("team/app", promptURL, 1)
		for i := range (batches - 1) * maxDeliveryEvents {
			s.push("team/app", fmt.Sprint(i))
		}
		var swaps atomic.Int64
		store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap {
				swaps.Add(1)
			}
			return apply()
		})
		s.committed("team/app")
		time.Sleep(time.Minute)
		if s.delivered.Load() != batches || swaps.Load() != 1 {
			t.Errorf("%d posts took %d swaps, want %d to take that of one entry", s.delivered.Load(), swaps.Load(), batches)
		}
	})
}

func TestHookThatIsDeletedWhileItWaitsForRoomGetsNoPost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{t: t}
		s.first = s
		s.run(buckettest.NewMemory())
		s.fallBehind("team/app", promptURL, 2)
		var large wal.Push
		for i := range smallBytes / 100 {
			large.Updates = append(large.Updates, wal.Update{Name: fmt.Sprintf("refs/heads/%05d", i), New: hashtest.ID(1)})
		}
		s.log("team/app", wal.Entry{Push: &large})
		s.memory.bodies.TryAcquire(maxLargeBytes)
		s.memory.spare.TryAcquire(maxLargeBytes)
		s.memory.disk.TryAcquire(maxDiskBytes)
		s.committed("team/app")
		time.Sleep(time.Minute)
		s.log("team/app", wal.Entry{Unsubscribe: &wal.Unsubscribe{ID: "0"}})
		s.memory.spare.Release(maxLargeBytes)
		time.Sleep(time.Minute)
		if n := s.delivered.Load(); n != 1 {
			t.Errorf("%d posts were made; want only that of the hook which stays", n)
		}
	})
}
