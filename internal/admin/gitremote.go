package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/git"
)

// exitDelay is how long Git and its helpers get to exit.
const exitDelay = 2 * time.Second

// A gitRemote is one side of a mirror, as stock Git reaches it from the cache. So credentials and transports are the user's.
type gitRemote struct {
	location
	// name is the remote's, in the cache's configuration.
	name       string
	cache      *mirrorCache
	watchdog   *watchdog
	env        []string
	extraFiles []*os.File
	// lfsSettings override those that [gitRemote.lfs] gives.
	lfsSettings []string
	// lfsURL, unless empty, overrides the LFS server's. It may have a password, so it is kept off the command line.
	lfsURL string
}

func (m *Mirror) newRemote(name string, at location) gitRemote {
	m.cache.set("remote", name, "url", at.url)
	return gitRemote{location: at, name: name, cache: m.cache, watchdog: m.watchdog}
}

// newKedgeRemote sends only the Remote's token. The empty header drops those of the user's configuration.
func (m *Mirror) newKedgeRemote(name string, r *Remote) (gitRemote, error) {
	at, err := parseLocation(r.gitURL(m.Repo))
	m.cache.set("http", at.url, "extraHeader", "")
	m.cache.set("http", at.url, "extraHeader", "Authorization: Bearer "+r.Token)
	return m.newRemote(name, at), err
}

// progressLine matches what Git and Git LFS print only to show that they are at work.
var progressLine = regexp.MustCompile(`(?m)^(remote: )?([A-Z][A-Za-z ]+: +\d+(%|,| *$)|Total \d|Delta compression).*\n?`)

// run runs a command of Git's that talks to the remote, and ends it if it is silent for too long.
func (r gitRemote) run(ctx context.Context, stdin io.Reader, args ...string) (stdout, stderr string, err error) {
	watch := r.watchdog.start(ctx, r.shown)
	defer watch.stop()
	// Git's HTTP helper outlives it, so that gets a limit of its own.
	limits := []string{"-c", "http.lowSpeedLimit=1", "-c", fmt.Sprint("http.lowSpeedTime=", int((watch.limit + exitDelay).Seconds()))}
	var out, said bytes.Buffer
	cmd := r.cache.command(watch.ctx, append(limits, args...)...)
	cmd.Stdin = stdin
	cmd.ExtraFiles = r.extraFiles
	cmd.Stdout = io.MultiWriter(&out, watch)
	cmd.Stderr = io.MultiWriter(&said, watch)
	cmd.Env = slices.Concat(cmd.Env, r.env, []string{"GIT_LFS_FORCE_PROGRESS=1"})
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = exitDelay
	switch err = cmd.Run(); {
	case errors.Is(err, exec.ErrWaitDelay):
		err = fmt.Errorf("%w: %w", errInterrupted, err)
	case err != nil:
		err = failureOf(args, err, progressLine.ReplaceAllString(r.redact(strings.ReplaceAll(said.String(), "\r", "\n")), ""))
	}
	return out.String(), said.String(), cmp.Or(ctx.Err(), watch.explain(err))
}

// list uses protocol v0, whose list a Kedge never shortens. Only v2 names every symbolic ref.
func (r gitRemote) list(ctx context.Context, protocol int) (listing, error) {
	out, said, err := r.run(ctx, nil, "-c", fmt.Sprint("protocol.version=", protocol), "ls-remote", "--symref", "--", r.name)
	if err != nil {
		return listing{}, fmt.Errorf("list %s: %w", r.shown, err)
	}
	l := newListing()
	for line := range strings.Lines(out) {
		if err := l.add(strings.TrimSuffix(line, "\n")); err != nil {
			return l, err
		}
	}
	l.complaint = strings.Join(skipped.FindAllString(said, maxNamed), "; ")
	return l, nil
}

