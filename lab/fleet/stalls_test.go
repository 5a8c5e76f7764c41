package fleet

import (
	"math/rand/v2"
	"time"
)

// A shared host withholds processors. A stall holds up whatever arrives at its machine, which is all that wakes a server.
const (
	// A machine stalls at the start of each stallPeriod: for up to mildStall, or for up to all of it if it is starved.
	stallPeriod = 200 * time.Millisecond
	mildStall   = 10 * time.Millisecond
)

// stall sets the longest stall of a machine.
func (f *fleet) stall(machine int, longest time.Duration) {
	in := &f.links[machine][0]
	in.mu.Lock()
	defer in.mu.Unlock()
	in.longestStall, in.seed = longest, uint64(machine)
}

// starve starves a tenth of the machines, of which one comes so far after the committer's.
func (f *fleet) starve(after int) (victims []int, strike func()) {
	const parts = 10
	part := (f.committer()%f.machines + after) % parts
	for i := range f.nodes {
		if i%f.machines%parts == part {
			victims = append(victims, i)
		}
	}
	return victims, func() {
		for _, i := range victims {
			f.stall(i%f.machines, stallPeriod)
			defer f.stall(i%f.machines, mildStall)
		}
		time.Sleep(f.faultTime)
	}
}

// late returns when something is noticed that arrives after so long.
func (l *link) late(arrives time.Duration) time.Duration {
	if l == nil {
		return arrives
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.longestStall == 0 {
		return arrives
	}
	at := time.Duration(time.Now().Add(arrives).UnixNano()) + time.Duration(l.seed)*stallPeriod*13/31
	stall := rand.New(rand.NewPCG(l.seed, uint64(at/stallPeriod))).Int64N(int64(l.longestStall))
	return arrives + max(0, time.Duration(stall)-at%stallPeriod)
}
