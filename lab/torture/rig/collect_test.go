package rig

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// rigOf returns a rig whose program is a script.
func rigOf(t *testing.T, script string) *Rig {
	t.Helper()
	program := filepath.Join(t.TempDir(), "kedge")
	if err := os.WriteFile(program, []byte("#!/bin/sh\n"+script), 0o700); err != nil {
		t.Fatal(err)
	}
	return &Rig{config: Config{Kedge: program}, servers: []*server{{process: &process{name: "server"}}}}
}

func TestACollectionThatHangsFailsTheRun(t *testing.T) {
	defer func(was time.Duration) { commandTick = was }(commandTick)
	commandTick = 5 * time.Millisecond
	r := rigOf(t, `touch "$0.ran"; exec sleep 600`)
	ctx, endLoad := context.WithCancel(t.Context())
	go func() {
		defer endLoad()
		for _, err := os.Stat(r.config.Kedge + ".ran"); err != nil; _, err = os.Stat(r.config.Kedge + ".ran") {
			time.Sleep(time.Millisecond)
		}
	}()
	r.KeepCollecting(ctx, []string{"acme/app"})
	if len(r.failures) == 0 {
		t.Error("a gc that was hanging when the load ended has passed")
	}
}

// The words are taken from the server's source, so that the rule cannot lapse when they change.
func TestACollectionThatOutlastsADrain(t *testing.T) {
	if source, err := os.ReadFile("../../../internal/server/api/job.go"); err != nil || !strings.Contains(string(source), endedByDrain) {
		t.Fatalf("the server no longer says %q: %v", endedByDrain, err)
	}
	script := `[ -e "$0.ran" ] && exit 0; touch "$0.ran"; echo "` + endedByDrain + `" >&2; exit 1`
	r := rigOf(t, script)
	if err := r.Collect(t.Context(), "acme/app"); err == nil || len(r.failures) == 0 {
		t.Errorf("with no other fault it gave %v; want the run to fail", err)
	}
	r = rigOf(t, script)
	r.faultsBegun.Add(1)
	if err := r.Collect(t.Context(), "acme/app"); err != nil || len(r.failures) > 0 {
		t.Errorf("during another fault it gave %v and %v; want it to be run again", err, r.failures)
	}
}
