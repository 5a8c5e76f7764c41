package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// inAllWeathers runs a test with good gossip, bad gossip and none.
func inAllWeathers(t *testing.T, test func(*testing.T, option)) {
	t.Parallel()
	for name, gossip := range map[string]GossipConfig{
		"gossip":     {},
		"bad gossip": {Loss: 0.01, Duplicate: 0.3, Delay: 50 * time.Millisecond},
		"no gossip":  {Loss: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(c *Config, _ *httptest.Server) { c.Gossip = gossip })
		})
	}
}

func hasEntry(t *testing.T, b bucket.Bucket, n *node) bool {
	_, _, err := b.Get(t.Context(), entryKey(n.Self().Name), bucket.Absent)
	return err == nil
}

func TestServersMeetAndAgreeOnWarmPeers(t *testing.T) {
	inAllWeathers(t, func(t *testing.T, weather option) {
		nodes := startNodes(t, buckettest.NewMemory(), 6, weather)
		for _, n := range nodes[:3] {
			n.SetWarm(testRepo, true)
		}
		nodes[0].SetWarm(testRepo, false)
		nodes[3].SetWarm("acme/other", true)
		want := slices.DeleteFunc(slices.Clone(nodes[0].Rank(testRepo)), func(m Member) bool {
			return m != nodes[1].Self() && m != nodes[2].Self()
		})
		for _, n := range nodes {
			eventually(t, "the warm are known", func() bool { return slices.Equal(n.WarmPeers(testRepo), want) })
		}
	})
}

func TestServersLearnEachOthersZones(t *testing.T) {
	inAllWeathers(t, func(t *testing.T, weather option) {
		b := buckettest.NewMemory()
		start := func(name, zone string) *node {
			return startNode(t, b, name, weather, func(c *Config, _ *httptest.Server) { c.Zone = zone })
		}
		nodes := []*node{start("a", "east"), start("b", "east"), start("c", ""), start("d", "west")}
		awaitNeighbours := func(zone ...*node) {
			var want []Member
			for _, n := range zone {
				want = append(want, n.Self())
			}
			for _, n := range zone {
				eventually(t, "the zone is known", func() bool { return slices.Equal(n.Neighbours(), want) })
			}
		}
		awaitAgreement(t, nodes...)
		awaitNeighbours(nodes[0], nodes[1])
		awaitNeighbours(nodes[2])
		awaitNeighbours(nodes[3])

		nodes[1].crash()
		moved := start("b", "west")
		awaitNeighbours(nodes[0])
		awaitNeighbours(moved, nodes[3])
	})
}

func TestRestartUnderTheSameName(t *testing.T) {
	inAllWeathers(t, func(t *testing.T, weather option) {
		b := buckettest.NewMemory()
		nodes := startNodes(t, b, 3, weather)
		nodes[2].crash()
		nodes[0].Suspect(nodes[2].Self())
		nodes[2] = startNode(t, b, nodes[2].Self().Name, weather)
		awaitAgreement(t, nodes...)
	})
}

func TestDeadServerIsNoticedWithoutCalls(t *testing.T) {
	inAllWeathers(t, func(t *testing.T, weather option) {
		nodes := startNodes(t, buckettest.NewMemory(), 3, weather)
		nodes[2].crash()
		awaitAgreement(t, nodes[:2]...)
	})
}

func TestUnreadyServerIsNotRanked(t *testing.T) {
	inAllWeathers(t, func(t *testing.T, weather option) {
		a, b := startPair(t, weather)
		b.SetReady(false)
		eventually(t, "both prefer the other", func() bool { return !a.ranks(b) && !b.ranks(b) })
		a.SetReady(false)
		if len(a.Rank(testRepo)) == 0 {
			t.Error("an empty ranking")
		}
		a.SetReady(true)
		b.SetReady(true)
		awaitAgreement(t, a, b)
	})
}

func TestSuspectIsBackOnceItAnswers(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	var probes atomic.Int32
	b.intercept(func(http.ResponseWriter, *http.Request, http.Handler) {
		probes.Add(1)
		panic(http.ErrAbortHandler)
	})
	a.Suspect(b.Self())
	b.SetWarm(testRepo, true) // gossip from it is no answer
	eventually(t, "it is probed slowly", func() bool {
		if a.ranks(b) || !a.Isolated() {
			t.Fatal("a silent peer is ranked")
		}
		return probes.Load() > eagerProbes+1
	})
	b.heal()
	awaitAgreement(t, a, b)
}

