package child

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// shell runs a script, which is ready once it has made the file "$0".
func shell(t *testing.T, script string) Command {
	dir := t.TempDir()
	mark := filepath.Join(dir, "ready")
	return Command{
		Argv: []string{"sh", "-c", script, mark}, Log: filepath.Join(dir, "log"),
		Ready: func(context.Context) bool { return os.Remove(mark) == nil },
	}
}

func TestAFailureToStartQuotesTheLog(t *testing.T) {
	_, err := shell(t, "echo no such flag >&2; exit 3").Start(t.Context())
	if err == nil || !strings.Contains(err.Error(), "exit status 3") || !strings.Contains(err.Error(), "no such flag") {
		t.Errorf("got %v; want the status and the output", err)
	}
}

func TestAProcessThatIgnoresItsSignalIsKilled(t *testing.T) {
	p, err := shell(t, `trap "" TERM; : >"$0"; exec sleep 600`).Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if p.Stop(syscall.SIGTERM, time.Millisecond) || p.Running() {
		t.Error("want the process to be killed, and reported as disobedient")
	}
}

func TestASupervisorRevivesOnlyWhatDiedUnasked(t *testing.T) {
	deaths, revived := 0, make(chan struct{}, 1)
	s := &Supervisor{
		Command: shell(t, `: >"$0"; exec sleep 600`), MaxStartTime: time.Minute, Patience: time.Minute,
		OnDeath: func(*os.ProcessState) { deaths++ }, OnRevival: func() { revived <- struct{}{} },
	}
	if err := s.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	first := s.PID()
	if err := syscall.Kill(first, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	<-revived
	second := s.PID()
	if err := s.Restart(t.Context(), syscall.SIGTERM, nil); err != nil {
		t.Fatal(err)
	}
	s.Stop(syscall.SIGTERM)
	if deaths != 1 || first == second || second == s.PID() || syscall.Kill(s.PID(), 0) == nil {
		t.Errorf("%d deaths of processes %d, %d and %d; want one, of three processes that have all ended", deaths, first, second, s.PID())
	}
}
