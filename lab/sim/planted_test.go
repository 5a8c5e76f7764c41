package sim

import (
	"context"
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/gotool"
)

// overlays lets a planted bug be built into real servers, to see whether the fault check catches it. The gain was
// not measured. It is off because it leaves files behind. Set it to test that check. See journal/decisions/simulation.md.
var overlays = flag.String("overlays", "", "keep each planted bug in this folder, for go build -overlay BUG.json")

// maxSeedsToCatch is how many schedules a planted bug may survive.
const maxSeedsToCatch = 1500

// stragglerTime is how long other schedules may go on once a bug is caught. A bug can make one spin, while the next bug waits.
const stragglerTime = 20 * time.Second

// allBugs yields each bug, and the first seed of the schedules in which it shows.
func allBugs(yield func(bug, int) bool) {
	for firstSeed, list := range map[int][]bug{
		0: bugs, firstOperatorSeed: operatorBugs, firstRecoverySeed: recoveryBugs, firstSharingSeed: sharingBugs, firstSweptSeed: sweptBugs,
		firstLandingSeed: landingBugs, firstTwinSeed: twinBugs, firstAlikeSeed: alikeBugs, firstSlowRestoreSeed: slowRestoreBugs,
		firstCopySeed: copyBugs, firstCrowdedSeed: crowdedBugs, firstGateSeed: gateBugs,
	} {
		for _, b := range list {
			if !yield(b, firstSeed) {
				return
			}
		}
	}
}

// plant writes the edited files into dir, and returns the overlay with which Go builds them.
func (b bug) plant(t *testing.T, dir string) string {
	var edits []gotool.Edit
	for _, e := range b.edits {
		edits = append(edits, gotool.Edit{File: "internal/" + e.file, Old: e.old, New: e.new})
	}
	overlay, err := gotool.Overlay(dir, b.name, edits...)
	if err != nil {
		t.Fatal(err)
	}
	return overlay
}

// TestBugsCanBePlanted is quick, and fails when the code under a bug changes.
func TestBugsCanBePlanted(t *testing.T) {
	dir := t.TempDir()
	if *overlays != "" {
		dir = must(filepath.Abs(*overlays))
	}
	for b := range allBugs {
		t.Run(b.name, func(t *testing.T) { b.plant(t, dir) })
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*thorough {
		t.Skip("it builds the servers once for each bug; ask for it with -thorough")
	}
	for b, firstSeed := range allBugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			binary := filepath.Join(dir, "sim.test")
			build := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", b.plant(t, dir), "-o", binary)
			if out, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			b.hunt(t, binary, firstSeed+*first)
		})
	}
}

// hunting lets one bug at a time have all the cores.
var hunting sync.Mutex

// hunt runs schedules until one shows the bug's symptom. With -seeds it runs that
// many, to tell how often one does.
func (b bug) hunt(t *testing.T, binary string, firstSeed int) {
	hunting.Lock()
	defer hunting.Unlock()
	var (
		mu            sync.Mutex
		tried, caught int
		example       string
	)
	limit := maxSeedsToCatch
	if *seeds > 0 {
		limit = *seeds
	}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	forSeeds(firstSeed, limit, func(seed int) bool {
		_, err := replay(ctx, binary, seed)
		mu.Lock()
		defer mu.Unlock()
		tried++
		if err != nil && strings.Contains(err.String(), violationPrefix) && b.symptom.MatchString(err.String()) {
			caught, example = caught+1, err.String()
			if caught == 1 && *seeds == 0 {
				time.AfterFunc(stragglerTime, giveUp)
			}
		}
		return caught == 0 || *seeds > 0
	})
	if caught == 0 {
		t.Fatalf("%d schedules show no %q", tried, b.symptom)
	}
	t.Logf("caught by %d of %d schedules, such as %.300s", caught, tried, example)
}
