package upkeep

import (
	"os/exec"
	"path/filepath"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
)

const bulkBytes = 40 * mebibyte

func start(t *testing.T) Subject {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	binary := filepath.Join(t.TempDir(), "kedge")
	if out, err := exec.Command("go", "build", "-o", binary, "kedge.dev/kedge/cmd/kedge").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, out)
	}
	cluster, stop, err := target.StartDev(t.Context(), binary, t.TempDir(), 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	s := Subject{Subject: bench.Subject{Cluster: cluster, Repository: "lab/upkeep", Dir: t.TempDir()}, Binary: binary}
	model, err := gen.Open(t.Context(), gen.Spec{Shape: gen.Real, Seed: 1, Files: 50, Commits: 20, Refs: 100, BulkBytes: bulkBytes}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	s.Model = model
	if err := model.Load(t.Context(), cluster.Remote(0, s.Repository), func(string) {}); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Collect(t.Context()); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryMeasureFindsTheSameBytes(t *testing.T) {
	long.Test(t)
	s, ctx, dir := start(t), t.Context(), t.TempDir()
	check := func(what string, bytes, want int64, err error) {
		t.Helper()
		if err != nil || bytes < want || bytes > want+mebibyte {
			t.Errorf("%s: %d bytes, not about %d: %v", what, bytes, want, err)
		}
	}
	for _, want := range []int64{bulkBytes, 0} { // The second server finds the disk as the first left it.
		loner, err := s.StartLoner(ctx, dir)
		if err != nil {
			t.Fatal(err)
		}
		loop, err := loner.Loop(ctx)
		check("a loop", loop.ReadBytes, 0, err)
		clone, err := loner.Clone(ctx, 0, 0, true)
		check("a clone", clone.SentBytes, bulkBytes, err)
		check("what a loop and a clone read", loop.ReadBytes+clone.ReadBytes, want, err)
		loner.Stop()
	}
	stored, err := s.BucketBytes(ctx)
	check("bucket", stored, bulkBytes, err)
	stored, _, err = s.StockBytes(ctx)
	check("git gc", stored, bulkBytes, err)
}
