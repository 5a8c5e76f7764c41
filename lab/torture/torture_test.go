package torture

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/torture/check"
	"kedge.dev/kedge/lab/torture/record"
	"kedge.dev/kedge/lab/torture/rig"
)

// TestPromisesHoldUnderFaults leaves out the rules about speed, which a busy
// machine would break without any fault of Kedge's.
func TestPromisesHoldUnderFaults(t *testing.T) { tryFaults(t, 1, 0) }

func TestPromisesHoldUnderFaultsWithAssets(t *testing.T) { tryFaults(t, 2, 1) }

var (
	// shortDrills need few cores too.
	shortDrills = []string{"late-entries", "restored-index", "restored-bucket", "restored-in-mid-push", "skewed-clocks", "damaged-spools", "answers", "landings", "gates"}
	// mishapDrills are short too. They have a turn of their own, so as not to starve the others.
	mishapDrills = []string{"other-buckets", "false-answers", "given-up", "ways-back", "odd-requests"}
	// longDrills checks the drills that the other tests leave out. The gain was not measured. It is off because they
	// take minutes, or many cores. CI turns it on; do so too before a release. No journal entry covers the flag;
	// journal/decisions/drills.md has the drills.
	longDrills = flag.Bool("long-drills", false, "run the drills that take minutes, or many cores")
)

func TestDrills(t *testing.T) { tryDrills(t, shortDrills) }

// TestMishapDrills has a mixed load in which every client waits for its answers. These scripts take many steps,
// and on a starved machine the clients that start by the clock would pile up until none of the steps succeeded.
func TestMishapDrills(t *testing.T) {
	kedge := build(t)
	for _, name := range mishapDrills {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := newTrial(t, kedge, record.Config{Seed: 1, Teams: 1, Rate: 300, OneRace: true})
			trial.GitOnly = true
			finish(t, trial, trial.Drill(t.Context(), name, 6*time.Second))
		})
	}
}

// TestLongDrills runs every drill that those two do not, so a new one cannot be forgotten.
func TestLongDrills(t *testing.T) {
	if !*longDrills {
		t.Skip("ask for it with -long-drills")
	}
	short := slices.Concat(shortDrills, mishapDrills)
	tryDrills(t, slices.DeleteFunc(Drills(), func(name string) bool { return slices.Contains(short, name) }))
}

// timed checks the promised time of a failover. The gain was not measured. It is off, in CI too, because it judges
// speed, which depends on the machine. Turn it on, on a quiet machine, after a change to committing. See
// journal/bugs/fixed/failover-over-a-second.md.
var timed = flag.Bool("timed", false, "run the tests that judge speed")

// TestFailoverTakesUnderASecond is "kedge-lab torture failover".
func TestFailoverTakesUnderASecond(t *testing.T) {
	if !*timed {
		t.Skip("ask for it with -timed")
	}
	trial := Trial{
		Cluster: rig.Config{Kedge: build(t), Dir: t.TempDir(), Servers: 8, Tier: "standard", Retain: 10 * time.Second},
		Load:    record.Config{Name: "r", Seed: 4215, Repos: []string{"torture/a"}},
		Check:   check.Options{MaxWait: time.Second},
		Out:     t.Output(),
	}
	if err := trial.Failover(t.Context(), 250, 20*time.Second, 2); err != nil {
		t.Fatal(err)
	}
}

func tryDrills(t *testing.T, names []string) {
	kedge := build(t)
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			if name == "damaged-spools" && runtime.GOOS != "linux" {
				t.Skip("needs /proc")
			}
			t.Parallel()
			trial := newTrial(t, kedge, record.Config{Seed: 1, Teams: 1, Rate: 600})
			finish(t, trial, trial.Drill(t.Context(), name, 6*time.Second))
		})
	}
}

func tryFaults(t *testing.T, seed uint64, assets float64) {
	trial := newTrial(t, build(t), record.Config{Seed: seed, Teams: 4, Rate: 300, Bulk: 3, Assets: assets})
	schedule := rig.Schedule{Seed: seed, Gap: 500 * time.Millisecond, Pause: 3 * time.Second}
	finish(t, trial, trial.Mixed(t.Context(), schedule, 15*time.Second))
}

func build(t *testing.T) string {
	long.Test(t)
	if testing.Short() {
		t.Skip("runs a cluster for half a minute")
	}
	kedge := filepath.Join(t.TempDir(), "kedge")
	if out, err := exec.Command("go", "build", "-o", kedge, "kedge.dev/kedge/cmd/kedge").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, out)
	}
	return kedge
}

func newTrial(t *testing.T, kedge string, load record.Config) Trial {
	dir, err := os.MkdirTemp("", "kedge-torture")
	if err != nil {
		t.Fatal(err)
	}
	load.Name, load.Repos = "ci", []string{"torture/a", "torture/b"}
	return Trial{
		Cluster: rig.Config{Kedge: kedge, Dir: dir, Servers: 4, Tier: "fast", Retain: 3 * time.Second},
		Load:    load,
		Check:   check.Options{SafetyOnly: true},
		Out:     t.Output(),
	}
}

// finish keeps the folder of a trial that failed.
func finish(t *testing.T, trial Trial, err error) {
	if err != nil {
		t.Fatal(err)
	}
	os.RemoveAll(trial.Cluster.Dir)
}
