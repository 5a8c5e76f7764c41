package replica

import (
	"cmp"
	"container/list"
	"context"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/confirm"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// Idle replicas are dropped early, oldest first, while they take more than an eighth of the memory at
	// replicaBytes each, or their small files and indexes take more than a sixteenth.
	replicaBytes = 16 << 10
	minReplicas  = 256
	// maxObjectCacheBytes bounds the inflated objects of all replicas together.
	maxObjectCacheBytes = 512 << 20
	tickInterval        = time.Second
)

// Peers is what replicas need of a [cluster.Cluster].
type Peers interface {
	commit.Peers
	cluster.Pinger
	WarmPeers(repo string) []cluster.Member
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
	// BucketAddress and DirectReads are those of [confirm.Config]. The default is [confirm.DefaultDirectReads].
	BucketAddress string
	DirectReads   int
	// IdleAfter is how long an unused replica is kept. The default is ten minutes.
	IdleAfter time.Duration
	// Retain is the retention window, which long answers must be marked well within. The default is a day.
	Retain time.Duration
	// Clock is by default one on Bucket that suits Retain.
	Clock *age.Clock
	// Neighbours is [cluster.Cluster.Neighbours]. By default all servers are in one zone.
	Neighbours func() []cluster.Member
	// MemoryBytes is the server's budget, of which the caches take up to a quarter. The default is 2 GiB.
	MemoryBytes int64
	// Leading reports whether this server is a repository's primary, whose replica never rests. By default it is not.
	Leading func(wal.Repo) bool
	// OnUnprepared is called now and then, on a repository's first-ranked server, if reads
	// lack derived files. It must not block.
	OnUnprepared func(wal.Repo)
	// Rollups says that servers write those, so a cold start looks for one.
	Rollups bool
	// Now gives the time that is written in entries.
	Now     func() time.Time
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Set is all the replicas on one server.
type Set struct {
	config Config
	// storage is config.Bucket.
	storage  *bucket.Monitor
	confirms *confirm.Service
	losses   *loss.Watch
	watchdog *cluster.Watchdog
	objects  *pack.Cache
	blocks   *blocks.Store
	feeds    feeds
	marks    *markWriter
	metrics  metrics
	polls    *rate.Limiter
	// heapBytes is the size of the files that replicas keep in memory, and headBytes that of their indexes.
	heapBytes, headBytes atomic.Int64
	// foldedBytes is the part of that which is in [packList.folded].
	foldedBytes atomic.Int64
	// stateBytes and receiptBytes are the sums of theirs.
	stateBytes, receiptBytes atomic.Int64
	needs                    chan Need
	restores                 *restoreRoom

	ctx, feeding      context.Context
	stop, stopFeeding context.CancelFunc
	work              sync.WaitGroup

	mu     sync.Mutex
	byRepo map[wal.Repo]*resident
	// The replicas that nobody has open, the longest idle first. Costly ones have a list
	// of their own, so that a flood of small repositories cannot push them out.
	idle, idleCostly list.List
	// awake has the repositories whose replicas may have periodic work. It is used without the lock.
	awake sync.Map
}

// A resident is a replica and its use, which belongs to the Set's lock. It is not evicted while it has users.
type resident struct {
	*Replica
	users       int
	idleSince   time.Time
	idleElement *list.Element
}

// New returns an empty set of replicas, which answers its peers' calls.
func New(config Config) *Set {
	if config.Peers == nil {
		config.Peers = alone{}
	}
	if config.IdleAfter == 0 {
		config.IdleAfter = 10 * time.Minute
	}
	if config.Neighbours == nil {
		config.Neighbours = func() []cluster.Member { return config.Peers.Rank("") }
	}
	if config.Leading == nil {
		config.Leading = func(wal.Repo) bool { return false }
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	config.Retain = cmp.Or(config.Retain, 24*time.Hour)
	config.MemoryBytes = cmp.Or(config.MemoryBytes, 2<<30)
	storage := bucket.Monitored(config.Bucket)
	config.Bucket = storage
	config.Clock = cmp.Or(config.Clock, age.NewClock(storage, config.Retain))
	s := &Set{config: config, storage: storage, objects: pack.NewCache(min(maxObjectCacheBytes, config.MemoryBytes/8)), byRepo: map[wal.Repo]*resident{}}
	s.polls = rate.NewLimiter(maxPolls, maxPolls)
	s.restores = newRestoreRoom(config.MemoryBytes / 4)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.feeding, s.stopFeeding = context.WithCancel(s.ctx)
	s.needs = make(chan Need, maxNeeds)
	s.marks = newMarkWriter(s.ctx, &s.config, &s.work)
	s.losses = loss.NewWatch(s.ctx, loss.Config{
		Bucket: config.Bucket, Peers: config.Peers, Log: config.Log,
		Open: func(repo wal.Repo) loss.Log { return s.Open(repo) },
	})
	s.metrics = newMetrics(s)
	s.watchdog = cluster.NewWatchdog(s.ctx, config.Peers)
	s.blocks = blocks.New(s.ctx, blocks.Config{
		Bucket: storage, Cache: config.Cache, Peers: config.Peers, Watchdog: s.watchdog, Neighbours: config.Neighbours,
		MemoryBytes: config.MemoryBytes / 16, MakeRoom: s.evictOldest, Metrics: config.Metrics,
		Spared: s.leadersOf,
	})
	s.confirms = confirm.New(confirm.Config{
		Bucket: config.Bucket, BucketAddress: config.BucketAddress, DirectReads: cmp.Or(config.DirectReads, confirm.DefaultDirectReads),
		Peers: config.Peers, Watchdog: s.watchdog, Work: &s.work, Metrics: config.Metrics,
		Recall: func(repo wal.Repo, record wal.RecordRef) ([]byte, bool) {
			if r := s.peek(repo); r == nil || !r.busy.Load() {
				return nil, false
			}
			return s.blocks.Recall(record.Link(repo))
		},
		Open: func(repo wal.Repo) (*confirm.Reader, func()) {
			r := s.Open(repo)
			return r.log.index, r.Close
		},
	})
	config.Peers.HandleStream(feedCall, s.serveFeed)
	config.Peers.Handle(previewCall, s.servePreview)
	s.suspectLeftovers()
	s.work.Go(s.tick)
	s.work.Go(s.losses.Run)
	return s
}

// Close stops all background work and drops every replica.
func (s *Set) Close() {
	s.stop()
	for _, r := range s.all() {
		r.drop()
	}
	s.work.Wait()
	s.blocks.Wait()
}

// Shrink frees the memory that is only kept for speed.
func (s *Set) Shrink() {
	s.objects.Clear()
	s.evict(&s.idle, func(*resident) bool { return true })
}

// Open returns the replica of a repository, which may be empty and of a repository
// that does not exist. It does no I/O. The caller must Close it.
func (s *Set) Open(repo wal.Repo) *Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.byRepo[repo]
	switch {
	case r == nil:
		r = &resident{Replica: newReplica(s, repo)}
		s.byRepo[repo] = r
	case r.users == 0:
		s.idle.Remove(r.idleElement)
		s.idleCostly.Remove(r.idleElement)
	}
	r.users++
	if r.users == 1 {
		s.wake(repo)
	}
	return r.Replica
}

// Close ends a use of the replica.
func (r *Replica) Close() {
	s := r.set
	s.mu.Lock()
	used := s.byRepo[r.repo]
	used.users--
	if used.users == 0 {
		idle := &s.idle
		if r.log.costly.Load() {
			idle = &s.idleCostly
		}
		used.idleSince = time.Now()
		used.idleElement = idle.PushBack(used)
	}
	s.mu.Unlock()
	s.evict(&s.idle, func(oldest *resident) bool {
		overHeap := oldest != used && s.heapBytes.Load()+s.headBytes.Load() > s.maxHeapBytes()
		return len(s.byRepo) > s.maxReplicas() || overHeap
	})
	for limitBytes := s.config.MemoryBytes / 8; s.stateBytes.Load() > limitBytes; {
		heaviest := s.takeHeaviest(used, limitBytes)
		if heaviest == nil {
			break
		}
		heaviest.drop()
	}
}

func (s *Set) maxReplicas() int { return max(minReplicas, int(s.config.MemoryBytes/8/replicaBytes)) }

func (s *Set) maxHeapBytes() int64 { return s.config.MemoryBytes / 16 }

// HasRoomForKey reports whether this server should take a new idempotency key for the repository.
// The receipts of one owner's replicas may have an eighth of its memory. New keys are also refused well
// before [Files.claimReceipts] would refuse the whole repository, whose log cannot be followed without them.
func (s *Snapshot) HasRoomForKey() bool {
	set := s.replica.set
	freeBytes := set.config.MemoryBytes / 8
	if set.receiptBytes.Load() <= freeBytes || s.hasOverdueKey() {
		return true
	}
	owner, _, _ := strings.Cut(string(s.replica.repo), "/")
	prefix := owner + "/"
	for _, r := range set.all() {
		if strings.HasPrefix(string(r.repo), prefix) {
			freeBytes -= r.receiptBytes.Load()
		}
	}
	return freeBytes >= 0 && !s.replica.crowdsOutReceipts(s.replica.receiptBytes.Load(), set.config.MemoryBytes/5, func(int64) {})
}

// hasOverdueKey reports whether another entry would forget a key, or at last give it a date. Only
// a log that grows does either, so refusing every key would keep the old ones for ever.
func (s *Snapshot) hasOverdueKey() bool {
	const overdue = wal.KeyLifetime + wal.KeyLifetime/6 // A busy log's oldest key is always just due.
	config := &s.replica.set.config
	if s.HasKeyThrough(s.Dates.Last()) {
		return s.HasKeyThrough(config.Clock.Now().Add(-overdue).Reached(s.Dates))
	}
	return s.HasKeyThrough(s.Timeline.Reached(config.Now().Add(-overdue)))
}

// takeHeaviest removes the idle replica whose state remembers most, if all but the spared one have over a
// limit together. Forks are free, and each can be made to remember megabytes of deleted or recent names.
func (s *Set) takeHeaviest(spared *resident, limitBytes int64) (heaviest *resident) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var total, most int64
	for _, r := range s.byRepo {
		if bytes := r.log.stateBytes.Load(); r.users == 0 && r != spared {
			total += bytes
			if bytes > most {
				heaviest = r
				most = bytes
			}
		}
	}
	if total <= limitBytes {
		return nil
	}
	s.idle.Remove(heaviest.idleElement)
	s.idleCostly.Remove(heaviest.idleElement)
	delete(s.byRepo, heaviest.repo)
	return heaviest
}

