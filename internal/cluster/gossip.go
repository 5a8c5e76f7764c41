package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/hashicorp/memberlist"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	// gossipStreamTimeout bounds an exchange of whole member lists.
	gossipStreamTimeout = 2 * time.Second

	// minPublishPause gathers a burst of changes into one broadcast.
	minPublishPause = 200 * time.Millisecond

	// minRejoinPause bounds the exchanges of member lists that pings set off.
	minRejoinPause = time.Second

	// maxRoundPackets bounds a round of gossip, of which there are five a second. A packet holds about seven statuses, and
	// a server passes each on about a dozen times. So one that has no news sends nothing, whatever the bound.
	maxRoundPackets = 64

	maxGoodbyeWait = 500 * time.Millisecond
)

// ErrGossipAddress means that the address for gossip is malformed, or taken.
var ErrGossipAddress = errors.New("cannot listen for gossip")

var errNoGossip = errors.New("gossip is off")

// GossipConfig says where a server gossips, and what faults to inject.
type GossipConfig struct {
	// Listen is a host and a port, for both UDP and TCP. Port 0 is any free
	// one. The default is that, on the host of the server's URL.
	Listen string
	// Advertise is where peers reach Listen, if not at the same address.
	Advertise string
	// Loss and Duplicate are the chances that a packet is dropped or sent twice.
	// A Loss of 1 turns gossip off altogether.
	Loss, Duplicate float64
	// Delay holds each packet back for a random time up to this long.
	Delay time.Duration
	// Sockets is nil, but for a simulated network. It takes the place of both addresses.
	Sockets memberlist.Transport
}

// gossip connects the roster to memberlist.
type gossip struct {
	list    *memberlist.Memberlist // nil if gossip is off
	roster  *roster
	log     *slog.Logger
	invited chan string
}

func startGossip(config GossipConfig, keys [][]byte, r *roster, onMessage func([]byte), log *slog.Logger) (*gossip, error) {
	g := &gossip{roster: r, log: log, invited: make(chan string, 1)}
	if err := r.ownStatus().check(); err != nil {
		return nil, err
	}
	if config.Loss >= 1 {
		return g, nil
	}
	keyring, err := memberlist.NewKeyring(keys, keys[0])
	if err != nil {
		return nil, fmt.Errorf("gossip keys: %w", err)
	}
	logger := slog.NewLogLogger(log.Handler(), slog.LevelDebug)
	transport, addr, err := listenGossip(config, r.ownStatus().URL, logger)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrGossipAddress, err)
	}
	r.updateSelf(func(self *status) bool {
		self.GossipAddr = addr.String()
		return true
	})
	<-r.selfChanged // the first broadcast carries this change

	listConfig := memberlistConfig(r.ownStatus(), addr)
	listConfig.Transport, listConfig.Keyring, listConfig.Logger = transport, keyring, logger
	listener := &delegate{roster: r, onMessage: onMessage, log: log}
	listConfig.Delegate, listConfig.Events = listener, listener
	if err = r.ownStatus().check(); err == nil {
		g.list, err = memberlist.Create(listConfig)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start gossip: %w", err), transport.Shutdown())
	}
	return g, nil
}

func memberlistConfig(self status, addr netip.AddrPort) *memberlist.Config {
	config := memberlist.DefaultLANConfig()
	// memberlist refuses a known name at a new address until it has found the
	// old one dead. To it, therefore, each run of a server is another node.
	config.Name = fmt.Sprintf("%s#%x", self.Name, self.Run)
	config.AdvertiseAddr, config.AdvertisePort = addr.Addr().String(), int(addr.Port())
	config.GossipNodes = maxRoundPackets
	config.TCPTimeout = gossipStreamTimeout
	config.EnableCompression = false // messages are small, and LZW allocates for each
	return config
}

// join exchanges member lists with a peer.
func (g *gossip) join(peer status) error {
	if g.list == nil || peer.GossipAddr == "" {
		return errNoGossip
	}
	_, err := g.list.Join([]string{peer.GossipAddr})
	return err
}

// invite reports a peer that answers pings. If gossip does not know of it, the
// two are on different sides of a partition that has healed.
func (g *gossip) invite(name string) {
	if peer, gossiped := g.roster.lookup(name); !gossiped && peer.GossipAddr != "" {
		select {
		case g.invited <- name:
		default:
		}
	}
}

// rejoin joins invited peers until ctx ends.
func (g *gossip) rejoin(ctx context.Context) {
	for clock.Sleep(ctx, minRejoinPause) {
		select {
		case <-ctx.Done():
		case name := <-g.invited:
			if peer, gossiped := g.roster.lookup(name); !gossiped {
				if err := g.join(peer); err != nil {
					g.log.Debug("cannot gossip with peer", "peer", name, "error", err)
				}
			}
		}
	}
}

// publish broadcasts this server's status as it changes, until ctx ends.
func (g *gossip) publish(ctx context.Context) {
	for g.list != nil && g.roster.selfChanged.wait(ctx) {
		// The only error is that the broadcast is still under way.
		_ = g.list.UpdateNode(time.Millisecond)
		clock.Sleep(ctx, minPublishPause)
	}
}

// send delivers a message to a peer's onMessage, or does not.
func (g *gossip) send(peer status, message []byte) {
	if g.list == nil || peer.GossipAddr == "" {
		return
	}
	if err := g.list.SendToAddress(memberlist.Address{Addr: peer.GossipAddr}, message); err != nil {
		g.log.Debug("cannot send gossip", "peer", peer.Name, "error", err)
	}
}

// sayGoodbye tells the peers that this server is leaving, so they need not find out.
func (g *gossip) sayGoodbye() {
	if g.list == nil {
		return
	}
	if err := g.list.Leave(maxGoodbyeWait); err != nil {
		g.log.Debug("goodbye may not have spread", "error", err)
	}
}

func (g *gossip) close() error {
	if g.list == nil {
		return nil
	}
	return g.list.Shutdown()
}

// A delegate takes memberlist's callbacks. They come with its lock held, so
// nothing here may call it back.
type delegate struct {
	roster    *roster
	onMessage func([]byte)
	log       *slog.Logger
}

func (d *delegate) NodeMeta(int) []byte                { return encode(d.roster.ownStatus()) }
func (d *delegate) NotifyMsg(message []byte)           { d.onMessage(message) }
func (d *delegate) NotifyJoin(node *memberlist.Node)   { d.notify(node, d.roster.gossipAlive) }
func (d *delegate) NotifyUpdate(node *memberlist.Node) { d.notify(node, d.roster.gossipAlive) }
func (d *delegate) NotifyLeave(node *memberlist.Node)  { d.notify(node, d.roster.gossipDead) }

// A status is all the state there is, and it travels as the node's metadata.
func (*delegate) GetBroadcasts(_, _ int) [][]byte { return nil }
func (*delegate) LocalState(bool) []byte          { return nil }
func (*delegate) MergeRemoteState([]byte, bool)   {}

func (d *delegate) notify(node *memberlist.Node, take func(status)) {
	s, err := decodeStatus(node.Meta)
	if err != nil {
		d.log.Warn("ignoring gossip", "node", node.Name, "error", err)
		return
	}
	take(s)
}
