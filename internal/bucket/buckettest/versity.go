package buckettest

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/gotool"
	"kedge.dev/kedge/internal/bucket"
)

const dialInterval = 10 * time.Millisecond

// VersityEnv is the environment that lets a process, whatever its name, into
// a store started by StartVersity.
var VersityEnv = []string{"AWS_ACCESS_KEY_ID=" + Name, "AWS_SECRET_ACCESS_KEY=" + bucket.PlaceholderSecret}

// StartVersity runs versitygw, an S3 server that checks signatures and owes
// nothing to Kedge, until the test ends. It returns the URL of an empty bucket,
// which is open to a client named Name and to the other clients given.
//
// The server is built from the tools module, which is slow the first time, so
// the test is skipped with -short.
func StartVersity(t testing.TB, clients ...string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("builds versitygw")
	}
	program, err := buildVersity()
	must(t, err)
	return StartVersityProgram(t, program, clients...)
}

var buildVersity = sync.OnceValues(func() (string, error) {
	root, err := gotool.Root()
	if err != nil {
		return "", err
	}
	return gotool.Build(filepath.Join(root, "tools"), "versitygw")
})

// StartVersityProgram is StartVersity for a given build of versitygw.
func StartVersityProgram(t testing.TB, program string, clients ...string) string {
	t.Helper()
	data, address := t.TempDir(), freeAddress(t)
	must(t, os.Mkdir(filepath.Join(data, Name), 0o755))
	cmd := exec.Command(program, "--port", address, "--quiet", "--keep-alive",
		"--access", Name, "--secret", bucket.PlaceholderSecret, "--iam-dir", writeAccounts(t, clients), "posix", data)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	exited := make(chan struct{})
	go func() {
		_ = cmd.Wait() // it ends by being killed, or has said why on stderr
		close(exited)
	}()
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // fails only if it has ended
		<-exited
	})
	for {
		if conn, err := net.Dial("tcp", address); err == nil {
			must(t, conn.Close())
			return "http://" + address + "/" + Name
		}
		select {
		case <-exited:
			t.Fatal("versitygw ended before it listened")
		case <-time.After(dialInterval):
		}
	}
}

// writeAccounts returns a folder that holds versitygw's list of users.
func writeAccounts(t testing.TB, clients []string) string {
	t.Helper()
	accounts := map[string]any{}
	for _, name := range clients {
		accounts[name] = map[string]string{"access": name, "secret": bucket.PlaceholderSecret, "role": "admin"}
	}
	data, err := json.Marshal(map[string]any{"accessAccounts": accounts})
	must(t, err)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "users.json"), data, 0o600))
	return dir
}

func freeAddress(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	must(t, listener.Close())
	return listener.Addr().String()
}
