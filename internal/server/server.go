// Package server puts the parts of Kedge together into one process, routes
// requests to them, and stops them in the right order.
//
// The routing table is in routes.go. A request passes through:
//
//  1. flow control (package flow), which shares the server among its clients;
//  2. the routing table, and observe.go, which counts and logs it;
//  3. a handler in package smarthttp, api, console or lfs, which has
//     [access.Gate] check the token and open the repository's replica.
//
// To follow a Git push or fetch from there, read the comment of package smarthttp.
//
// [Run] in server.go builds the parts, and lifecycle.go has startup, readiness and
// draining. Packages webhook and revocation work in the background.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/version"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/datakey"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/rollup"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/land"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/repo/spelling"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/console"
	"kedge.dev/kedge/internal/server/console/survey"
	"kedge.dev/kedge/internal/server/duty"
	"kedge.dev/kedge/internal/server/flow"
	"kedge.dev/kedge/internal/server/lfs"
	"kedge.dev/kedge/internal/server/revocation"
	"kedge.dev/kedge/internal/server/smarthttp"
	"kedge.dev/kedge/internal/server/tracing"
	"kedge.dev/kedge/internal/server/webhook"
)

const (
	maxHeaderBytes = 32 << 10
	leaveTimeout   = 3 * time.Second
	// sweepRankKey is ranked like a repository's name, to choose the server that sweeps.
	sweepRankKey = "sweep"
)

// Config describes one server. The flags in cmd/kedge/serve.go set it, and say of each switch that is off by default
// what it gains, why it is off and when to turn it on.
type Config struct {
	Listener net.Listener
	Self     cluster.Member
	Zone     string
	Remote   bool
	Gossip   cluster.GossipConfig
	// Dial is that of [cluster.Config].
	Dial cluster.Dialer
	Keys *auth.Keys
	// PreviousKeys, unless nil, are secrets that the bucket may still expect, and that are trusted for nothing.
	PreviousKeys *auth.Keys
	// LocalDataKey lets a [Local] server add webhooks. It must be the cluster's, which no command has.
	LocalDataKey auth.Sealer
	// AnySecret is for benchmarks that keep a bucket between runs, or keep a server from its peers.
	AnySecret bool
	// ReplaceLostDataKey is [datakey.Config.ReplaceLost].
	ReplaceLostDataKey bool
	// NotARehearsal lets a cluster on a copy of a copy post to webhooks, from now on.
	NotARehearsal bool
	// PublicURL, unless nil, is the URL by which clients know the cluster.
	PublicURL *url.URL
	// OwnConnections says that no proxy shares a connection between clients.
	OwnConnections bool
	// TLS, unless nil, is used both to listen and to dial peers.
	TLS    *tls.Config
	Bucket bucket.Bucket
	// BucketAddress and DirectReads are those of [replica.Config].
	BucketAddress string
	DirectReads   int

	// MemoryBytes is the budget of the process. The default is [DefaultMemory].
	MemoryBytes int64

	CacheDir string
	// CacheBytes limits all the files in CacheDir, unless it is zero.
	CacheBytes int64
	IdleAfter  time.Duration
	Retain     time.Duration
	// ShortenRetainFrom is the bucket's retention, if Retain is meant to shorten it.
	ShortenRetainFrom time.Duration
	Limits            ingest.Limits
	// SegmentBytes is as in [maintain.Config].
	SegmentBytes int64
	// Idle repositories are swept once in SweepEvery, unless that is zero, at
	// SweepRate of them a second.
	SweepEvery time.Duration
	SweepRate  int
	// WebhookPrivate lets webhooks reach loopback and private networks.
	WebhookPrivate bool
	// DrainGrace is how long a stopping server goes on taking requests while it
	// says that it is not ready. DrainTimeout is how long they then have to end.
	DrainGrace, DrainTimeout time.Duration

	// Metrics are served beside the server's own.
	Metrics []prometheus.Collector

	Now func() time.Time
	Log *slog.Logger
	// AccessLog may be nil.
	AccessLog *slog.Logger
	// Traces may be nil too.
	Traces *tracing.Traces
}

