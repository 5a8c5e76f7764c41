// Package server puts the parts of Kedge together into one process, routes
// requests to them, and stops them in the right order.
//
// The routing table is in routes.go. A request passes through:
//
//  1. admission control (package admit), which bounds open requests and drops slow clients;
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
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/server/admit"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/console"
	"kedge.dev/kedge/internal/server/console/survey"
	"kedge.dev/kedge/internal/server/lfs"
	"kedge.dev/kedge/internal/server/revocation"
	"kedge.dev/kedge/internal/server/smarthttp"
	"kedge.dev/kedge/internal/server/webhook"
)

const (
	maxHeaderBytes = 32 << 10
	// maxMemoBytes bounds the disk that fetches use to cache their work.
	maxMemoBytes = 2 << 30
	leaveTimeout = 3 * time.Second
	// sweepRankKey is ranked like a repository's name, to choose the server that sweeps.
	sweepRankKey = "sweep"
)

// Config describes one server.
type Config struct {
	Listener net.Listener
	Self     cluster.Member
	Gossip   cluster.GossipConfig
	Keys     *auth.Keys
	// TLS, unless nil, is used both to listen and to dial peers.
	TLS    *tls.Config
	Bucket bucket.Bucket

	CacheDir string
	// CacheBytes limits the cache, unless it is zero.
	CacheBytes   int64
	IdleAfter    time.Duration
	FullReplicas int
	Retain       time.Duration
	Limits       ingest.Limits
	// Idle repositories are swept once in SweepEvery, unless that is zero, at
	// SweepRate of them a second.
	SweepEvery time.Duration
	SweepRate  int
	// WebhookPrivate lets webhooks reach loopback and private networks.
	WebhookPrivate bool
	// DrainGrace is how long a stopping server goes on taking requests while it
	// says that it is not ready. DrainTimeout is how long they then have to end.
	DrainGrace, DrainTimeout time.Duration

	Now func() time.Time
	Log *slog.Logger
}

// A server is the running parts.
type server struct {
	Config
	metrics     *prometheus.Registry
	bucket      *bucket.Monitor
	cache       *cache.Cache
	cluster     *cluster.Cluster
	replicas    *replica.Set
	maintenance *maintain.Service
	hooks       *webhook.Service
	revoked     *revocation.List
	uploadPack  *upload.Server
	gate        *access.Gate
	lanes       *admit.Lanes
	git         *smarthttp.Handler
	api         *api.Handler
	lfs         *lfs.Handler
	// console is nil in a [Local] server.
	console *console.Handler

	draining atomic.Bool
}

// Run serves until ctx ends, and then drains.
func Run(ctx context.Context, config Config) error {
	s := &server{Config: config, metrics: prometheus.NewRegistry()}
	s.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.bucket = bucket.Monitored(bucket.NewMetered(config.Bucket, s.metrics))
	startup := &startup{storage: s.bucket, done: make(chan struct{})}
	web := s.newHTTPServer(startup)
	listener := s.Listener
	if s.TLS != nil {
		listener = tls.NewListener(listener, s.TLS)
	}
	failed := make(chan error, 1)
	go func() { failed <- web.Serve(listener) }()
	stop, err := s.start(ctx)
	if err != nil {
		return errors.Join(err, web.Close())
	}
	defer stop()
	defer web.Close()
	startup.finish(s.routes())
	s.Log.Info("serving", "name", s.Self.Name, "url", s.Self.URL)
	if err := s.watchStorage(ctx, failed); err != nil {
		return err
	}
	s.drain(web)
	return nil
}

