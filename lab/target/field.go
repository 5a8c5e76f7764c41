package target

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/client"
)

// A Field is a cluster to start on this machine under field conditions. Unlike
// kedge dev, it has TLS, and its servers need not be of the same build as its store.
type Field struct {
	Binary, StoreBinary string
	Dir                 string
	Servers             int
	// Cores is how many processors each server may use at once.
	Cores int
	// Flags are added to those of kedge serve.
	Flags []string
}

// Start returns once every server is ready. Their logs are in f.Dir.
func (f Field) Start(ctx context.Context) (c *Cluster, stop func(), err error) {
	port, err := freePorts(f.Servers + 1)
	if err != nil {
		return nil, nil, err
	}
	cert, key, err := WriteCertificate(f.Dir, []string{"127.0.0.1"})
	if err != nil {
		return nil, nil, err
	}
	env := []string{"PATH=" + os.Getenv("PATH"), "KEDGE_SECRET=" + rand.Text(), fmt.Sprint("GOMAXPROCS=", f.Cores)}
	mint := exec.CommandContext(ctx, f.Binary, "token", "--access=admin", "--ttl=168h")
	mint.Env = env
	token, err := mint.Output()
	if err != nil {
		return nil, nil, fmt.Errorf("mint a token with %s: %w", f.Binary, err)
	}
	c = &Cluster{Token: strings.TrimSpace(string(token)), Store: Process{URL: fmt.Sprint("http://127.0.0.1:", port)}}
	c.Bucket = c.Store.URL + "/kedge"
	if err := c.Trust(cert); err != nil {
		return nil, nil, err
	}
	store := &child{log: filepath.Join(f.Dir, "store.log"), env: env, argv: []string{
		f.StoreBinary, "store", "--dir", filepath.Join(f.Dir, "store"), "--listen", fmt.Sprint("127.0.0.1:", port), "--tier=standard",
	}}
	store.ready = func(ctx context.Context) bool { return c.answers(ctx, c.Store.URL+"/_standin/health") }
	for i := range f.Servers {
		address, cache := fmt.Sprint("127.0.0.1:", port+1+i), filepath.Join(f.Dir, fmt.Sprint("cache", i))
		c.Servers = append(c.Servers, Process{URL: "https://" + address})
		c.children = append(c.children, &child{
			log: filepath.Join(f.Dir, fmt.Sprintf("server%d.log", i)), cache: cache, env: env,
			ready: func(ctx context.Context) bool { return c.Ready(ctx, i) },
			argv: append([]string{
				f.Binary, "serve", "--bucket", c.Bucket, "--cache", cache, "--listen", address, "--name", fmt.Sprint("server", i),
				"--tls-cert", cert, "--tls-key", key, "--tls-ca", cert, "--dev", "--gossip-loss=0.01", "--drain-grace=2s",
			}, f.Flags...),
		})
	}
	stop = func() {
		for _, p := range append(slices.Clone(c.children), store) {
			p.stop()
		}
	}
	if err = store.start(ctx); err == nil {
		err = c.eachChild(func(p *child) error { return p.start(ctx) })
	}
	if err != nil {
		stop()
		return nil, nil, err
	}
	for i, p := range c.children {
		c.Servers[i].PID = p.pid()
	}
	return c, stop, nil
}

// Trust makes the cluster's clients accept the authorities of a PEM file.
func (c *Cluster) Trust(file string) (err error) {
	c.trust, err = client.ReadTrust(file)
	c.web = c.trust.HTTPClient()
	return err
}

// Supervised reports whether this process started the servers, and so can
// restart them.
func (c *Cluster) Supervised() bool { return c.children != nil }

// RestartInTurn drains and restarts one server after another.
func (c *Cluster) RestartInTurn(ctx context.Context) error {
	for _, p := range c.children {
		if err := p.restart(ctx, syscall.SIGTERM, nil); err != nil {
			return err
		}
	}
	return nil
}

// WipeAll kills all servers at once, and starts them again with empty caches.
func (c *Cluster) WipeAll(ctx context.Context) error {
	return c.eachChild(func(p *child) error {
		return p.restart(ctx, syscall.SIGKILL, func() error { return os.RemoveAll(p.cache) })
	})
}

func (c *Cluster) eachChild(do func(*child) error) error {
	var group errgroup.Group
	for _, p := range c.children {
		group.Go(func() error { return do(p) })
	}
	return group.Wait()
}
