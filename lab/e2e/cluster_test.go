package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// pushThroughEach pushes a commit through each server and reads it through the next.
func pushThroughEach(t *testing.T, c *cluster, r *repo, name string, size int) {
	t.Helper()
	for i, s := range c.Servers {
		r.Commit(files{s.Name: noise(size)})
		r.Git("push", s.Remote(name), "main")
		checkSame(t, c, r, c.Servers[(i+1)%len(c.Servers)].Remote(name))
	}
}

// checkOneCommitter waits until pushes through all servers are committed by one,
// which shows that the servers have found each other and that their calls pass.
func checkOneCommitter(t *testing.T, c *cluster, r *repo, name string) {
	t.Helper()
	testcluster.Eventually(t, "one server commits for all", func() bool {
		committers, before := 0, map[*server]float64{}
		for _, s := range c.Servers {
			before[s] = s.Metric("kedge_commit_swaps_total")
		}
		pushThroughEach(t, c, r, name, 10)
		for _, s := range c.Servers {
			if s.Metric("kedge_commit_swaps_total") > before[s] {
				committers++
			}
		}
		return committers == 1
	})
}

func TestOnVersity(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, config{Servers: 3, Bucket: buckettest.StartVersity(t), Env: buckettest.VersityEnv})
	ann := seed(t, c, c.Servers[0].Remote("acme/web"), files{"in parts": noise(20 << 20)})
	var pushers sync.WaitGroup
	for n := range 24 {
		branch := fmt.Sprint("topic/", n)
		ann.Git("branch", branch)
		pushers.Go(func() {
			if _, err := ann.Try(nil, "push", c.Servers[n%3].Remote("acme/web"), branch); err != nil {
				t.Error(err)
			}
		})
	}
	pushers.Wait()
	restartWiped(c)
	checkSame(t, c, ann, c.Servers[1].Remote("acme/web"))
}

func TestUnsafeStoreIsRefused(t *testing.T) {
	c := start(t, config{})
	store, _ := url.Parse(c.Bucket)
	careless := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = store.Scheme, store.Host
		r.Out.Header.Del("If-Match")
	}})
	defer careless.Close()
	_, err := c.Kedge("serve", "--listen=127.0.0.1:0", "--cache", t.TempDir(), "--secret", c.Secret, "--bucket", careless.URL+store.Path)
	checkSays(t, fmt.Sprint(err), "this store would lose pushes")
}

func TestTLS(t *testing.T) {
	c := start(t, config{Servers: 3, TLS: true})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": noise(2 << 20)})
	checkOneCommitter(t, c, ann, "acme/web")
	ann.Fails("", "ls-remote", strings.Replace(remote, "https:", "http:", 1))
	ann.Env = nil
	ann.Fails("certificate", "ls-remote", remote)
}

// TestKeyRotation follows docs/security.md, a server at a time.
func TestKeyRotation(t *testing.T) {
	c := start(t, config{Servers: 2})
	ann := seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": "1"})
	old, next, oldToken := c.Secret, "the next secret of this cluster", c.Token
	restartWith := func(secret string) {
		c.Secret = secret
		for _, s := range c.Servers {
			s.Stop()
			s.Start()
			checkOneCommitter(t, c, ann, "acme/web")
		}
	}
	restartWith(old + "," + next)
	restartWith(next + "," + old)
	token, err := c.Kedge("token", "--secret", next, "--repo=*", "--access=write")
	if err != nil {
		t.Fatal(err)
	}
	c.Token = strings.TrimSpace(token)
	restartWith(next)
	ann.Fails("invalid token", "ls-remote", testcluster.WithToken(c.Servers[0].Remote("acme/web"), oldToken))
}

// balance stands for a load balancer that sends each request to the first server
// that is ready, counting from the favourite, and never retries. It returns its URL.
func balance(t *testing.T, c *cluster, favourite *atomic.Int64) string {
	proxy := &httputil.ReverseProxy{
		Transport: c.Client().Transport, FlushInterval: -1,
		Rewrite: func(r *httputil.ProxyRequest) {
			for i := range c.Servers {
				if s := c.Servers[(int(favourite.Load())+i)%len(c.Servers)]; s.Ready() {
					r.Out.URL.Scheme, r.Out.URL.Host = "http", s.Address
					return
				}
			}
		},
	}
	balancer := httptest.NewServer(fullDuplex(proxy))
	t.Cleanup(balancer.Close)
	return balancer.URL
}

func TestDrainFailsNoRequest(t *testing.T) {
	c := start(t, config{Servers: 3, Flags: []string{"--drain-grace=2s"}})
	var favourite atomic.Int64
	front := testcluster.WithToken(balance(t, c, &favourite), c.Token)
	big := seed(t, c, front+"/acme/big.git", files{"a": noise(24 << 20)})

	var agents sync.WaitGroup
	var stop atomic.Bool
	defer agents.Wait()
	defer stop.Store(true)
	var rounds [3]atomic.Int64
	awaitRounds := func() {
		for n := range rounds {
			before := rounds[n].Load()
			testcluster.Eventually(t, "an agent pushes", func() bool { return rounds[n].Load() > before+1 || t.Failed() })
		}
	}
	remotes := map[string]*repo{}
	for n := range rounds {
		// Each repository has its own ranking, so each server commits for some.
		remote, r := fmt.Sprintf("%s/acme/web%d.git", front, n), c.Init(t)
		remotes[remote] = r
		agents.Go(func() {
			for !stop.Load() {
				for _, args := range [][]string{{"commit", "--allow-empty", "-m", "x"}, {"push", remote, "main"}, {"fetch", remote}} {
					if _, err := r.Try(nil, args...); err != nil {
						t.Error(err)
						return
					}
				}
				rounds[n].Add(1)
			}
		})
	}
	for i, s := range c.Servers {
		// Each server is drained while it has all the agents' requests.
		favourite.Store(int64(i))
		awaitRounds()
		clone := beginClone(t, s, c.Token, "acme/big", big.ID("main")).headers()
		s.Signal(syscall.SIGTERM)
		testcluster.Eventually(t, "the port closes", func() bool {
			response, err := c.Client().Get(s.URL + "/healthz")
			return err != nil || response.Body.Close() != nil
		})
		if got := readAll(t, clone); clone.StatusCode != http.StatusOK || len(got) < 24<<20 || !strings.HasSuffix(got, "0000") {
			t.Errorf("the running clone got %d bytes", len(got))
		}
		if err := s.Wait(); err != nil {
			t.Fatal(err)
		}
		awaitRounds()
		s.Start()
	}
	stop.Store(true)
	agents.Wait()
	for remote, r := range remotes {
		checkSame(t, c, r, remote)
	}
}
