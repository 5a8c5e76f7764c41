package testcluster

import (
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/gittest"
)

// A Repo is a client's repository, in which stock Git runs.
type Repo struct {
	*gittest.Repo
	t testing.TB
}

// Init returns an empty repository, on the branch main. It fails t, which may be
// a subtest of the cluster's test.
func (c *Cluster) Init(t testing.TB) *Repo {
	t.Helper()
	r := &Repo{gittest.New(t), t}
	r.Env = append(r.Env, c.trust.gitEnv...)
	return r
}

// Clone runs git clone with the arguments, of which the last is a URL.
func (c *Cluster) Clone(t testing.TB, args ...string) *Repo {
	t.Helper()
	r, dir := c.Init(t), t.TempDir()
	r.Git(append(append([]string{"clone", "-q", "--template="}, args...), dir)...)
	r.Dir = dir
	return r
}

// Fails runs a command that must fail, and must tell its user the given text. It
// returns all that the command wrote to standard error.
func (r *Repo) Fails(text string, args ...string) string {
	r.t.Helper()
	_, err := r.Try(nil, args...)
	if err == nil {
		r.t.Fatalf("git %s succeeded; want it to say %q", strings.Join(args, " "), text)
	}
	said := strings.TrimPrefix(err.Error(), "git "+strings.Join(args, " "))
	if !strings.Contains(said, text) {
		r.t.Fatalf("want to be told %q by %v", text, err)
	}
	return said
}

// Listed returns the id of each ref that a URL shows, HEAD included.
func (r *Repo) Listed(remote string) map[string]string {
	r.t.Helper()
	refs := map[string]string{}
	for line := range strings.Lines(r.Git("ls-remote", remote)) {
		id, name, _ := strings.Cut(strings.TrimSpace(line), "\t")
		refs[name] = id
	}
	return refs
}
