// Package standin is an object store to develop and test against. It speaks
// the part of S3 that Kedge uses, keeps S3's promises (a write is durable
// before it is answered or seen, and each key is linearizable), and is slow or
// faulty on demand. It shares no code with Kedge's S3 client, so that the two
// cannot agree on a mistake.
//
// A request is received in full (request.go), delayed or failed (serve.go,
// limits.go, faults.go), executed (read.go, write.go, list.go, multipart.go) and
// answered (reply.go). Small objects live in a Pebble database (disk.go,
// update.go), so that millions cost no inodes and concurrent writes share an
// fsync. Large ones are files that the database names (files.go). Or they are all in a
// real bucket, to which requests are passed on (upstream.go).
package standin

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kedge.dev/kedge/internal/dev/standin/control"
)

const (
	readHeaderTimeout = time.Minute
	// idleTimeout is about S3's. It also frees the connections of a machine that
	// has lost power, which closes none.
	idleTimeout = 20 * time.Second
)

// Config is what a store starts with. The control API can change all but Dir and Upstream.
type Config struct {
	Dir string
	// Upstream, unless empty, is the URL of a real bucket that keeps the objects.
	Upstream string
	Latency  control.Latency
	Limits   control.Limits
	Faults   []control.Fault
}

// A Store serves one folder.
type Store struct {
	disk       *disk
	upstream   *upstream // nil unless there is one
	latency    atomic.Pointer[control.Latency]
	limits     limits
	overlaps   overlaps
	faults     faults
	stats      *stats
	slowWrites slowWrites
	api        http.Handler
	server     http.Server

	running context.Context
	stop    context.CancelFunc
	// inUse is read-locked by everything that may touch the disk.
	inUse sync.RWMutex
}

// Open opens the store in c.Dir, creating it if need be.
func Open(c Config) (*Store, error) { return open(vfs.Default, c) }

func open(fs vfs.FS, c Config) (*Store, error) {
	s := &Store{stats: newStats(), overlaps: overlaps{keys: map[string]*contest{}}}
	s.latency.Store(&c.Latency)
	err := errors.Join(c.Latency.Validate(), s.limits.set(c.Limits))
	for _, f := range c.Faults {
		_, addErr := s.faults.add(f)
		err = errors.Join(err, addErr)
	}
	if err == nil && c.Upstream != "" {
		s.upstream, err = openUpstream(c.Upstream)
	}
	if err != nil {
		return nil, err
	}
	if s.disk, err = openDisk(fs, c.Dir); err != nil {
		return nil, err
	}
	s.running, s.stop = context.WithCancel(context.Background())
	s.api = s.controlAPI()
	s.server.Handler = http.HandlerFunc(s.serveHTTP)
	s.server.BaseContext = func(net.Listener) context.Context { return s.running }
	s.server.ReadHeaderTimeout, s.server.IdleTimeout = readHeaderTimeout, idleTimeout

	s.inUse.RLock()
	go func() {
		defer s.inUse.RUnlock()
		s.disk.reclaim(s.running)
	}()
	return s, nil
}

// Serve answers requests on l. It returns nil once the store is closed.
func (s *Store) Serve(l net.Listener) error {
	if err := s.server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close cuts every connection, drops the requests that faults are delaying, and
// closes the folder.
func (s *Store) Close() error {
	err := s.server.Close()
	s.stop()
	s.inUse.Lock()
	defer s.inUse.Unlock()
	return errors.Join(err, s.disk.close())
}

func (s *Store) serveHTTP(w http.ResponseWriter, r *http.Request) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	switch {
	case s.running.Err() != nil:
		hangUp(w)
	case strings.HasPrefix(r.URL.Path, control.Root):
		s.api.ServeHTTP(w, r)
	default:
		s.serveS3(w, r)
	}
}
