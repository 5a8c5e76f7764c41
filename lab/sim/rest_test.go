package sim

import (
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git"
)

func TestServerWithNoRequestsStopsFollowingAndCatchesUpInTime(t *testing.T) {
	if ranInChild(t) {
		return
	}
	inFleet(t, 8, unshared, func(f *fleet) {
		traffic := f.newTraffic(1)
		defer f.arrive("loops", 100, traffic.loop)()
		time.Sleep(2 * time.Second)
		// Of a zone, the first feeds the other two. It must go on doing so for as long as they need it.
		idle, children := f.node(f.members[1]), []cluster.Member{f.members[4], f.members[7]}
		traffic.balanced = slices.Delete(slices.Clone(f.members), 1, 2)
		following := f.during(5*time.Second, func() {})
		leaving := f.during(10*time.Second, func() {})
		passingOn := f.during(time.Second, func() {})
		traffic.balanced = slices.DeleteFunc(slices.Clone(traffic.balanced), func(m cluster.Member) bool { return slices.Contains(children, m) })
		time.Sleep(15 * time.Second)
		resting := f.during(30*time.Second, func() {})
		logBytes := func(m *meter) float64 { return m.perSecond(m.received[idle.Name] - m.passedOn[idle.Name]) }
		if logBytes(resting) > logBytes(following)/10 {
			f.t.Errorf("an unused server takes in %.0f bytes a second, and %.0f while it follows", logBytes(resting), logBytes(following))
		}
		if fed := passingOn.perSecond(passingOn.fed[children[0].Name]); fed < logBytes(following)/2 {
			f.t.Errorf("the child of a server that rests is fed %.0f bytes a second, want about %.0f", fed, logBytes(following))
		}
		if p99 := leaving.millis("loop", 0.99); p99 > 300 {
			f.t.Errorf("while it leaves the tree, the loop's p99 is %.0f ms, want at most 300", p99)
		}

		waking := f.during(time.Second, func() { f.timed("read", func() error { return idle.read(git.ID{}, traffic.main) }) })
		if len(waking.waits["read"]) == 0 {
			f.t.Errorf("its first request was not answered in a second: %v", waking.failures)
			return
		}
		f.t.Logf("following: %.0f bytes a second; resting: %.0f; waking: %d bytes in %.0f ms",
			logBytes(following), logBytes(resting), waking.received[idle.Name], waking.millis("read", 1))
		if missed := 30 * logBytes(following); float64(waking.received[idle.Name]) > missed*2/3 {
			f.t.Errorf("it read %d bytes to catch up, want far less than the %.0f that it had missed", waking.received[idle.Name], missed)
		}
		// In one second logBytes can be far too low: it takes off a block that is passed on, though the server had it already.
		again := f.during(time.Second, func() {})
		if fed := again.perSecond(again.fed[idle.Name]); fed < logBytes(following)/2 {
			f.t.Errorf("it does not follow again: it is fed %.0f bytes a second, and took in %.0f before", fed, logBytes(following))
		}
	})
}

// A server that feeds nobody need not wait for any other to rest.
func TestLeafWithNoRequestsStopsFollowingWhileAllOthersAreBusy(t *testing.T) {
	if ranInChild(t) {
		return
	}
	inFleet(t, 8, unshared, func(f *fleet) {
		traffic := f.newTraffic(1)
		defer f.arrive("loops", 100, traffic.loop)()
		time.Sleep(2 * time.Second)
		idle := f.node(f.members[7])
		traffic.balanced = f.members[:7]
		following := f.during(5*time.Second, func() {})
		time.Sleep(10 * time.Second)
		resting := f.during(30*time.Second, func() {})
		logBytes := func(m *meter) float64 { return m.perSecond(m.received[idle.Name] - m.passedOn[idle.Name]) }
		f.t.Logf("following: %.0f bytes a second; resting: %.0f", logBytes(following), logBytes(resting))
		if logBytes(resting) >= logBytes(following)/10 {
			f.t.Error("want an unused server to take in under a tenth")
		}
	})
}

// One that feeds nobody stops at once, while all the others stay busy.
func TestLeafWithNoRequestsStopsFollowingAmidTraffic(t *testing.T) {
	if ranInChild(t) {
		return
	}
	inFleet(t, 8, unshared, func(f *fleet) {
		traffic := f.newTraffic(1)
		defer f.arrive("loops", 100, traffic.loop)()
		time.Sleep(2 * time.Second)
		idle := f.node(f.members[7])
		traffic.balanced = slices.Clone(f.members[:7])
		following := f.during(5*time.Second, func() {})
		leaving := f.during(10*time.Second, func() {})
		resting := f.during(30*time.Second, func() {})
		logBytes := func(m *meter) float64 { return m.perSecond(m.received[idle.Name] - m.passedOn[idle.Name]) }
		if logBytes(resting) > logBytes(following)/10 {
			f.t.Errorf("an unused server takes in %.0f bytes a second, and %.0f while it follows", logBytes(resting), logBytes(following))
		}
		if p99 := leaving.millis("loop", 0.99); p99 > 300 {
			f.t.Errorf("while it leaves the tree, the loop's p99 is %.0f ms, want at most 300", p99)
		}
	})
}
