package commit

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	testRepo  wal.Repo = "acme/app"
	writeTime          = 30 * time.Millisecond
	readTime           = 10 * time.Millisecond
)

var errStore = errors.New("the store did not answer")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world is servers on one bucket, in order of rank. Its clock is fake.
type world struct {
	*testing.T
	bucket  *buckettest.Memory
	servers []*server
}

func inWorld(t *testing.T, servers int, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, bucket: buckettest.NewMemory()}
		for i := range servers {
			s := newServer(w, string(rune('a'+i)))
			w.servers = append(w.servers, s)
			defer s.Close()
		}
		story(w)
		time.Sleep(time.Minute)
		for _, s := range w.servers {
			s.mu.Lock()
			if len(s.committers) > 0 {
				t.Errorf("idle %s still has a committer", s.self.Name)
			}
			s.mu.Unlock()
		}
	})
}

// A server is a Service and its own [Peers].
type server struct {
	*Service
	w        *world
	self     cluster.Member
	handlers map[string]func(context.Context, cluster.Member, []byte) ([]byte, error)
	// A silent server answers no call, and a peerless one knows of no peer.
	silent, peerless atomic.Bool
	pingTime         atomic.Int64
	suspected        sync.Map
	swaps            atomic.Int64
	// fault, if set, stands between each call of the store and its effect.
	fault  buckettest.Hook
	bucket replaceable
}

func newServer(w *world, name string) *server {
	s := &server{w: w, self: cluster.Member{Name: name}, handlers: map[string]func(context.Context, cluster.Member, []byte) ([]byte, error){}}
	store := w.bucket.Client()
	store.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		latency := readTime
		if call.Op == buckettest.Put || call.Op == buckettest.Swap {
			latency = writeTime
		}
		if call.Op == buckettest.Delete {
			latency = 0 // The hook runs for each key, where a store takes them all at once.
		}
		if call.Op == buckettest.Swap {
			s.swaps.Add(1)
			if s.peerless.Load() && slices.ContainsFunc(w.servers, (*server).hasPeers) {
				latency *= 2 // So that luck never wins it a race.
			}
		}
		time.Sleep(latency / 2)
		defer time.Sleep(latency / 2)
		if s.fault != nil {
			return s.fault(ctx, call, apply)
		}
		return apply()
	})
	s.bucket.use(store)
	s.Service = New(Config{
		Bucket: &s.bucket, Peers: s, Watchdog: cluster.NewWatchdog(w.Context(), s), Log: slog.New(slog.DiscardHandler),
		OnRecord: func(wal.Repo, string, []byte) {}, OnStored: func(string, []byte) {}, OnCommit: func(wal.Repo, Head, Added) {},
		OnRival: func(wal.Repo, Head) {},
	})
	return s
}

func (s *server) Self() cluster.Member     { return s.self }
func (s *server) Suspect(m cluster.Member) { s.suspected.Store(m, true) }

func (s *server) Isolated() bool { return s.peerless.Load() }

func (s *server) hasPeers() bool { return !s.peerless.Load() }

func (s *server) Rank(string) (rank []cluster.Member) {
	for _, peer := range s.w.servers {
		if _, suspected := s.suspected.Load(peer.self); peer == s || (!suspected && !s.peerless.Load()) {
			rank = append(rank, peer.self)
		}
	}
	return rank
}

func (s *server) Handle(name string, h func(context.Context, cluster.Member, []byte) ([]byte, error)) {
	s.handlers[name] = h
}

func (s *server) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	peer := s.w.servers[to.Name[0]-'a']
	if peer.silent.Load() {
		<-ctx.Done()
		return nil, cluster.ErrUnreachable
	}
	return peer.handlers[name](ctx, s.self, body)
}

func (s *server) Ping(ctx context.Context, to cluster.Member) error {
	if s.w.servers[to.Name[0]-'a'].silent.Load() {
		<-ctx.Done()
		return cluster.ErrUnreachable
	}
	time.Sleep(time.Duration(s.pingTime.Load()))
	return nil
}

// once makes the first call that matches go through a hook.
func (s *server) once(match func(buckettest.Call) bool, hook buckettest.Hook) {
	synctest.Wait() // A listing of markers may have just used the last hook.
	var done atomic.Bool
	s.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
		if match(call) && done.CompareAndSwap(false, true) {
			return hook(ctx, call, apply)
		}
		return apply()
	}
}

func is(op buckettest.Op) func(buckettest.Call) bool {
	return func(call buckettest.Call) bool { return call.Op == op }
}

func fail(context.Context, buckettest.Call, func() error) error { return errStore }

func proposalOf(e wal.Entry) wal.Proposal {
	e.ID.Nonce = wal.NewNonce()
	return must(wal.Propose(&e))
}

func newProposal() wal.Proposal { return proposalOf(wal.Entry{Revoke: &wal.Revoke{}}) }

// newApart returns a proposal that no index carries, so its record is written before it is linked.
func newApart() wal.Proposal {
	p := newProposal()
	p.Barrier = true
	return p
}

// submit fails unless the head that it gets back leads to the proposal.
func (s *server) submit(p wal.Proposal) (committer string) {
	ctx, cancel := context.WithTimeout(s.w.Context(), time.Minute)
	defer cancel()
	head, member, err := s.Submit(ctx, testRepo, p, Head{})
	if err != nil || !slices.Contains(s.w.logOf(head), p.ID) {
		s.w.Errorf("the proposal is not in the log: %v", err)
	}
	return member.Name
}

func (w *world) head() Head { return must(ReadHead(w.Context(), w.bucket, testRepo, Head{})) }

// entriesOf reads every entry that a head leads to.
func (w *world) entriesOf(head Head) (entries []*wal.Entry) {
	fetch := func(ctx context.Context, link bucket.Link) ([]byte, error) { return bucket.Read(ctx, w.bucket, link) }
	records, _, err := head.Index.RecordsAfter(w.Context(), wal.Fingerprint{}, fetch)
	for _, record := range must(records, err) {
		entries = append(entries, must(record.Read(w.Context(), testRepo, fetch))...)
	}
	return entries
}

func (w *world) logOf(head Head) (ids []wal.EntryID) {
	for _, e := range w.entriesOf(head) {
		ids = append(ids, e.ID)
	}
	return ids
}

// keepBusy submits through the server so often that its swaps never pause.
func (s *server) keepBusy() (stop func()) { return s.keepSubmitting(newProposal) }

func (s *server) keepSubmitting(next func() wal.Proposal) (stop func()) {
	ctx, cancel := context.WithCancel(s.w.Context())
	var load sync.WaitGroup
	load.Go(func() {
		for clock.Sleep(ctx, writeTime/4) {
			load.Go(func() { s.Submit(ctx, testRepo, next(), Head{}) })
		}
	})
	time.Sleep(time.Second)
	return func() {
		cancel()
		load.Wait()
	}
}

func (w *world) markers() []bucket.Info {
	return must(w.bucket.List(w.Context(), wal.MarkerPrefix, "", 1000))
}

func (w *world) logged(p wal.Proposal) bool { return slices.Contains(w.logOf(w.head()), p.ID) }

func (s *server) write(kind wal.Kind) bucket.Link {
	return must(bucket.Write(s.w.Context(), s.config.Bucket, testRepo.NewKey(0, kind), []byte(kind)))
}
