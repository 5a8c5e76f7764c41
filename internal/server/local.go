package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/repo/maintain"
)

// localTokenLife is longer than any command runs. The key goes with the process.
const localTokenLife = 365 * 24 * time.Hour

// A Local server is private to a command that has only the bucket. It joins no
// cluster, listens on loopback, and generates its own secret. It writes nothing
// until it is asked to change something. To the real servers it then looks like
// one more server that can reach no peer.
type Local struct {
	URL string
	// Token may do everything.
	Token string

	server *server
	web    *http.Server
}

// StartLocal starts a Local server, whose changes are logged as the actor's.
func StartLocal(ctx context.Context, b bucket.Bucket, cacheDir, actor string, log *slog.Logger) (*Local, error) {
	return StartLocalWith(ctx, Config{Bucket: b, CacheDir: cacheDir, Log: log}, actor)
}

// StartLocalWith is StartLocal for one that may have a config's MemoryBytes, CacheBytes and LocalDataKey too.
func StartLocalWith(ctx context.Context, config Config, actor string) (l *Local, err error) {
	config.Now = time.Now
	s, b := &server{Config: config, metrics: prometheus.NewRegistry()}, config.Bucket
	s.dataKey = config.LocalDataKey
	served := &bucketcopy.Served{Bucket: bucket.NewMetered(b, s.metrics)}
	if err := commit.CheckFormat(ctx, b); err != nil {
		return nil, fmt.Errorf("read the bucket: %w", err)
	}
	if err := served.Open(ctx); err != nil {
		return nil, fmt.Errorf("read the bucket: %w", err)
	}
	if s.bucket, err = fenced(ctx, served, config.Log); err != nil {
		return nil, fmt.Errorf("read the bucket: %w", err)
	}
	if s.level, err = level.Open(ctx, s.bucket); err != nil {
		return nil, err
	}
	s.level.CheckNoneOlder = s.checkNoneOlder
	if s.Retain, err = maintain.ReadRetention(ctx, b); err != nil {
		return nil, fmt.Errorf("read the bucket: %w", err)
	}
	if s.Keys, err = auth.ParseKeys(auth.NewSecret()); err != nil {
		return nil, err
	}
	token, err := s.Keys.Mint(auth.Grant{Subject: actor, Repos: []string{"*"}, Access: auth.Admin, Expires: time.Now().Add(localTokenLife)})
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	if s.cache, err = cache.Open(s.CacheDir, s.CacheBytes); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	s.divideCache()
	s.assemble(nil)
	s.replicas.FollowTime()
	web, _ := s.serve(listener, s.clientRoutes(http.NotFoundHandler())) // If it fails, so do the tool's requests.
	return &Local{URL: "http://" + listener.Addr().String(), Token: token, server: s, web: web}, nil
}

// fenced leaves a copy alone, whose indexes each pass replaces, and a stopped cluster, which an administrator may prepare to resume.
func fenced(ctx context.Context, served *bucketcopy.Served, log *slog.Logger) (*bucket.Monitor, error) {
	id, _, err := fence.ReadID(ctx, served)
	if err != nil || id.Stopped || served.IsUnpromoted() {
		return bucket.Monitored(served), err
	}
	f := fence.New(fence.Config{Bucket: served, Log: log})
	f.Begin(id, "", "")
	return bucket.Monitored(f), nil
}

// Open gives a tool a repository's log, past every check of a push. The caller must Close the result.
func (l *Local) Open(repo wal.Repo) *propose.Proposer { return l.server.replicas.Open(repo) }

// Close abandons any work in progress, which is always safe.
func (l *Local) Close() error {
	err := l.web.Close()
	l.server.gate.Lander.Close()
	l.server.revoked.Close()
	l.server.gate.Limits.Close()
	l.server.gate.Spellings.Close()
	l.server.maintenance.Close()
	err = errors.Join(err, l.server.cache.Close())
	l.server.replicas.Close()
	l.server.uploadPack.Close()
	return err
}
