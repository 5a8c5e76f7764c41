package cluster

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

const (
	pingCall = "ping"

	// pingTimeout is generous, since a peer that is only busy should be back in
	// the rankings the moment it gets round to answering.
	pingTimeout = time.Second

	// The first eagerProbes of a silent peer go out unconditionally, with a pause that
	// doubles from the minimum. Later ones, and those of a peer that answers but is
	// unknown to gossip, pause for the maximum and then wait for a turn. That bounds their
	// rate however many peers are doubtful.
	minProbePause     = 25 * time.Millisecond
	maxProbePause     = time.Second
	eagerProbes       = 4
	probeTurnInterval = 200 * time.Millisecond

	// isolationProbes is how many peers of a zone in doubt are tried at once.
	isolationProbes = 3
	// If they are late, warnedNeighbours are told to try too.
	warnedNeighbours = 8
)

// Ping checks that a peer is running, and exchanges statuses with it. It is for a peer
// that is in use, so the connection is kept. It waits for as long as ctx lasts.
func (c *Cluster) Ping(ctx context.Context, member Member) error {
	return c.ping(ctx, request{to: member})
}

// pingBriefly is for a probe.
func (c *Cluster) pingBriefly(ctx context.Context, member Member) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	return c.ping(ctx, request{to: member, brief: true})
}

func (c *Cluster) ping(ctx context.Context, r request) error {
	r.kind, r.name = frameCall, pingCall
	r.body = encode(c.roster.ownStatus())
	answer, err := c.call(ctx, r)
	if err != nil {
		return err
	}
	s, err := decodeStatus(answer)
	if err != nil {
		return err
	}
	c.roster.pinged(s)
	return nil
}

func (c *Cluster) answerPing(_ context.Context, _ Member, body []byte) ([]byte, error) {
	s, err := decodeStatus(body)
	if err != nil {
		return nil, err
	}
	c.roster.heardOf(s)
	return encode(c.roster.ownStatus()), nil
}

// A prober pings the peers about which the roster is in doubt.
type prober struct {
	*Cluster
	// turns is shared by all probes that are past their first attempts.
	turns *time.Ticker
}

// probeDoubtful keeps one goroutine probing each doubtful peer.
func (c prober) probeDoubtful(ctx context.Context) {
	for c.roster.doubted.wait(ctx) {
		for _, p := range c.roster.claimDoubtful() {
			c.tasks.Go(func() { c.probe(ctx, p) })
		}
	}
}

// probe pings a peer until it both answers and is known to gossip, or is
// forgotten.
func (c prober) probe(ctx context.Context, p *peer) {
	failures := 0
	for ctx.Err() == nil {
		s, doubtful := c.roster.needsProbe(p)
		if !doubtful {
			return
		}
		if failures == 0 && c.roster.lost(s.Zone) {
			failures = eagerProbes // Gossip is about to report all of that zone.
			await(ctx, p.wake, c.turns.C)
			continue
		}
		pause, eager := maxProbePause, false
		if c.pingBriefly(ctx, s.member()) == nil {
			failures = 0
			c.gossip.invite(s.Name)
		} else if ctx.Err() == nil {
			c.roster.suspect(s.Name)
			failures++
			if failures < eagerProbes {
				pause, eager = minProbePause<<failures, true
			}
		}
		if _, doubtful := c.roster.needsProbe(p); !doubtful {
			return
		}
		if await(ctx, p.wake, time.After(pause)) && !eager {
			await(ctx, p.wake, c.turns.C)
		}
	}
}

// testOutages keeps one goroutine testing each zone that is in doubt.
func (c prober) testOutages(ctx context.Context) {
	for c.roster.cutOff.wait(ctx) {
		for _, zone := range c.roster.claimOutages() {
			c.tasks.Go(func() { c.testZone(ctx, zone) })
		}
	}
}

// testZone pings until the zone answers. It tries peers that have not yet failed, since those that have may simply be dead.
func (c prober) testZone(ctx context.Context, zone string) {
	for untried := c.roster.untried(zone); len(untried) > 0 && ctx.Err() == nil; untried = c.roster.untried(zone) {
		late := time.AfterFunc(watchdogTimeout, func() { c.warnNeighbours(zone) })
		var pings sync.WaitGroup
		for _, i := range rand.Perm(len(untried))[:min(isolationProbes, len(untried))] {
			pings.Go(func() {
				err := c.pingBriefly(ctx, untried[i].member())
				if err != nil && ctx.Err() == nil && !c.roster.lost(zone) {
					c.roster.suspect(untried[i].Name)
				}
			})
		}
		pings.Wait()
		late.Stop()
		if c.roster.lost(zone) {
			clock.Sleep(ctx, isolationProbes*probeTurnInterval)
		}
	}
}

// warnNeighbours spares each a request that waits to find out, which for the last of a fleet comes only after many seconds.
func (c prober) warnNeighbours(zone string) {
	if !c.roster.inDoubt(zone) {
		return
	}
	neighbours := c.Neighbours()
	for _, i := range rand.Perm(len(neighbours))[:min(warnedNeighbours, len(neighbours))] {
		peer, _ := c.roster.lookup(neighbours[i].Name)
		c.gossip.send(peer, encode(hint{Silent: zone}))
	}
}
