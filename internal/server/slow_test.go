package server

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// Package flow tests when it reports an overload.
func TestRefusedPushMakesTheWatchdogPatient(t *testing.T) {
	atSite(t, func(s *site) {
		var inner *server
		s.startServing(latePeers{}, func(started *server, n *node) *http.Server {
			inner = started
			web := new(http.Server)
			go web.Serve(n)
			return web
		})
		_, watchdog := inner.replicas.Peers()
		strainedByOnePeer := func() bool {
			for range 3 {
				watchdog.Alive(cluster.Member{Name: "committer"})
				time.Sleep(time.Second / 5)
			}
			return watchdog.Strained()
		}
		if strainedByOnePeer() {
			s.Error("one slow peer is taken for an overload")
		}
		inner.flowConfig().OnOverload()
		if !strainedByOnePeer() {
			s.Error("a push was refused, and the watchdog is not patient")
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
