package cluster

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

func TestZoneIsGivenUpAndTakenBackWhole(t *testing.T) {
	const each = 10
	r := rosterOf(each - 1)
	for i := range each {
		r.gossipAlive(status{Name: fmt.Sprint("west", i), Zone: "west", Run: 1})
	}
	for i := range isolationFailures {
		if got := len(r.ranking().members); got != 2*each-i {
			t.Fatalf("%d members after %d failures, want only those gone", got, i)
		}
		r.suspect(fmt.Sprint("west", i))
		r.answered("10.0.0.0:7401", time.Now())
	}
	if got := r.ranking(); got.isolated || !slices.Equal(got.members, got.neighbours) || len(got.members) != each {
		t.Fatalf("the members are %v, want this server's zone", got.members)
	}
	r.answered("west9", time.Now())
	if got := len(r.ranking().members); got != 2*each-isolationFailures {
		t.Errorf("%d members after an answer, want all that have not failed", got)
	}
}

func TestOneFailureInAnotherZoneHasItsOthersPinged(t *testing.T) {
	t.Parallel()
	b := buckettest.NewMemory()
	west := startNodes(t, b, isolationFailures, func(c *Config, _ *httptest.Server) { c.Zone = "west" })
	self := startNode(t, b, "self")
	awaitAgreement(t, append(west, self)...)
	for _, n := range west {
		n.cutOff() // Gossip goes on, so it reports no death.
	}
	eventually(t, "the zone is given up", func() bool {
		self.Suspect(west[0].Self())
		return self.Isolated()
	})
	for _, n := range west {
		n.heal()
	}
	awaitAgreement(t, append(west, self)...)
}

func TestNeighboursWarningHasAZoneTested(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	west := httptest.NewServer(http.NotFoundHandler())
	defer west.Close()
	b.roster.gossipAlive(status{Name: "west", URL: west.URL, Zone: "west", Run: 1})
	a.roster.doubt("west")
	eventually(t, "a server that calls nobody stops ranking that zone", func() bool {
		prober{Cluster: a.Cluster}.warnNeighbours("west")
		return !slices.Contains(b.Members(), Member{Name: "west", URL: west.URL})
	})
}

func TestWarningsAboutAZoneThatAnswersDieOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rosterOf(1)
		r.gossipAlive(status{Name: "far", Zone: "west", Run: 1})
		for i, want := range []bool{true, false, true} {
			r.doubt("west")
			if got := r.inDoubt("west"); got != want {
				t.Errorf("warning %d was heeded: %v, want %v", i, got, want)
			}
			r.answered("far", time.Now())
			time.Sleep(doubtPause * 3 / 4)
		}
	})
}

type pausingMeter struct {
	cost.Free
	paused *atomic.Bool
}

func (m pausingMeter) Pause() { m.paused.Store(true) }

func TestPeersCallGivesUpItsProcessor(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	var paused atomic.Bool
	b.intercept(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		next.ServeHTTP(w, r.WithContext(cost.With(r.Context(), pausingMeter{paused: &paused})))
	})
	if err := a.Ping(t.Context(), b.Self()); err != nil || !paused.Load() {
		t.Errorf("want a pause, since the caller's key may have to be read; the ping's error is %v", err)
	}
}

func TestDrainInALargeFleetCallsOnlyPeersThatItKnows(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	var calls atomic.Int64
	strangers := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) }))
	defer strangers.Close()
	for i := range smallCluster {
		a.roster.gossipAlive(status{Name: fmt.Sprint(i), URL: strangers.URL, Run: 1})
	}
	if err := b.Ping(t.Context(), a.Self()); err != nil {
		t.Fatal(err)
	}
	a.Drain(t.Context())
	eventually(t, "its peer knows", func() bool { return !b.ranks(a) })
	if calls.Load() > 0 {
		t.Errorf("%d others were called, want none", calls.Load())
	}
}

func TestZoneThatRestartsIsNotPingedByEveryone(t *testing.T) {
	r := rosterOf(2 * smallCluster)
	for name, p := range r.peers {
		r.gossipDead(p.status)
		r.suspect(name)
		<-p.wake
	}
	r.answered("10.0.0.0:7401", time.Now())
	for name, p := range r.peers {
		r.gossipAlive(status{Name: name, Run: 2})
		if len(p.wake) > 0 || p.doubtful() {
			t.Fatalf("want %s ranked on gossip's word, with no ping", name)
		}
	}
}
