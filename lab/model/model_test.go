package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/internal/base/long"
)

var sources = []string{"collect.pml", "commit.pml", "dropped.pml", "pins.pml", "segments.pml", "sweeps.pml"}

// explore returns Spin's report on a model, with the given names defined.
func explore(t *testing.T, source string, defines ...string) string {
	t.Helper()
	installed.Need(t, "spin", "gcc")
	if testing.Short() {
		t.Skip("it compiles a verifier")
	}
	t.Parallel()
	model, err := filepath.Abs(source)
	if err != nil {
		t.Fatal(err)
	}
	dir, optimize := t.TempDir(), "-O1"
	if len(defines) > 0 {
		optimize = "-O0" // A mistake is found in less time than optimizing takes.
	}
	var out []byte
	for _, args := range [][]string{
		slices.Concat([]string{"spin"}, defines, []string{"-a", model}),
		{"gcc", optimize, "-w", "-DSAFETY", "-o", "pan", "pan.c"},
		{filepath.Join(dir, "pan"), "-n"},
	} {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir = dir
		if out, err = cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", args[0], err, out)
		}
	}
	return string(out)
}

func TestNoStateBreaksAPromise(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, source := range sources {
		t.Run(source, func(t *testing.T) {
			report := explore(t, source)
			cutShort := strings.Contains(report, "Search not completed") || strings.Contains(report, "depth too small")
			if cutShort || !strings.Contains(report, "errors: 0\n") {
				t.Fatalf("want a whole search with no errors, got:\n%s", report)
			}
			t.Log(regexp.MustCompile(`\d.* states, stored`).FindString(report))
		})
	}
}

func TestPlantedMistakesAreFound(t *testing.T) {
	long.Test(t)
	for _, source := range sources {
		model, err := os.ReadFile(source)
		if err != nil {
			t.Fatal(err)
		}
		mistakes := regexp.MustCompile(`MISTAKE_\w+`).FindAllString(string(model), -1)
		slices.Sort(mistakes)
		for _, mistake := range slices.Compact(mistakes) {
			t.Run(mistake, func(t *testing.T) {
				report := explore(t, source, "-D"+mistake)
				violation := regexp.MustCompile(`assertion violated .*`).FindString(report)
				if violation == "" {
					t.Fatalf("want a violated assertion, got:\n%s", report)
				}
				t.Log(violation)
			})
		}
	}
}
