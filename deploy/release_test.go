package deploy_test

import (
	"context"
	"flag"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/internal/base/version"
)

var release = flag.Bool("release", false, "build the release, which takes minutes, and install it")

// shell runs a script in a folder, and returns its standard output.
func shell(t *testing.T, dir, script string, env ...string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Stderr = dir, &stderr
	cmd.Env = slices.Concat(os.Environ(), env, []string{
		"GIT_AUTHOR_NAME=t", "GIT_AUTHOR_EMAIL=t@example.com", "GIT_COMMITTER_NAME=t", "GIT_COMMITTER_EMAIL=t@example.com",
	})
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", script, err, out, &stderr)
	}
	return strings.TrimSpace(string(out))
}

func TestReleaseRunsTheMainJob(t *testing.T) {
	if !*release {
		t.Skip("needs -release")
	}
	dir := t.TempDir()
	shell(t, "..", `git init -q "$DIR/origin"; export GIT_DIR=$DIR/origin/.git GIT_WORK_TREE=.; git add -A; git commit -qm source`, "DIR="+dir)
	commit := shell(t, dir, `git clone -q "file://$PWD/origin" source; git -C source rev-parse HEAD`)
	shell(t, dir, `GOBIN=$PWD/installed go -C source install -trimpath -buildvcs=true ./cmd/kedge; make -C source release`)

	summed := shell(t, dir, `cd source/dist; sha256sum --check kedge_*_checksums.txt`)
	for _, file := range []string{"linux_amd64.deb", "linux_arm64.deb", "linux_amd64.tar.gz", "linux_arm64.tar.gz", "darwin_amd64.tar.gz", "darwin_arm64.tar.gz"} {
		if want := "kedge_" + version.Release + "_" + file + ": OK"; !strings.Contains(summed, want) {
			t.Errorf("want %q in\n%s", want, summed)
		}
	}
	shell(t, dir, `
		here=$(go env GOOS)_$(go env GOARCH)
		dpkg-deb --extract source/dist/*_$here.deb package
		mkdir archive; tar -xf source/dist/*_$here.tar.gz -C archive --strip-components 1
		cmp archive/kedge package/usr/bin/kedge
		cmp source/deploy/kedge.service package/lib/systemd/system/kedge.service
		cmp source/CHANGELOG.md package/usr/share/doc/kedge/CHANGELOG.md
		diff -r source/docs package/usr/share/doc/kedge/docs
		cmp source/deploy/alerts.yml package/usr/share/kedge/alerts.yml
		cmp source/deploy/dashboard.json package/usr/share/kedge/dashboard.json
		test "$(stat -c %a package/etc/kedge/kedge.env)" = 600
		rm -rf source origin`)

	settings := regexp.MustCompile(`(?m)^\w+=.*`).FindAllString(read(t, filepath.Join(dir, "package/etc/kedge/kedge.env")), -1)
	for name, path := range map[string]string{"package": "package/usr/bin/kedge", "source": "installed/kedge"} {
		t.Run(name, func(t *testing.T) {
			program := filepath.Join(dir, path)
			if got := shell(t, dir, program+" --version"); !strings.Contains(got, version.Release) || !strings.HasSuffix(strings.TrimSuffix(got, ")"), commit) {
				t.Errorf("the version is %q; want %s of %s", got, version.Release, commit)
			}
			runMainJob(t, program, settings)
		})
	}
}

// runMainJob pushes through one server and fetches through another. Of the settings it changes only what names the site.
func runMainJob(t *testing.T, program string, settings []string) {
	t.Helper()
	dir := t.TempDir()
	settings = slices.Concat(settings, []string{"KEDGE_BUCKET=file://" + dir + "/bucket", "KEDGE_SECRET=" + auth.NewSecret(), "KEDGE_GOSSIP_LISTEN=127.0.0.1:0"})
	a, b := serve(t, program, settings), serve(t, program, settings)
	got := shell(t, dir, `
		token=$("$KEDGE" token --subject agent --repo acme/web --access write)
		git init -q -b main agent; echo one >agent/file; git -C agent add file; git -C agent commit -qm one
		git -C agent push -q "http://x:$token@$A/acme/web.git" main
		git clone -q "http://x:$token@$B/acme/web.git" ci
		echo two >agent/file; git -C agent commit -qam two
		git -C agent push -q "http://x:$token@$A/acme/web.git" main:agent/1
		git -C ci fetch -q origin agent/1; git -C ci fsck --strict; git -C ci show FETCH_HEAD:file`,
		slices.Concat(settings, []string{"KEDGE=" + program, "A=" + a, "B=" + b})...)
	if got != "two" {
		t.Errorf("fetched %q; want what was pushed", got)
	}
}

// serve starts a server, which must not warn of anything, and returns its address.
func serve(t *testing.T, program string, settings []string) string {
	t.Helper()
	dir, address := t.TempDir(), child.FreeAddress()
	process, err := child.Command{
		Argv: []string{program, "serve", "--cache", dir + "/cache"}, Log: dir + "/log",
		Env: slices.Concat(settings, []string{"KEDGE_LISTEN=" + address, "KEDGE_ADVERTISE=http://" + address}),
		Ready: func(context.Context) bool {
			response, err := http.Get("http://" + address + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		},
	}.Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { process.Stop(syscall.SIGKILL, time.Minute) })
	if log := read(t, dir+"/log"); !strings.Contains(log, `"level":"INFO"`) || regexp.MustCompile(`"level":"(WARN|ERROR)"`).MatchString(log) {
		t.Errorf("want a start with no warning; the log is %q", log)
	}
	return address
}
