package server

import (
	"os/exec"
	"regexp"
	"testing"

	"kedge.dev/kedge/internal/base/gotool"
	"kedge.dev/kedge/internal/base/long"
)

// plantedAtTheDoor are faults that Kedge has had or could have, each with the cases that must fail when it is put back.
var plantedAtTheDoor = []struct {
	name, cases string
	edits       []gotool.Edit
}{
	{"token checked only on arrival", "git-upload-pack$/revoked", []gotool.Edit{{
		File: "internal/repo/access/door.go", Old: "if d.uploading {", New: "if true {\nreturn nil\n} else if d.uploading {",
	}}},
	{"a wait for a turn follows the checks", "^POST.*commits$/revoked", []gotool.Edit{{
		File: "internal/propose/verdict.go", Old: "\tdeciding, cancel := ", New: "_ = cost.Check(ctx)\ndeciding, cancel := ",
	}, {
		File: "internal/propose/verdict.go", Old: "import (", New: "import \"kedge.dev/kedge/internal/base/cost\"\nimport (",
	}}},
	{"fork checks its parent once", "forks$/private", []gotool.Edit{{
		File: "internal/repo/fork/fork.go", Old: "f.parent.Take = take",
		New: "if s, err := take(ctx); err != nil {\nreturn result, err\n} else {\ns.Release()\n}",
	}}},
	{"upload is for whatever has the name", "^PUT.*lfs/remade", []gotool.Edit{{
		File: "internal/repo/access/door.go", Old: "s.Log.Deleted > d.since", New: "false",
	}}},
	{"push forgets when it arrived", "^POST.*git-receive-pack$/remade", []gotool.Edit{{
		File: "internal/repo/access/door.go", Old: "d.arrival = d.replica.BeginConfirm()", New: "",
	}}},
}

func TestDoorFindsPlantedFaults(t *testing.T) {
	long.Test(t)
	if testing.Short() {
		t.Skip("builds the server once for each fault")
	}
	for _, fault := range plantedAtTheDoor {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			overlay := must(gotool.Overlay(t.TempDir(), "planted", fault.edits...))
			out, _ := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", "^TestDoor$/"+fault.cases).CombinedOutput()
			found := regexp.MustCompile(`held [^\n]{0,200}`).Find(out)
			if found == nil {
				t.Fatalf("want a held request to be caught, got:\n%.2000s", out)
			}
			t.Logf("%s", found)
		})
	}
}
