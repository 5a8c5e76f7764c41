package sim

import (
	"cmp"
	"context"
	"flag"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/base/gotool"
)

// overlays lets a planted bug be built into real servers, to see whether the fault check catches it. The gain was
// not measured. It is off because it leaves files behind. Set it to test that check. See journal/decisions/simulation.md.
var overlays = flag.String("overlays", "", "keep each planted bug in this folder, for go build -overlay BUG.json")

// maxSeedsToCatch is how many schedules a planted bug may survive.
const maxSeedsToCatch = 1500

// allBugs yields each bug, and the first seed of the schedules in which it shows.
func allBugs(yield func(bug, int) bool) {
	for firstSeed, list := range map[int][]bug{
		0: bugs, firstOperatorSeed: operatorBugs, firstRecoverySeed: recoveryBugs, firstSharingSeed: sharingBugs, firstSweptSeed: sweptBugs,
		firstLandingSeed: landingBugs, firstTwinSeed: twinBugs, firstAlikeSeed: alikeBugs, firstSlowRestoreSeed: slowRestoreBugs,
		firstCopySeed: copyBugs, firstCrowdedSeed: crowdedBugs, firstGateSeed: gateBugs, firstStraySeed: strayBugs,
		firstListedSeed: listedBugs, firstSealedSeed: sealedBugs, firstRedirectSeed: redirectBugs, firstScatteredSeed: scatteredBugs,
		firstAppendixSeed: appendixBugs,
	} {
		for _, b := range list {
			if !yield(b, firstSeed) {
				return
			}
		}
	}
}

func (b bug) inTree() (edits []gotool.Edit) {
	for _, e := range b.edits {
		edits = append(edits, gotool.Edit{File: "internal/" + e.file, Old: e.old, New: e.new})
	}
	return edits
}

// TestBugsCanBePlanted is quick, and fails when the code under a bug changes.
func TestBugsCanBePlanted(t *testing.T) {
	dir := t.TempDir()
	if *overlays != "" {
		dir = must(filepath.Abs(*overlays))
	}
	for b := range allBugs {
		t.Run(b.name, func(t *testing.T) {
			if _, err := gotool.Overlay(dir, b.name, b.inTree()...); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*thorough {
		t.Skip("it builds the servers once for each bug; ask for it with -thorough")
	}
	t.Parallel()
	// A build takes far longer than its hunt. Each would also compile what they all share, unless that is done first.
	const unoptimised = "-gcflags=kedge.dev/...=-N -l"
	buildShared := sync.OnceFunc(func() {
		simulator()
		must(buildExact(t.TempDir(), nil, unoptimised))
	})
	for b, firstSeed := range allBugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			buildShared()
			cores <- struct{}{}
			binary, err := buildExact(t.TempDir(), b.inTree(), unoptimised, "-p=1")
			<-cores
			if err != nil {
				t.Fatal(err)
			}
			b.hunt(t, binary, firstSeed+*first)
		})
	}
}

// hunt runs schedules until one shows the bug's symptom. Most bugs show in the first few, so each
// that ends starts two more, and none waits for one that the bug makes spin. With -seeds it runs that many, to tell how often one does.
func (b bug) hunt(t *testing.T, binary string, firstSeed int) {
	var (
		mu            sync.Mutex
		tried, caught int
		example       string
	)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	try := func(seed int) {
		_, err := replay(ctx, binary, seed)
		mu.Lock()
		defer mu.Unlock()
		tried++
		if err != nil && strings.Contains(err.String(), violationPrefix) && b.symptom.MatchString(err.String()) {
			caught, example = caught+1, err.String()
			if *seeds == 0 {
				giveUp() // The bug may be making another schedule spin.
			}
		}
	}
	var running sync.WaitGroup
	limit := cmp.Or(*seeds, maxSeedsToCatch)
	turns := make(chan struct{}, 2*limit+2)
	addTwoTurns := func() {
		turns <- struct{}{}
		turns <- struct{}{}
	}
	addTwoTurns()
	for i := 0; i < limit && ctx.Err() == nil; i++ {
		<-turns
		running.Go(func() {
			try(firstSeed + i)
			addTwoTurns()
		})
	}
	running.Wait()
	if caught == 0 {
		t.Fatalf("%d schedules show no %q", tried, b.symptom)
	}
	t.Logf("caught by %d of %d schedules, such as %.300s", caught, tried, example)
}