// start brings up everything behind the routes, and returns what takes it down.
func (s *server) start(ctx context.Context) (stop func(), err error) {
	if s.cache, err = cache.Open(s.CacheDir, s.CacheBytes); err != nil {
		return nil, fmt.Errorf("open the cache: %w", err)
	}
	var replicas atomic.Pointer[replica.Set]
	err = s.untilStorageAnswers(ctx, func() (err error) {
		if err := commit.CheckFormat(ctx, s.bucket); err != nil {
			return err
		}
		if err := bucket.Probe(ctx, s.bucket); err != nil {
			return err
		}
		if err := maintain.PublishRetention(ctx, s.bucket, s.Retain); err != nil {
			return err
		}
		s.cluster, err = cluster.Join(ctx, cluster.Config{
			Self: s.Self, Bucket: s.bucket, Keys: s.Keys, Gossip: s.Gossip, TLS: s.TLS, Log: s.Log,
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
	s.assemble(s.cluster)
	s.hooks = webhook.New(webhook.Config{
		Bucket: s.bucket, Replicas: s.replicas, Peers: s.cluster, AllowPrivate: s.WebhookPrivate, Now: s.Now, Log: s.Log, Metrics: s.metrics,
	})
	replicas.Store(s.replicas)
	s.console = console.New(console.Config{
		Gate: s.gate, Lanes: s.lanes, Bucket: s.bucket, Log: s.Log,
		Surveyor: survey.New(survey.Config{Peers: s.cluster, Metrics: s.metrics, Statuses: s.replicas.Statuses}),
	})
	if s.SweepEvery > 0 {
		s.maintenance.SweepEvery(s.SweepEvery, float64(s.SweepRate), func() bool {
			return s.cluster.Rank(sweepRankKey)[0] == s.cluster.Self()
		})
	}
	return s.stop, nil
}

// peers is what the parts need of a cluster.
type peers interface {
	replica.Peers
	smarthttp.Peers
	api.Peers
	revocation.Peers
}

// assemble builds what serves repositories. For a [Local] server, others is nil.
func (s *server) assemble(others peers) {
	s.replicas = replica.New(replica.Config{
		Bucket: s.bucket, Cache: s.cache, Peers: others, IdleAfter: s.IdleAfter, FullReplicas: s.FullReplicas,
		Now: s.Now, Log: s.Log, Metrics: s.metrics,
		// Nothing is committed before the routes are served.
		OnCommit: func(repo wal.Repo, head commit.Head, recordBytes int64) {
			s.maintenance.OnCommit(repo, head, recordBytes)
			if s.hooks != nil {
				s.hooks.OnCommit(repo, head)
			}
		},
	})
	s.maintenance = maintain.New(maintain.Config{Bucket: s.bucket, Replicas: s.replicas, Retain: s.Retain, Log: s.Log, Metrics: s.metrics})
	s.revoked = revocation.New(revocation.Config{Bucket: s.bucket, Replicas: s.replicas, Peers: others})

	memoBytes := int64(maxMemoBytes)
	if s.CacheBytes > 0 {
		memoBytes = min(memoBytes, s.CacheBytes/4)
	}
	s.uploadPack = upload.NewServer(s.cache.TempDir(), memoBytes)
	s.gate = &access.Gate{Keys: s.Keys, Replicas: s.replicas, Revoked: s.revoked.Check, Disk: s.newDiskBudget()}
	s.lanes = admit.NewLanes(s.metrics)
	s.git = &smarthttp.Handler{
		Gate: s.gate, Lanes: s.lanes, UploadPack: s.uploadPack, Peers: others, Limits: s.Limits, Log: s.Log,
	}
	s.api = api.New(api.Config{
		Gate: s.gate, Lanes: s.lanes, Bucket: s.bucket, Maintain: s.maintenance, Revocations: s.revoked,
		Peers: others, Limits: s.Limits, Now: s.Now, Log: s.Log,
	})
	s.lfs = &lfs.Handler{Gate: s.gate, Lanes: s.lanes, Bucket: s.bucket, MaxObjectBytes: s.Limits.PackBytes, Log: s.Log}
}

// newDiskBudget bounds the temporary files of requests. An operator who limits the cache
// may not have the whole disk, so then a subject gets that much, or enough for one push.
func (s *server) newDiskBudget() *scratch.Budget {
	maxShareBytes := int64(math.MaxInt64)
	if s.CacheBytes > 0 {
		maxShareBytes = max(s.CacheBytes, s.Limits.DiskBytes())
	}
	budget := scratch.NewBudget(s.cache.TempDir(), maxShareBytes)
	promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kedge_spooled_bytes", Help: "Disk that the temporary files of open requests take.",
	}, func() float64 { return float64(budget.UsedBytes()) })
	return budget
}

func (s *server) stop() {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	s.hooks.Close()
	s.revoked.Close()
	s.maintenance.Close()
	// The cache closes before the replicas release their files, so those stay for the next start.
	if err := errors.Join(s.cluster.Leave(ctx), s.cache.Close()); err != nil {
		s.Log.Warn("unclean stop", "error", err)
	}
	s.replicas.Close()
	s.uploadPack.Close()
}
