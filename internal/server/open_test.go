package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/webhook"
)

// The tests of this file show bugs that are open. Each moves to its subject's file once its bug is fixed.

const openRepo wal.Repo = "acme/app"

func isWrite(call buckettest.Call) bool {
	return call.Op == buckettest.Put || call.Op == buckettest.Swap
}

// startMesh returns servers in the order of every repository's ranking.
func (s *site) startMesh(havePeers bool, names ...string) (nodes []*node) {
	mesh := meshPeers{handlers: new(sync.Map)}
	for _, name := range names {
		mesh.all = append(mesh.all, cluster.Member{Name: name})
	}
	for _, mesh.self = range mesh.all {
		var others peers = mesh
		if !havePeers {
			others = cutOffPeers{mesh}
		}
		var hooks *webhook.Service
		nodes = append(nodes, s.startServing(others, func(inner *server, n *node) *http.Server {
			hooks = webhook.New(webhook.Config{
				DataKey: inner.dataKey, Bucket: inner.bucket, Replicas: inner.replicas, Peers: others, Now: inner.Now, Log: inner.Log,
				SharedHooks: inner.revoked.SharedHooks, LandReady: inner.gate.Lander.LandReady, Metrics: inner.metrics,
			})
			inner.hooks = hooks
			web := &http.Server{Handler: inner.clientRoutes(http.NotFoundHandler())}
			go web.Serve(n)
			return web
		}))
		s.Cleanup(hooks.Close)
	}
	return nodes
}

func isUnknown(err error) bool { return err != nil && strings.Contains(err.Error(), "unknown_outcome") }

// Each commit has a branch of its own, so that only the log is raced for.
func TestServersWithoutPeersKnowEveryOutcomeOnASlowStore(t *testing.T) {
	unknownAt := func(writeTime time.Duration) int64 {
		var unknown atomic.Int64
		atSite(t, func(s *site) {
			nodes := s.startMesh(false, "a", "b", "c", "d")
			nodes[0].create(openRepo)
			for _, n := range nodes {
				n.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					if isWrite(call) {
						time.Sleep(writeTime)
					}
					return apply()
				})
			}
			var commits sync.WaitGroup
			for i := range 40 {
				commits.Go(func() {
					body := fmt.Sprintf(`{"branch": "b%d", "base": "main", "message": "m", "files": [{"path": "f", "content": "1"}]}`, i)
					if _, err := nodes[i%len(nodes)].ask("POST "+apiOf(openRepo)+"/commits", body); isUnknown(err) {
						unknown.Add(1)
					}
				})
				time.Sleep(time.Second / 2)
			}
			commits.Wait()
			for _, n := range nodes {
				n.store.Intercept(nil)
			}
			time.Sleep(time.Minute)
		})
		return unknown.Load()
	}
	if n := unknownAt(50 * time.Millisecond); n > 0 {
		t.Fatalf("%d outcomes are unknown on a fast store", n)
	}
	// The servers' waits are random, so the middle race is judged.
	races := []int64{unknownAt(3 * time.Second), unknownAt(3 * time.Second), unknownAt(3 * time.Second)}
	slices.Sort(races)
	if races[1] > 0 {
		t.Errorf("%v outcomes are unknown", races)
	}
	// Three writes in turn then take all of the 12 s.
	unknown := unknownAt(4 * time.Second)
	knownbug.ShowsIf(t, "no-peers-on-a-slow-store", unknown > 0, fmt.Sprint(unknown, " outcomes are unknown"))
}

// The receiver's calls to the store stall as the committer logs its entry. It still reaches the committer, which knows the verdict.
func TestServerThatStallsLearnsItsVerdictFromTheCommitter(t *testing.T) {
	var answered error
	atSite(t, func(s *site) {
		nodes := s.startMesh(true, "a", "b")
		committer, receiver := nodes[0], nodes[1]
		receiver.create(openRepo)
		time.Sleep(time.Minute)
		var stalled atomic.Bool
		committer.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap {
				stalled.Store(true)
				committer.store.Intercept(nil)
			}
			return apply()
		})
		receiver.store.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			if stalled.Load() {
				time.Sleep(20 * time.Second)
			}
			return apply()
		})
		_, answered = receiver.ask("POST "+apiOf(openRepo)+"/commits", adding("file"))
		stalled.Store(false)
		committer.do("GET "+apiOf(openRepo)+"/files/file", "")
		time.Sleep(time.Minute)
	})
	knownbug.ShowsAs(t, "overload-slows-the-committer", answered, "unknown_outcome")
}

// The store confirms the write and keeps nothing, as Ceph does if a lifecycle rule aborts an upload as it completes.
func TestLFSUploadThatTheStoreHasDroppedIsNotAcknowledged(t *testing.T) {
	var uploading, downloading error
	atSite(t, func(s *site) {
		n, path := s.start(), lfsOf(openRepo, "dropped")
		n.create(openRepo)
		n.store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && strings.Contains(call.Key, oidOf("dropped")) {
				return nil
			}
			return apply()
		})
		_, uploading = n.ask("PUT "+path, "dropped")
		_, downloading = s.start().ask("GET "+path, "")
	})
	if downloading == nil {
		t.Fatal("the store has kept the object")
	}
	if uploading == nil {
		t.Errorf("the upload succeeded, and then: %v", downloading)
	}
}
