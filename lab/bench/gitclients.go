package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
)

// errOwnMachine is a failure that says nothing of the server's answer.
var errOwnMachine = errors.New("the benchmark's own machine failed")

// gitClients are clients that run the real git program. All agents push from one
// repository. Each CI job gets a repository of its own that has just what the
// job is said to have, and borrows the default branch's history.
type gitClients struct {
	model *gen.Repository
	load  Load
	dir   string
	// history has no refs, so that git offers none of its commits.
	history, agents client.Git
	inHistory       sync.Map // of the ids of its first-parent commits
}

// fetchHistory must come before anything but clones.
func (g *gitClients) fetchHistory(ctx context.Context, remote client.Remote) (err error) {
	if g.history, err = newRepository(g.dir, remote, client.Git{}); err != nil {
		return err
	}
	args := []string{"fetch", "--quiet", "--no-tags", remote.WithPassword(), g.model.Tip().ID.String()}
	if g.model.Huge && !g.load.Field.RealGit { // The sample needs no more.
		args = append(args, "--depth=1")
	}
	if _, err := g.history.Run(ctx, args...); err != nil {
		return err
	}
	for c := g.model.Tip(); c != nil; c = c.Parent {
		g.inHistory.Store(c.ID, true)
	}
	g.agents, err = newRepository(g.dir, remote, g.history)
	return err
}

// adopt gives the agents the commits that the branches were created with.
func (g *gitClients) adopt(ctx context.Context, all []*branch) error {
	var tips []*gen.Commit
	for _, b := range all {
		tips = append(tips, b.tip)
	}
	return addCommits(ctx, g.agents, tips...)
}

// newRepository makes a bare repository under parent, without the cost of git
// init. It borrows the objects of lender, unless that is the zero Git.
func newRepository(parent string, remote client.Remote, lender client.Git) (client.Git, error) {
	dir, err := os.MkdirTemp(parent, "")
	if err != nil {
		return client.Git{}, err
	}
	git := client.Git{Dir: dir, Trust: remote.Trust}
	err = errors.Join(
		os.MkdirAll(filepath.Join(dir, "objects/info"), 0o755), os.Mkdir(filepath.Join(dir, "refs"), 0o755),
		writeLine(git, "HEAD", "ref: "+gen.Main), writeLine(git, "config", bareConfig))
	if err == nil && lender.Dir != "" {
		err = writeLine(git, "objects/info/alternates", filepath.Join(lender.Dir, "objects"))
		if boundary, _ := readIDs(lender, "shallow"); err == nil && len(boundary) > 0 {
			err = writeLine(git, "shallow", boundary[0].String())
		}
	}
	return git, err
}

func writeLine(git client.Git, name, line string) error {
	return os.WriteFile(filepath.Join(git.Dir, name), []byte(line+"\n"), 0o644)
}

