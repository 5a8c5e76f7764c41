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
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/report"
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
	// slowTimeout bounds setting up, full clones and the final check. A full clone
	// gets more for its bulk, which must come at slowBytesPerSecond.
	slowTimeout        = 10 * time.Minute
	slowBytesPerSecond = 10e6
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
	// Clones is depth-1 clones besides those among Reads.
	Clones float64 `json:"clones,omitempty"`
	// Sparse is depth-1 clones of some folders, which have SparseShare of the files. Quiet does not affect them.
	Sparse      float64 `json:"sparse,omitempty"`
	SparseShare float64 `json:"sparse_share,omitempty"`
	// Forks come with no bursts.
	Forks float64 `json:"forks,omitempty"`
	// LargeShare of the pushes carry LargeBytes more, give or take half.
	LargeShare float64 `json:"large_share"`
	LargeBytes int     `json:"large_bytes"`
	// FullCloneEvery is zero for no full clones.
	FullCloneEvery time.Duration `json:"full_clone_every_ns"`
	// AwaitClones lets the long reads of a huge history go on after the rest has ended.
	AwaitClones bool `json:"await_clones,omitempty"`
	// Steady arrivals have no bursts.
	Steady bool `json:"steady,omitempty"`
	// Quiet leaves out the clones and the unusual reads, and adds nothing for them.
	Quiet bool `json:"quiet,omitempty"`
	// CompareShare of the generator's listings are compared whole.
	CompareShare float64 `json:"compare_share"`

	// Plain uses the repository's own URL instead of each agent's view.
	Plain bool `json:"plain"`
	// Active, with Plain, gives the clients one token that carries the active view.
	Active bool `json:"active,omitempty"`
	NoTags bool `json:"no_tags"`
	// EvenServers draws servers uniformly instead of by Zipf.
	EvenServers bool `json:"even_servers"`
	// With EvenServers, the last LightServers each get the share of one server in a fleet of 400.
	LightServers int `json:"light_servers,omitempty"`
	// The last Followers of the servers hold a copy, but get no requests after
	// three quarters of the warm-up.
	Followers int `json:"followers"`

	// Shard 0 also moves the default branch, makes the full clones, runs real
	// git and meters the servers. StartAt, if set, is when the warm-up begins.
	Shard   int       `json:"shard"`
	Shards  int       `json:"shards"`
	StartAt time.Time `json:"-"`
	// The last EventShards send the full clones and an event's, and nothing else, so that the loops do
	// not wait for their own machine's link. With none, every shard sends its part of an event's.
	EventShards int `json:"event_shards,omitempty"`
	// Meet, if set, is a new name under which the shards agree on StartAt.
	Meet string `json:"-"`

	Fault Fault `json:"fault"`
	Event Event `json:"event"`
	Field Field `json:"field"`
	// Rate is nil for the reference mix of pushes.
	Rate *Rate `json:"rate,omitempty"`
	// LeavesMain leaves the default branch to others: it is not moved, and full clones are of agents' branches.
	LeavesMain bool `json:"leaves_main,omitempty"`

	// atOnce, if set, closes the load, for tests that must not depend on the machine's speed. The same jobs
	// fall due, but each waits until fewer than so many are under way. All is counted, however late it comes.
	atOnce int
}

// Field says how clients differ from those that the zero Field has: alike, alone
// and as fast as their machine. It changes neither Pushes nor Reads.
type Field struct {
	// Network applies to the generator. Its Trust is ignored for the cluster's.
	Network client.Network `json:"network"`
	// RealGit runs the git program for every request.
	RealGit bool `json:"real_git,omitempty"`
	// GitClones runs it for the depth-1 clones, and first times some alone.
	GitClones bool `json:"git_clones,omitempty"`
	// Probe watches whether the generator's link is full.
	Probe bool `json:"probe,omitempty"`
	// Fan is the most CI jobs that one push starts. If it is over one, the reads
	// that are part of no loop come in such fans.
	Fan int `json:"fan,omitempty"`
	// These shares of the reads are far behind, deepen a depth-1 clone, and fetch
	// the files that a blobless clone lacks.
	BehindShare float64 `json:"behind_share,omitempty"`
	DeepenShare float64 `json:"deepen_share,omitempty"`
	BlobsShare  float64 `json:"blobs_share,omitempty"`
	// OldGitShare of the fetches by id list all refs, and CheckoutShare of the blobless
	// clones go on to fetch all their files.
	OldGitShare   float64 `json:"old_git_share,omitempty"`
	CheckoutShare float64 `json:"checkout_share,omitempty"`
	// UnshallowEvery is zero for no such fetches.
	UnshallowEvery time.Duration `json:"unshallow_every_ns,omitempty"`
	// LateShare of the pushes come from a depth-1 clone that was made LateMoves
	// moves of the default branch ago.
	LateShare float64 `json:"late_share,omitempty"`
	LateMoves int     `json:"late_moves,omitempty"`
}

