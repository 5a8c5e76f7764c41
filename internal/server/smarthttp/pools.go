package smarthttp

import (
	"context"
	"net"
	"sync"
)

// maxPoolAddresses bounds those that are remembered. Beyond it no connection is trusted.
const maxPoolAddresses = 4096

// Pools remembers the addresses whose connections have turned out to be shared, though the operator has said that none is.
// Pushes from those are redirected, which is always safe. The zero value is ready for use.
type Pools struct {
	mu    sync.RWMutex
	hosts map[string]bool
}

// OwnConnection returns the context for a connection that no proxy is said to share between clients.
func (p *Pools) OwnConnection(ctx context.Context, peer net.Addr) context.Context {
	host, _, _ := net.SplitHostPort(peer.String()) // Those that have none count as one.
	return context.WithValue(ctx, connectionKey{}, &connection{pools: p, host: host})
}

func (p *Pools) has(host string) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.hosts[host] || len(p.hosts) >= maxPoolAddresses
}

func (p *Pools) add(host string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hosts == nil {
		p.hosts = map[string]bool{}
	}
	p.hosts[host] = true
}

// noticePool looks for a second client on the request's connection. Each of Git's commands opens its own, and is given one listing.
func (x *exchange) noticePool() {
	c := x.connection()
	if c != nil && x.listing && hasGitsHeaders(x.r) && c.listedForGit.Load() {
		c.pools.add(c.host)
		x.Log.WarnContext(x.ctx, "clients share connections despite --own-connections, so pushes from this address are now redirected", "address", c.host)
	}
}

// noteListed follows a request that has succeeded. One that was only redirected is sent again.
func (x *exchange) noteListed() {
	if c := x.connection(); c != nil && x.listing && hasGitsHeaders(x.r) && x.w.begun {
		c.listedForGit.Store(true)
	}
}
