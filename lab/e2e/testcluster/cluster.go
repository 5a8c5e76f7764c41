// Package testcluster runs Kedge for tests as an operator would: each server is
// a process of the real program, and is reached only through its port, its
// flags, its cache folder and signals.
//
// Everything that it starts ends with the test, and a test that fails is shown
// the servers' logs. With KEDGE_TEST_BUCKET set, the stand-in only adds its faults, and
// passes every request on to that bucket.
package testcluster

import (
	"cmp"
	"net/url"
	"strconv"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// waitTimeout bounds a wait for something that must happen. It only turns a
	// hang into a failure, so it is generous. See [patience].
	waitTimeout = 90 * time.Second
	pollGap     = 20 * time.Millisecond
)

// Config describes a cluster. The zero value is one server on a stand-in store.
type Config struct {
	Servers int
	// Flags and Env are given to every server.
	Flags, Env []string
	// Bucket is the URL of a bucket to use in place of a new stand-in.
	Bucket string
	// Level, unless zero, is the format level at which the bucket begins.
	Level int
	// Program, unless empty, is what new servers run in place of this source's.
	Program string
	// Secret is given to each server when it starts. The default is a new one.
	Secret string
	// TLS gives the servers a certificate, which this package's clients trust.
	TLS bool
	// DefaultGrace leaves --drain-grace alone. Otherwise a server stops as soon as it has answered what it has.
	DefaultGrace bool
}

// A Cluster is a bucket and some servers.
type Cluster struct {
	Config
	Servers []*Server
	// Store controls the stand-in, to which a server is known by its Name. It
	// is nil if the test brought its own bucket.
	Store *control.Client
	// Token may do everything.
	Token string

	t     testing.TB
	trust trust
}

// Start returns a cluster whose servers are ready. With -short it skips the test.
func Start(t testing.TB, config Config) *Cluster {
	t.Helper()
	Program(t)
	config.Secret = cmp.Or(config.Secret, auth.NewSecret())
	c := &Cluster{Config: config, t: t, trust: newTrust(t, config.TLS)}
	if c.Bucket == "" {
		c.Bucket, c.Store = buckettest.StartStandinBefore(t, buckettest.Given(t))
	}
	if c.Level > 0 && c.Level < int(wal.NewestFormat) {
		hashtest.NeedSHA1(t)
		_, err := c.Run(cmp.Or(c.Program, Program(t)), "bucket", "format", c.Bucket, strconv.Itoa(c.Level))
		must(t, err)
	}
	c.Token = c.Mint(auth.Grant{Subject: "admin", Access: auth.Admin})
	for range cmp.Or(config.Servers, 1) {
		c.Add()
	}
	return c
}

// Add starts another server, with flags of its own, and waits until it is ready.
func (c *Cluster) Add(flags ...string) *Server {
	c.t.Helper()
	s := newServer(c, flags)
	c.Servers = append(c.Servers, s)
	s.Start()
	return s
}

// Mint signs a token with the present Secret. What the grant leaves out is
// filled in as: the subject "ann", every repository, write access, an hour.
func (c *Cluster) Mint(g auth.Grant) string {
	c.t.Helper()
	g.Subject, g.Access = cmp.Or(g.Subject, "ann"), cmp.Or(g.Access, auth.Write)
	if g.Repos == nil {
		g.Repos = []string{"*"}
	}
	if g.Expires.IsZero() {
		g.Expires = time.Now().Add(time.Hour)
	}
	keys, err := auth.ParseKeys(c.Secret)
	must(c.t, err)
	token, err := keys.Mint(g)
	must(c.t, err)
	return token
}

// Fault puts a fault of the store in force, such as "hang,client=s0", as
// lab/store.md describes it. It lasts until End is called or the test ends.
func (c *Cluster) Fault(text string) *Fault {
	c.t.Helper()
	fault, err := control.ParseFault(text)
	must(c.t, err)
	id, err := c.Store.AddFault(c.t.Context(), fault)
	must(c.t, err)
	return &Fault{c, id}
}

// A Fault is in force in the store.
type Fault struct {
	cluster *Cluster
	id      control.FaultID
}

// Await waits until the fault has struck n requests.
func (f *Fault) Await(n int) {
	f.cluster.t.Helper()
	ctx, cancel := withPatience(f.cluster.t.Context())
	defer cancel()
	_, err := f.cluster.Store.AwaitFault(ctx, f.id, n)
	must(f.cluster.t, err)
}

// End removes the fault, and releases the requests that it holds.
func (f *Fault) End() {
	f.cluster.t.Helper()
	must(f.cluster.t, f.cluster.Store.RemoveFault(f.cluster.t.Context(), f.id))
}

// Eventually waits for a state of another process that sends no event.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for over := patience(); !done(); time.Sleep(pollGap) {
		if over() {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// WithToken returns a URL with the token as its password, or with none if the
// token is empty.
func WithToken(remote, token string) string {
	u, err := url.Parse(remote)
	if err != nil {
		panic(err)
	}
	u.User = nil
	if token != "" {
		u.User = url.UserPassword("git", token)
	}
	return u.String()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
