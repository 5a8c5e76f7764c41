package replica

import (
	"fmt"
	"testing"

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

func TestParentThatIsNearlyRightIsKept(t *testing.T) {
	var peers allWarm
	for i := range 400 {
		peers.ranked = append(peers.ranked, cluster.Member{Name: fmt.Sprint(i)})
	}
	for present, want := range map[string]string{"": "19", "17": "17", "4": "19"} {
		if parent := findParent(peers, peers.ranked, "acme/app", cluster.Member{Name: present}); parent.Name != want {
			t.Errorf("after %q the parent is %s, want %s", present, parent.Name, want)
		}
	}
}
