package sim

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
)

const (
	// maxMessages is far more than any schedule needs, unless messages circle.
	maxMessages = 100_000
	// suspicionTime stands for the probes that bring a suspected peer back.
	suspicionTime = 2 * time.Second
	// A server gives up on all its peers once isolationFailures have been silent, with no answer
	// in between. Clusters of up to fewServers get by without that rule of the real roster.
	isolationFailures = 3
	fewServers        = 5
)

type handler = func(ctx context.Context, from cluster.Member, body []byte, w io.Writer) error

// peers is one server's end of the network. It is a [replica.Peers].
type peers struct {
	s        *server
	handlers map[string]handler
	warm     atomic.Bool
	// silent has the peers that were suspected since the last answer. It belongs to the world's lock.
	silent map[cluster.Member]bool
}

// pingCall seeds the dice of each ping, so another name would change every schedule.
const pingCall = "commit-ping"

func newPeers(s *server) *peers {
	p := &peers{s: s, handlers: map[string]handler{}, silent: map[cluster.Member]bool{}}
	p.Handle(pingCall, func(context.Context, cluster.Member, []byte) ([]byte, error) { return nil, nil })
	return p
}

// Ping crosses the same faulty network as any other call.
func (p *peers) Ping(ctx context.Context, to cluster.Member) error {
	_, err := p.Call(ctx, to, pingCall, nil)
	return err
}

func (p *peers) Self() cluster.Member { return p.s.Member }

func (p *peers) Isolated() bool { return len(p.Rank("")) == 1 }

// Rank leaves out whoever is suspected. A server that has lost the store leaves
// its own ranking, though its peers have not heard.
func (p *peers) Rank(string) (rank []cluster.Member) {
	s := p.s
	for _, m := range s.machines {
		if !s.suffers(lastingFault{suspects, s.Name, m.Name}) {
			rank = append(rank, m.Member)
		}
	}
	if len(rank) == 0 {
		return []cluster.Member{s.Member}
	}
	if s.suffers(lastingFault{confused, s.Name, ""}) {
		slices.Reverse(rank)
	}
	return rank
}

func (p *peers) WarmPeers(repo string) []cluster.Member {
	return slices.DeleteFunc(p.Rank(repo), func(m cluster.Member) bool { return !p.s.serverOf(m).peers.warm.Load() })
}

func (p *peers) SetWarm(name string, warm bool) {
	if name == string(repo) {
		p.warm.Store(warm)
	}
}

func (p *peers) Suspect(m cluster.Member) {
	p.s.inject(lastingFault{suspects, p.s.Name, m.Name}, suspicionTime)
	p.s.mu.Lock()
	p.silent[m] = true
	isolated := p.s.servers > fewServers && len(p.silent) >= isolationFailures
	p.s.mu.Unlock()
	for _, other := range p.s.machines {
		if isolated && other != p.s.machine {
			p.s.inject(lastingFault{suspects, p.s.Name, other.Name}, suspicionTime)
		}
	}
}

// Hint is gossip, which in a storm is lost, late or false.
func (p *peers) Hint(repo string, position uint64) {
	s := p.s
	for _, m := range s.machines {
		d, claim := s.dice(s.Name, "hint", m.Name), position
		delay := d.between(time.Millisecond, 50*time.Millisecond)
		if s.stormy.Load() && d.percent(20) {
			delay, claim = d.upTo(10*time.Second), pick(d, position, 0, position+1000)
		}
		if m != s.machine && d.percent(50) && !s.suffers(lastingFault{linkCut, s.Name, m.Name}) {
			s.later(delay, func() { m.server.Load().replicas.Hinted(repo, claim) })
		}
	}
}

func (p *peers) HandleStream(name string, h handler) { p.handlers[name] = h }