// A server is the running parts.
type server struct {
	Config
	metrics *prometheus.Registry
	bucket  *bucket.Monitor
	pinned  *bucket.Pinned
	served  *bucketcopy.Served
	fence   *fence.Fence
	// late and fitness are nil for a [Local] server.
	late    *lateStart
	fitness *duty.Fitness
	// rollups is nil for a [Local] server.
	rollups     *rollup.Writer
	level       *level.Level
	startup     *startup
	dataKey     auth.Sealer
	cache       *cache.Cache
	cluster     *cluster.Cluster
	replicas    *propose.Set
	maintenance *maintain.Service
	hooks       *webhook.Service
	revoked     *revocation.List
	uploadPack  *upload.Server
	gate        *access.Gate
	flow        *flow.Controller
	conns       *flow.Conns
	git         *smarthttp.Handler
	api         *api.Handler
	lfs         *lfs.Handler
	// console is nil in a [Local] server.
	console *console.Handler

	// assembled says that the parts exist. The port is open before then.
	assembled, draining atomic.Bool
}

// Run serves until ctx ends, and then drains. After a rollback of the bucket it ends with [fence.ErrResumed], and must be called again.
func Run(ctx context.Context, config Config) error {
	s := &server{Config: config, metrics: prometheus.NewRegistry()}
	s.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.metrics.MustRegister(config.Metrics...)
	promauto.With(s.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "kedge_build_info", Help: "Always 1. Its labels say which build this is.",
		ConstLabels: prometheus.Labels{"release": version.Release, "commit": version.Commit()},
	}).Set(1)
	store := bucket.NewMetered(config.Bucket, s.metrics)
	s.pinned = bucket.NewPinned(store)
	s.pinned.Hints = wal.MarkerPrefix
	s.served = &bucketcopy.Served{Bucket: s.pinned}
	s.fence = fence.New(fence.Config{Bucket: s.served, Store: store, OnStop: s.tellPeersOfStop, Log: s.Log, Metrics: s.metrics})
	s.late = &lateStart{Bucket: s.fence}
	s.bucket = bucket.Monitored(s.late)
	s.startup = &startup{storage: s.bucket, done: make(chan struct{})}
	web, failed := s.serve(s.Listener, s.startup)
	stop, err := s.start(ctx)
	if err != nil {
		return errors.Join(err, web.Close())
	}
	defer stop()
	defer s.cluster.CutCalls()
	defer web.Close()
	s.watchLevel(ctx)
	go s.watchRules(ctx)
	go s.enterLate(ctx)
	go s.late.watchOthers(ctx)
	// Whoever finds the server ready can then read all that its start has logged.
	s.Log.Info("serving", "name", s.Self.Name, "url", s.Self.URL, "release", version.Release)
	s.fitness = duty.Watch(s.bucket, s.cluster, s.Log)
	s.startup.finish(s.routes())
	if err := s.watchStorage(ctx, failed); err != nil {
		return err
	}
	s.drain(failed)
	return nil
}

