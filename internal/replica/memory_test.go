package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
)

// A quiet repository remembers the names that it has deleted, and one tenant can have many.
func TestIdleReplicasThatRememberMostGiveWay(t *testing.T) {
	const repos, names, roomFor = 12, 8192, 4
	synctest.Test(t, func(t *testing.T) {
		s, disk := &server{t: t, metrics: prometheus.NewRegistry()}, must(cache.Open(t.TempDir(), 0))
		defer disk.Close()
		set := propose.New(replica.Config{Bucket: buckettest.NewMemory(), Cache: disk, Metrics: s.metrics, MemoryBytes: 8 * roomFor * 8 * names}, propose.Config{})
		defer set.Close()
		use := func(repo wal.Repo, work func()) *propose.Proposer {
			s.Proposer = set.Open(repo)
			defer s.Close()
			work()
			return s.Proposer
		}
		b := newBlob(1, 100)
		innocent := use(testRepo, func() { s.push(b) })
		var creations, deletions wal.Push
		for i := range names {
			creations.Updates = append(creations.Updates, wal.Update{Name: fmt.Sprint("refs/x/", i), New: b.id()})
			deletions.Updates = append(deletions.Updates, wal.Update{Name: fmt.Sprint("refs/x/", i), Old: b.id()})
		}
		for i := range repos {
			use(wal.Repo(fmt.Sprint("other/app", i)), func() {
				s.push(b)
				for _, p := range []*wal.Push{&creations, &deletions} {
					s.log(wal.Entry{Push: p, Since: must(s.ConfirmHead(t.Context())).Index.Position})
				}
			})
		}
		if n := s.metric("kedge_replicas"); n > roomFor+2 {
			t.Errorf("%d replicas are kept, want those that fit, the last and the small one", n)
		}
		if use(testRepo, func() {}) != innocent {
			t.Error("the small replica was dropped, want only those that remember much")
		}
	})
}

// startWithMemory returns a server that has no replica open.
func startWithMemory(t *testing.T, store *buckettest.Memory, memoryBytes int64) (s *server, set *propose.Set) {
	s, disk := &server{t: t, store: store.Client(), metrics: prometheus.NewRegistry()}, must(cache.Open(t.TempDir(), 0))
	set = propose.New(replica.Config{Bucket: s.store, Cache: disk, Metrics: s.metrics, MemoryBytes: memoryBytes}, propose.Config{})
	t.Cleanup(func() {
		set.Close()
		disk.Close()
	})
	return s, set
}

func TestServerKeepsAsManyReplicasAsItsMemoryAllows(t *testing.T) {
	for memoryBytes, want := range map[int64]int{64 << 20: 512, 1 << 30: 8192} {
		synctest.Test(t, func(t *testing.T) {
			s, set := startWithMemory(t, buckettest.NewMemory(), memoryBytes)
			for i := range want + 100 {
				set.Open(wal.Repo(fmt.Sprint("other/app", i))).Close()
			}
			if n := s.metric("kedge_replicas"); n != want {
				t.Errorf("%d bytes keep %d replicas, want %d", memoryBytes, n, want)
			}
		})
	}
}

func TestIdleReplicasThatWereBusyGiveUpTheirPacks(t *testing.T) {
	const memoryBytes, repos, pushes, pushBytes = 16 << 20, 10, 8, 100 << 10
	synctest.Test(t, func(t *testing.T) {
		s, set := startWithMemory(t, buckettest.NewMemory(), memoryBytes)
		for i := range repos {
			s.Proposer = set.Open(wal.Repo(fmt.Sprint("other/app", i)))
			for k := range pushes {
				s.push(newBlob(byte(k), pushBytes))
			}
			s.Close()
		}
		time.Sleep(3 * time.Second)
		if bytes := s.metric("kedge_replica_heap_bytes"); bytes > memoryBytes/8 || bytes == 0 {
			t.Errorf("idle replicas keep %d bytes, want as many as fit in %d", bytes, memoryBytes/8)
		}
	})
}

