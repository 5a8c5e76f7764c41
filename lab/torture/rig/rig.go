// Package rig runs a store and servers as processes of a given kedge program,
// and breaks them. It knows them only by their flags, their HTTP interface and
// signals, and treats a cache as a folder of opaque files.
//
// Clients reach a server directly. Its peers reach it through a proxy of the
// rig's, which is what it advertises, so that the links between servers can be
// cut one at a time and one way at a time.
package rig

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/torture/history"
)

// Config describes a cluster.
type Config struct {
	// Kedge is the path of the program under test.
	Kedge string
	// Dir takes the store's data, the caches, the logs and faults.jsonl.
	Dir     string
	Servers int
	// Bucket, unless empty, is the URL of a real bucket. The store then only adds latency and
	// faults, and keeps the objects there, under a new prefix.
	Bucket string
	// Tier is the store's latency tier.
	Tier   string
	Retain time.Duration
	// Port is the first to try for the store and the servers. Zero is any.
	Port int
	// DirectReads, unless zero, is the servers' --direct-reads.
	DirectReads int
	// SegmentBytes, unless zero, is the size of a full segment.
	SegmentBytes int
	// Gateway puts a proxy between the servers and the store, which some staged faults need.
	Gateway bool
}

// Rig is a running cluster.
type Rig struct {
	// Token may do everything.
	Token string

	config  Config
	secret  string
	faults  *history.Writer
	network network
	servers []*server
	store   *process
	gateway *gateway
	control *control.Client
	// storage is held exclusively by a fault that cuts everyone off, and shared
	// by the store's other faults. The store applies only the oldest fault that
	// matches a request, so another could let one through the cut.
	storage sync.RWMutex
	// These count the faults that have begun and ended, apart from drains.
	faultsBegun, faultsHealed atomic.Int64
	// These count the faults that are not harmless.
	impairmentsBegun, impairmentsHealed atomic.Int64

	mu       sync.Mutex
	failures []error
}

type server struct {
	*process
	cache string
	// busy is held by the one fault that may stop, start or signal the process.
	busy sync.Mutex
}

// Start returns when every server is ready.
func Start(ctx context.Context, config Config) (*Rig, error) {
	if err := os.MkdirAll(filepath.Join(config.Dir, "logs"), 0o755); err != nil {
		return nil, err
	}
	faults, err := history.Create(filepath.Join(config.Dir, "faults.jsonl"))
	if err != nil {
		return nil, err
	}
	r := &Rig{config: config, secret: rand.Text(), faults: faults}
	if err := r.start(ctx); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Rig) start(ctx context.Context) (err error) {
	if r.Token, err = r.kedge(ctx, "token", "--secret", r.secret, "--repo", "*", "--access", "admin", "--ttl", "72h"); err != nil {
		return err
	}
	if r.store, err = r.newProcess("store", control.Root+"health", "store", "--dir", r.data("store"), "--tier", r.config.Tier); err != nil {
		return err
	}
	if r.config.Bucket != "" {
		r.store.args = append(r.store.args, "--upstream", r.config.Bucket+"/torture-"+rand.Text())
	}
	if err := r.store.start(ctx); err != nil {
		return err
	}
	r.control = control.New(r.store.url)
	if r.config.Gateway {
		if r.gateway, err = startGateway(r.store.url); err != nil {
			return err
		}
	}
	for i := range r.config.Servers {
		if err := r.addServer(fmt.Sprintf("server-%03d", i)); err != nil {
			return err
		}
	}
	return each(r.servers, func(s *server) error { return s.start(ctx, usualGossip...) })
}

func (r *Rig) addServer(name string) (err error) {
	s := &server{cache: r.data(name)}
	s.process, err = r.newProcess(name, "/readyz", "serve", "--name", name, "--bucket", r.bucketURL(), "--cache", s.cache,
		"--secret", r.secret, "--dev", "--webhook-private", "--retain", r.config.Retain.String(), "--idle-after", "5s",
		"--segment-size", fmt.Sprint(r.config.SegmentBytes),
		"--drain-grace=0s", "--drain-timeout", (drainTimeout - time.Second).String())
	if err != nil {
		return err
	}
	// Credentials would replace the name by which the store tells servers apart.
	s.env = []string{"AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_PROFILE=", "AWS_CONFIG_FILE=/dev/null", "AWS_SHARED_CREDENTIALS_FILE=/dev/null"}
	if r.config.DirectReads != 0 {
		s.args = append(s.args, fmt.Sprint("--direct-reads=", r.config.DirectReads))
	}
	r.servers = append(r.servers, s)
	advertised, err := r.network.proxy(name, strings.TrimPrefix(s.url, "http://"))
	s.args = append(s.args, "--advertise", advertised)
	return err
}

func (r *Rig) data(name string) string { return filepath.Join(r.config.Dir, "data", name) }

// URLs returns the servers' addresses for clients.
func (r *Rig) URLs() []string {
	var urls []string
	for _, s := range r.servers {
		urls = append(urls, s.url)
	}
	return urls
}

// kedge runs a command of the program under test, and returns what it printed.
func (r *Rig) kedge(ctx context.Context, args ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, r.config.Kedge, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("kedge %s: %w: %s", args[0], err, strings.TrimSpace(complaint.String()))
	}
	return strings.TrimSpace(string(out)), nil
}

// fail notes something that Close must report.
func (r *Rig) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, err)
}

// Close kills the cluster. It returns an error if a process died unasked or a
// fault could not be injected or healed.
func (r *Rig) Close() error {
	for _, s := range r.servers {
		s.stop(syscall.SIGKILL)
		r.fail(s.loggedFailure())
	}
	if r.store != nil {
		r.store.stop(syscall.SIGKILL)
	}
	if r.gateway != nil {
		r.fail(r.gateway.server.Close())
	}
	r.fail(r.network.close())
	r.fail(r.faults.Close())
	return errors.Join(r.failures...)
}

// each calls f for all the servers at once.
func each(servers []*server, f func(*server) error) error {
	errs := make([]error, len(servers))
	var all sync.WaitGroup
	for i, s := range servers {
		all.Go(func() { errs[i] = f(s) })
	}
	all.Wait()
	return errors.Join(errs...)
}

// sleep returns early if the context ends.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