// start brings up everything behind the routes, and returns what takes it down.
func (s *server) start(ctx context.Context) (stop func(), err error) {
	if s.cache, err = cache.Open(s.CacheDir, s.CacheBytes); err != nil {
		return nil, fmt.Errorf("open the cache: %w", err)
	}
	s.shareCache()
	var replicas atomic.Pointer[propose.Set]
	isNewBucket := false
	err = s.untilStorageAnswers(ctx, func() (err error) {
		if err := commit.CheckFormat(ctx, s.bucket); err != nil {
			return err
		}
		if err := s.served.OpenToServe(ctx); err != nil {
			return err
		}
		if s.level, err = level.Open(ctx, s.bucket); err != nil {
			return err
		}
		if err := s.probeUnlessFull(ctx); err != nil {
			return err
		}
		if err := s.reportRules(ctx); err != nil {
			return err
		}
		isNewBucket = isNewBucket || s.level.Unused()
		if err := s.level.Begin(ctx); err != nil {
			return err
		}
		if s.dataKey, err = s.openDataKey(ctx); err != nil {
			return err
		}
		if err := s.settleRehearsal(ctx); err != nil {
			return err
		}
		if err := s.upgrade(ctx); err != nil {
			return err
		}
		if err := s.publishRetention(ctx); err != nil {
			return err
		}
		s.cluster, err = cluster.Join(ctx, cluster.Config{
			Self: s.Self, Zone: s.Zone, Remote: s.Remote, Bucket: s.bucket, Keys: s.Keys, Gossip: s.Gossip, TLS: s.TLS, Dial: s.Dial, Log: s.Log,
			OnReachable: func(peers http.Handler) { s.startup.peers.Store(&peers) },
			OnPeer:      func(ctx context.Context) { flow.TicketOf(ctx).FromPeer() },
			BeforeCall:  s.startup.await,
			EntersLate:  s.late.isPutOff.Load(),
			OnHint: func(repo string, position uint64) {
				if c := replicas.Load(); c != nil {
					c.Hinted(repo, position)
				}
			},
		})
		return err
	})
	if err != nil {
		return nil, errors.Join(err, s.cache.Close())
	}
	// Whoever raised the level while this server was starting could not see it.
	if err := s.untilStorageAnswers(ctx, func() error { return s.level.Reread(ctx) }); err != nil {
		return nil, errors.Join(err, s.cluster.Leave(ctx), s.cache.Close())
	}
	if err := s.raiseFence(ctx); err != nil {
		return nil, errors.Join(err, s.cluster.Leave(ctx), s.cache.Close())
	}
	s.rollups = rollup.NewWriter(s.bucket, s.Log)
	s.assemble(s.cluster)
	s.replicas.SetFull(s.late.isPutOff.Load())
	s.replicas.KeepTime()
	s.hooks = webhook.New(webhook.Config{
		DataKey: s.dataKey, SharedHooks: s.revoked.SharedHooks, LandReady: s.gate.Lander.LandReady, Rehearsal: s.served.IsRehearsal(), TempDir: s.cache.TempDir,
		Bucket: s.bucket, Replicas: s.replicas, Peers: s.cluster, AllowPrivate: s.WebhookPrivate, Log: s.Log, Metrics: s.metrics,
		Now: s.Now, StoreNow: bucket.StoreClock(s.bucket, s.Now),
	})
	replicas.Store(s.replicas)
	s.console = console.New(console.Config{
		Gate: s.gate, Bucket: s.bucket, LFS: s.lfs, Log: s.Log, Revocations: s.revoked,
		Surveyor: survey.New(survey.Config{Peers: s.cluster, Metrics: s.metrics, Statuses: s.replicas.Statuses, Unready: s.unready}),
	})
	s.replicas.Prime()
	s.startSweeps(ctx, isNewBucket)
	return s.stop, nil
}

func (s *server) publishRetention(ctx context.Context) error {
	kept, err := maintain.PublishRetention(ctx, s.bucket, s.Retain, s.ShortenRetainFrom)
	if kept > s.Retain {
		s.Log.Warn(fmt.Sprintf("another server was started with a longer --retain, which holds; to give up "+
			"for good what is older than this one's, add --shorten-retain-from=%v", kept), "retain", s.Retain)
	}
	if s.late.isPutOff.Load() { // That makes up for it.
		return nil
	}
	return err
}

