package server

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A trap holds a request at one turn, or one call of the tested server to the scene's repositories.
type trap struct {
	sprung  chan struct{}
	spring  func()
	release func()
	call    buckettest.Call
	// committing says that by then the request had begun on an LFS object, or by the end of the event its entry had left.
	committing bool
	// writes is held shared by each of the server's writes. A request does not wait for every call,
	// such as an earlier record's read-back, so it may go on while one is in the trap.
	writes sync.RWMutex
}

func newTrap() *trap {
	released, release := context.WithCancel(context.Background())
	t := &trap{sprung: make(chan struct{}), release: release}
	t.spring = func() {
		close(t.sprung)
		<-released.Done()
	}
	return t
}

func (s *scene) written() wal.Repo { return cmp.Or(s.writes, s.repo) }

func (s *scene) trap(n int) *trap {
	t := newTrap()
	turns := make(chan int, 1)
	turns <- 0
	s.tested.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		// A committer lists markers beside the request, which does not wait for that.
		if !strings.Contains(call.Key, "/"+s.name+"/") || (call.Op == buckettest.List && strings.HasPrefix(call.Key, wal.MarkerPrefix)) {
			return apply()
		}
		if s.isCommitterGettingReady() {
			return apply()
		}
		turn := <-turns
		if turn <= n {
			t.committing = t.committing || (strings.Contains(call.Key, "/lfs/") && strings.HasPrefix(call.Key, s.written().DataPrefix()))
		}
		turns <- turn + 1
		wait := func() {
			if turn == n {
				t.call = call
				t.spring()
			}
		}
		// A write is held before it takes effect. A read is held after, so that its answer is stale.
		if call.Op == buckettest.Put || call.Op == buckettest.Swap {
			wait()
			t.writes.RLock()
			defer t.writes.RUnlock()
			return apply()
		}
		defer wait()
		return apply()
	})
	return t
}

// isCommitterGettingReady reports whether the caller is the read-back of a committer that has no entry of the scene yet. To hold
// it would hold no request: that would pass its last check, or not, in a race with the event.
func (s *scene) isCommitterGettingReady() bool {
	for repo := range s.submitted.Range {
		if strings.HasPrefix(fmt.Sprint(repo), s.name+"/") {
			return false
		}
	}
	return strings.Contains(string(debug.Stack()), "commit.(*readRecords).")
}

// afterItsWrite holds the bucket's answer to the swap that commits the request's deletion.
func (h *held) afterItsWrite() {
	trap := newTrap()
	var first atomic.Bool
	h.tested.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		err := apply()
		if call.Op == buckettest.Swap && call.Key == h.repo.IndexKey() && err == nil && h.isAbsent() && first.CompareAndSwap(false, true) {
			trap.call = call
			trap.spring()
		}
		return err
	})
	h.inTrap(trap, func() string { return "after its write" })
}

// watchedPeers notes each repository for which an entry has left, since a committer is then chosen. The calls to the
// bucket cannot tell: a committer looks for the files that an entry needs beside its write, and may do so first.
type watchedPeers struct {
	noPeers
	submitted *sync.Map
}

func (p watchedPeers) Rank(repo string) []cluster.Member {
	callers := make([]uintptr, 8)
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers)])
	for more := true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); strings.HasSuffix(frame.Function, "/commit.(*Service).Submit") {
			p.submitted.Store(wal.Repo(repo), true)
		}
	}
	return p.noPeers.Rank(repo)
}

// A slowMeter makes a request wait when it has come to n other places in the code.
type slowMeter struct {
	cost.Meter
	trap   *trap
	n      int
	mu     sync.Mutex
	places map[[3]uintptr]bool
}

func (m *slowMeter) await() {
	var place [3]uintptr
	runtime.Callers(3, place[:])
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.places[place] && len(m.places) == m.n {
		m.trap.spring()
	}
	m.places[place] = true
}

func (m *slowMeter) Work(bytes int64) error {
	m.await()
	return m.Meter.Work(bytes)
}

func (m *slowMeter) Reserve(purpose string, bytes int64) error {
	m.await()
	return m.Meter.Reserve(purpose, bytes)
}

// sendInto sends the request, and returns once it is in the trap, or else has begun to answer.
func (h *held) sendInto(trap *trap) (release func() (succeeded bool, body string), reached bool) {
	h.send(whole)
	r := bufio.NewReader(h.conn)
	answering := make(chan struct{})
	go func() {
		_, _ = r.Peek(1)
		if h.row.effect == pushes {
			_, _ = r.Peek(r.Size()) // A push's headers leave before its entry does.
		}
		close(answering)
	}()
	select {
	case <-answering:
		trap.release()
		return nil, false
	case <-trap.sprung:
	}
	return func() (bool, string) {
		trap.release()
		<-answering
		return h.answer(r)
	}, true
}
