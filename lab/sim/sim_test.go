package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/log/wal"
)

var (
	seed  = flag.Int64("seed", -1, "the schedule for TestReplay")
	first = flag.Int("first", 0, "the first seed of TestSchedules")
	seeds = flag.Int("seeds", 0, "how many seeds to try (default: by the number of cores)")
	// thorough finds rare faults, such as one that showed in about one schedule in 1,000 (journal/decisions/landing.md), and
	// checks that planted bugs are caught. The gain was not otherwise measured. It is off because it is slow. CI turns
	// it on; do so too after a change to the log or to upkeep. See journal/decisions/simulation.md.
	thorough = flag.Bool("thorough", false, "try many more seeds, and the planted bugs")
)

const (
	shortSeedsPerCore    = 1
	seedsPerCore         = 8
	thoroughSeedsPerCore = 100
	// One schedule in repeatEvery is run twice.
	repeatEvery = 8
	// Schedules with large blobs are slow, so there is one for every largeBlobEvery others.
	largeBlobEvery    = 8
	minLargeBlobSeeds = 4
	// There is one schedule with operators for every operatorEvery others.
	operatorEvery = 2
	// A run of thoroughSeeds must meet everything in mustHappen.
	thoroughSeeds = 1000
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
	// A second thread, or the collector, would reorder goroutines.
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(256 << 20)
	cryptotest.SetGlobalRandom(t, uint64(*seed))
	synctest.Test(t, func(t *testing.T) {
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
func replay(ctx context.Context, binary string, seed int) (o outcome, _ *failure) {
	cmd := exec.CommandContext(ctx, binary, "-test.run=^TestReplay$", "-test.timeout=5m", fmt.Sprint("-seed=", seed))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	out, err := cmd.CombinedOutput()
	_, text, found := strings.Cut(string(out), outcomePrefix)
	if err != nil || !found {
		return o, &failure{seed, string(out)}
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
	perCore := seedsPerCore
	switch {
	case *seeds > 0:
		return *seeds
	case *thorough:
		perCore = thoroughSeedsPerCore
	case testing.Short():
		perCore = shortSeedsPerCore
	}
	return perCore * runtime.GOMAXPROCS(0)
}

func TestSchedules(t *testing.T) {
	count := seedCount()
	tally := runSchedules(t, *first, count)
	for _, event := range mustHappen {
		if count >= thoroughSeeds && !t.Failed() && tally[event] == 0 {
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
	for _, event := range []string{"restored bucket", "expired branch", "entry for an earlier repository", "undone repeat"} {
		if count >= thoroughSeeds/operatorEvery && !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

func TestSchedulesWithRecoveries(t *testing.T) {
	count := seedCount() / operatorEvery
	tally := runSchedules(t, firstRecoverySeed+*first, count)
	for _, event := range []string{"restored export", "undeleted repository", "forgotten deletion"} {
		if count >= thoroughSeeds/operatorEvery && !t.Failed() && tally[event] == 0 {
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
	if count >= thoroughSeeds/operatorEvery {
		events = append(events, "restored export", "undeleted repository")
	}
	for _, event := range events {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

// Its replays differ, and in about a third a write lands after the restore.
func TestRestoreOfABackupThatIsOlderThanTheRepository(t *testing.T) {
	long.Test(t)
	for range 12 {
		if _, err := replay(t.Context(), os.Args[0], 33555819); err != nil {
			t.Fatal(err)
		}
	}
}

// runSchedules returns how often each kind of event happened.
func runSchedules(t *testing.T, first, count int) map[string]int {
	var (
		mu       sync.Mutex
		tally    = map[string]int{}
		failures int
	)
	forSeeds(first, count, func(seed int) bool {
		o, err := replay(t.Context(), os.Args[0], seed)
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

// TestSeedsRepeat measures how many schedules are the same, to the nanosecond and
// the nonce, when run again.
func TestSeedsRepeat(t *testing.T) {
	var same atomic.Int64
	count := seedCount() / repeatEvery
	forSeeds(*first, count, func(seed int) bool {
		a, errA := replay(t.Context(), os.Args[0], seed)
		b, errB := replay(t.Context(), os.Args[0], seed)
		if err := cmp.Or(errA, errB); err != nil {
			t.Error(err)
		} else if a.Trace == b.Trace {
			same.Add(1)
		}
		return !t.Failed()
	})
	t.Logf("%d of %d schedules replay exactly", same.Load(), count)
}
