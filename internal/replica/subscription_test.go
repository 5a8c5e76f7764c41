package replica

import (
	"fmt"
	"testing"
	"time"

	"kedge.dev/kedge/internal/cluster"
)

// allWarm is the last of some servers, which gossip says are all following.
type allWarm struct {
	alone
	ranked []cluster.Member
}

func (p allWarm) Self() cluster.Member              { return p.ranked[len(p.ranked)-1] }
func (p allWarm) Rank(string) []cluster.Member      { return p.ranked }
func (p allWarm) WarmPeers(string) []cluster.Member { return p.ranked }

func TestParentThatRestsIsReplacedByItsOwn(t *testing.T) {
	var peers allWarm
	for i := range 400 {
		peers.ranked = append(peers.ranked, cluster.Member{Name: fmt.Sprint(i)})
	}
	var parent cluster.Member
	resting := map[cluster.Member]time.Time{}
	for _, want := range []string{"99", "24", "5", "1", "0", "0"} {
		if parent = findParent(peers, peers.ranked, "acme/app", parent, resting); parent.Name != want {
			t.Fatalf("with %d resting the parent is %s, want %s", len(resting), parent.Name, want)
		}
		resting[parent] = time.Now()
	}
}
