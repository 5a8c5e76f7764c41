package sim

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
)

// What a fleet's network and store can do. Computing takes no time, but for callTime.
const (
	zones = 3
	// A message takes from one to two times the delay.
	inZoneDelay    = 100 * time.Microsecond
	crossZoneDelay = 400 * time.Microsecond
	// A server sends linkBytesPerSecond to its peers, and takes in one call in each callTime.
	linkBytesPerSecond = 125e6
	callTime           = 40 * time.Microsecond

	storeReadTime  = 10 * time.Millisecond
	storeWriteTime = 30 * time.Millisecond
	// One request in a hundred takes tailFactor times as long.
	tailFactor = 5
	// The store moves storeBytesPerSecond for each request, and serves one key keyReadsPerSecond times.
	storeBytesPerSecond = 80e6
	keyReadsPerSecond   = 5500

	// gossipTime is the time between two rounds of hints, and between two probes of a suspected peer.
	gossipTime = 100 * time.Millisecond
)

func transferTime(bytes int, perSecond float64) time.Duration {
	return time.Duration(float64(bytes) / perSecond * float64(time.Second))
}

// A queue does one thing at a time.
type queue struct {
	mu   sync.Mutex
	free time.Time
}

// take returns how long it will be until a piece of work is done.
func (q *queue) take(work time.Duration) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.free = time.Now().Add(max(time.Until(q.free), 0) + work)
	return time.Until(q.free)
}

// A nodeStore is the bucket as one node uses it. It counts bytes, and takes the time that they need.
type nodeStore struct {
	*buckettest.Memory
	n *node
}

func newNodeStore(n *node) nodeStore {
	s := nodeStore{n.bucket.Client(), n}
	s.Intercept(s.exchange)
	return s
}

func (s nodeStore) exchange(ctx context.Context, call buckettest.Call, apply func() error) error {
	n := s.n
	if err := n.awaitRunning(ctx); err != nil {
		return err
	}
	d, total, queued := n.dice(n.Name, string(call.Op), call.Key), storeReadTime, time.Duration(0)
	readsIndex := call.Op == buckettest.Get && call.Key == repo.IndexKey()
	switch {
	case call.Op == buckettest.Put || call.Op == buckettest.Swap:
		total = storeWriteTime
	case call.Op == buckettest.Delete:
		total /= 8 // A batch is one call for each key.
	case readsIndex:
		queued = n.indexKey.take(time.Second / keyReadsPerSecond)
	case call.Op == buckettest.ReadAt && n.peerless:
		queued = n.dataPrefix.take(time.Second / keyReadsPerSecond)
	}
	n.measure(func(m *meter) {
		m.requests++
		if readsIndex {
			m.indexReads = append(m.indexReads, n.now())
		}
	})
	if d.percent(1) {
		total *= tailFactor
	}
	total = d.between(total*3/4, total*5/4)
	if err := sleep(ctx, queued+total/2); err != nil {
		return err
	}
	err := apply()
	if interrupted := sleep(ctx, total/2); interrupted != nil {
		return interrupted
	}
	return err
}

func (s nodeStore) received(ctx context.Context, bytes int) {
	s.n.measure(func(m *meter) {
		m.readBytes += bytes
		m.intoZone[s.n.zone] += bytes
		m.received[s.n.Name] += bytes
	})
	sleep(ctx, transferTime(bytes, storeBytesPerSecond))
}

func (s nodeStore) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	data, info, err := s.Memory.Get(ctx, key, known, opts...)
	s.received(ctx, len(data))
	return data, info, err
}

func (s nodeStore) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	err := s.Memory.ReadAt(ctx, key, dst, offset, opts...)
	if err == nil {
		s.received(ctx, len(dst))
	}
	return err
}

func (s nodeStore) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	s.n.measure(func(m *meter) { m.writtenBytes += int(size) })
	sleep(ctx, transferTime(int(size), storeBytesPerSecond))
	return s.Memory.Put(ctx, key, body, size, opts...)
}

func (s nodeStore) Swap(ctx context.Context, key string, old bucket.Version, body []byte, opts ...bucket.Option) (bucket.Version, error) {
	s.n.measure(func(m *meter) { m.writtenBytes += len(body) })
	return s.Memory.Swap(ctx, key, old, body, opts...)
}

// The rest of this file makes a node a [replica.Peers].

func (n *node) Self() cluster.Member { return n.Member }

func (n *node) Isolated() bool { return n.peerless }

func (n *node) Rank(string) []cluster.Member {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.rank
}

func (n *node) neighbours() []cluster.Member {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.rank), func(m cluster.Member) bool { return n.nodes[m] == nil || n.nodes[m].zone != n.zone })
}

