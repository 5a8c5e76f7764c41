// Package gittest runs stock Git for tests, and turns its packs into Kedge's.
package gittest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/scratch"
)

// A Repo is a repository with a work tree, on the branch main, that ignores the
// user's configuration. Its methods fail the test on an error, except Try.
type Repo struct {
	Dir string
	// Env is added to the environment of each command.
	Env []string
	t   testing.TB
}

// New returns an empty repository that is removed when the test ends.
func New(t testing.TB) *Repo {
	t.Helper()
	r := &Repo{Dir: t.TempDir(), t: t}
	r.Git("init", "-q", "--template=", "-b", "main")
	return r
}

// Try runs git with the given standard input, and returns its standard output.
func (r *Repo) Try(stdin []byte, args ...string) ([]byte, error) {
	cmd := exec.Command("git", append([]string{"-c", "gc.auto=0", "-c", "maintenance.auto=false"}, args...)...)
	cmd.Dir, cmd.Stdin = r.Dir, bytes.NewReader(stdin)
	cmd.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + r.Dir, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "GIT_DEFAULT_HASH=" + hashtest.Hash.String(),
		"GIT_AUTHOR_NAME=Ann", "GIT_AUTHOR_EMAIL=ann@example.com", "GIT_AUTHOR_DATE=1700000000 +0000",
		"GIT_COMMITTER_NAME=Ann", "GIT_COMMITTER_EMAIL=ann@example.com", "GIT_COMMITTER_DATE=1700000000 +0000",
	}
	cmd.Env = append(cmd.Env, r.Env...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("git %s: %w: %s", strings.Join(args, " "), err, stderr.Bytes())
	}
	return out, err
}

// Pipe is Try for a command that must succeed.
func (r *Repo) Pipe(stdin []byte, args ...string) []byte {
	r.t.Helper()
	out, err := r.Try(stdin, args...)
	if err != nil {
		r.t.Fatal(err)
	}
	return out
}

// Git runs a command and returns its output, trimmed.
func (r *Repo) Git(args ...string) string {
	r.t.Helper()
	return strings.TrimSpace(string(r.Pipe(nil, args...)))
}

// ID resolves a revision such as "main~2".
func (r *Repo) ID(rev string) git.ID {
	r.t.Helper()
	id, err := git.ParseID(r.Git("rev-parse", rev))
	if err != nil {
		r.t.Fatal(err)
	}
	return id
}

// Commit writes files, given by path, and commits the work tree.
func (r *Repo) Commit(files map[string]string) git.ID {
	r.t.Helper()
	for name, content := range files {
		path := filepath.Join(r.Dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			r.t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			r.t.Fatal(err)
		}
	}
	r.Git("add", "-A")
	r.Git("commit", "-q", "--allow-empty", "-m", "change")
	return r.ID("HEAD")
}

// Pack returns the thin pack that a push of revs, such as "main", "^main~1",
// would send.
func (r *Repo) Pack(revs ...string) []byte {
	r.t.Helper()
	return r.Pipe([]byte(strings.Join(revs, "\n")+"\n"), "pack-objects", "-q", "--revs", "--thin", "--delta-base-offset", "--stdout")
}

// Set returns a Set of one pack that holds everything reachable from any ref.
func (r *Repo) Set() *pack.Set {
	r.t.Helper()
	return Push(r.t, pack.NewSet(pack.NewCache(16<<20)), r.Pipe(nil, "pack-objects", "-q", "--all", "--delta-base-offset", "--stdout"))
}

// Push returns set with a client's pack added.
func Push(t testing.TB, set *pack.Set, data []byte) *pack.Set {
	t.Helper()
	result, err := ingest.Receive(t.Context(), bytes.NewReader(data), ingest.Options{Hash: hashtest.Hash, Live: set})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(result.Close)
	if result.File == nil {
		return set
	}
	return set.With(result.File)
}

// Rewrite returns the pack that a job writes, once it has been verified. It supplies the budget.
func Rewrite(t testing.TB, job rewrite.Job) *pack.File {
	t.Helper()
	var stored int64
	for o, err := range job.Forms {
		if err != nil {
			t.Fatal(err)
		}
		stored += o.Length
	}
	job.Budget = rewrite.NewBudget(stored, rewrite.AmpleWorkBytes)
	space := scratch.NewSpace(t.TempDir(), 1<<40)
	defer space.Close()
	var out bytes.Buffer
	if err := job.Write(t.Context(), &out, space); err != nil {
		t.Fatal(err)
	}
	file, err := pack.Open(out.Bytes())
	if err == nil {
		err = errors.Join(job.Verify(t.Context(), file), job.Compare(t.Context(), file))
	}
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// Merge returns set with its packs from start up to end rewritten as one, as upkeep would. If they
// are the first, the versions in the tree of tip become whole.
func Merge(t testing.TB, set *pack.Set, start, end int, tip git.ID) *pack.Set {
	t.Helper()
	files := set.Files()
	job := rewrite.Job{Source: set, Before: pack.NewSet(nil, files[:start]...), Tip: tip, Reverse: start == 0}
	job.Forms, job.Count = rewrite.All(files[start:end])
	return pack.NewSet(set.Cache(), slices.Replace(files, start, end, Rewrite(t, job))...)
}

// NewMerger returns an empty repository, if the installed Git can merge without a work tree.
func NewMerger(t testing.TB) *Repo {
	repo := New(t)
	if _, err := repo.Try(nil, "merge-tree", "--write-tree", "a", "b"); !strings.Contains(err.Error(), "not something we can merge") {
		t.Skip("needs Git 2.38 or later")
	}
	return repo
}