// evict drops idle replicas, oldest first, for as long as should says so. Should
// runs with the lock held.
func (s *Set) evict(idle *list.List, should func(oldest *resident) bool) {
	for {
		s.mu.Lock()
		front := idle.Front()
		if front == nil || !should(front.Value.(*resident)) {
			s.mu.Unlock()
			return
		}
		r := idle.Remove(front).(*resident)
		delete(s.byRepo, r.repo)
		if len(s.byRepo) == 0 {
			s.byRepo = map[wal.Repo]*resident{} // A map never shrinks by itself.
		}
		s.mu.Unlock()
		r.drop()
	}
}

// evictOldest makes room on the disk, and reports whether there was an idle replica to take it from.
func (s *Set) evictOldest() (evicted bool) {
	first := func(*resident) bool {
		should := !evicted
		evicted = true
		return should
	}
	s.evict(&s.idle, first)
	s.evict(&s.idleCostly, first)
	return evicted
}

// leadersOf returns the committer of a key's repository, and the server that is its primary if the log is fast.
func (s *Set) leadersOf(key string) []cluster.Member {
	rank := s.config.Peers.Rank(string(wal.OwnerOf(key)))
	return rank[:min(2, len(rank))]
}

// peek returns the replica of a repository if there is one, without using it.
func (s *Set) peek(repo wal.Repo) *Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.byRepo[repo]; r != nil {
		return r.Replica
	}
	return nil
}

