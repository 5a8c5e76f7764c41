package dev

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/child"
)

const testServers = 2

// TestMain lets the test binary play the parts of the kedge program.
func TestMain(m *testing.M) {
	switch args := os.Args[1:]; {
	case slices.Contains(args, "--misspelled"):
		fmt.Println("unknown flag --misspelled")
	case slices.Contains(args, "--listen"):
		fmt.Println(http.ListenAndServe(args[2], http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintln(w, args, os.Environ())
		})))
	case slices.Contains(args, "dev"):
		port, _ := strconv.Atoi(args[2])
		fmt.Println(Run(context.Background(), Config{Executable: os.Args[0], Dir: args[1], Servers: testServers, Port: port, Output: io.Discard}))
	default:
		os.Exit(m.Run())
	}
	os.Exit(1)
}

func newConfig(t *testing.T) Config {
	return Config{Executable: os.Args[0], Dir: t.TempDir(), Servers: testServers, Port: child.FreePorts(testServers + 1), Output: io.Discard}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func readManifest(t *testing.T, dir string) (m manifest) {
	t.Helper()
	eventually(t, "cluster.json is written", func() bool {
		data, err := os.ReadFile(filepath.Join(dir, manifestName))
		if err == nil && json.Unmarshal(data, &m) != nil {
			t.Fatalf("cluster.json is %q", data)
		}
		return err == nil
	})
	return m
}

func startCluster(t *testing.T, config Config) (m manifest, stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := Run(ctx, config); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return readManifest(t, config.Dir), stop
}

// describe returns a child's arguments and environment, or "" if it is down.
func describe(p process) string {
	response, err := http.Get(p.URL)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func signalProcess(t *testing.T, p process, signal syscall.Signal) {
	t.Helper()
	if err := syscall.Kill(p.PID, signal); err != nil {
		t.Fatal(err)
	}
}

func TestChildrenAreRestartedAndStopped(t *testing.T) {
	config := newConfig(t)
	var output bytes.Buffer
	config.Output = &output
	before, stop := startCluster(t, config)

	signalProcess(t, before.Store, syscall.SIGKILL)
	signalProcess(t, before.Servers[1], syscall.SIGTERM)
	var after manifest
	eventually(t, "both have new process ids", func() bool {
		after = readManifest(t, config.Dir)
		return after.Store.PID != before.Store.PID && after.Servers[1].PID != before.Servers[1].PID
	})
	if after.Servers[0] != before.Servers[0] || describe(before.Store) == "" || describe(before.Servers[1]) == "" {
		t.Errorf("after restarts, %+v became %+v, or is not being served", before, after)
	}

	signalProcess(t, after.Servers[0], syscall.SIGSTOP)
	stop()
	for _, p := range append(after.Servers, after.Store) {
		if syscall.Kill(p.PID, 0) == nil {
			t.Errorf("%s outlived the cluster", p.URL)
		}
	}
	if want := "git push http://dev:" + before.Token + "@" + address(config.Port+1) + "/demo/hello.git HEAD:refs/heads/main\n"; !strings.Contains(output.String(), want) || strings.Contains(output.String(), "%!") {
		t.Errorf("printed:\n%s", &output)
	}
}

func TestTokenSurvivesARestart(t *testing.T) {
	config := newConfig(t)
	first, stop := startCluster(t, config)
	stop()
	second, _ := startCluster(t, config)
	keys, err := auth.ParseKeys(second.Secret)
	if err != nil {
		t.Fatal(err)
	}
	if grant, err := keys.Verify(first.Token); err != nil || !grant.Allows("any/repo", auth.Admin) {
		t.Errorf("the old token gives %+v, %v", grant, err)
	}
}

func TestChildrenInheritOnlyWhatSuitsThem(t *testing.T) {
	t.Setenv("KEDGE_CACHE_LIMIT", "1234")
	t.Setenv("KEDGE_NAME", "unwanted")
	t.Setenv("KEDGE_SECRET", "unwanted")
	t.Setenv("AWS_ACCESS_KEY_ID", "unwanted")
	config := newConfig(t)
	config.ServerFlags = []string{"--retain=5s"}
	m, _ := startCluster(t, config)
	got := describe(m.Servers[0])
	for _, want := range []string{
		"KEDGE_CACHE_LIMIT=1234", "KEDGE_SECRET=" + m.Secret, "AWS_EC2_METADATA_DISABLED=true",
		"--retain=5s", "--bucket " + m.Bucket, "--cache " + m.Servers[0].Cache,
	} {
		if !strings.Contains(got, want) {
			t.Errorf("the server was not given %s", want)
		}
	}
	if strings.Contains(got, "=unwanted") {
		t.Error("the server inherited a name, a secret or credentials")
	}
}

func TestFailuresToStartAreExplained(t *testing.T) {
	for want, spoil := range map[string]func(*testing.T, *Config){
		"unknown flag --misspelled": func(_ *testing.T, c *Config) { c.ServerFlags = []string{"--misspelled"} },
		"choose another --dir":      func(t *testing.T, c *Config) { startCluster(t, *c) },
		"choose others with --port": func(t *testing.T, c *Config) {
			listener, err := net.Listen("tcp", address(c.Port+testServers))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { listener.Close() })
		},
	} {
		t.Run(want, func(t *testing.T) {
			config := newConfig(t)
			spoil(t, &config)
			if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestChildrenDieWithAKilledParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can do this")
	}
	config := newConfig(t)
	parent := exec.CommandContext(t.Context(), os.Args[0], "dev", config.Dir, strconv.Itoa(config.Port))
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	m := readManifest(t, config.Dir)
	if err := parent.Process.Kill(); err != nil || parent.Wait() == nil {
		t.Fatal("the parent was not killed:", err)
	}
	for _, p := range append(m.Servers, m.Store) {
		eventually(t, p.URL+" goes down", func() bool { return describe(p) == "" })
	}
}

func TestOnlyOurOwnManifestIsReplaced(t *testing.T) {
	t.Parallel()
	for content, ours := range map[string]bool{`{"nodes": ["a", "b"]}`: false, `{"token": "t", "store": {"pid": 7}}`: true, "": true} {
		path := filepath.Join(t.TempDir(), manifestName)
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		f, err := openFolder(filepath.Dir(path))
		if _, gone := os.Stat(path); (err == nil) != ours || (gone != nil) != ours {
			t.Errorf("with %q, opening gives %v, and the file %v", content, err, gone)
		}
		if err == nil {
			f.close()
		}
	}
}
