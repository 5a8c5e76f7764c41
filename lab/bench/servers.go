package bench

import (
	"math/rand/v2"
	"sync/atomic"

	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
)

// fullFleet is the number of servers at the full size.
const fullFleet = 400

// servers plays the load balancer.
type servers struct {
	even bool
	// light is [Load.LightServers].
	light int
	zipf  gen.Zipf
	// A server is down while a fault lasts, and gets no new requests. It stays
	// struck, so that its clients can be told from the others'.
	down, struck []atomic.Bool
	anyStruck    atomic.Bool
	// A server is unready while its readiness check fails, if that is watched.
	unready []atomic.Bool
	// The servers from firstFollower on are down for good once they have a copy.
	firstFollower int
}

func newServers(count, followers int, even bool) *servers {
	return &servers{
		even: even, zipf: gen.NewZipf(count), firstFollower: count - followers,
		down: make([]atomic.Bool, count), struck: make([]atomic.Bool, count), unready: make([]atomic.Bool, count),
	}
}

func (s *servers) leaveFollowers() {
	for server := s.firstFollower; server < len(s.down); server++ {
		s.down[server].Store(true)
	}
}

func (s *servers) setDown(victims []int, down bool) {
	for _, server := range victims {
		if server < s.firstFollower {
			s.down[server].Store(down)
		}
	}
}

func (s *servers) strike(victims []int) {
	for _, server := range victims {
		s.struck[server].Store(true)
	}
	s.anyStruck.Store(true)
}

func (s *servers) anyUnready() bool {
	for server := range s.unready {
		if s.unready[server].Load() {
			return true
		}
	}
	return false
}

func (s *servers) draw(random *rand.Rand) int { return s.drawExcept(random, -1) }

// drawPair returns two servers, which differ unless only one is up.
func (s *servers) drawPair(random *rand.Rand) (first, second int) {
	first = s.draw(random)
	return first, s.drawExcept(random, first)
}

func (s *servers) drawExcept(random *rand.Rand, except int) int {
	server := 0
	for attempt := range maxDraws + len(s.down) {
		switch {
		case attempt >= maxDraws:
			server = (server + 1) % len(s.down)
		case s.light > 0 && random.IntN(fullFleet) < s.light:
			server = len(s.down) - 1 - random.IntN(s.light)
		case s.even:
			server = random.IntN(len(s.down) - s.light)
		default:
			server = s.zipf.Draw(random)
		}
		if server != except && !s.down[server].Load() && !s.unready[server].Load() {
			return server
		}
	}
	return max(except, 0)
}

// withOthers returns the kinds to record for work that just ended: always
// kind, and others too if a fault has struck none of the servers it used.
func (s *servers) withOthers(kind, others report.Kind, used ...int) []report.Kind {
	spared := s.anyStruck.Load()
	for _, server := range used {
		spared = spared && !s.struck[server].Load()
	}
	if spared {
		return []report.Kind{kind, others}
	}
	return []report.Kind{kind}
}
