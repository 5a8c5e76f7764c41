package admin_test

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
)

// startStoppable starts a command that the test will stop. In the test's group, it
// would get SIGHUP if whoever started the test exited while it is stopped.
func startStoppable(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
}

// This program runs twice more: as a launcher, and as the test that it starts in the background.
func TestStoppedCommandOutlastsTheTestsLauncher(t *testing.T) {
	t.Parallel()
	const role = "STOPPED_COMMAND_ROLE"
	again := func(as string, in, out *os.File, attributes syscall.SysProcAttr) *exec.Cmd {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), role+"="+as), in, out, out, &attributes
		return cmd
	}
	switch os.Getenv(role) {
	case "launcher":
		t.Fatal("the launcher was not killed: ", again("test", os.Stdin, os.Stdout, syscall.SysProcAttr{Setpgid: true}).Run())
	case "test":
		stopACommandUntilInputEnds(t)
		return
	}
	in, goOn, errIn := os.Pipe()
	said, out, errOut := os.Pipe()
	if err := cmp.Or(errIn, errOut); err != nil {
		t.Fatal(err)
	}
	defer said.Close()
	// In a session of its own, the group is orphaned whoever adopts it.
	launcher := again("launcher", in, out, syscall.SysProcAttr{Setsid: true})
	if err := errors.Join(launcher.Start(), in.Close(), out.Close()); err != nil {
		t.Fatal(err)
	}
	var all strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(said, &all)); lines.Scan() && lines.Text() != "stopped"; {
	}
	_ = launcher.Process.Kill()
	_ = launcher.Wait()
	_ = goOn.Close()
	if _, err := io.Copy(&all, said); err != nil || !strings.Contains(all.String(), "stopped\nwent on\n") {
		t.Errorf("the test said (%v):\n%s", err, &all)
	}
}

func stopACommandUntilInputEnds(t *testing.T) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // The test itself outlasts it.
	cmd := exec.CommandContext(t.Context(), "cat")
	input, err := cmd.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	startStoppable(t, cmd)
	if err := cmd.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		_, err = syscall.Wait4(cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	fmt.Println("stopped")
	_, err = io.Copy(io.Discard, os.Stdin)
	if err := errors.Join(err, cmd.Process.Signal(syscall.SIGCONT), input.Close(), cmd.Wait()); err != nil {
		t.Fatal(err)
	}
	fmt.Println("went on")
}
