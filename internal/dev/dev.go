// Package dev runs a whole cluster on one machine: the stand-in store and some
// servers, each in a process of its own, so that any of them can be killed or
// paused as a real one might be. It knows the children only by their flags and
// their readiness URLs. Start with [Run].
//
// The cluster's folder holds:
//
//	cluster.json   the token, and each child's URL and process id
//	secret         kept between runs, so that tokens stay valid
//	store/         the bucket, and the only data that matters
//	cache/N/       server N's disposable disk
//	logs/          each child's output
package dev

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	maxPort = 65535

	// maxStarting bounds the servers that start at once, so that hundreds do
	// not starve each other into timeouts.
	maxStarting = 16

	exampleRepo = "/demo/hello.git"
)

// Config describes a cluster.
type Config struct {
	// Executable is the kedge program.
	Executable string
	Dir        string
	Servers    int
	// Port is the store's. The servers take those that follow.
	Port int
	// StoreFlags and ServerFlags are added to the children's command lines.
	StoreFlags, ServerFlags []string
	// Output receives instructions and status messages for the user.
	Output io.Writer
}

// Run starts a cluster and keeps it running until ctx ends.
func Run(ctx context.Context, config Config) error {
	if config.Servers < 1 || config.Port < 1 || config.Port+config.Servers > maxPort {
		return fmt.Errorf("cannot run %d servers from port %d", config.Servers, config.Port)
	}
	folder, err := openFolder(config.Dir)
	if err != nil {
		return err
	}
	defer folder.close()
	if err := checkPorts(config.Port, config.Port+config.Servers); err != nil {
		return err
	}
	c, err := newCluster(config, folder)
	if err != nil {
		return err
	}
	if err := c.run(ctx); err != nil && ctx.Err() == nil {
		return err
	}
	return nil
}

func address(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// checkPorts fails early and clearly where a child would fail obscurely, or
// where another program's answer would pass for a child's.
func checkPorts(first, last int) error {
	for port := first; port <= last; port++ {
		listener, err := net.Listen("tcp", address(port))
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return fmt.Errorf("ports %d to %d must be free; choose others with --port: %w", first, last, err)
		}
	}
	return nil
}

type cluster struct {
	folder  *folder
	token   string
	store   *node
	servers []*node
	out     *log.Logger
	// restarted is signalled when a child is ready again under a new process id.
	restarted chan struct{}
}

func newCluster(config Config, folder *folder) (*cluster, error) {
	token, err := folder.mintToken()
	if err != nil {
		return nil, err
	}
	c := &cluster{folder: folder, token: token, out: log.New(config.Output, "", 0), restarted: make(chan struct{}, 1)}
	env := append(inheritedEnv(), "KEDGE_SECRET="+folder.secret)
	if os.Getenv("GOMAXPROCS") == "" {
		env = append(env, "GOMAXPROCS="+strconv.Itoa(processorsEach(config.Servers)))
	}
	newNode := func(name string, port int, readyPath, command, dirFlag, dir string, flags []string) *node {
		argv := append([]string{config.Executable, command, "--listen", address(port), dirFlag, dir}, flags...)
		return c.newNode(name, address(port), readyPath, dir, argv, env)
	}
	c.store = newNode("store", config.Port, "/_standin/health", "store", "--dir", folder.path("store"), config.StoreFlags)
	flags := append([]string{"--dev", "--webhook-private", "--drain-grace=0s", "--bucket", c.bucketURL()}, config.ServerFlags...)
	for i := 1; i <= config.Servers; i++ {
		n := strconv.Itoa(i)
		c.servers = append(c.servers, newNode("server-"+n, config.Port+i, "/readyz", "serve", "--cache", folder.path("cache", n), flags))
	}
	return c, nil
}

func (c *cluster) bucketURL() string { return c.store.url() + "/kedge" }

// inheritedEnv passes on all of the environment but what would give every child
// one address or name, turn on TLS, or send real credentials to the stand-in.
func inheritedEnv() []string {
	withheld := []string{
		"AWS_", "KEDGE_ADVERTISE=", "KEDGE_GOSSIP_ADVERTISE=", "KEDGE_GOSSIP_LISTEN=",
		"KEDGE_NAME=", "KEDGE_SECRET=", "KEDGE_TLS_",
	}
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return slices.ContainsFunc(withheld, func(prefix string) bool { return strings.HasPrefix(variable, prefix) })
	})
	return append(env, "AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull, "AWS_EC2_METADATA_DISABLED=true")
}

// processorsEach gives each child four times its share of the machine, which is
// enough for uneven traffic. A child that used every processor would keep a pool
// of buffers for each, and wake them all for every garbage collection.
func processorsEach(servers int) int {
	all := runtime.GOMAXPROCS(0)
	return min(all, max(4, 4*all/servers))
}

func (c *cluster) run(ctx context.Context) error {
	// The servers stop first, as they need the store in order to drain.
	defer stopAll(c.store)
	defer stopAll(c.servers...)

	began := time.Now()
	if err := c.start(ctx); err != nil {
		return err
	}
	if err := c.publish(); err != nil {
		return err
	}
	c.welcome(time.Since(began))
	for {
		select {
		case <-ctx.Done():
			c.out.Print("Stopping.")
			return nil
		case <-c.restarted:
			if err := c.publish(); err != nil {
				c.out.Print(err)
			}
		}
	}
}

func (c *cluster) start(ctx context.Context) error {
	if err := c.store.start(ctx); err != nil {
		return err
	}
	starts, ctx := errgroup.WithContext(ctx)
	starts.SetLimit(maxStarting)
	for _, server := range c.servers {
		starts.Go(func() error { return server.start(ctx) })
	}
	return starts.Wait()
}

func (c *cluster) publish() error {
	m := manifest{
		Token:  c.token,
		Secret: c.folder.secret,
		Bucket: c.bucketURL(),
		Store:  process{URL: c.store.url(), PID: c.store.PID()},
	}
	for _, server := range c.servers {
		m.Servers = append(m.Servers, process{URL: server.url(), PID: server.PID(), Name: server.address, Cache: server.dir})
	}
	return c.folder.writeManifest(m)
}

func (c *cluster) welcome(took time.Duration) {
	first, last := c.servers[0], c.servers[len(c.servers)-1]
	c.out.Printf(`Kedge is ready, after %s.

    servers   %d, from %s to %s
    bucket    %s
    logs      %s
    details   %s

From inside any Git repository, push through one server:

    git push http://dev:%[8]s@%[9]s%[11]s HEAD:refs/heads/main

Then clone through another:

    git clone http://dev:%[8]s@%[10]s%[11]s

Look at it all in a browser, by signing in at %[3]s with this token:

    %[8]s

Kill any of the processes and it is restarted. Ctrl-C stops them all.`,
		took.Round(100*time.Millisecond), len(c.servers), first.url(), last.url(), c.bucketURL(),
		filepath.Dir(first.Log), c.folder.path(manifestName), c.token, first.address, last.address, exampleRepo)
}

// WhileParentLives returns a context that also ends when this process's parent
// does, if that is "go run". The go command does not pass on SIGTERM, and would
// leave the cluster running with nobody to stop it.
func WhileParentLives(ctx context.Context, executable string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if !strings.Contains(executable, string(filepath.Separator)+"go-build") {
		return ctx, cancel
	}
	parent := os.Getppid()
	go func() {
		defer cancel()
		for os.Getppid() == parent && clock.Sleep(ctx, time.Second/4) {
		}
	}()
	return ctx, cancel
}
