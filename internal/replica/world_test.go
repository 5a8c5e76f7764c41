package replica_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
)

const (
	testRepo  wal.Repo = "acme/app"
	idleAfter          = 10 * time.Minute
	retain             = time.Minute
	// A pack of largeBytes is kept on disk.
	largeBytes = 300 << 10
)

var errStore = errors.New("the store did not answer")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// inWorld tells a story of two servers that share only a bucket, on a fake clock.
// Afterwards, both must let go of everything.
func inWorld(t *testing.T, story func(t *testing.T, writer, reader *server)) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		writer, reader := start(t, store), start(t, store)
		story(t, writer, reader)
		writer.checkEviction()
		reader.checkEviction()
	})
}

// A server has its replica of the repository open.
type server struct {
	*propose.Proposer
	t       *testing.T
	set     *propose.Set
	store   *buckettest.Memory
	dir     string
	cache   *cache.Cache
	peers   replica.Peers
	upkeep  *maintain.Service
	metrics *prometheus.Registry
}

func start(t *testing.T, store *buckettest.Memory) *server { return startWithDisk(t, store, 0) }

func startWithDisk(t *testing.T, store *buckettest.Memory, limitBytes int64) *server {
	return startAmong(t, store, limitBytes, nil)
}

func startAmong(t *testing.T, store *buckettest.Memory, limitBytes int64, peers replica.Peers) *server {
	s := &server{t: t, store: store.Client(), dir: t.TempDir(), metrics: prometheus.NewRegistry()}
	disk := must(cache.Open(s.dir, limitBytes))
	s.cache = disk
	clock := age.NewClock(s.store.Client(), retain) // Faults and counts of calls leave it out.
	set := propose.New(replica.Config{Bucket: s.store, Cache: disk, Peers: peers, IdleAfter: idleAfter, Metrics: s.metrics, Clock: clock}, propose.Config{})
	set.KeepTime()
	s.set = set
	s.peers, _ = set.Peers()
	s.Proposer, s.upkeep = set.Open(testRepo), maintain.New(maintain.Config{Bucket: s.store, Replicas: set, Retain: retain})
	t.Cleanup(func() {
		set.Close()
		disk.Close()
	})
	return s
}

func (s *server) checkEviction() {
	s.store.Intercept(nil)
	s.Close()
	time.Sleep(2 * idleAfter)
	calls := s.count(func(buckettest.Call) bool { return true })
	time.Sleep(idleAfter)
	if n := s.metric("kedge_replicas") + s.metric("kedge_replica_heap_bytes") + len(s.files()); n > 0 || calls.Load() > 0 {
		s.t.Errorf("an idle server has %d replicas, %d bytes, files %v, and made %d calls",
			s.metric("kedge_replicas"), s.metric("kedge_replica_heap_bytes"), s.files(), calls.Load())
	}
}

func (s *server) files() []string { return must(filepath.Glob(filepath.Join(s.dir, "*", "*"))) }

func (s *server) metric(name string) int {
	for _, family := range must(s.metrics.Gather()) {
		if m := family.GetMetric()[0]; family.GetName() == name {
			return int(m.GetCounter().GetValue() + m.GetGauge().GetValue())
		}
	}
	panic("no metric " + name)
}

// corrupt damages the middle of every file on the disk.
func (s *server) corrupt() {
	for _, path := range s.files() {
		f := must(os.OpenFile(path, os.O_WRONLY, 0))
		must(f.WriteAt(make([]byte, 64), must(f.Stat()).Size()/2))
		f.Close()
	}
}

// when sends the calls that match through a hook, in place of any earlier one.
func (s *server) when(match func(buckettest.Call) bool, hook func(ctx context.Context, apply func() error) error) {
	s.store.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		if match(call) {
			return hook(ctx, apply)
		}
		return apply()
	})
}

func (s *server) count(match func(buckettest.Call) bool) (calls *atomic.Int64) {
	calls = new(atomic.Int64)
	s.when(match, func(_ context.Context, apply func() error) error {
		calls.Add(1)
		return apply()
	})
	return calls
}

