package clone_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/clone"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
)

// TestMain sets a umask that is not the usual one.
func TestMain(m *testing.M) {
	syscall.Umask(0o027)
	m.Run()
}

// A rig is a stock server of one repository, and a user who clones it.
type rig struct {
	t      *testing.T
	origin *gittest.Repo
	url    string
	home   string
	env    []string
	// filter is the one that a sparse clone should choose.
	filter string
	// front, unless nil, stands before the server.
	front func(w http.ResponseWriter, r *http.Request, server http.Handler)
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, origin: gittest.New(t), home: t.TempDir()}
	r.env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + r.home, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "LC_ALL=C", "GIT_DEFAULT_HASH=" + hashtest.Hash.String(),
		"GIT_COMMITTER_NAME=Ann", "GIT_COMMITTER_EMAIL=ann@example.com",
	}
	program, err := exec.LookPath("git")
	if err != nil {
		t.Fatal(err)
	}
	backend := &cgi.Handler{Path: program, Args: []string{"http-backend"}, Stderr: io.Discard, Env: []string{
		"GIT_PROJECT_ROOT=" + filepath.Dir(r.origin.Dir), "GIT_HTTP_EXPORT_ALL=1", "GIT_CONFIG_NOSYSTEM=1",
	}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if r.front != nil {
			r.front(w, request, backend)
		} else {
			backend.ServeHTTP(w, request)
		}
	}))
	t.Cleanup(server.Close)
	r.url = server.URL + "/" + filepath.Base(r.origin.Dir)
	r.write(".gitconfig", "")
	return r
}

// write makes a file in the user's home.
func (r *rig) write(name, content string) {
	path := filepath.Join(r.home, name)
	if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, []byte(content), 0o777)); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) command(dir string, args ...string) *exec.Cmd {
	command := exec.Command("git", args...)
	command.Dir, command.Env = dir, r.env
	return command
}

func (r *rig) try(dir string, args ...string) (string, error) {
	out, err := r.command(dir, args...).CombinedOutput()
	return string(out), err
}

func (r *rig) git(dir string, args ...string) string {
	r.t.Helper()
	out, err := r.try(dir, args...)
	if err != nil {
		r.t.Fatalf("git %q: %v: %s", args, err, out)
	}
	return out
}

func (r *rig) gitIsAtLeast(minor int) bool {
	var major, have int
	fmt.Sscanf(r.git(r.home, "version"), "git version %d.%d", &major, &have)
	return major > 2 || have >= minor
}

func (r *rig) clone(ctx context.Context, o clone.Options) (dir, stderr string, err error) {
	messages, err := os.CreateTemp(r.t.TempDir(), "")
	if err != nil {
		r.t.Fatal(err)
	}
	defer messages.Close()
	o.URL, o.Dir, o.Env, o.Stderr = cmp.Or(o.URL, r.url), cmp.Or(o.Dir, filepath.Join(r.t.TempDir(), "clone")), r.env, messages
	err = clone.Run(ctx, o)
	text, _ := os.ReadFile(messages.Name())
	return o.Dir, string(text), err
}

func (r *rig) stockClone(o clone.Options) string {
	dir := filepath.Join(r.t.TempDir(), "stock")
	args := []string{"clone", cmp.Or(o.URL, r.url), dir}
	for flag, given := range map[string]bool{
		fmt.Sprint("--depth=", o.Depth): o.Depth > 0, "--branch=" + o.Branch: o.Branch != "", "--revision=" + o.Revision: o.Revision != "",
		"--no-tags": o.NoTags, "--recurse-submodules": o.RecurseSubmodules, "--no-checkout": o.Sparse != nil,
	} {
		if given {
			args = append(args, flag)
		}
	}
	if o.Sparse != nil && r.filter != "" {
		args = append(args, "--filter="+r.filter)
	}
	r.git(r.home, args...)
	if o.Sparse != nil && r.filter != "" {
		r.git(dir, "config", "extensions.partialClone", "origin")
	}
	if o.Sparse != nil {
		r.git(dir, append([]string{"sparse-checkout", "set", "--cone", "--sparse-index", "--skip-checks"}, o.Sparse...)...)
		r.git(dir, "read-tree", "--reset", "-u", "HEAD")
	}
	return dir
}

// compare clones both ways, and returns what ours printed.
func (r *rig) compare(o clone.Options) (dir, stderr string) {
	r.t.Helper()
	dir, stderr, err := r.clone(r.t.Context(), o)
	if err != nil {
		r.t.Fatalf("%+v: %v: %s", o, err, stderr)
	}
	got, want := r.describe(dir), r.describe(r.stockClone(o))
	for _, line := range got {
		if !slices.Contains(want, line) {
			r.t.Errorf("%+v: only we have %.200s", o, line)
		}
	}
	for _, line := range want {
		if !slices.Contains(got, line) {
			r.t.Errorf("%+v: only Git has %.200s", o, line)
		}
	}
	// Git reads a file that is as new as the index. Some generated ones do not survive the conversion back, whoever wrote them.
	os.Chtimes(dir+"/.git/index", time.Time{}, time.Now().Add(time.Hour))
	if changed := r.git(dir, "diff-files") + r.git(dir, "status", "--porcelain"); changed != "" {
		r.t.Errorf("%+v: the clone is not clean: %s", o, changed)
	}
	r.git(dir, "fsck", "--strict")
	return dir, stderr
}

// describe returns a line for each fact about a clone.
func (r *rig) describe(dir string) (facts []string) {
	for _, command := range []string{
		"for-each-ref --format=%(refname)=%(objectname)=%(*objectname)=%(symref)", "symbolic-ref -q HEAD", "rev-parse HEAD", "config --local --list",
		"ls-files --sparse --stage", "ls-files --stage -t", "log --walk-reflogs --all --format=%gD=%gs", "cat-file --batch-all-objects --batch-check",
	} {
		out, _ := r.command(dir, strings.Fields(command)...).Output() // Some fail for an unborn or detached HEAD.
		lines := slices.Collect(strings.Lines(string(out)))
		if strings.HasPrefix(command, "log") {
			slices.Sort(lines) // Git merges the reflogs by the second. Each line has its ref and its place in that one.
		}
		if strings.HasPrefix(command, "config") {
			slices.Sort(lines) // Git makes a repository of SHA-256 in two steps.
		}
		for _, line := range lines {
			facts = append(facts, fmt.Sprintf("%s: %q", command[:min(len(command), 17)], line))
		}
	}
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		name := strings.TrimPrefix(path, dir)
		if strings.HasPrefix(name, "/.git/") && !slices.Contains([]string{"shallow", "config.worktree", "info", "hooks"}, strings.Split(name, "/")[2]) {
			return nil
		}
		info, _ := entry.Info()
		content, err := os.Readlink(path)
		if err != nil {
			data, _ := os.ReadFile(path)
			content = string(data)
		}
		facts = append(facts, fmt.Sprintf("file %s %s %q", name, info.Mode(), content))
		return nil
	})
	return facts
}
