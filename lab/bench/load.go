// Package bench puts a Git service under the load of a busy monorepo, checks
// every answer, and measures.
//
// The load is open: requests fall due on a schedule that ignores how the
// servers fare, and each is timed from when it was due. Whoever works on a
// branch holds it until done, so the one right answer to every listing is
// known, and package gen knows the objects of every commit. Checking a pack
// comes after the clock has stopped.
package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/lab/target"
)

// The shares of pushes. Creating and deleting take turns, so that the number
// of live branches holds steady. The rest extend a branch.
const (
	createOrDeleteShare = 0.20
	amendShare          = 0.15
)

// The shares of reads. The rest are incremental fetches, the loops' included.
const (
	byIDShare  = 0.10
	cloneShare = 0.05
)

const (
	mainInterval = time.Second
	// branchesPerAgent share one view.
	branchesPerAgent = 5
	// slowTimeout bounds setting up, full clones and the final check.
	slowTimeout = 10 * time.Minute
)

// A Load says what to send. Rates are per second, and like Branches they are
// totals over all shards.
type Load struct {
	Duration time.Duration `json:"duration_ns"`
	WarmUp   time.Duration `json:"warm_up_ns"`
	Interval time.Duration `json:"interval_ns"`
	Timeout  time.Duration `json:"timeout_ns"`

	Pushes   float64 `json:"pushes"`
	Reads    float64 `json:"reads"`
	GitLoops float64 `json:"git_loops"`
	Branches int     `json:"branches"`
	// LargeShare of the pushes carry LargeBytes more, give or take half.
	LargeShare float64 `json:"large_share"`
	LargeBytes int     `json:"large_bytes"`
	// FullCloneEvery is zero for no full clones.
	FullCloneEvery time.Duration `json:"full_clone_every_ns"`

	// Plain uses the repository's own URL instead of each agent's view.
	Plain  bool `json:"plain"`
	NoTags bool `json:"no_tags"`
	// EvenServers draws servers uniformly instead of by Zipf.
	EvenServers bool `json:"even_servers"`
	// The last Followers of the servers hold a copy, but get no requests after
	// three quarters of the warm-up.
	Followers int `json:"followers"`

	// Shard 0 also moves the default branch, makes the full clones, runs real
	// git and meters the servers. StartAt, if set, is when the warm-up begins.
	Shard   int       `json:"shard"`
	Shards  int       `json:"shards"`
	StartAt time.Time `json:"-"`

	Fault Fault `json:"fault"`
}

// Validate catches a load that cannot be run.
func (l Load) Validate() error {
	switch {
	case l.Shard < 0 || l.Shard >= l.Shards:
		return errors.New("the shard must be from 0 to one less than the number of shards")
	case l.Branches < l.Shards:
		return errors.New("each shard needs at least one branch")
	case l.Interval <= 0 || l.Duration < l.Interval:
		return errors.New("the run must last at least one interval")
	case l.Fault.Action != "" && l.Fault.At >= l.Duration:
		return errors.New("the fault must come before the run ends")
	}
	return nil
}

// fits catches a load that cannot be run on this cluster.
func (l Load) fits(cluster *target.Cluster) error {
	count, f := len(cluster.Servers), l.Fault
	unknownPID := slices.ContainsFunc(cluster.Servers, func(p target.Process) bool { return p.PID <= 0 })
	switch {
	case l.Followers < 0 || l.Followers >= count:
		return fmt.Errorf("of %d servers, %d cannot only follow", count, l.Followers)
	case slices.ContainsFunc(f.Servers, func(server int) bool { return server < 0 || server >= count }):
		return fmt.Errorf("victims must be from 0 to %d", count-1)
	case unknownPID && (f.Action == Kill || f.Action == Pause):
		return errors.New("killing or pausing needs the servers' process ids, from a cluster.json on this machine")
	}
	return nil
}

// branchPushes returns the rate of pushes to other branches than the default.
func (l Load) branchPushes() float64 { return max(0, l.Pushes-1/mainInterval.Seconds()) }

// extraFetches returns the rate of incremental fetches that are part of no loop.
func (l Load) extraFetches() float64 {
	loops := l.Pushes - l.branchPushes()*createOrDeleteShare/2
	return max(0, l.Reads*(1-byIDShare-cloneShare)-loops)
}
