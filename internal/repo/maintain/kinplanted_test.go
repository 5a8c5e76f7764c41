package maintain

import (
	"flag"
	"os/exec"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/gotool"
)

var kinPlanted = flag.Bool("kin.planted", false, "run TestRandomHistoriesWithPurges with each planted bug, which takes a build each")

var plantedInPurges = map[string]gotool.Edit{
	"strangers are kin":      {File: "maintain/purge.go", Old: "isKin := kinship == wal.Related", New: "isKin := true"},
	"old names are left out": {File: "fork/kin.go", Old: "return k.line.Names()", New: "return k.line.Names()[:1]"},
	"clean history goes":     {File: "maintain/roots.go", Old: "objectsOf(run)", New: "objectsOf(run[:0])"},
	"nothing is swept":       {File: "maintain/resweep.go", Old: "errMarkers, plan.sweep(ctx)", New: "errMarkers"},
	"forks pass bans":        {File: "fork/bans.go", Old: "if !livedUnderBans &&", New: "if livedUnderBans &&"},
	"bystanders are erased":  {File: "maintain/ban.go", Old: "Deleted: snap.Changed, Alone: true", New: "Deleted: snap.Changed"},
}

// Without -kin.planted it only checks that each can still be planted.
func TestRandomHistoriesCatchPlantedBugs(t *testing.T) {
	for name, edit := range plantedInPurges {
		t.Run(name, func(t *testing.T) {
			edit.File = "internal/repo/" + edit.File
			overlay, err := gotool.Overlay(t.TempDir(), "bug", edit)
			if err != nil {
				t.Fatal(err)
			}
			if !*kinPlanted {
				return
			}
			const model = "TestRandomHistoriesWithPurges"
			out, _ := exec.Command("go", "test", "-vet=off", "-failfast", "-overlay", overlay, "-run", "^"+model+"$").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL: "+model+"/") {
				t.Errorf("no history shows it:\n%s", out)
			}
		})
	}
}
