package blocks

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
)

const (
	blockBytes  = bucket.BlockBytes
	memoryBytes = 128 << 20
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world is a bucket and the servers of one zone.
type world struct {
	t       testing.TB
	store   *buckettest.Memory
	members []cluster.Member
	servers map[cluster.Member]*server
	files   int
}

// A server is a Store, with its own disk and its own faults.
type server struct {
	*Store
	world  *world
	self   cluster.Member
	bucket *buckettest.Memory
	disk   *cache.Cache
	dir    string
	stop   func()
	// view, unless nil, is whom the server takes for its neighbours.
	view []cluster.Member
	// answer, unless nil, stands for every peer.
	answer func(context.Context, io.Writer) error
	// cutOff says that its pings get no answer.
	cutOff   bool
	isolated bool
	// pingTime is how long they take otherwise.
	pingTime time.Duration
	// before, unless nil, runs ahead of each read of the bucket, and may block or fail it.
	before func(context.Context) error

	reads, readBytes, calls, served, suspected atomic.Int64
}

// inWorld tells a story of some servers, on a fake clock. Afterwards they must hold nothing.
func inWorld(t *testing.T, servers int, story func(t *testing.T, w *world, first *server)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, servers)
		story(t, w, w.server(0))
		time.Sleep(time.Second) // One that reads ahead may still be calling another.
	})
}

func newWorld(t testing.TB, servers int) *world {
	w := &world{t: t, store: buckettest.NewMemory(), members: named(servers), servers: map[cluster.Member]*server{}}
	for i := range servers {
		w.start(i, t.TempDir(), 0, memoryBytes)
	}
	return w
}

func (w *world) server(i int) *server { return w.servers[w.members[i]] }

// start starts server i, in the place of any that runs.
func (w *world) start(i int, dir string, diskBytes, cacheMemoryBytes int64) *server {
	if old := w.server(i); old != nil {
		old.stop()
	}
	s := &server{world: w, self: w.members[i], bucket: w.store.Client(), dir: dir, disk: must(cache.Open(dir, diskBytes))}
	s.disk.Share(cacheMemoryBytes, func() int64 { return 0 })
	ctx, cancel := context.WithCancel(context.Background())
	s.Store = New(ctx, Config{
		Bucket: bucket.Monitored(countedBucket{s.bucket, s}), Cache: s.disk, Peers: s, Watchdog: cluster.NewWatchdog(ctx, s),
		Neighbours: s.neighbours, MemoryBytes: memoryBytes, MakeRoom: func() bool { return false },
	})
	s.stop = func() {
		cancel()
		s.Wait()
		s.disk.Close()
	}
	w.servers[s.self] = s
	w.t.Cleanup(func() {
		s.stop()
		if w.servers[s.self] == s {
			s.checkEmpty()
		}
	})
	return s
}

func (s *server) checkEmpty() {
	for _, limit := range s.limits {
		if !limit.TryAcquire(s.laneBytes) {
			s.world.t.Error("room in a lane has leaked")
		}
	}
	if len(s.flights) > 0 || s.disk.Usage() != 0 {
		s.world.t.Errorf("%d reads and %d bytes are left", len(s.flights), s.disk.Usage())
	}
}

type countedBucket struct {
	bucket.Bucket
	server *server
}

func (b countedBucket) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	b.server.reads.Add(1)
	b.server.readBytes.Add(int64(len(dst)))
	if b.server.before != nil {
		if err := b.server.before(ctx); err != nil {
			return err
		}
	}
	return b.Bucket.ReadAt(ctx, key, dst, offset, opts...)
}

func (s *server) neighbours() []cluster.Member {
	if s.view != nil {
		return s.view
	}
	return s.world.members
}

func (s *server) Self() cluster.Member   { return s.self }
func (s *server) Isolated() bool         { return s.isolated }
func (s *server) Suspect(cluster.Member) { s.suspected.Add(1) }

func (s *server) HandleStream(string, func(context.Context, cluster.Member, []byte, io.Writer) error) {
}

func (s *server) Ping(ctx context.Context, _ cluster.Member) error {
	if s.cutOff {
		return never(ctx)
	}
	time.Sleep(s.pingTime)
	return nil
}

func (s *server) Stream(ctx context.Context, to cluster.Member, _ string, body []byte) (io.ReadCloser, error) {
	s.calls.Add(1)
	var answer bytes.Buffer
	if s.answer != nil {
		return io.NopCloser(&answer), s.answer(ctx, &answer)
	}
	peer := s.world.servers[to]
	peer.served.Add(1)
	return io.NopCloser(&answer), peer.serve(ctx, s.self, body, &answer)
}

func never(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func stuck(ctx context.Context, _ io.Writer) error { return never(ctx) }

// hold makes reads of the bucket wait until finish, which gives their outcome.
func (s *server) hold() (finish func(error)) {
	var outcome error
	finished := make(chan struct{})
	s.before = func(ctx context.Context) error {
		select {
		case <-finished:
			return outcome
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return func(err error) {
		outcome = err
		close(finished)
		synctest.Wait()
		outcome = nil
	}
}

// A stored is a file in the bucket.
type stored struct {
	link bucket.Link
	data []byte
}

func (w *world) put(size int, chunkBytes int64) stored {
	w.files++
	key, data := fmt.Sprint("file", w.files), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(w.files)}).Read(data)
	must(0, w.store.Put(context.Background(), key, bytes.NewReader(data), int64(size)))
	return stored{must(bucket.LinkOf(key, bytes.NewReader(data), int64(size), chunkBytes)), data}
}

// putForPeer is put for a file whose start s does not own.
func (s *server) putForPeer(size int) stored {
	for {
		f := s.world.put(size, bucket.ChunkBytes)
		if owner, _ := s.nextOwner(call{Piece: f.link}, forLog); owner != s.self {
			return f
		}
	}
}

// A reader is an open file that checks what is read.
type reader struct {
	*File
	stored
}

// open returns a shared file, which is released when the test ends.
func (s *server) open(f stored) reader {
	r := reader{must(s.Open(f.link, nil, func() bool { return true })), f}
	s.world.t.Cleanup(r.Release)
	return r
}

// read reads the blocks from first up to stop.
func (r reader) read(ctx context.Context, first, stop int) error {
	want := r.data[first*blockBytes : min(stop*blockBytes, len(r.data))]
	got := make([]byte, len(want))
	err := r.ReadAt(ctx, got, int64(first)*blockBytes)
	if err == nil && !bytes.Equal(got, want) {
		panic("wrong bytes were read")
	}
	return err
}

// A task is a call that runs in the background.
type task struct {
	done   bool
	err    error
	cancel context.CancelFunc
}

// begin returns once the call has ended or is waiting.
func begin(t *testing.T, work func(context.Context) error) *task {
	ctx, cancel := context.WithCancel(t.Context())
	k := &task{cancel: cancel}
	t.Cleanup(synctest.Wait) // By then it has been cancelled.
	go func() {
		k.err = work(ctx)
		k.done = true
	}()
	synctest.Wait()
	return k
}

func (r reader) begin(t *testing.T, first, stop int) *task {
	return begin(t, func(ctx context.Context) error { return r.read(ctx, first, stop) })
}

// named returns the names that so many servers have.
func named(servers int) (members []cluster.Member) {
	for i := range servers {
		members = append(members, cluster.Member{Name: fmt.Sprint("s", i)})
	}
	return members
}

func (f stored) size() int64 { return f.link.Size }
