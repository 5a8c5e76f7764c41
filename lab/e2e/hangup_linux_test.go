package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestCloneThatIsHungUpLeavesNothing(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	dir := filepath.Join(t.TempDir(), "clone")
	// The tests may themselves be under nohup.
	clone := exec.CommandContext(t.Context(), "env", "--default-signal=HUP", testcluster.Program(t), "clone", "http://"+silent.Addr().String()+"/acme/web.git", dir)
	clone.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1"}
	if err := clone.Start(); err != nil {
		t.Fatal(err)
	}
	conn, err := silent.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	clone.Process.Signal(syscall.SIGHUP)
	err = clone.Wait()
	if _, errDir := os.Stat(dir); err == nil || errDir == nil {
		t.Errorf("it ended with %v, and its folder gives %v; want a failure, and no folder", err, errDir)
	}
}
