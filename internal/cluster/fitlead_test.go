package cluster

import (
	"fmt"
	"testing"
)

func TestOnlyPeersThatCouldTakeItsClientsCountForAServer(t *testing.T) {
	const far, farther = remotePrefix + "far", remotePrefix + "farther"
	for _, c := range []struct {
		zone       string
		fit, unfit []string
		want       bool
	}{
		{"a", []string{"b", far, far}, nil, true},
		{"a", []string{"b"}, []string{far, far}, true},
		{"a", []string{far, far, far}, nil, false},
		{"a", []string{"b", far}, []string{"a"}, false},
		{far, []string{far}, []string{"a", farther}, true},
		{far, []string{"a", "b", farther}, nil, false},
	} {
		var peers []status
		for i, zone := range append(c.fit, c.unfit...) {
			var peer status
			peer.Name, peer.Zone, peer.Unready = fmt.Sprint("s", i), zone, i >= len(c.fit)
			peers = append(peers, peer)
		}
		var self status
		self.Name, self.Zone, self.Unready = "self", c.zone, true
		if got := newRanking(self, peers, false).fitLead > 0; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
