// Package cluster tells a server who its peers are, which of them is preferred
// for a repository, and how to call them. All that it says is advice: a wrong
// ranking or a lost hint costs time, and no promise rests on either.
//
// A server learns of peers in three ways, and merges what it hears in a roster.
//
//   - The bucket holds an entry for each server (directory.go). That is how
//     servers first meet, and it is read seldom afterwards.
//   - Gossip, by hashicorp/memberlist, spreads joins, deaths and changes of
//     status at a cost that does not grow with the cluster (gossip.go).
//   - Pings (probe.go) decide about a doubtful peer: one that a caller
//     suspects, or that gossip does not know to be alive.
//
// Only a server's own failure to get an answer takes a peer out of its
// rankings, so they list the peers that it can really use, even with no gossip
// at all, and a peer is back as soon as it answers. A caller who is waiting for
// a peer has a [Watchdog] ping it meanwhile.
//
// Calls between peers (call.go) travel inside TLS, on connections to the main port (connect.go). Each
// end shows that it has the cluster's secret, and a key that the other has found in its bucket (identity.go).
package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
)

const (
	// maxJoinWait bounds how long Join waits to meet its peers. The search
	// goes on in the background.
	maxJoinWait = 500 * time.Millisecond

	// maxDrainWait and maxDrainCalls bound telling every peer of a drain.
	maxDrainWait  = time.Second
	maxDrainCalls = 64

	defaultForgetAfter = 10 * time.Minute
)

// A Member is one server.
type Member struct {
	// Name is unique in the cluster, and decides the server's ranks. A server
	// that restarts under the same name keeps them.
	Name string
	// URL is where peers reach its main port, such as "https://10.0.0.7:7401".
	URL string
}

// Config describes the server that joins. Self, Bucket, Keys and OnReachable are required.
type Config struct {
	Self Member
	// Zone names the servers between which traffic is cheap. Those with none form one zone.
	Zone string
	// Remote says that this server is far from the bucket and from most peers.
	Remote bool
	Bucket bucket.Bucket
	Keys   *auth.Keys
	Gossip GossipConfig
	// TLS is used to dial peers whose URLs are https.
	TLS *tls.Config
	// Dial is nil, but for a simulated network.
	Dial Dialer
	// ConnectTimeout, unless zero, replaces the usual bounds on a dial and on a handshake.
	ConnectTimeout time.Duration
	// OnHint is told that a repository for which this server is warm has reached a
	// position. Hints may be lost, late or repeated. It must not block.
	OnHint func(repo string, position uint64)
	// OnReachable is given the handler of peers' connections, before Join looks for peers. It must be mounted at
	// [PathPrefix], on a server that drops stalled clients. Servers that start together meet sooner if that is done at once.
	OnReachable func(http.Handler)
	// OnPeer, unless nil, is given the context of a request to that handler, once it is known to be from a peer.
	OnPeer func(context.Context)
	// BeforeCall, unless nil, may hold back or refuse any call but a ping, as while its handler is yet to be registered.
	BeforeCall func(context.Context) error
	// EntersLate is for a store that takes no writes. The server has no peers, and must change nothing, until [Cluster.Enter].
	EntersLate bool
	// ForgetAfter is how long a server must be silent before it is no longer tried. The default
	// is ten minutes. Its entry stays in the bucket for several times as long: see registry.go.
	ForgetAfter time.Duration
	Log         *slog.Logger
}

// A Cluster is what one server knows of the others. It is safe for concurrent use.
type Cluster struct {
	id        string
	self      Member
	log       *slog.Logger
	roster    *roster
	directory *directory
	gossip    *gossip
	hints     *hints

	secrets          [][]byte
	keys             peerKeys
	challenged       signal
	warnUnproved     rate.Sometimes
	tls              *tls.Config
	dial             Dialer
	handshakeTimeout time.Duration
	links            sync.Map // of *link, by Member
	spares           spares

	routes        sync.Map // of route, by name
	onPeer        func(context.Context)
	beforeCall    func(context.Context) error
	underWay      underWay
	answering     context.Context
	stopAnswering context.CancelFunc

	crashCountsUntil time.Time
	keepsEntry       atomic.Bool

	running context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	leave   sync.Once
}

