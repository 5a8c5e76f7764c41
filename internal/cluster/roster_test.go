package cluster

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"
)

func rosterOf(peers int) *roster {
	r := newRoster(Member{Name: "self", URL: "http://self"}, "", slog.New(slog.DiscardHandler))
	for i := range peers {
		r.gossipAlive(status{Name: fmt.Sprint("10.0.0.", i, ":7401"), Run: 1})
	}
	return r
}

func TestRankingIsEvenAndStable(t *testing.T) {
	const servers, repos = 10, 10_000
	whole, reduced := rosterOf(servers-1), rosterOf(servers-1)
	gone := whole.ranking().members[0]
	reduced.suspect(gone.Name)
	firsts := make(map[Member]int)
	for i := range repos {
		repo := fmt.Sprint("acme/", i)
		all := whole.ranking().order(repo).all
		firsts[all[0]]++
		want := slices.DeleteFunc(slices.Clone(all), func(m Member) bool { return m == gone })
		if got := reduced.ranking().order(repo).all; !slices.Equal(got, want) {
			t.Fatalf("without %s the order is %v, want %v", gone.Name, got, want)
		}
	}
	for _, member := range whole.ranking().members {
		if n := firsts[member]; n < repos/servers*9/10 || n > repos/servers*11/10 {
			t.Errorf("%s is first for %d of %d repositories", member.Name, n, repos)
		}
	}
	if n := len(whole.ranking().orders); n > maxCachedOrders {
		t.Errorf("%d orders are cached", n)
	}
}