func TestReplicasThatAreHeldOpenHaveNoRoomForEveryKey(t *testing.T) {
	const memoryBytes, repos, answerBytes = 4 << 20, 20, 32 << 10
	for _, cold := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store := buckettest.NewMemory()
			writer, writers := startWithMemory(t, store, 0)
			_, readers := startWithMemory(t, store, memoryBytes)
			upkeep := maintain.New(maintain.Config{Bucket: writer.store, Replicas: writers, Retain: retain})
			read := func(repo wal.Repo) (receiptBytes int64, err error) {
				snap, err := readers.Open(repo).Confirm(t.Context()) // It is never closed, like a stream's.
				if err != nil {
					return 0, err
				}
				defer snap.Release()
				return snap.ReceiptBytes(), nil
			}
			fill := func(repo wal.Repo, bytes int) (int64, error) {
				writer.Proposer = writers.Open(repo)
				defer writer.Close()
				writer.push(newBlob(1, 10))
				if !cold {
					must(read(repo))
				}
				writer.log(wal.Entry{Request: wal.Request{ID: wal.RequestID{1}, Key: new(wal.Key)}, Refuse: &wal.Refuse{Answer: make([]byte, bytes)}})
				must(upkeep.GC(t.Context(), repo, maintain.Options{}, nil))
				return read(repo)
			}
			var total int64
			for i := range repos {
				bytes, err := fill(wal.Repo(fmt.Sprintf("owner%d/app", i)), answerBytes)
				if err != nil && !errors.Is(err, cost.ErrBusy) {
					t.Fatal(err)
				}
				total += bytes
			}
			if total > memoryBytes/2 || total < memoryBytes/8 {
				t.Errorf("the open replicas have %d bytes of receipts", total)
			}
			if _, err := fill(testRepo, 10); err != nil {
				t.Errorf("an owner with few keys: %v", err)
			}
		})
	}
}

func TestOwnersWhoHeedTheRefusalOfKeysAreNeverRefusedReads(t *testing.T) {
	const memoryBytes, owners, answerBytes = 4 << 20, 6, 2 << 10
	synctest.Test(t, func(t *testing.T) {
		s, set := startWithMemory(t, buckettest.NewMemory(), memoryBytes)
		takeKey := func(repo wal.Repo) bool {
			s.Proposer = set.Open(repo) // It is never closed, like a stream's.
			snap := s.confirm()
			defer snap.Release()
			if !snap.HasRoomForKey() {
				return false
			}
			refuse := &wal.Refuse{Answer: make([]byte, answerBytes)}
			request := wal.Request{Key: new(wal.Key)}
			copy(request.ID[:], fmt.Sprint(snap.Position))
			s.log(wal.Entry{Request: request, Refuse: refuse})
			return true
		}
		for taken := true; taken; {
			taken = false
			for i := range owners {
				taken = takeKey(wal.Repo(fmt.Sprintf("owner%d/app", i))) || taken
			}
		}
		if !takeKey(testRepo) {
			t.Error("an owner with no keys is refused its first")
		}
	})
}

func TestUnfoldedPushesAreFoldedByAnotherServerOrElseRefused(t *testing.T) {
	const memoryBytes, pushBytes = 16 << 20, 100 << 10
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		primary, set := startWithMemory(t, store, memoryBytes) // It folds nothing, as if its disk were full.
		primary.Proposer = set.Open(testRepo)
		pushes := 0
		tryPush := func() error {
			pushes++
			b := newBlob(byte(pushes), pushBytes)
			_, err := primary.propose(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: b.ref(), New: b.id()}}}, Inline: b.pack()})
			return err
		}
		err := tryPush()
		for ; err == nil && pushes*pushBytes < memoryBytes/2; err = tryPush() {
			time.Sleep(time.Second)
		}
		if !errors.Is(err, cost.ErrBusy) || errors.Is(err, replica.ErrUnknown) || pushes*pushBytes < memoryBytes/4 {
			t.Errorf("push %d gave %v", pushes, err)
		}

		other, others := startWithMemory(t, store, memoryBytes)
		defer maintain.New(maintain.Config{Bucket: other.store, Replicas: others, Retain: retain}).Close()
		other.Proposer = others.Open(testRepo)
		other.serves(newBlob(1, pushBytes))
		time.Sleep(time.Minute)
		if err := tryPush(); err != nil {
			t.Errorf("once another server has read the repository, a push gave %v", err)
		}
	})
}