// Join enters the cluster that the bucket belongs to. It fails if the bucket
// cannot be reached, but not if peers cannot. They may call at once, so the
// server should be listening already.
func Join(ctx context.Context, config Config) (*Cluster, error) {
	c, err := newCluster(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("join cluster: %w", err)
	}
	crashCounts, err := c.directory.registerFirst(ctx, config.EntersLate)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("join cluster: %w", err), c.gossip.close())
	}
	c.crashCountsUntil = time.Now().Add(crashCounts)

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	c.running, c.stop = running, stop
	c.answering, c.stopAnswering = context.WithCancel(running)
	config.OnReachable(http.HandlerFunc(c.accept))
	c.tasks.Go(func() { c.renewIdentity(running) })
	c.tasks.Go(func() { c.roster.settle(running) })
	c.tasks.Go(func() { c.readKeysAhead(running) })
	met := make(chan struct{})
	c.tasks.Go(func() { finder{c}.discover(running, sync.OnceFunc(func() { close(met) })) })
	probes := prober{c, time.NewTicker(probeTurnInterval)}
	c.tasks.Go(func() { probes.probeDoubtful(running) })
	c.tasks.Go(func() { probes.testOutages(running) })
	c.tasks.Go(func() { c.gossip.publish(running) })
	c.tasks.Go(func() { c.gossip.rejoin(running) })
	c.tasks.Go(func() { c.hints.send(running, c.gossip) })
	select {
	case <-met:
	case <-ctx.Done():
	case <-time.After(maxJoinWait):
	}
	return c, nil
}

func newCluster(ctx context.Context, config Config) (*Cluster, error) {
	if strings.HasPrefix(config.Zone, remotePrefix) {
		return nil, fmt.Errorf("a zone's name may not begin with %q", remotePrefix)
	}
	// Mixing the bucket's id into the keys keeps apart two clusters that were
	// given one secret: neither must ever commit a push meant for the other.
	id, err := readClusterID(ctx, config.Bucket)
	if err != nil {
		return nil, err
	}
	log := cmp.Or(config.Log, slog.Default())
	c := &Cluster{
		id:               id,
		self:             config.Self,
		log:              log,
		roster:           newRoster(config.Self, zoneOf(config), log),
		secrets:          config.Keys.Derive("calls of " + id),
		challenged:       newSignal(),
		warnUnproved:     rate.Sometimes{Interval: time.Minute},
		tls:              config.TLS,
		dial:             config.Dial.within(cmp.Or(config.ConnectTimeout, dialTimeout)),
		handshakeTimeout: cmp.Or(config.ConnectTimeout, handshakeTimeout),
		spares:           spares{byLane: map[lane][]spare{}},
		onPeer:           func(context.Context) {},
		beforeCall:       func(context.Context) error { return nil },
	}
	if config.OnPeer != nil {
		c.onPeer = config.OnPeer
	}
	if config.BeforeCall != nil {
		c.beforeCall = config.BeforeCall
	}
	c.roster.self.NewUntil = settleTime().Unix()
	c.hints = newHints(config.OnHint, c.roster.doubt)
	c.directory = newDirectory(config.Bucket, c.roster, cmp.Or(config.ForgetAfter, defaultForgetAfter))
	c.directory.hasEnded = c.hasEnded
	c.Handle(pingCall, c.answerPing)
	c.gossip, err = startGossip(config.Gossip, config.Keys.Derive("gossip of "+id), c.roster, c.hints.receive, log)
	if err != nil {
		return nil, err
	}
	return c, nil
}

// ID returns the cluster's random name, which is kept in its bucket.
func (c *Cluster) ID() string { return c.id }

