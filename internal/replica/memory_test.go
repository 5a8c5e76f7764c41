package replica_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A quiet repository remembers the names that it has deleted, and one tenant can have many.
func TestIdleReplicasThatRememberMostGiveWay(t *testing.T) {
	const repos, names, roomFor = 12, 8192, 4
	synctest.Test(t, func(t *testing.T) {
		s, disk := &server{t: t, metrics: prometheus.NewRegistry()}, must(cache.Open(t.TempDir(), 0))
		defer disk.Close()
		set := replica.New(replica.Config{Bucket: buckettest.NewMemory(), Cache: disk, Metrics: s.metrics, MemoryBytes: 8 * roomFor * 8 * names})
		defer set.Close()
		use := func(repo wal.Repo, work func()) *replica.Replica {
			s.Replica = set.Open(repo)
			defer s.Close()
			work()
			return s.Replica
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