// readIDs returns the id that each line of a file starts with. The file may be absent.
func readIDs(git client.Git, name string) (ids []wire.ID, err error) {
	data, err := os.ReadFile(filepath.Join(git.Dir, name))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", errOwnMachine, err)
	}
	for line := range strings.Lines(string(data)) {
		id, err := wire.ParseID([]byte(line))
		if err != nil || !strings.HasSuffix(line, "\n") {
			return nil, fmt.Errorf("%w: git left %q in %s", errOwnMachine, line, name)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// fetchedID returns what a fetch that succeeded was listed. Git succeeds even if it cannot write that
// down, as on a full disk. A ref that was not listed makes it fail.
func fetchedID(job client.Git, messages string) (wire.ID, error) {
	switch ids, err := readIDs(job, "FETCH_HEAD"); {
	case err != nil:
		return wire.ID{}, err
	case len(ids) > 0:
		return ids[0], nil
	case strings.Contains(messages, "shallow roots are not allowed"):
		return wire.ID{}, wrong("git rejected the shallow boundary: %s", messages)
	}
	return wire.ID{}, fmt.Errorf("%w: git succeeded, but wrote nothing to FETCH_HEAD", errOwnMachine)
}

// addCommits stands for git commit. Parents come first.
func addCommits(ctx context.Context, git client.Git, commits ...*gen.Commit) error {
	if len(commits) == 0 {
		return nil
	}
	return git.Feed(ctx, func(out io.Writer) error { return gen.WriteThinPack(out, commits...) }, "unpack-objects", "-q")
}

// beyondHistory returns c and those of its ancestors that g.history lacks,
// oldest first.
func (g *gitClients) beyondHistory(c *gen.Commit) (commits []*gen.Commit) {
	for ; c != nil; c = c.Parent {
		if _, held := g.inHistory.Load(c.ID); held {
			break
		}
		commits = append(commits, c)
	}
	slices.Reverse(commits)
	return commits
}

func (g *gitClients) push(ctx context.Context, remote client.Remote, b *branch, next *gen.Commit, _ bool) outcome {
	if next != nil {
		if err := addCommits(ctx, g.agents, next); err != nil {
			return ended(err)
		}
	}
	return ended(forcePush(ctx, g.agents, remote, b, next, g.load.Plain))
}

// forcePush has git compare the listing with what was acknowledged, and push.
func forcePush(ctx context.Context, git client.Git, remote client.Remote, b *branch, next *gen.Commit, plain bool) error {
	lease, refspec := "--force-with-lease="+b.ref+":", ":"+b.ref
	if b.tip != nil {
		lease += b.tip.ID.String()
	}
	if next != nil {
		refspec = next.ID.String() + refspec
	}
	args := []string{"push", lease, remote.WithPassword(), refspec}
	if git.Messages != nil {
		args = append(args, "--progress")
	}
	_, err := git.Run(ctx, args...)
	switch {
	case err == nil:
		return nil
	case says(err, "[remote rejected]"):
		return &client.RefusedError{Message: err.Error(), Reported: true}
	case says(err, "(stale info)") && plain:
		return fmt.Errorf("%w: %s", errUnlisted, b.ref) // or it was stale: git does not say which
	case says(err, "(stale info)"):
		return wrong("%s was listed as another value after %s was acknowledged", b.ref, idOf(b.tip))
	}
	return fmt.Errorf("%w: %w", errUnanswered, explained(err))
}

func says(err error, text string) bool { return err != nil && strings.Contains(err.Error(), text) }

var (
	gitStatus  = regexp.MustCompile(`returned error: (\d{3})`)
	gitStarved = regexp.MustCompile(`No space left|Out of diskspace|Disk quota|Cannot allocate memory|Out of memory|Too many open files|cannot fork|unable to create thread`)
	gitWrong   = regexp.MustCompile(`did not send all necessary objects|pack is corrupted|unresolved delta|appears twice|failed to read delta|final sha1 did not match`)
)

// explained returns git's failure as the error that the generator would have had.
func explained(err error) error {
	if status := gitStatus.FindStringSubmatch(err.Error()); status != nil {
		code, _ := strconv.Atoi(status[1])
		return &client.StatusError{Code: code, Message: err.Error()}
	}
	for line := range strings.Lines(err.Error()) {
		if gitStarved.MatchString(line) && !strings.Contains(line, "remote") {
			return fmt.Errorf("%w: %w", errOwnMachine, err) // Objects that it could not store or check are not the server's fault.
		}
	}
	if gitWrong.MatchString(err.Error()) {
		return wrong("%w", err)
	}
	return err
}

func (g *gitClients) read(ctx context.Context, remote client.Remote, q query) outcome {
	lender := g.history
	if q.Have == nil {
		lender = client.Git{}
	}
	job, err := newRepository(g.dir, remote, lender)
	if err != nil {
		return ended(err)
	}
	defer os.RemoveAll(job.Dir)
	switch {
	case q.blobs != nil:
		return g.fetchBlobs(ctx, job, remote, q)
	case q.isClone():
		return g.clone(ctx, job, remote, q)
	}
	o := g.fetch(ctx, job, remote, q)
	// The default branch's commit joins the history only now that its own job,
	// which must lack it, has ended.
	if q.ref == gen.Main && o.err == nil {
		commits := g.beyondHistory(q.Want)
		if o.err = addCommits(ctx, g.history, commits...); o.err == nil {
			g.inHistory.Store(q.Want.ID, true)
		}
	}
	return o
}

func (g *gitClients) withOptions(q query, args ...string) []string {
	if g.load.NoTags {
		args = append(args, "--no-tags")
	}
	if q.Filter != "" {
		args = append(args, "--filter="+q.Filter)
	}
	switch {
	case q.Depth == gen.InfiniteDepth:
		args = append(args, "--unshallow")
	case q.HaveShallow:
		args = append(args, fmt.Sprint("--deepen=", q.Depth-1))
	case q.Depth > 0:
		args = append(args, fmt.Sprint("--depth=", q.Depth))
	}
	return append(args, "--quiet")
}

// clone leaves checking the objects to git.
func (g *gitClients) clone(ctx context.Context, job client.Git, remote client.Remote, q query) outcome {
	args := []string{"clone", "--template=", "--single-branch", remote.WithPassword(), "clone"}
	clone := client.Git{Dir: filepath.Join(job.Dir, "clone")}
	if q.kind == report.Checkout {
		clone.Dir = filepath.Join(clone.Dir, ".git")
	} else {
		args = append(args, "--bare")
	}
	if q.ref != gen.Main {
		args = append(args, "--branch", strings.TrimPrefix(q.ref, "refs/heads/"))
	}
	if _, err := job.Run(ctx, g.withOptions(q, args...)...); err != nil {
		return ended(explained(err))
	}
	o := ended(nil)
	head, err := clone.Run(ctx, "rev-parse", "HEAD")
	if err != nil {
		return outcome{at: o.at, err: err}
	}
	boundary, err := readIDs(clone, "shallow")
	if err != nil {
		return outcome{at: o.at, err: err}
	}
	listed, _ := wire.ParseID([]byte(head)) // a malformed id stays wrong
	if o.err = q.accept(listed); o.err == nil && slices.Contains(boundary, listed) != (q.Depth == 1) {
		o.err = wrong("wrong shallow boundary for %s", listed)
	}
	return o
}

// fetchBlobs runs the command that git starts when a blobless clone lacks files.
func (g *gitClients) fetchBlobs(ctx context.Context, job client.Git, remote client.Remote, q query) outcome {
	config := bareConfig + fmt.Sprintf("\n[fetch]\nnegotiationAlgorithm = noop\n[remote \"origin\"]\npromisor = true\nurl = %s", remote.WithPassword())
	if err := writeLine(job, "config", config); err != nil {
		return ended(err)
	}
	args := []string{"fetch", "--quiet", "origin", "--no-tags", "--no-write-fetch-head", "--filter=" + q.Filter}
	for _, id := range q.blobs {
		args = append(args, id.String())
	}
	if _, err := job.Run(ctx, args...); err != nil {
		return ended(explained(err))
	}
	return ended(nil).checked(q.Want, func() error { return g.checkKept(job, q) })
}

func (g *gitClients) fetch(ctx context.Context, job client.Git, remote client.Remote, q query) outcome {
	if q.Have != nil {
		err := errors.Join(addCommits(ctx, job, g.beyondHistory(q.Have)...), writeLine(job, "refs/have", q.Have.ID.String()))
		if err == nil && q.HaveShallow {
			err = writeLine(job, "shallow", q.Have.ID.String())
		}
		if err != nil {
			return ended(err)
		}
	}
	args := []string{"fetch", remote.WithPassword(), q.ref}
	if q.ref == "" {
		args[2] = q.Want.ID.String()
	}
	// Git checks that it has all that it needs. But these kinds fetch what the
	// job has borrowed, so their packs are kept, and checked here.
	kept := q.kind == report.Behind || q.HaveShallow
	if kept {
		args = append(args, "--keep")
	}
	var messages strings.Builder
	job.Messages = &messages
	_, err := job.Run(ctx, g.withOptions(q, args...)...)
	o, fetched := ended(nil), wire.ID{}
	if err == nil {
		fetched, err = fetchedID(job, messages.String())
	}
	if err != nil && !says(err, "couldn't find remote ref") {
		return outcome{at: o.at, err: explained(err)}
	}
	if o.err = q.accept(fetched); !kept {
		return o
	}
	return o.checked(q.Want, func() error { return g.checkKept(job, q) })
}

// checkKept checks the one pack that a job has, and its shallow boundary.
func (g *gitClients) checkKept(job client.Git, q query) (err error) {
	packs, _ := filepath.Glob(filepath.Join(job.Dir, "objects/pack/*.pack")) // the pattern is sound
	if len(packs) != 1 {
		return fmt.Errorf("git kept %d packs", len(packs))
	}
	var answer gen.Answer
	if answer.Shallow, err = readIDs(job, "shallow"); err != nil {
		return err
	}
	if q.HaveShallow && !slices.Contains(answer.Shallow, q.Have.ID) {
		answer.Unshallow = []wire.ID{q.Have.ID}
	}
	if answer.Pack, err = os.ReadFile(packs[0]); err != nil {
		return fmt.Errorf("%w: %w", errOwnMachine, err)
	}
	return q.check(g.model, answer)
}

const bareConfig = "[core]\nbare = true\nfsync = none\nrepositoryformatversion = 1\n[extensions]\nobjectformat = " + wire.ObjectFormat