// Self returns this server.
func (c *Cluster) Self() Member { return c.self }

// Remote is [Config.Remote].
func (c *Cluster) Remote() bool { return c.roster.ownStatus().remote() }

// Members returns this server and the peers that it reaches, by name, whether
// or not they are ranked. The slice is shared and must not be changed.
func (c *Cluster) Members() []Member { return c.roster.ranking().members }

// Neighbours returns this server and the peers of its zone that are fit for work, by name. Newcomers may be
// left out, but never this server. The slice is shared and must not be changed.
func (c *Cluster) Neighbours() []Member { return c.roster.ranking().neighbours }

// MostPeersAreFit counts those that could take this server's clients: the near ones, or for a remote server those of its zone.
func (c *Cluster) MostPeersAreFit() bool { return c.roster.ranking().fitLead > 0 }

// Rank returns the servers that can work on the repository, the preferred one
// first. Servers that see the same members agree on the order. It is never
// empty: with nobody else, it is just this server. The slice is shared and must
// not be changed.
func (c *Cluster) Rank(repo string) []Member { return c.roster.ranking().order(repo).all }

// WarmPeers returns the ranked servers that say they have a warm replica of the
// repository, in the order of Rank. The slice is shared and must not be changed.
func (c *Cluster) WarmPeers(repo string) []Member { return c.roster.ranking().order(repo).warm }

// SetWarm tells the peers, soon, whether this server has a warm replica of a repository.
// It is for large or busy ones: peers hear only of the first few dozen.
func (c *Cluster) SetWarm(repo string, warm bool) { c.roster.setWarm(repo, warm) }

// Suspect takes a peer that did not answer out of this server's rankings, until
// it answers again. A mistake lasts for one round trip.
func (c *Cluster) Suspect(member Member) { c.roster.suspect(member.Name) }

// Isolated reports whether this server knows of peers and reaches none. A few
// different peers failing in a row are taken to stand for all of their zone. Any answer ends it.
func (c *Cluster) Isolated() bool { return c.roster.ranking().isolated }

// SetReady says whether this server can do its work. One that cannot, because
// it does not reach the bucket, answers pings but is left out of the rankings.
func (c *Cluster) SetReady(ready bool) {
	c.roster.updateSelf(func(self *status) bool {
		changed := self.Unready == ready
		self.Unready = !ready
		return changed
	})
}

// Drain takes this server out of the rankings for good. It tells the peers that
// use it directly, so when it returns, those that can be reached send no new work. Gossip
// tells the rest. The server goes on answering calls and making them.
func (c *Cluster) Drain(ctx context.Context) {
	began := c.roster.updateSelf(func(self *status) bool {
		changed := !self.Draining
		self.Draining = true
		return changed
	})
	if !began {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxDrainWait)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxDrainCalls)
	members := c.Members()
	for _, member := range members {
		// A first call costs a handshake and two reads. If a tenth of 400 drain, that would make 32,000.
		acquainted := len(members) <= smallCluster || c.keys.known(member.Name) != ""
		if member != c.self && acquainted {
			calls.Go(func() error { return c.pingBriefly(ctx, member) })
		}
	}
	if err := calls.Wait(); err != nil {
		c.log.Debug("a peer was not told of the drain", "error", err)
	}
}

// Leave drains, removes this server's entry from the bucket and stops all
// background work. Only the first call does anything.
func (c *Cluster) Leave(ctx context.Context) (err error) {
	c.leave.Do(func() {
		c.Drain(ctx)
		c.halt()
		c.gossip.sayGoodbye()
		if err = c.gossip.close(); !c.keepsEntry.Load() && !c.FollowsCrash() {
			err = errors.Join(err, c.directory.deregister(ctx))
		}
	})
	return err
}

func (c *Cluster) halt() {
	c.stop()
	c.tasks.Wait()
	c.spares.stop()
}