func TestIsolationEndsWhenAnyPeerAnswers(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, buckettest.NewMemory(), 3+isolationFailures)
	self, alive, dead := nodes[0], nodes[1:3], nodes[3:]
	eventually(t, "gossip knows of all", func() bool {
		return !slices.ContainsFunc(nodes[1:], func(n *node) bool {
			_, gossiped := self.roster.lookup(n.Self().Name)
			return !gossiped
		})
	})
	for _, n := range nodes[1:] {
		n.cutOff()
	}
	eventually(t, "a few failures isolate it", func() bool {
		for _, n := range dead {
			if _, err := self.Call(t.Context(), n.Self(), "any", nil); !errors.Is(err, ErrUnreachable) {
				t.Fatal(err)
			}
		}
		return self.Isolated()
	})
	if got := self.Rank(testRepo); !slices.Equal(got, []Member{self.Self()}) {
		t.Errorf("an isolated server ranks %v", got)
	}
	for _, n := range alive {
		n.heal()
	}
	eventually(t, "it ranks those that answer", func() bool {
		return !self.Isolated() && self.ranks(alive[0]) && self.ranks(alive[1])
	})
}

func TestStaleEntriesAreRemovedAndLiveOnesRestored(t *testing.T) {
	t.Parallel()
	b := buckettest.NewMemory()
	if err := b.Put(t.Context(), entryKey("junk"), strings.NewReader("junk"), 4); err != nil {
		t.Fatal(err)
	}
	var dead []*node
	for i := range unknownAtOnce + 1 {
		dead = append(dead, startNode(t, b, fmt.Sprint("dead", i)))
		dead[i].crash()
	}
	nodes := startNodes(t, b, 2, func(c *Config, _ *httptest.Server) { c.ForgetAfter = time.Millisecond })
	if err := b.Delete(t.Context(), entryKey(nodes[0].Self().Name)); err != nil {
		t.Fatal(err)
	}
	eventually(t, "only live servers have entries", func() bool {
		return hasEntry(t, b, nodes[0]) && hasEntry(t, b, nodes[1]) &&
			!slices.ContainsFunc(dead, func(n *node) bool { return hasEntry(t, b, n) })
	})
}

func TestHintsReachWarmPeers(t *testing.T) {
	t.Parallel()
	var heard atomic.Uint64
	a, b := startPair(t, func(c *Config, _ *httptest.Server) {
		c.OnHint = func(repo string, position uint64) {
			if repo != testRepo {
				t.Errorf("a hint about %s, which nobody holds", repo)
			}
			heard.Store(position)
		}
	})
	b.SetWarm(testRepo, true)
	eventually(t, "the hint arrives", func() bool {
		a.Hint("acme/other", 1)
		a.Hint(testRepo, 7)
		return heard.Load() == 7
	})
}

// The clock is fake, since gossip gives up on an exchange that a stall of the machine has delayed.
func TestServersOneRotationStepApartWorkTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(5 * time.Minute)
		defer cancel()
		const next = "the next secret of the test cluster"
		secrets := []string{testSecret + "," + next, next + "," + testSecret}
		nodes := startPipedNodes(ctx, t, buckettest.NewMemory(), len(secrets), func(c *Config, _ *httptest.Server) {
			withSecret(secrets[0])(c, nil)
			secrets = secrets[1:]
		})
		a, b := nodes[0], nodes[1]
		if err := errors.Join(a.Ping(ctx, b.Self()), b.Ping(ctx, a.Self()), a.gossip.join(b.roster.ownStatus())); err != nil {
			t.Error(err)
		}
	})
}

func TestStrangersAreKeptOut(t *testing.T) {
	t.Parallel()
	store := buckettest.NewMemory()
	a := startNode(t, store, "a")
	for _, stranger := range []*node{
		startNode(t, store, "another secret", withSecret("not the secret of the test cluster")),
		startNode(t, buckettest.NewMemory(), "another bucket"),
	} {
		if stranger.Ping(t.Context(), a.Self()) == nil || stranger.gossip.join(a.roster.ownStatus()) == nil || a.ranks(stranger) {
			t.Errorf("a server with %s got in", stranger.Self().Name)
		}
	}
}
