package sim

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/cluster"
)

// cutAllLinks must come before the first request.
func (f *fleet) cutAllLinks() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.peerless = true
	for m, n := range f.nodes {
		n.rank = []cluster.Member{m}
	}
}

// Each server must read every record from the bucket, so the fleet is carried only while one of them
// commits for all. Servers that race write more records, fall behind in reading them, and race the more.
func TestFleetWithoutPeersCarriesTheLoad(t *testing.T) {
	if ranInChild(t) {
		return
	}
	const servers, loopsPerSecond, phase = 300, 250, 2 * time.Second
	inFleet(t, servers, 0, func(f *fleet) {
		f.cutAllLinks()
		traffic := f.newTraffic(1)
		defer f.arrive("loops", loopsPerSecond, traffic.loop)()
		for _, p := range []struct {
			name         string
			event        func()
			maxP99Millis float64
		}{
			{"from idle", func() {}, 2000},
			{"the committer pauses for a second", func() {
				for _, m := range f.members {
					if n := f.node(m); n.replicas.Leading(repo) {
						n.pause(time.Second)
					}
				}
			}, 2000},
			{"no record can be read for a second", func() { f.dataPrefix.take(time.Second) }, 3000},
			{"after that", func() {}, 2000},
		} {
			m := f.during(phase, p.event)
			done := m.perSecond(len(m.waits["loop"]))
			if len(m.failures) > 0 || done < loopsPerSecond*0.6 {
				f.t.Errorf("%s: %.0f loops a second were done, want about %d; %d failed", p.name, done, loopsPerSecond, len(m.failures))
				return
			}
			f.t.Logf("%s: %.0f loops a second, p50 %.0f ms, p99 %.0f ms; %.0f requests and %.0f MB a second",
				p.name, done, m.millis("loop", 0.5), m.millis("loop", 0.99), m.perSecond(m.requests), m.perSecond(m.readBytes)/1e6)
			if p99 := m.millis("loop", 0.99); p99 > p.maxP99Millis {
				f.t.Errorf("%s: the loop's p99 is %.0f ms, want at most %.0f", p.name, p99, p.maxP99Millis)
			}
		}
	})
}
