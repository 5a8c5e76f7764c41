package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

var overlays = flag.String("overlays", "", "keep each planted bug in this folder, for go build -overlay BUG.json")

// maxSeedsToCatch is how many schedules a planted bug may survive.
const maxSeedsToCatch = 1500

// plant writes the files that a bug changes into dir, and returns the overlay
// that puts them in the place of the real ones. The tree is not touched.
func (b bug) plant(t *testing.T, dir string) (overlay string) {
	replace := map[string]string{}
	for _, e := range b.edits {
		original := must(filepath.Abs(filepath.Join("../../internal", e.file)))
		source, edited := replace[original]
		if !edited {
			source = original
		}
		text := string(must(os.ReadFile(source)))
		if n := strings.Count(text, e.old); n != 1 {
			t.Fatalf("%s has changed, so the bug must be planted anew: it has %d of\n%s", e.file, n, e.old)
		}
		replace[original] = filepath.Join(dir, b.name+"-"+strings.ReplaceAll(e.file, "/", "-"))
		write(t, replace[original], []byte(strings.Replace(text, e.old, e.new, 1)))
	}
	overlay = filepath.Join(dir, b.name+".json")
	write(t, overlay, must(json.Marshal(map[string]any{"Replace": replace})))
	return overlay
}

func write(t *testing.T, path string, data []byte) {
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
}

// TestBugsCanBePlanted is quick, and fails when the code under a bug changes.
func TestBugsCanBePlanted(t *testing.T) {
	dir := t.TempDir()
	if *overlays != "" {
		dir = must(filepath.Abs(*overlays))
	}
	for _, b := range slices.Concat(bugs, operatorBugs) {
		t.Run(b.name, func(t *testing.T) { b.plant(t, dir) })
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*thorough {
		t.Skip("it builds the servers once for each bug; ask for it with -thorough")
	}
	for i, b := range slices.Concat(bugs, operatorBugs) {
		firstSeed := *first
		if i >= len(bugs) {
			firstSeed += firstOperatorSeed
		}
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			binary := filepath.Join(dir, "sim.test")
			build := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", b.plant(t, dir), "-o", binary)
			if out, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			b.hunt(t, binary, firstSeed)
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
	forSeeds(firstSeed, limit, func(seed int) bool {
		_, err := replay(t.Context(), binary, seed)
		mu.Lock()
		defer mu.Unlock()
		tried++
		if err != nil && strings.Contains(err.String(), violationPrefix) && b.symptom.MatchString(err.String()) {
			caught, example = caught+1, err.String()
		}
		return caught == 0 || *seeds > 0
	})
	if caught == 0 {
		t.Fatalf("%d schedules show no %q", tried, b.symptom)
	}
	t.Logf("caught by %d of %d schedules, such as %.300s", caught, tried, example)
}
