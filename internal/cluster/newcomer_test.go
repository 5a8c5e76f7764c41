package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// joinedBy returns a roster of settled servers and newcomers, which never say that they have settled.
func joinedBy(settled, newcomers int) *roster {
	r := rosterOf(settled - 1)
	for i := range newcomers {
		r.gossipAlive(status{Name: fmt.Sprint("new", i), Run: 1, NewUntil: settleTime().Unix()})
	}
	return r
}

// rolesOfNewcomers counts, over 100 repositories, how often one is first, second or last.
func (r *roster) rolesOfNewcomers() (roles int) {
	for i := range 100 {
		all := r.ranking().order(fmt.Sprint("acme/", i)).all
		for _, m := range []Member{all[0], all[1], all[len(all)-1]} {
			if isNamedNew(m) {
				roles++
			}
		}
	}
	return roles
}

func isNamedNew(m Member) bool { return strings.HasPrefix(m.Name, "new") }

func TestNewcomersToALargeFleetTakeNoRoleUntilTheyAllSettle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := joinedBy(40, 20)
		time.Sleep(newcomerTime)
		if now := r.ranking(); r.rolesOfNewcomers() > 0 || slices.ContainsFunc(now.neighbours, isNamedNew) || len(now.order(testRepo).all) != 60 {
			t.Errorf("newcomers have %d roles; the neighbours are %v", r.rolesOfNewcomers(), now.neighbours)
		}
		time.Sleep(settleStep)
		if roles := r.rolesOfNewcomers(); roles < 70 || len(r.ranking().neighbours) != 60 {
			t.Errorf("once settled, they have %d roles of 300, and there are %d neighbours", roles, len(r.ranking().neighbours))
		}
	})
}

func TestNewcomersAreNotSparedByAFew(t *testing.T) {
	for _, r := range []*roster{joinedBy(smallCluster, 8), joinedBy(40, 41)} {
		if now := r.ranking(); r.rolesOfNewcomers() == 0 || len(now.neighbours) != len(now.members) {
			t.Errorf("of %d servers, the newcomers were spared", len(now.members))
		}
	}
}

func TestServerSaysWhenItHasSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, begun := rosterOf(0), time.Now()
		r.self.NewUntil = settleTime().Unix()
		r.settle(t.Context())
		if self := r.ownStatus(); self.NewUntil != 0 || self.Revision == 0 || time.Since(begun) < newcomerTime {
			t.Errorf("after %v its status is %+v", time.Since(begun), self)
		}
	})
}