// fetch brings objects to the cache, with all that they reach. Trunk, unless zero, goes with each batch, and so stays among the cache's refs.
func (r gitRemote) fetch(ctx context.Context, ids []git.ID, trunk git.ID) error {
	for batch := range slices.Chunk(distinct(ids), batchRefs) {
		if !trunk.IsZero() {
			batch = distinct(append([]git.ID{trunk}, batch...))
		}
		if err := r.fetchOnce(ctx, revisions(batch, nil)); err != nil {
			return err
		}
		if err := cmp.Or(r.cache.remember(batch), r.cache.mergePacks(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// errMoved says that a ref has changed since it was listed.
var errMoved = fmt.Errorf("%w: a ref has moved", errInterrupted)

var notOffered = regexp.MustCompile(`unadvertised object|not our ref|couldn't find remote ref`)

// fetchOnce takes a line for each id or name.
func (r gitRemote) fetchOnce(ctx context.Context, wanted io.Reader) error {
	// Without --update-shallow, Git accepts a history that is cut.
	_, said, err := r.run(ctx, wanted,
		"fetch", "--progress", "--no-tags", "--no-prune", "--update-shallow", "--no-auto-gc", "--no-write-fetch-head", "--stdin", r.name)
	if err != nil && notOffered.MatchString(said) {
		return fmt.Errorf("fetch from %s: %w, or is damaged: %w", r.shown, errMoved, err)
	} else if err != nil {
		return fmt.Errorf("fetch from %s: %w", r.shown, err)
	}
	if _, err := os.Stat(r.cache.path("shallow")); err == nil {
		return fmt.Errorf("%s is a shallow clone; mirror a repository that has all its history", r.shown)
	}
	return nil
}

// errNoLFS says that a host has no LFS server at all, and is not just out of reach.
var errNoLFS = errors.New("the host does not speak Git LFS")

var noLFSServer = regexp.MustCompile(`batch response: (Repository or object not found|(?s:.*)HTTP (404|405|501))|` +
	`git-lfs-authenticate.*not found|(command not found|(?i:unknown|unrecognized) (\S+ )?command):? '?git-lfs-authenticate`)

// isOnlyADaemon reports whether nothing speaks HTTPS at the address that Git LFS has guessed for a git:// URL.
func (l location) isOnlyADaemon(err error) bool {
	rest, isDaemon := strings.CutPrefix(l.shown, "git://")
	host, _, _ := strings.Cut(rest, "/")
	ending := "connection refused"
	if strings.LastIndex(host, ":") > strings.LastIndex(host, "]") { // The guess has the daemon's own port.
		ending = "connection reset by peer|EOF"
	}
	matched, _ := regexp.MatchString(`batch response: Post "https://`+regexp.QuoteMeta(host)+`/.*(`+ending+`)`, err.Error()) // It fails for no real host.
	return isDaemon && matched
}

// lfs runs a command of Git LFS on some objects. It works on what a commit points to, so it is given one with only these pointers.
func (r gitRemote) lfs(ctx context.Context, command string, objects pointers) error {
	if _, err := exec.LookPath("git-lfs"); err != nil {
		return errors.New("the repository has LFS objects, so this command needs git-lfs; install it")
	}
	commit := bytes.NewBufferString("commit refs/lfs\nmark :1\ncommitter kedge <> 0 +0000\ndata 0\n")
	for _, oid := range slices.Sorted(maps.Keys(objects)) {
		pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, objects[oid])
		fmt.Fprintf(commit, "M 644 inline %s\ndata %d\n%s", oid, len(pointer), pointer)
	}
	commit.WriteString("\nget-mark :1\nreset refs/lfs\n")
	id, err := r.cache.output(ctx, commit, "fast-import", "--quiet")
	if err != nil {
		return err
	}
	var args []string
	settings := []string{"storage=lfs", "fetchinclude=", "fetchexclude=", "fetchrecentalways=false", "locksverify=false", "allowincompletepush=false"}
	for _, setting := range append(settings, r.lfsSettings...) {
		args = append(args, "-c", "lfs."+setting)
	}
	if r.lfsURL != "" {
		args, r.env = append(args, "--config-env", "lfs.url=MIRROR_LFS_URL"), append(slices.Clip(r.env), "MIRROR_LFS_URL="+r.lfsURL)
	}
	if dir, ok := r.gitDir(); ok {
		args = append(args, "-c", "remote."+r.name+".lfsurl="+(&url.URL{Scheme: "file", Path: string(dir)}).String())
	}
	err = r.runLFS(ctx, append(args, "lfs", command, r.name, id))
	if err != nil && (noLFSServer.MatchString(err.Error()) || r.isOnlyADaemon(err)) {
		return fmt.Errorf("%w: %w", errNoLFS, err)
	}
	return err
}