func TestNeighboursAreThisServerAndTheFitOfItsZone(t *testing.T) {
	r := newRoster(Member{Name: "m"}, "east", slog.New(slog.DiscardHandler))
	for _, s := range []status{
		{Name: "z", Zone: "east"},
		{Name: "a", Zone: "east"},
		{Name: "silent", Zone: "east"},
		{Name: "unready", Zone: "east", Unready: true},
		{Name: "draining", Zone: "east", Draining: true},
		{Name: "far", Zone: "west"},
		{Name: "nowhere"},
	} {
		s.Run = 1
		r.gossipAlive(s)
	}
	r.suspect("silent")
	r.updateSelf(func(self *status) bool {
		self.Draining = true
		return true
	})
	want := []Member{{Name: "a"}, {Name: "m"}, {Name: "z"}}
	if got := r.ranking().neighbours; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestLossOfAZoneIsolatesNobodyElse(t *testing.T) {
	r := rosterOf(30)
	for i, m := range r.ranking().members[:10+isolationFailures] {
		if r.ranking().isolated {
			t.Fatalf("isolated after %d failures, of which gossip had foretold the first 10", i)
		}
		if i < 10 {
			r.gossipDead(status{Name: m.Name, Run: 1})
		}
		r.suspect(m.Name)
	}
	if !r.ranking().isolated {
		t.Error("want failures that only this server sees to isolate it")
	}
}

func TestOldNewsDoesNotUndoNew(t *testing.T) {
	r := rosterOf(0)
	first, second := status{Name: "a", URL: "first", Run: 1}, status{Name: "a", URL: "second", Run: 2}
	r.gossipAlive(second)
	r.gossipAlive(first)
	r.heardOf(first)
	r.gossipDead(first)
	if got, gossiped := r.lookup("a"); got.URL != "second" || !gossiped || len(r.claimDoubtful()) > 0 {
		t.Errorf("got %+v, gossiped %v", got, gossiped)
	}
}

func TestRestartWithTheClockSetBack(t *testing.T) {
	before, after := status{Name: "a", URL: "before", Run: 2}, status{Name: "a", URL: "after", Run: 1}
	for name, resolve := range map[string]func(*roster){
		"a ping": func(r *roster) { r.pinged(after) },
		"gossip": func(r *roster) { r.gossipDead(before) },
	} {
		r := rosterOf(0)
		r.gossipAlive(before)
		r.gossipAlive(after)
		resolve(r)
		if got := r.ranking().members[0]; got != after.member() {
			t.Errorf("after %s: %v", name, got)
		}
	}
}

func TestOnlyFailuresInARowIsolate(t *testing.T) {
	r := rosterOf(300)
	peers := r.ranking().members
	for i := range 2 * isolationFailures {
		r.suspect(peers[i].Name)
		r.answered(peers[100].Name, time.Now())
	}
	for i := range isolationFailures {
		if r.ranking().isolated {
			t.Fatalf("isolated after %d failures in a row", i)
		}
		r.suspect(peers[200+i].Name)
		r.suspect(peers[200+i].Name)
	}
	if got := r.ranking(); !got.isolated || len(got.members) != 1 {
		t.Errorf("isolated: %v, with %d members", got.isolated, len(got.members))
	}
	if rosterOf(0).ranking().isolated {
		t.Error("a cluster of one is isolated")
	}
}

func TestOnlyALaterCallEndsSuspicion(t *testing.T) {
	r, peer := rosterOf(0), status{Name: "a", Run: 1}
	r.heardOf(peer)
	r.answered(peer.Name, time.Now())
	earlier := time.Now().Add(-time.Millisecond)
	r.suspect(peer.Name)
	r.gossipAlive(peer)
	if !r.ranking().isolated {
		t.Error("gossip ended it")
	}
	r.answered(peer.Name, earlier)
	if !r.ranking().isolated {
		t.Error("a late answer to an earlier call ended it")
	}
	r.answered(peer.Name, time.Now())
	if r.ranking().isolated {
		t.Error("an answer to a later call did not")
	}
}

func TestLargestStatusFitsInGossip(t *testing.T) {
	r := rosterOf(0)
	for i := range 2 * maxWarmTags {
		r.setWarm(fmt.Sprint("acme/", i), true)
	}
	r.setWarm("acme/0", false)
	s := r.ownStatus()
	if !slices.Contains(s.Warm, tagOf(fmt.Sprint("acme/", maxWarmTags))) {
		t.Error("a waiting hold did not take the free place")
	}
	s.URL, s.GossipAddr = "https://"+strings.Repeat("u", 50), strings.Repeat("g", 50)
	s.Zone = strings.Repeat("z", 50)
	s.Name = strings.Repeat("n", maxIdentityBytes-len(s.URL)-len(s.GossipAddr)-len(s.Zone))
	s.Run, s.Revision, s.Unready, s.Draining = math.MaxUint64, math.MaxUint64, true, true
	s.NewUntil = math.MaxInt64
	if _, err := decodeStatus(encode(s)); err != nil || len(encode(s)) > memberlist.MetaMaxSize {
		t.Errorf("%d bytes: %v", len(encode(s)), err)
	}
	s.Zone += "z"
	if s.check() == nil {
		t.Error("a status with a longer zone was accepted")
	}
}

func FuzzGossipMessages(f *testing.F) {
	f.Add(encode(status{Name: "a", URL: "http://a:1", Run: 1, Warm: []repoTag{1}}))
	f.Add(encode(hint{Repo: testRepo, Position: 1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		newHints(func(string, uint64) {}, rosterOf(1).doubt).receive(data)
		if s, err := decodeStatus(data); err == nil {
			r := rosterOf(1)
			r.gossipAlive(s)
			if len(r.ranking().order(testRepo).all) < 2 {
				t.Errorf("%+v displaced a server", s)
			}
		}
	})
}

func BenchmarkRank400(b *testing.B) {
	for _, repos := range []int{1, 1_000_000} {
		b.Run(fmt.Sprint(repos, " repositories"), func(b *testing.B) {
			r := rosterOf(399)
			for i := 0; b.Loop(); i++ {
				r.ranking().order(fmt.Sprint("acme/", i%repos))
			}
		})
	}
}

func TestRemoteServersAreRankedOnlyWhenNoNearOneIs(t *testing.T) {
	r := newRoster(Member{Name: "near"}, "", slog.New(slog.DiscardHandler))
	var far []Member
	for _, name := range []string{"far1", "far2", "far3", "far4"} {
		far = append(far, Member{Name: name})
		r.gossipAlive(status{Name: name, Run: 1, Zone: zoneOf(Config{Self: Member{Name: name}, Remote: true})})
	}
	near := []Member{{Name: "near"}}
	if got := r.ranking(); !slices.Equal(got.order(testRepo).all, near) || !slices.Equal(got.neighbours, near) || len(got.members) != 5 {
		t.Errorf("the order is %v, the neighbours %v and the members %v", got.order(testRepo).all, got.neighbours, got.members)
	}
	for _, m := range far[:isolationFailures] {
		r.suspect(m.Name)
	}
	if r.lost("") {
		t.Error("the silence of remote servers has lost the near zone")
	}
	r.updateSelf(func(self *status) bool {
		self.Unready = true
		return true
	})
	if got := r.ranking().order(testRepo).all; !slices.Equal(got, far[isolationFailures:]) {
		t.Errorf("with no near server fit, the order is %v", got)
	}
}
