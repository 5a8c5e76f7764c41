package routes_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/routes"
	"kedge.dev/kedge/lab/target"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryCaseSucceeds(t *testing.T) {
	run := routes.Run{Binary: testcluster.Program(t), Scratch: t.TempDir()}
	input := routes.Input{Name: "small", Source: filepath.Join(t.TempDir(), "small.git"), LFSObjects: 3}
	model, err := gen.Open(t.Context(), gen.Spec{Seed: 1, Shape: gen.Real, Files: 100, Commits: 30}, t.TempDir())
	must(t, err)
	must(t, model.WriteBare(t.Context(), input.Source))
	cluster, stop, err := target.StartDev(t.Context(), run.Binary, t.TempDir(), 1, []string{"--write-latency=0s", "--read-latency=0s"})
	must(t, err)
	defer stop()
	run.Cluster = cluster
	_, noLFS := exec.LookPath("git-lfs")
	for _, c := range routes.Cases {
		// A check of the bucket is a long load, with tests of its own.
		if c.Name != "bucket-check" && (noLFS == nil || !strings.Contains(c.Before, "git lfs")) {
			run.Only = append(run.Only, c.Name)
		}
	}
	timed := 0
	must(t, run.Time(t.Context(), input, func(routes.Row) { timed++ }))
	if timed != len(run.Only) {
		t.Errorf("%d cases were timed, want %d", timed, len(run.Only))
	}

	run.Only = []string{"repo"}
	cluster.Token = "wrong"
	if err := run.Time(t.Context(), input, func(row routes.Row) { t.Errorf("a failure was timed: %v", row) }); err == nil {
		t.Error("a wrong token was no failure")
	}
}
