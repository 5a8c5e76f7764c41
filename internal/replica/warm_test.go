package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/cluster"
)

func TestSeedTakesAFewAtATimeAndForgetsThoseThatStopAsking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s seeded
		admits := func(name string) bool {
			_, err := s.admit(t.Context(), cluster.Member{Name: name}, nil)
			return err == nil
		}
		if !admits("a") || !admits("b") || admits("c") || !admits("a") {
			t.Fatal("the first two, and only they, should have a place")
		}
		for range 2 {
			time.Sleep(seedIdleTime * 3 / 4)
			s.renew(cluster.Member{Name: "a"})
			s.renew(cluster.Member{Name: "c"})
		}
		if !admits("d") || admits("e") {
			t.Fatal("only the place of the one that fell silent should be free")
		}
	})
}