func (n *node) WarmPeers(name string) []cluster.Member {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.suspects) == 0 {
		return n.warm[name]
	}
	return n.unsuspectedLocked(n.warm[name])
}

func (n *node) unsuspectedLocked(members []cluster.Member) []cluster.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m cluster.Member) bool { return n.suspects[m] })
}

func (n *node) SetWarm(name string, warm bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.advertised[name] = warm && !n.peerless
	n.warm[name] = slices.DeleteFunc(slices.Clone(n.members), func(m cluster.Member) bool {
		return n.nodes[m] == nil || !n.nodes[m].advertised[name]
	})
}

// Suspect leaves a peer out of the ranking until it answers again.
func (n *node) Suspect(m cluster.Member) {
	set := func(suspected bool) (changed bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		changed = n.suspects[m] != suspected
		n.suspects[m] = true
		if !suspected {
			delete(n.suspects, m)
		}
		n.rank = n.unsuspectedLocked(n.members)
		return changed
	}
	if set(true) {
		n.stragglers.Go(func() {
			for n.Ping(n.alive, m) != nil && sleep(n.alive, gossipTime) == nil {
			}
			set(false)
		})
	}
}

func (n *node) Hint(repo string, position uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.now() < n.nextHint {
		return
	}
	n.nextHint = n.now() + gossipTime
	warm := n.warm[repo]
	n.later(crossZoneDelay, func() {
		for _, m := range warm {
			n.node(m).replicas.Hinted(repo, position)
		}
	})
}

func (n *node) HandleStream(name string, h handler) { n.handlers[name] = h }

func (n *node) Handle(name string, h func(context.Context, cluster.Member, []byte) ([]byte, error)) {
	n.calls[name] = h
}

func (n *node) Ping(ctx context.Context, to cluster.Member) error {
	_, err := n.Call(ctx, to, pingCall, nil)
	return err
}

// send takes the time that a message does.
func (n *node) send(ctx context.Context, to *node, bytes int) error {
	if err := n.awaitRunning(ctx); err != nil {
		return err
	}
	delay := inZoneDelay
	if n.zone != to.zone {
		delay = crossZoneDelay
	}
	n.measure(func(m *meter) {
		m.sent[n.Name] += bytes
		m.received[to.Name] += bytes
		if n.zone != to.zone {
			m.intoZone[to.zone] += bytes
		}
	})
	queued := n.link.take(transferTime(bytes, linkBytesPerSecond))
	sleep(ctx, queued+n.dice(n.Name, to.Name).between(delay, 2*delay))
	return to.awaitRunning(ctx)
}

// deliver takes a call to a peer, and returns the context of its handler.
func (n *node) deliver(ctx context.Context, to cluster.Member, bytes int) (_ *node, _ context.Context, done func(), _ error) {
	peer := n.node(to)
	if err := n.send(ctx, peer, bytes); err != nil {
		return nil, nil, nil, n.failed(peer, err)
	}
	n.measure(func(m *meter) { m.calls[to.Name]++ })
	serving, stop := context.WithCancel(ctx)
	unwatch := context.AfterFunc(peer.alive, stop)
	sleep(serving, peer.intake.take(callTime))
	return peer, serving, func() { unwatch(); stop() }, nil
}

func (n *node) failed(peer *node, err error) error {
	if peer.alive.Err() == nil || n.alive.Err() != nil {
		return err
	}
	n.Suspect(peer.Member)
	return cluster.ErrUnreachable
}

func (n *node) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	peer, serving, done, err := n.deliver(ctx, to, len(body))
	if err != nil {
		return nil, err
	}
	defer done()
	reply, err := peer.calls[name](serving, n.Member, bytes.Clone(body))
	if err := peer.send(ctx, n, len(reply)); err != nil {
		return nil, n.failed(peer, err)
	}
	return reply, err
}

func (n *node) Stream(ctx context.Context, to cluster.Member, name string, body []byte) (io.ReadCloser, error) {
	peer, serving, done, err := n.deliver(ctx, to, len(body))
	if err != nil {
		return nil, err
	}
	r, w := io.Pipe()
	context.AfterFunc(serving, func() { w.CloseWithError(cluster.ErrUnreachable) })
	body = bytes.Clone(body)
	n.stragglers.Go(func() {
		defer done()
		w.CloseWithError(peer.handlers[name](serving, n.Member, body, writerFunc(func(data []byte) (int, error) {
			if err := peer.send(serving, n, len(data)); err != nil {
				return 0, err
			}
			n.measure(func(m *meter) {
				if asked := to.Name + string(body); name == "chunk" && !m.asked[asked] {
					m.asked[asked] = true
					m.passedOn[to.Name] += len(data)
				}
				if name == "feed" {
					m.fed[n.Name] += len(data)
				}
			})
			return w.Write(data)
		})))
	})
	return replyReader{r, done}, nil
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