func (s *Set) all() []*Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	set := make([]*Replica, 0, len(s.byRepo))
	for _, r := range s.byRepo {
		set = append(set, r.Replica)
	}
	return set
}

// unusedFor returns the costly replicas that nobody has had open for so long.
func (s *Set) unusedFor(d time.Duration) (unused []*Replica) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for e := s.idleCostly.Front(); e != nil && time.Since(e.Value.(*resident).idleSince) >= d; e = e.Next() {
		unused = append(unused, e.Value.(*resident).Replica)
	}
	return unused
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
		expired := func(oldest *resident) bool { return time.Since(oldest.idleSince) >= s.config.IdleAfter }
		s.evict(&s.idle, expired)
		s.evict(&s.idleCostly, expired)
		s.evictCostly()
		s.blocks.Tick()
		s.tickAwake()
		for _, r := range s.unusedFor(restAfter) {
			if !s.config.Leading(r.repo) {
				r.log.rest()
			}
		}
		if s.isEmpty() {
			s.objects.Clear()
		}
		// While a file is in question, one that is unused here may be its only copy.
		if time.Since(lastPrune) >= s.config.IdleAfter && s.losses.Empty() {
			lastPrune = time.Now()
			s.config.Cache.Prune()
		}
	}
}

func (s *Set) isEmpty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.byRepo) == 0
}

// wake has a replica ticked until it has nothing left to do.
func (s *Set) wake(repo wal.Repo) { s.awake.LoadOrStore(repo, nil) }

// tickAwake spends nothing on the many replicas that are small, quiet and unused.
func (s *Set) tickAwake() {
	var repos []wal.Repo
	for repo := range s.awake.Range {
		repos = append(repos, repo.(wal.Repo))
	}
	for _, repo := range repos {
		s.awake.Delete(repo) // It comes first, so that no use from now on is missed.
		s.mu.Lock()
		r := s.byRepo[repo]
		inUse := r != nil && r.users > 0
		s.mu.Unlock()
		if r != nil && (r.tick() || inUse) {
			s.wake(repo)
		}
	}
}

// Config returns the set's configuration, with the defaults filled in.
func (s *Set) Config() Config { return s.config }

// Peers returns the cluster, which may be of this server alone, and the watchdog of those who call it.
func (s *Set) Peers() (Peers, *cluster.Watchdog) { return s.config.Peers, s.watchdog }
