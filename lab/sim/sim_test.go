package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/log/wal"
)

var (
	seed  = flag.Int64("seed", -1, "the schedule for TestReplay")
	skips = flag.Int("skips", 0, "how many of the runtime's random choices TestReplay skips, for another order of the same schedule")
	first = flag.Int("first", 0, "the first seed of TestSchedules")
	seeds = flag.Int("seeds", 0, "how many seeds to try, in place of the usual number")
	// thorough finds rare faults, such as one that showed in about one schedule in 1,000 (journal/decisions/landing.md), and
	// checks that planted bugs are caught. The gain was not otherwise measured. It is off because it is slow. CI turns
	// it on; do so too after a change to the log or to upkeep. See journal/decisions/simulation.md.
	thorough = flag.Bool("thorough", false, "try many more seeds, and the planted bugs")
)

const (
	// The numbers of seeds are the same on every machine, so that all run the same schedules.
	shortSeeds    = 32
	everydaySeeds = 128
	thoroughSeeds = 3200
	// One schedule in repeatEvery is run twice.
	repeatEvery = 8
	// Schedules with large blobs are slow, so there is one for every largeBlobEvery others.
	largeBlobEvery    = 8
	minLargeBlobSeeds = 4
	// There is one schedule with operators for every operatorEvery others.
	operatorEvery = 2
	// A run of manySeeds must meet everything in mustHappen.
	manySeeds = 1000
	// maxFailures is how many failing seeds are shown.
	maxFailures = 5

	violationPrefix = "violation: "
	outcomePrefix   = "outcome: "
)

var mustHappen = []string{
	"adoption", "hedge", "checkpoint", "deleted repository", "drop", "entry logged twice or void", "failover", "fork",
	"409", "late landing", "lost reply", "peerless race", "repair", "rescue", "restore", "revival", "swap before its record",
	"spill", "unknown outcome",
	"verdict: " + wal.Stale.String(), "verdict: " + wal.Void.String(),
}

// An outcome is what a schedule that passed has to say.
type outcome struct {
	Trace uint64
	Tally map[string]int
}

// TestReplay runs the schedule that -seed names.
func TestReplay(t *testing.T) {
	if *seed < 0 {
		t.Skip("no -seed is given")
	}
	if !*isChild {
		out, err := runChild(t.Context(), simulator(), t.Name(), fmt.Sprint("-seed=", *seed), fmt.Sprint("-skips=", *skips), fmt.Sprint("-test.v=", testing.Verbose()))
		fmt.Print(out)
		if err != nil {
			t.Error(err)
		}
		return
	}
	cryptotest.SetGlobalRandom(t, uint64(*seed))
	synctest.Test(t, func(t *testing.T) {
		for range *skips {
			rand.Uint64()
		}
		w := newWorld(t, uint64(*seed))
		w.run()
		if testing.Verbose() {
			fmt.Print(w.story.String())
		}
		fmt.Printf("%s%s\n", outcomePrefix, must(json.Marshal(outcome{w.trace, w.tally})))
	})
}

// A failure is all that a schedule printed: its story and a violation, or a panic.
type failure struct {
	seed   int
	output string
}

func (f *failure) String() string {
	return fmt.Sprintf("seed %d: %.4000s", f.seed, f.output[max(0, strings.Index(f.output, violationPrefix)):])
}

// keep writes the output to a file that outlives the test.
func (f *failure) keep() (path string) {
	file := must(os.CreateTemp("", fmt.Sprintf("kedge-sim-%d-*.txt", f.seed)))
	defer file.Close()
	must(file.WriteString(f.output))
	return file.Name()
}

// replay runs one schedule in a test binary.
func replay(ctx context.Context, binary string, seed int, flags ...string) (o outcome, _ *failure) {
	out, err := runChild(ctx, binary, "TestReplay", append(flags, fmt.Sprint("-seed=", seed))...)
	_, text, found := strings.Cut(out, outcomePrefix)
	if err != nil || !found {
		return o, &failure{seed, out}
	}
	if err := json.NewDecoder(strings.NewReader(text)).Decode(&o); err != nil {
		return o, &failure{seed, err.Error()}
	}
	return o, nil
}

// forSeeds calls try for each seed, on all cores, until it returns false.
func forSeeds(first, count int, try func(seed int) (more bool)) {
	group, stopped := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+count && stopped.Err() == nil; seed++ {
		group.Go(func() error {
			if !try(seed) {
				return context.Canceled
			}
			return nil
		})
	}
	group.Wait()
}

func seedCount() int {
	switch {
	case *seeds > 0:
		return *seeds
	case *thorough:
		return thoroughSeeds
	case testing.Short():
		return shortSeeds
	}
	return everydaySeeds
}

