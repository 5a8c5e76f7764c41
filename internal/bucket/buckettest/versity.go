package buckettest

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/internal/base/gotool"
	"kedge.dev/kedge/internal/bucket/s3"
)

// VersityEnv is the environment that lets a process, whatever its name, into
// a store started by StartVersity.
var VersityEnv = []string{"AWS_ACCESS_KEY_ID=" + Name, "AWS_SECRET_ACCESS_KEY=" + s3.PlaceholderSecret}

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
	if os.Getenv("KEDGE_TEST_BUCKET") != "" {
		t.Skip("the environment has another store's credentials")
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
	data, address := t.TempDir(), child.FreeAddress()
	must(t, os.Mkdir(filepath.Join(data, Name), 0o755))
	p, err := child.Command{
		Argv: []string{
			program, "--port", address, "--quiet", "--keep-alive",
			"--access", Name, "--secret", s3.PlaceholderSecret, "--iam-dir", writeAccounts(t, clients), "posix", data,
		},
		Log: filepath.Join(t.TempDir(), "versitygw.log"),
		Ready: func(context.Context) bool {
			conn, err := net.Dial("tcp", address)
			return err == nil && conn.Close() == nil
		},
	}.Start(t.Context())
	must(t, err)
	t.Cleanup(func() { p.Stop(syscall.SIGKILL, 0) })
	return "http://" + address + "/" + Name
}

// writeAccounts returns a folder that holds versitygw's list of users.
func writeAccounts(t testing.TB, clients []string) string {
	t.Helper()
	accounts := map[string]any{}
	for _, name := range clients {
		accounts[name] = map[string]string{"access": name, "secret": s3.PlaceholderSecret, "role": "admin"}
	}
	data, err := json.Marshal(map[string]any{"accessAccounts": accounts})
	must(t, err)
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "users.json"), data, 0o600))
	return dir
}
