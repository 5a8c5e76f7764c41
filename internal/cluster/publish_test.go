package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeFleetSeldomBroadcastsWhatIsWarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const servers = 400
		r := newRoster(Member{Name: "self"}, "", slog.New(slog.DiscardHandler))
		for i := range servers - 1 {
			r.gossipAlive(status{Name: fmt.Sprint("s", i), Run: 1})
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go r.publishWarm(ctx)
		broadcasts := 0
		for second := range 200 {
			r.setWarm("acme/web", second%2 == 0)
			time.Sleep(time.Second)
			for ; len(r.selfChanged) > 0; <-r.selfChanged {
				broadcasts++
			}
		}
		if broadcasts != 3 {
			t.Errorf("a change each second for 200 s made %d broadcasts, want one in 80 s", broadcasts)
		}
		r.updateSelf(func(self *status) bool {
			self.Draining = true
			return true
		})
		if len(r.selfChanged) == 0 {
			t.Error("a drain waits for its broadcast, want it sent at once")
		}
	})
}