func TestSchedules(t *testing.T) {
	count := seedCount()
	tally := runSchedules(t, *first, count)
	for _, event := range mustHappen {
		if count >= manySeeds && !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

func TestSchedulesWithLargeBlobs(t *testing.T) {
	tally := runSchedules(t, firstLargeBlobSeed+*first, max(minLargeBlobSeeds, seedCount()/largeBlobEvery))
	if !t.Failed() && tally["byte of a range read"] == 0 {
		t.Error("no replica has made a range read")
	}
}

func TestSchedulesWithSweptPacks(t *testing.T) {
	long.Test(t)
	const leastSeeds = 8
	tally := runSchedules(t, firstSweptSeed+*first, max(leastSeeds, seedCount()/largeBlobEvery))
	for _, event := range []string{"slow clone", "outlasted sweep", "half an answer with blocks"} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

func TestSchedulesWithOperators(t *testing.T) {
	count := seedCount() / operatorEvery
	tally := runSchedules(t, firstOperatorSeed+*first, count)
	for _, event := range []string{"restored bucket", "hold", "expired branch", "entry for an earlier repository", "undone repeat"} {
		if count >= manySeeds/operatorEvery && !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

func TestSchedulesWithRecoveries(t *testing.T) {
	count := seedCount() / operatorEvery
	tally := runSchedules(t, firstRecoverySeed+*first, count)
	for _, event := range []string{"restored export", "undeleted repository", "forgotten deletion"} {
		if count >= manySeeds/operatorEvery && !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

func TestSchedulesWithSharedReads(t *testing.T) {
	tally := runSchedules(t, firstSharingSeed+*first, max(minLargeBlobSeeds, seedCount()/operatorEvery))
	for _, event := range []string{"read of the index: peer", "read of the index: unanswered"} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

func TestSchedulesWithDerivedFiles(t *testing.T) {
	tally := runSchedules(t, firstDerivedSeed+*first, max(minLargeBlobSeeds, seedCount()/operatorEvery))
	if !t.Failed() && tally["derived file: "+wal.Accepted.String()] == 0 {
		t.Error("no schedule has published a derived file, so the simulation no longer tests that")
	}
}

func TestSchedulesWithDerivedFilesAmongOtherThings(t *testing.T) {
	long.Test(t)
	const leastSeeds = 12 // One of each kind and size.
	count := max(leastSeeds, seedCount()/operatorEvery)
	tally := runSchedules(t, firstMixedSeed+*first, count)
	events := []string{"derived file: " + wal.Accepted.String(), "restored bucket", "read of the index: peer"}
	if count >= manySeeds/operatorEvery {
		events = append(events, "restored export", "undeleted repository")
	}
	for _, event := range events {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

// In about a third of this seed's orders of events, a write lands after the restore.
func TestRestoreOfABackupThatIsOlderThanTheRepository(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for skips := range 12 {
		if _, err := replay(t.Context(), simulator(), 33555819, fmt.Sprint("-skips=", skips)); err != nil {
			t.Fatal(err)
		}
	}
}

// runSchedules returns how often each kind of event happened.
func runSchedules(t *testing.T, first, count int) map[string]int {
	t.Parallel()
	var (
		mu       sync.Mutex
		tally    = map[string]int{}
		failures int
	)
	forSeeds(first, count, func(seed int) bool {
		o, err := replay(t.Context(), simulator(), seed)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			failures++
			t.Errorf("%vits story: %s\nagain: go test ./lab/sim -run Replay -seed %d", err, err.keep(), seed)
		}
		for event, n := range o.Tally {
			tally[event] += n
		}
		return failures < maxFailures
	})
	for _, event := range slices.Sorted(maps.Keys(tally)) {
		t.Logf("%9d %s", tally[event], event)
	}
	return tally
}

// TestSeedsRepeat requires schedules of every kind to be the same, to the nanosecond and the nonce, when run again.
func TestSeedsRepeat(t *testing.T) {
	if detectsRaces() {
		t.Skip("the race detector shuffles goroutines")
	}
	t.Parallel()
	kinds := []int{
		0, firstLargeBlobSeed, firstOperatorSeed, firstRecoverySeed, firstSharingSeed, firstDerivedSeed, firstMixedSeed, firstSweptSeed, firstLandingSeed,
		firstTwinSeed, firstAlikeSeed, firstSlowRestoreSeed, firstCopySeed, firstCrowdedSeed, firstGateSeed, firstPurgeSeed, firstStarvedSeed,
		firstStraySeed, firstSealedSeed, firstRedirectSeed,
	}
	forSeeds(0, max(len(kinds), seedCount()/repeatEvery), func(i int) bool {
		seed := kinds[i%len(kinds)] + *first + i/len(kinds)
		a, errA := replay(t.Context(), simulator(), seed)
		b, errB := replay(t.Context(), simulator(), seed)
		if err := cmp.Or(errA, errB); err != nil {
			t.Error(err)
		} else if a.Trace != b.Trace {
			t.Errorf("seed %d has two stories; to see where they part, compare runs of: go test ./lab/sim -run Replay -v -seed %[1]d", seed)
		}
		return true
	})
}