func (s *server) startSweeps(ctx context.Context, isNewBucket bool) {
	if isNewBucket {
		// That takes three calls now, and a read of every log once an import has begun. If it fails, the sweep makes up for it.
		_ = s.maintenance.Forks.Relist(ctx, func(string) {})
	}
	sweeps := func() bool { return s.cluster.Rank(sweepRankKey)[0] == s.cluster.Self() }
	s.maintenance.ExpireForks(sweeps)
	s.maintenance.SweepPurged(sweeps)
	if s.SweepEvery > 0 {
		s.maintenance.SweepEvery(s.SweepEvery, float64(s.SweepRate), sweeps)
	}
}

// settleRehearsal follows the check of the secret, so that a server which cannot start ends none.
func (s *server) settleRehearsal(ctx context.Context) error {
	if s.NotARehearsal {
		return s.served.EndRehearsal(ctx)
	} else if s.served.IsRehearsal() {
		s.Log.Warn("this is a copy of a copy, so it is taken for a rehearsal and posts to no webhook; " +
			"if it replaces the real cluster, restart its servers with --not-a-rehearsal")
	}
	return nil
}

// openDataKey makes none where a server has run, or on a copy of such a bucket. Each makes the key before the cluster's id.
func (s *server) openDataKey(ctx context.Context) (auth.Sealer, error) {
	id, err := bucketcopy.ClusterOf(ctx, s.bucket)
	if err != nil {
		return nil, err
	}
	key, err := datakey.Open(ctx, s.bucket, datakey.Config{Keys: s.Keys, Previous: s.PreviousKeys, Expected: id != "", ReplaceLost: s.ReplaceLostDataKey})
	if s.AnySecret && errors.Is(err, datakey.ErrWrongSecret) {
		return datakey.Random(), nil
	}
	return key, err
}

// peers is what the parts need of a cluster.
type peers interface {
	replica.Peers
	api.Peers
	revocation.Peers
}