// Validate catches a load that cannot be run.
func (l Load) Validate() error {
	f := l.Field
	shares := []float64{l.CompareShare, l.SparseShare, f.BehindShare, f.DeepenShare, f.BlobsShare, f.LateShare, f.OldGitShare, f.CheckoutShare}
	switch {
	case l.Shard < 0 || l.Shard >= l.Shards:
		return errors.New("the shard must be from 0 to one less than the number of shards")
	case l.EventShards < 0 || l.EventShards >= l.Shards:
		return errors.New("at least one shard must be left for the load")
	case l.Branches < l.Shards:
		return errors.New("each shard needs at least one branch")
	case l.Interval <= 0 || l.Duration < l.Interval:
		return errors.New("the run must last at least one interval")
	case l.Fault.Action != "" && l.Fault.At >= l.Duration:
		return errors.New("the fault must come before the run ends")
	case l.Event.Kind != "" && l.eventAt() >= l.Duration:
		return fmt.Errorf("the event comes with the burst at %v, so the run must be longer", l.eventAt())
	case l.eventEnd() > l.Duration && l.Event.Kind != "":
		return fmt.Errorf("the event ends at %v, so the run must be longer", l.eventEnd())
	case l.Event.Kind == Overload && (len(l.Event.Times) == 0 || slices.Min(l.Event.Times) < 1):
		return errors.New("an overload needs multiples of the load, of 1 or more")
	case l.Event.Kind == SlowClones && (l.Event.Clones < 1 || l.Event.ReadRate <= 0):
		return errors.New("slow clones need a number and a rate")
	case slices.Min(shares) < 0 || slices.Max(shares) > 1:
		return errors.New("each share must be from 0 to 1")
	case l.Sparse > 0 && l.Rate != nil && l.Rate.By == ByAPI:
		return errors.New("sparse checkouts cannot be checked against commits that the API has made")
	case f.BlobsShare > byIDShare:
		return fmt.Errorf("blobs are fetched by id, as only %v of the reads are", byIDShare)
	case (f.RealGit || f.GitClones) && f.Network.RoundTrip > 0:
		return errors.New("only the generator can add a round trip; for real git, delay the network")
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
	return l.fitsFiles(count)
}

// gitLoops returns this shard's part of the sample of real git, all of which would overload one machine.
func (l Load) gitLoops() float64 { return l.GitLoops * l.part() }

// part returns how much of the ordinary load this shard sends.
func (l Load) part() float64 {
	if l.Shard >= l.Shards-l.EventShards {
		return 0
	}
	return 1 / float64(l.Shards-l.EventShards)
}

// eventClients returns the numbers of those of an event's clients that this shard runs.
func (l Load) eventClients(count int) (mine []int) {
	shards := cmp.Or(l.EventShards, l.Shards)
	for i := range count {
		if l.Shards-1-i%shards == l.Shard {
			mine = append(mine, i)
		}
	}
	return mine
}

// makesLongRead reports whether the full clone with that number falls to this shard.
func (l Load) makesLongRead(number int) bool {
	if l.EventShards == 0 {
		return l.Shard == 0
	}
	return l.Shard == l.Shards-1-number%l.EventShards
}

// branchPushes returns the rate of pushes to other branches than the default.
func (l Load) branchPushes() float64 { return max(0, l.Pushes-1/mainInterval.Seconds()) }

// latePushes returns the part of branchPushes that late agents make.
func (l Load) latePushes() float64 { return min(l.branchPushes(), l.Pushes*l.Field.LateShare) }

// A rate is how many reads of one kind fall due in a second.
type rate struct {
	kind      report.Kind
	perSecond float64
}

// readRates returns the reads that are part of no loop, and their sum.
func (l Load) readRates() (rates []rate, total float64) {
	f, loops := l.Field, l.Pushes-(l.branchPushes()-l.latePushes())*createOrDeleteShare/2
	byID := l.Reads * (byIDShare - f.BlobsShare)
	clones := l.Reads * cloneShare
	rates = []rate{
		{report.Fetch, max(0, l.Reads*(1-byIDShare-cloneShare-f.BehindShare-f.DeepenShare)-loops)},
		{report.FetchByID, byID * (1 - f.OldGitShare)},
	}
	if !l.Quiet {
		rates = append(rates, []rate{
			{report.OldByID, byID * f.OldGitShare},
			{report.Behind, l.Reads * f.BehindShare},
			{report.Deepen, l.Reads * f.DeepenShare},
			{report.Blobs, l.Reads * f.BlobsShare},
			{report.Shallow, clones/2 + l.Clones},
			{report.Blobless, clones / 2 * (1 - f.CheckoutShare)},
			{report.Checkout, clones / 2 * f.CheckoutShare},
		}...)
	}
	for _, r := range rates {
		total += r.perSecond
	}
	return rates, total
}

// fans returns the chance that a commit on a live branch starts a fan, and the
// share of readRates that then comes in fans: all, unless pushes are too few.
func (l Load) fans() (chance, share float64) {
	_, reads := l.readRates()
	commits := (l.branchPushes() - l.latePushes()) * (1 - createOrDeleteShare/2)
	if l.Field.Fan < 2 || reads == 0 || commits == 0 {
		return 0, 0
	}
	most := commits * float64(l.Field.Fan) / 2
	return min(1, reads/most), min(1, most/reads)
}

// drawFan returns the jobs that a commit starts besides the fetch of its loop.
func (l Load) drawFan(random *rand.Rand) []report.Kind {
	if chance, _ := l.fans(); random.Float64() >= chance {
		return nil
	}
	rates, total := l.readRates()
	kinds := make([]report.Kind, 1+random.IntN(l.Field.Fan-1))
	for i := range kinds {
		draw := random.Float64() * total
		for _, r := range rates {
			kinds[i] = r.kind
			draw -= r.perSecond
			if draw < 0 {
				break
			}
		}
	}
	return kinds
}