// holdBack makes the calls that match wait until they are let go.
func (s *server) holdBack(match func(buckettest.Call) bool) (letGo func()) {
	gate := make(chan struct{})
	s.when(match, func(ctx context.Context, apply func() error) error {
		select {
		case <-gate:
			return apply()
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return func() { close(gate) }
}

func indexReads(call buckettest.Call) bool { return call.Op == buckettest.Get }

func packReads(call buckettest.Call) bool {
	return call.Op == buckettest.ReadAt && strings.HasSuffix(call.Key, string(wal.KindPack))
}

// confirm returns a fresh snapshot, which the caller must release.
func (s *server) confirm() *replica.Snapshot { return must(s.Confirm(s.t.Context())) }

func (s *server) propose(e wal.Entry) (wal.Verdict, error) {
	snap := s.confirm()
	defer snap.Release()
	return s.Propose(s.t.Context(), snap.State, e)
}

func (s *server) log(e wal.Entry) {
	s.t.Helper()
	if v, err := s.propose(e); err != nil || v.Code != wal.Accepted {
		s.t.Fatalf("%v, %v", v.Code, err)
	}
}

func (s *server) tick() { s.log(wal.Entry{Revoke: &wal.Revoke{}}) }

func (s *server) gc() {
	must(s.upkeep.GC(s.t.Context(), testRepo, maintain.Options{}, func(string) {}))
}

// A blob is all the content that these tests need. It is stored as a delta if it
// has a base.
type blob struct {
	body []byte
	base *blob
}

func newBlob(seed byte, size int) blob {
	body := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(body)
	return blob{body: body}
}

func (b blob) edited() blob { return blob{body: append(slices.Clip(b.body), '!'), base: &b} }
func (b blob) id() git.ID   { return hashtest.Sum(git.TypeBlob, b.body) }
func (b blob) ref() string  { return "refs/blobs/" + b.id().String() }

func (b blob) object() pack.Object {
	return pack.Object{ID: b.id(), Type: git.TypeBlob, Size: int64(len(b.body))}
}

func (b blob) pack() []byte {
	var out, stream bytes.Buffer
	w := must(pack.NewWriter(&out, 1, nil))
	var err error
	if b.base == nil {
		err = w.Add(b.object(), b.body)
	} else {
		delta := pack.Delta(b.base.body, b.body)
		err = errors.Join(pack.Deflate(&stream, delta), w.AddDelta(b.object(), b.base.object(), int64(len(delta)), stream.Bytes()))
	}
	err = errors.Join(err, w.Close())
	return must(out.Bytes(), err)
}

// push makes a ref for the blob.
func (s *server) push(b blob) blob { return s.pushPack(b, b.pack()) }

func (s *server) pushPack(b blob, data []byte) blob {
	e := wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: b.ref(), New: b.id()}}}, Inline: data}
	if len(e.Inline) > wal.MaxInlinePackBytes {
		key := s.Repo().NewKey(must(s.ConfirmHead(s.t.Context())).Index.Generation, wal.KindPack)
		e.Push.Pack = &wal.Pack{Link: bucket.NewLink(key, e.Inline)}
		must(0, e.AttachTail(e.Push.Pack, must(pack.Open(e.Inline)), bytes.NewReader(e.Inline)))
		must(0, s.Store(s.t.Context(), e.Push.Pack.Link, scratch.SpoolOf(e.Inline)))
		e.Inline = nil
	}
	s.log(e)
	return b
}

// expire deletes the blob's ref, and waits until it may be collected.
func (s *server) expire(b blob) {
	s.log(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: b.ref(), Old: b.id()}}}})
	time.Sleep(retain + 2*time.Second)
}

func read(set *pack.Set, b blob) error {
	o, err := set.Get(b.id())
	var body bytes.Buffer
	if err == nil {
		err = set.Stream(&body, o)
	}
	if err == nil && !bytes.Equal(body.Bytes(), b.body) {
		panic("wrong bytes were served")
	}
	return err
}

// serves fails unless a fresh snapshot has the blobs and their refs.
func (s *server) serves(blobs ...blob) {
	s.t.Helper()
	snap := s.confirm()
	defer snap.Release()
	for _, b := range blobs {
		_, listed, err := snap.Refs.Get(b.ref())
		if err = errors.Join(err, read(snap.Objects(s.t.Context()), b)); err != nil || !listed {
			s.t.Fatalf("listed: %v, %v", listed, err)
		}
	}
}
