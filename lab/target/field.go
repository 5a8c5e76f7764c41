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

	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/lab/certificate"
	"kedge.dev/kedge/lab/client"
)

// A Field is a cluster to start on this machine under field conditions. Unlike
// kedge dev, it has TLS, and its servers need not be of the same build as its store.
type Field struct {
	Binary, StoreBinary string
	Dir                 string
	// Bucket, unless empty, is the URL of a bucket to use in place of a stand-in.
	Bucket  string
	Servers int
	// Cores is how many processors each server may use at once.
	Cores int
	// Flags are added to those of kedge serve.
	Flags []string
	// Env is added to the servers' environment.
	Env []string
}

// Start returns once every server is ready. Their logs are in f.Dir.
func (f Field) Start(ctx context.Context) (c *Cluster, stop func(), err error) {
	port := child.FreePorts(f.Servers + 1)
	cert, key, err := certificate.Write(f.Dir, []string{"127.0.0.1"})
	if err != nil {
		return nil, nil, err
	}
	secret := rand.Text()
	env := slices.Concat(os.Environ(), f.Env, []string{"KEDGE_SECRET=" + secret, "KEDGE_ANY_SECRET=true", fmt.Sprint("GOMAXPROCS=", f.Cores)})
	mint := exec.CommandContext(ctx, f.Binary, "token", "--access=admin", "--ttl=168h")
	mint.Env = env
	token, err := mint.Output()
	if err != nil {
		return nil, nil, fmt.Errorf("mint a token with %s: %w", f.Binary, err)
	}
	c = &Cluster{Token: strings.TrimSpace(string(token)), Secret: secret, Store: Process{URL: fmt.Sprint("http://127.0.0.1:", port)}}
	c.Bucket = c.Store.URL + "/kedge"
	if f.Bucket != "" {
		c.Bucket = f.Bucket
		c.Store = Process{}
	}
	if err := c.Trust(cert); err != nil {
		return nil, nil, err
	}
	supervise := func(name, readyURL string, argv []string) *child.Supervisor {
		ready := func(ctx context.Context) bool { return c.answers(ctx, readyURL) }
		command := child.Command{Argv: argv, Env: env, Log: filepath.Join(f.Dir, name+".log"), Ready: ready}
		return &child.Supervisor{Command: command, MaxStartTime: startTimeout, Patience: stopTimeout}
	}
	store := supervise("store", c.Store.URL+"/_standin/health", []string{
		f.StoreBinary, "store", "--dir", filepath.Join(f.Dir, "store"), "--listen", fmt.Sprint("127.0.0.1:", port), "--tier=standard",
	})
	for i := range f.Servers {
		address, cache := fmt.Sprint("127.0.0.1:", port+1+i), filepath.Join(f.Dir, fmt.Sprint("cache", i))
		c.Servers = append(c.Servers, Process{URL: "https://" + address, Cache: cache})
		c.children = append(c.children, supervise(fmt.Sprint("server", i), c.Servers[i].URL+"/readyz", append([]string{
			f.Binary, "serve", "--bucket", c.Bucket, "--cache", cache, "--listen", address, "--name", fmt.Sprint("server", i),
			"--tls-cert", cert, "--tls-key", key, "--tls-ca", cert, "--dev", "--gossip-loss=0.01", "--drain-grace=2s",
		}, f.Flags...)))
	}
	// A server has nothing to save, and the store has synced whatever it acknowledged.
	stop = func() {
		for _, p := range append(slices.Clone(c.children), store) {
			p.Stop(syscall.SIGKILL)
		}
	}
	if f.Bucket == "" {
		err = store.Start(ctx)
	}
	if err == nil {
		err = c.eachChild(func(i int) error { return c.children[i].Start(ctx) })
	}
	if err != nil {
		stop()
		return nil, nil, err
	}
	for i, p := range c.children {
		c.Servers[i].PID = p.PID()
	}
	return c, stop, nil
}

// Trust makes the cluster's clients accept the authorities of a PEM file.
func (c *Cluster) Trust(file string) (err error) {
	c.trust, err = client.ReadTrust(file)
	c.Web = c.trust.HTTPClient()
	return err
}

// Supervised reports whether this process started the servers, and so can
// restart them.
func (c *Cluster) Supervised() bool { return c.children != nil }

// PID returns the id of a server's latest process, or zero if it is not known.
func (c *Cluster) PID(server int) int {
	if c.Supervised() {
		return c.children[server].PID()
	}
	return c.Servers[server].PID
}

// RestartInTurn drains and restarts one server after another.
func (c *Cluster) RestartInTurn(ctx context.Context) error {
	for _, p := range c.children {
		if err := p.Restart(ctx, syscall.SIGTERM, nil); err != nil {
			return err
		}
	}
	return nil
}

// WipeAll kills all servers at once, and starts them again with empty caches.
func (c *Cluster) WipeAll(ctx context.Context) error {
	return c.eachChild(func(i int) error {
		return c.children[i].Restart(ctx, syscall.SIGKILL, func() error { return os.RemoveAll(c.Servers[i].Cache) })
	})
}

func (c *Cluster) eachChild(do func(server int) error) error {
	var group errgroup.Group
	for i := range c.children {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
