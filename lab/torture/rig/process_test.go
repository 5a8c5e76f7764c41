package rig

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/lab/torture/history"
)

// Neither rig listens yet, as is so between the choice of a port and the start of its process.
func TestTwoRigsNeverGetOneAddress(t *testing.T) {
	config, given := Config{Port: child.FreePorts(1)}, map[string]bool{}
	for _, r := range []*Rig{{config: config}, {config: config}, {}} {
		for range 3 {
			address, err := r.freeAddress()
			if err != nil || given[address] {
				t.Fatalf("got %s, %v; want an address that is not among %v", address, err, given)
			}
			given[address] = true
		}
	}
}

func TestADeathIsReportedWithItsLastLines(t *testing.T) {
	dir, failures := t.TempDir(), make(chan error, 1)
	p := &process{name: "store", program: "sh", log: filepath.Join(dir, "log"), fail: func(err error) { failures <- err }}
	// The words are made by the shell, since the log also has the command.
	if err := p.spawn([]string{"-c", `until [ -e "$0" ]; do sleep 0.01; done; echo "disk" "full"; exit 1`, filepath.Join(dir, "die")}); err != nil {
		t.Fatal(err)
	}
	p.life.serving.Store(true)
	if err := os.WriteFile(filepath.Join(dir, "die"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := <-failures; !strings.Contains(err.Error(), "disk full") {
		t.Errorf("got %v; want what the process last wrote", err)
	}
}

func TestAPanicThatAServerSurvivedFailsTheRun(t *testing.T) {
	dir := t.TempDir()
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	guard.LogTo(slog.New(slog.NewTextHandler(log, nil)))
	_ = guard.Run(func() error { panic("a planted bug") })
	r := &Rig{servers: []*server{{process: &process{name: "server", log: log.Name()}}}}
	if r.faults, err = history.Create(filepath.Join(dir, "faults")); err != nil {
		t.Fatal(err)
	}
	if err := r.Close(); err == nil || !strings.Contains(err.Error(), "a planted bug") {
		t.Errorf("got %v; want the panic", err)
	}
}

// The words are taken from the server's source, so that the rule cannot lapse when they change.
func TestADrainThatCutsRequestsOffFailsTheRun(t *testing.T) {
	source, err := os.ReadFile("../../../internal/server/lifecycle.go")
	if err != nil {
		t.Fatal(err)
	}
	warning := regexp.MustCompile(`Warn\(("cutting off [^"]*")`).FindSubmatch(source)
	if warning == nil {
		t.Fatal("the server no longer warns of requests that it cuts off")
	}
	p := &process{name: "server", log: filepath.Join(t.TempDir(), "log")}
	if err := os.WriteFile(p.log, append([]byte("level=WARN msg="), warning[1]...), 0o600); err != nil {
		t.Fatal(err)
	}
	if p.loggedFailure() == nil {
		t.Errorf("%s passed", warning[1])
	}
}