func (p *peers) Handle(name string, h func(context.Context, cluster.Member, []byte) ([]byte, error)) {
	p.HandleStream(name, func(ctx context.Context, from cluster.Member, body []byte, w io.Writer) error {
		reply, err := h(ctx, from, body)
		if err == nil {
			_, err = w.Write(reply)
		}
		return err
	})
}

func (p *peers) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	defer time.Sleep(p.s.dice(p.s.Name, name, string(body)).between(1, 10*time.Microsecond))
	reply, err := p.Stream(ctx, to, name, body)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return io.ReadAll(reply)
}

// Stream delivers a request. Like any that has been sent, it may arrive, and be
// acted on, long after the caller has given up.
func (p *peers) Stream(ctx context.Context, to cluster.Member, name string, body []byte) (io.ReadCloser, error) {
	from, peer := p.s, p.s.serverOf(to)
	d := from.dice(from.Name, name, to.Name, string(body))
	if err := from.awaitResume(d); err != nil {
		return nil, err
	}
	if peer.crashed() != nil {
		p.Suspect(to)
		return nil, cmp.Or(from.wait(ctx, d.upTo(time.Millisecond)), cluster.ErrUnreachable)
	}
	ctx, hangUp := context.WithCancel(ctx)
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { r.CloseWithError(cluster.ErrUnreachable) })
	stopWatching := context.AfterFunc(from.alive, hangUp)
	body = bytes.Clone(body)
	from.stragglers.Go(func() {
		defer stopWatching()
		if !carry(d, from, peer) {
			<-ctx.Done()
			return
		}
		serving, stop := context.WithCancel(peer.alive)
		defer stop()
		unheard := d.upTo(time.Second)
		defer context.AfterFunc(ctx, func() { sleep(serving, unheard); stop() })()
		reply := &replyWriter{ctx: ctx, d: d, from: peer, to: from, name: name, pipe: w}
		err := peer.peers.handlers[name](serving, from.Member, body, reply)
		w.CloseWithError(cmp.Or(peer.crashed(), err))
	})
	return replyReader{r, hangUp}, nil
}

type replyReader struct {
	io.Reader
	hangUp context.CancelFunc
}

func (r replyReader) Close() error {
	r.hangUp()
	return nil
}

type replyWriter struct {
	ctx      context.Context
	d        dice
	from, to *server
	name     string
	pipe     *io.PipeWriter
}

func (w *replyWriter) Write(data []byte) (int, error) {
	if !carry(w.d, w.from, w.to) {
		// A caller with no deadline is told by the connection's keep-alives.
		return 0, cmp.Or(w.from.wait(w.ctx, stallTime), cluster.ErrUnreachable)
	}
	if w.name == "chunk" && w.from.stormy.Load() && w.d.percent(5) {
		data = bytes.Clone(data)
		data[w.d.IntN(len(data))]++
	}
	w.to.mu.Lock()
	clear(w.to.peers.silent)
	w.to.mu.Unlock()
	if w.name == "chunk" && w.from.sweeps() && w.from.stormy.Load() && len(data) >= bucket.BlockBytes && w.d.percent(20) {
		return w.writeHalf(data)
	}
	return w.pipe.Write(data)
}

// carry takes the time that a message does, and reports whether it arrives.
func carry(d dice, from, to *server) bool {
	w := from.world
	if w.messages.Add(1) > maxMessages {
		w.violation("peers have sent over %d messages", maxMessages)
	}
	if from.awaitResume(d) != nil {
		return false
	}
	delay, lost := d.between(100*time.Microsecond, time.Millisecond), w.suffers(lastingFault{linkCut, from.Name, to.Name})
	if w.suffers(lastingFault{linkFlaky, from.Name, ""}) && d.percent(30) {
		delay, lost = d.upTo(8*time.Second), lost || d.percent(30)
	}
	time.Sleep(delay)
	return !lost && to.awaitResume(d) == nil
}

func (w *world) serverOf(member cluster.Member) *server {
	return w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.Member == member })].server.Load()
}
