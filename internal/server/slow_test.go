package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

type latePeers struct{ noPeers }

func (latePeers) Ping(context.Context, cluster.Member) error {
	time.Sleep(200 * time.Millisecond)
	return nil
}

// A pipeSocket has what flow control needs of a TCP connection. It has no descriptor, so each answer only closes it.
type pipeSocket struct{ net.Conn }

func (pipeSocket) RemoteAddr() net.Addr                  { return &net.TCPAddr{IP: net.IPv6loopback} }
func (pipeSocket) SyscallConn() (syscall.RawConn, error) { return noDescriptor{}, nil }
func (pipeSocket) CloseWrite() error                     { return nil }
func (pipeSocket) SetLinger(int) error                   { return nil }

type noDescriptor struct{}

func (noDescriptor) Control(func(uintptr)) error    { return errors.ErrUnsupported }
func (noDescriptor) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (noDescriptor) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pipeSocket{conn}, err
}

func TestRefusedPushMakesTheWatchdogPatient(t *testing.T) {
	const pushTime = 20 * time.Second
	atSite(t, func(s *site) {
		var (
			watchdog *cluster.Watchdog
			pushes   sync.WaitGroup
			refused  atomic.Bool
		)
		n := s.startServing(latePeers{}, func(inner *server, n *node) *http.Server {
			synctest.Wait() // Nothing may be using the flow control that serve replaces.
			_, watchdog = inner.replicas.Peers()
			inner.metrics = prometheus.NewRegistry()
			inner.assembled.Store(true)
			inner.MemoryBytes = 32 << 20 // Pushes that only wait cost no credit, so it is memory that runs out.
			web, _ := inner.serve(socketListener{n}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(pushTime) }))
			return web
		})
		strainedByOnePeer := func() bool {
			for range 3 {
				watchdog.Alive(cluster.Member{Name: "committer"})
				time.Sleep(time.Second / 5)
			}
			return watchdog.Strained()
		}
		push := func() {
			begun := time.Now()
			_, _ = n.ask("GET /acme/app.git/info/refs?service=git-receive-pack", "")
			if time.Since(begun) < pushTime {
				refused.Store(true)
			}
		}
		defer pushes.Wait()
		pushes.Go(push)
		if strainedByOnePeer() || refused.Load() {
			s.Error("a lone push is taken for an overload")
		}
		for i := 0; i < 1000 && !refused.Load(); i++ {
			pushes.Go(push)
			time.Sleep(10 * time.Millisecond)
		}
		if strained := strainedByOnePeer(); !refused.Load() || !strained {
			s.Errorf("a push was refused: %v, and the watchdog is patient: %v; want both", refused.Load(), strained)
		}
	})
}

type peerHandler = func(context.Context, cluster.Member, []byte) ([]byte, error)

// meshPeers is a cluster in which every call arrives at once.
type meshPeers struct {
	noPeers
	self     cluster.Member
	all      []cluster.Member
	handlers *sync.Map
}

func (p meshPeers) Self() cluster.Member              { return p.self }
func (p meshPeers) Rank(string) []cluster.Member      { return p.all }
func (p meshPeers) Handle(name string, h peerHandler) { p.handlers.Store(p.self.Name+name, h) }

func (p meshPeers) Call(ctx context.Context, to cluster.Member, name string, body []byte) ([]byte, error) {
	h, ok := p.handlers.Load(to.Name + name)
	if !ok {
		return nil, cluster.ErrUnreachable
	}
	return h.(peerHandler)(ctx, p.self, body)
}

// cutOffPeers is the cluster of a server that reaches no other.
type cutOffPeers struct{ meshPeers }

func (cutOffPeers) Isolated() bool                 { return true }
func (p cutOffPeers) Rank(string) []cluster.Member { return []cluster.Member{p.self} }

// raceCommits sends commits of different files to one branch through four servers, and counts those that never get their turn.
func raceCommits(t *testing.T, havePeers bool, writeTime time.Duration) int64 {
	const repo wal.Repo = "acme/app"
	var starved atomic.Int64
	atSite(t, func(s *site) {
		var nodes []*node
		mesh := meshPeers{all: []cluster.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}, handlers: new(sync.Map)}
		for _, mesh.self = range mesh.all {
			var others peers = mesh
			if !havePeers {
				others = cutOffPeers{mesh}
			}
			nodes = append(nodes, s.startAmong(others))
		}
		nodes[0].create(repo)
		for _, n := range nodes {
			n.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Op == buckettest.Put || call.Op == buckettest.Swap {
					time.Sleep(writeTime)
				}
				return apply()
			})
		}
		var commits sync.WaitGroup
		for i := range 60 {
			commits.Go(func() {
				begun := time.Now()
				_, err := nodes[i%len(nodes)].ask("POST "+apiOf(repo)+"/commits", adding(fmt.Sprint("file", i)))
				if err == nil {
					return
				}
				if time.Since(begun) < 12*time.Second || !strings.Contains(err.Error(), "unknown_outcome") {
					s.Errorf("after %v: %v", time.Since(begun), err)
				}
				starved.Add(1)
			})
			time.Sleep(time.Second * 9 / 10)
		}
		commits.Wait()
		for _, n := range nodes {
			n.store.Intercept(nil)
		}
		time.Sleep(2 * writeTime)
	})
	return starved.Load()
}

func TestRacingCommitsAllLandOnASlowStore(t *testing.T) {
	for name, havePeers := range map[string]bool{"with peers": true, "with no peers": false} {
		t.Run(name, func(t *testing.T) {
			if starved := raceCommits(t, havePeers, 50*time.Millisecond); starved > 0 {
				t.Fatalf("%d commits starved on a fast store", starved)
			}
			// The servers' waits are random, so all might land in one race.
			var starved int64
			for race := 0; race < map[bool]int{true: 3, false: 30}[havePeers] && starved == 0; race++ {
				starved = raceCommits(t, havePeers, 2*time.Second)
			}
			if !havePeers {
				knownbug.ShowsIf(t, "slow-store-refuses-racing-commits", starved > 0, fmt.Sprint(starved, " commits starved"))
			} else if starved > 0 {
				t.Errorf("%d commits starved", starved)
			}
		})
	}
}
