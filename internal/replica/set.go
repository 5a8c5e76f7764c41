package replica

import (
	"container/list"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// Idle replicas are dropped early, oldest first, while there are more than
	// maxReplicas or they hold more than maxHeapBytes of small files.
	maxReplicas  = 4096
	maxHeapBytes = 96 << 20
	// objectCacheBytes bounds the inflated objects of all replicas together.
	objectCacheBytes = 32 << 20
	tickInterval     = time.Second
)

// Peers is what replicas need of a [cluster.Cluster].
type Peers interface {
	commit.Peers
	cluster.Pinger
	WarmPeers(repo string) []cluster.Member
	Isolated() bool
	SetWarm(repo string, warm bool)
	Hint(repo string, position uint64)
	Stream(ctx context.Context, from cluster.Member, name string, body []byte) (io.ReadCloser, error)
	HandleStream(name string, handler func(ctx context.Context, from cluster.Member, body []byte, w io.Writer) error)
}

// Config is what a Set depends on. Only Bucket and Cache are required.
type Config struct {
	Bucket bucket.Bucket
	Cache  *cache.Cache
	// Peers is nil for a tool that uses the bucket alone.
	Peers Peers
	// IdleAfter is how long an unused replica is kept. The default is ten minutes.
	IdleAfter time.Duration
	// FullReplicas is how many of a repository's replicas download its large blobs before
	// any request reads them. The default is [DefaultFullReplicas].
	FullReplicas int
	// OnCommit is called for each swap that this server wins. It must not block.
	OnCommit func(repo wal.Repo, head commit.Head, recordBytes int64)
	// Now gives the time that is written in entries.
	Now     func() time.Time
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Set is all the replicas on one server.
type Set struct {
	config Config
	// storage is config.Bucket.
	storage    *bucket.Monitor
	commits    *commit.Service
	watchdog   *cluster.Watchdog
	objects    *pack.Cache
	recent     recentFiles
	rangeReads rangeReads
	feeds      feeds
	pacer      pacer
	seeded     seeded
	metrics    metrics
	// heapBytes is the size of the files that replicas keep in memory.
	heapBytes atomic.Int64

	ctx, feeding      context.Context
	stop, stopFeeding context.CancelFunc
	work              sync.WaitGroup

	mu     sync.Mutex
	byRepo map[wal.Repo]*Replica
	// The replicas that nobody has open, the longest idle first. Costly ones have a list
	// of their own, so that a flood of small repositories cannot push them out.
	idle, idleCostly list.List
}

// New returns an empty set of replicas, which answers its peers' calls.
func New(config Config) *Set {
	if config.Peers == nil {
		config.Peers = alone{}
	}
	if config.IdleAfter == 0 {
		config.IdleAfter = 10 * time.Minute
	}
	if config.FullReplicas == 0 {
		config.FullReplicas = DefaultFullReplicas
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	storage := bucket.Monitored(config.Bucket)
	config.Bucket = storage
	s := &Set{config: config, storage: storage, objects: pack.NewCache(objectCacheBytes), byRepo: map[wal.Repo]*Replica{}}
	s.rangeReads.turns = make(chan struct{}, maxRangeReads)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.feeding, s.stopFeeding = context.WithCancel(s.ctx)
	s.metrics = newMetrics(s)
	s.watchdog = cluster.NewWatchdog(s.ctx, config.Peers)
	s.commits = commit.New(commit.Config{
		Bucket: config.Bucket, Peers: config.Peers, Watchdog: s.watchdog, Log: config.Log, Metrics: config.Metrics,
		OnRecord: s.spreadRecord, OnCommit: s.committed,
	})
	config.Peers.HandleStream(feedCall, s.serveFeed)
	config.Peers.HandleStream(chunkCall, s.serveChunk)
	config.Peers.Handle(seedCall, s.seeded.admit)
	s.work.Go(s.tick)
	return s
}

// Close stops all background work and drops every replica.
func (s *Set) Close() {
	s.stop()
	s.commits.Close()
	for _, r := range s.all() {
		r.drop()
	}
	s.work.Wait()
}

// Leading reports whether this server is the repository's primary.
func (s *Set) Leading(repo wal.Repo) bool { return s.commits.Leading(repo) }

// Open returns the replica of a repository, which may be empty and of a repository
// that does not exist. It does no I/O. The caller must Close it.
func (s *Set) Open(repo wal.Repo) *Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.byRepo[repo]
	switch {
	case r == nil:
		r = newReplica(s, repo)
		s.byRepo[repo] = r
	case r.users == 0:
		s.idle.Remove(r.idleElement)
		s.idleCostly.Remove(r.idleElement)
	}
	r.users++
	return r
}

// Close ends a use of the replica.
func (r *Replica) Close() {
	s := r.set
	s.mu.Lock()
	r.users--
	if r.users == 0 {
		idle := &s.idle
		if r.costly.Load() {
			idle = &s.idleCostly
		}
		r.idleSince, r.idleElement = time.Now(), idle.PushBack(r)
	}
	s.mu.Unlock()
	s.evict(&s.idle, func(oldest *Replica) bool {
		overHeap := oldest != r && s.heapBytes.Load() > maxHeapBytes
		return len(s.byRepo) > maxReplicas || overHeap
	})
}

// evict drops idle replicas, oldest first, for as long as should says so. Should
// runs with the lock held.
func (s *Set) evict(idle *list.List, should func(oldest *Replica) bool) {
	for {
		s.mu.Lock()
		front := idle.Front()
		if front == nil || !should(front.Value.(*Replica)) {
			s.mu.Unlock()
			return
		}
		r := idle.Remove(front).(*Replica)
		delete(s.byRepo, r.repo)
		if len(s.byRepo) == 0 {
			s.byRepo = map[wal.Repo]*Replica{} // A map never shrinks by itself.
		}
		s.mu.Unlock()
		r.drop()
	}
}

// evictOldest makes room on the disk, and reports whether there was an idle
// replica other than keep to take it from.
func (s *Set) evictOldest(keep *Replica) (evicted bool) {
	first := func(oldest *Replica) bool {
		should := !evicted && oldest != keep
		evicted = evicted || should
		return should
	}
	s.evict(&s.idle, first)
	s.evict(&s.idleCostly, first)
	return evicted
}

// peek returns the replica of a repository if there is one, without using it.
func (s *Set) peek(repo wal.Repo) *Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byRepo[repo]
}

func (s *Set) all() []*Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	set := make([]*Replica, 0, len(s.byRepo))
	for _, r := range s.byRepo {
		set = append(set, r)
	}
	return set
}

// tick does the periodic work of all replicas, which have no goroutine or timer of their
// own.
func (s *Set) tick() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	lastPrune := time.Now()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		expired := func(oldest *Replica) bool { return time.Since(oldest.idleSince) >= s.config.IdleAfter }
		s.evict(&s.idle, expired)
		s.evict(&s.idleCostly, expired)
		s.recent.expire()
		s.rangeReads.recent.expire()
		set := s.all()
		for _, r := range set {
			r.tick()
		}
		if len(set) == 0 {
			s.objects.Clear()
		}
		if time.Since(lastPrune) >= s.config.IdleAfter {
			lastPrune = time.Now()
			s.config.Cache.Prune()
		}
	}
}

// committed tells replicas and peers of a swap that this server has won.
func (s *Set) committed(repo wal.Repo, head commit.Head, recordBytes int64) {
	s.spreadOwnHead(repo, head)
	s.config.Peers.Hint(string(repo), uint64(head.Index.Position))
	if s.config.OnCommit != nil {
		s.config.OnCommit(repo, head, recordBytes)
	}
}
