package many

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/target"
)

func TestLoadChecksEveryAnswer(t *testing.T) {
	long.Test(t)
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	ctx, binary := t.Context(), filepath.Join(t.TempDir(), "kedge")
	if out, err := exec.Command("go", "build", "-o", binary, "kedge.dev/kedge/cmd/kedge").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, out)
	}
	cluster, stop, err := target.StartDev(ctx, binary, t.TempDir(), 2, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	l := New(cluster, 1)
	if filled := l.Fill(ctx, 2); filled.Finished != 2 {
		t.Fatalf("created %d repositories, want the template and one more: %v", filled.Finished, filled.Examples)
	}
	result := &Result{start: time.Now()}
	l.loop(ctx, time.Now(), result)
	l.loop(ctx, time.Now(), result)
	l.clone(ctx, time.Now(), result)
	l.fork(ctx, time.Now(), result)
	if result.Finished != 4 {
		t.Fatalf("%d of 4 requests finished: %v", result.Finished, result.Examples)
	}

	r := l.inUse[0]
	remote, _ := l.remotes(r)
	r.objects++
	if err := r.clone(ctx, remote); !errors.Is(err, errWrong) {
		t.Errorf("a clone that lacks an object: got %v, want a wrong answer", err)
	}
	r.version, _ = r.next()
	l.loop(ctx, time.Now(), result)
	l.clone(ctx, time.Now(), result)
	if result.Wrong != 2 {
		t.Errorf("%d of 2 stale listings were noticed", result.Wrong)
	}
}
