package torture

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"kedge.dev/kedge/lab/torture/check"
	"kedge.dev/kedge/lab/torture/record"
	"kedge.dev/kedge/lab/torture/rig"
)

// TestPromisesHoldUnderFaults leaves out the rules about speed, which a busy
// machine would break without any fault of Kedge's.
func TestPromisesHoldUnderFaults(t *testing.T) { tryFaults(t, 1, 0) }

func TestPromisesHoldUnderFaultsWithAssets(t *testing.T) { tryFaults(t, 2, 1) }

func tryFaults(t *testing.T, seed uint64, assets float64) {
	if testing.Short() {
		t.Skip("runs a cluster for half a minute")
	}
	kedge := filepath.Join(t.TempDir(), "kedge")
	if out, err := exec.Command("go", "build", "-o", kedge, "kedge.dev/kedge/cmd/kedge").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, out)
	}
	dir, err := os.MkdirTemp("", "kedge-torture")
	if err != nil {
		t.Fatal(err)
	}
	trial := Trial{
		Cluster: rig.Config{Kedge: kedge, Dir: dir, Servers: 4, Tier: "fast", Retain: 3 * time.Second},
		Load:    record.Config{Name: "ci", Seed: seed, Repos: []string{"torture/a", "torture/b"}, Teams: 4, Rate: 300, Bulk: 3, Assets: assets},
		Check:   check.Options{SafetyOnly: true},
		Out:     t.Output(),
	}
	schedule := rig.Schedule{Seed: seed, Gap: 500 * time.Millisecond, Pause: 3 * time.Second}
	if err := trial.Mixed(t.Context(), schedule, 15*time.Second); err != nil {
		t.Fatal(err)
	}
	os.RemoveAll(dir)
}