// assemble builds what serves repositories. For a [Local] server, others is nil.
func (s *server) assemble(others peers) {
	var neighbours func() []cluster.Member
	if s.cluster != nil {
		neighbours = s.cluster.Neighbours
	}
	s.replicas = propose.New(replica.Config{
		Bucket: s.bucket, Cache: s.cache, Peers: others, IdleAfter: s.IdleAfter, Retain: s.Retain, Neighbours: neighbours,
		BucketAddress: s.BucketAddress, DirectReads: s.DirectReads, MemoryBytes: s.memoryBytes(), Rollups: s.rollups != nil,
		Now: s.Now, Log: s.Log, Metrics: s.metrics,
		// Nothing is committed or read before the routes are served.
		OnUnprepared: func(repo wal.Repo) { s.maintenance.OnUnprepared(repo) },
		Account: func(ctx context.Context, owner string) (context.Context, func()) {
			return s.flow.Stacking(ctx, owner, "loans")
		},
	}, propose.Config{
		Level:     s.level,
		Tracer:    s.Traces.Tracer(),
		Serving:   s.Listener != nil,
		GuardFork: func(ctx context.Context, repo wal.Repo) error { return s.maintenance.Forks.Guard(ctx, repo) },
		SharedHooks: func(ctx context.Context) ([]wal.SharedHook, error) {
			return s.revoked.SharedHooks(ctx, revocation.MaxAge)
		},
		OnCommit: func(repo wal.Repo, head commit.Head, added commit.Added) {
			s.maintenance.OnCommit(repo, head, added)
			if s.rollups != nil {
				s.rollups.OnCommit(repo, head)
			}
			if s.hooks != nil {
				s.hooks.OnCommit(repo, head)
			}
		},
	})
	s.maintenance = maintain.New(maintain.Config{
		Bucket: s.bucket, Replicas: s.replicas, Retain: s.Retain, MemoryBytes: s.memoryBytes(), Log: s.Log, Metrics: s.metrics,
		SegmentBytes: s.SegmentBytes, Processors: runtime.GOMAXPROCS(0), OwnMachine: others == nil,
		// A [Local] server has no flow control until it serves.
		TakeTurns: func(ctx context.Context, urgent bool) context.Context { return s.flow.Upkeep(ctx, urgent) },
	})
	revocations := revocation.Config{Bucket: s.bucket, Replicas: s.replicas, Peers: others, Passive: others == nil, Now: s.Keys.Now}
	if !revocations.Passive {
		revocations.File = s.cache.PathFor("revoked")
	}
	if s.cluster != nil {
		revocations.Registry = s.cluster
		revocations.UnheardUntil = s.late.unheardUntil
	}
	s.revoked = revocation.New(revocations)

	s.uploadPack = upload.NewServer(s.cache.TempDir(), s.memoBytes())
	s.gate = &access.Gate{Keys: s.Keys, PreviousKeys: s.PreviousKeys, Replicas: s.replicas, Revoked: s.revoked.Check, InFlight: &s.revoked.InFlight}
	s.gate.Suspended = s.revoked.CheckOwner
	s.gate.Spellings = spelling.New(s.bucket, s.replicas, s.Log)
	s.gate.Lander = land.New(land.Config{
		Replicas: s.replicas, Limits: s.Limits, Now: s.Now, Log: s.Log, Metrics: s.metrics,
		Revoked: func(ctx context.Context, g *auth.Grant) error {
			return cmp.Or(s.revoked.Check(ctx, g), s.Keys.CheckSigner(g))
		},
		Ended: s.gate.Ended, InFlight: s.revoked.InFlight.Send,
		Mark: func(ctx context.Context, state *wal.State) (string, error) { return webhook.Mark(ctx, s.bucket, state) },
		TakeTurns: func(ctx context.Context, owner, part string) (context.Context, func()) {
			return s.flow.Stacking(ctx, owner, part)
		},
	})
	s.gate.Limits = limit.New(limit.Config{
		Bucket: s.bucket, Peers: others, Fleeting: others == nil, Log: s.Log,
		Count: func(ctx context.Context, owner string) (limit.Usage, error) {
			return browse.Usage(ctx, s.bucket, owner, s.maintenance.KeptForOthers)
		},
	})
	s.lfs = &lfs.Handler{Gate: s.gate, Keys: s.Keys, Bucket: s.bucket, MaxObjectBytes: s.Limits.PackBytes, Log: s.Log, SweepPurged: s.maintenance.ResweepNow}
	sealKey := datakey.Random()[0] // A [Local] server has no data key, and nobody else reads what it seals for its own pushes.
	if s.dataKey != nil {
		sealKey = s.dataKey[0]
	}
	s.git = &smarthttp.Handler{
		Gate: s.gate, UploadPack: s.uploadPack, Limits: s.Limits, Log: s.Log, SealKey: sealKey,
		PushSeconds: smarthttp.NewPushSeconds(s.metrics),
	}
	s.api = api.New(api.Config{
		Gate: s.gate, Bucket: s.bucket, LFS: s.lfs, Maintain: s.maintenance, Revocations: s.revoked,
		DataKey: s.dataKey, PrivateHooks: s.WebhookPrivate, AsUpkeep: func(ctx context.Context) context.Context { return s.flow.Upkeep(ctx, false) },
		Peers: others, Limits: s.Limits, Now: s.Now, Log: s.Log, TempDir: s.cache.TempDir,
	})
	s.assembled.Store(true)
}

func (s *server) stop() {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	s.rollups.Close()
	s.hooks.Close()
	s.gate.Lander.Close()
	s.revoked.Close()
	s.gate.Limits.Close()
	s.gate.Spellings.Close()
	s.maintenance.Close()
	// The cache closes before the replicas release their files, so those stay for the next start.
	if err := errors.Join(s.cluster.Leave(ctx), s.cache.Close()); err != nil {
		s.Log.Warn("unclean stop", "error", err)
	}
	s.replicas.Close()
	s.fence.Flush()
	s.uploadPack.Close()
}
