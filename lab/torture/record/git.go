package record

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/torture/history"
)

// cloneGap is the rest between clones by the git program.
const cloneGap = 500 * time.Millisecond

// What the git program says when it fails.
var (
	gitCutOff   = regexp.MustCompile(`early EOF|unexpected disconnect|RPC failed|hung up`)
	gitDamaged  = regexp.MustCompile(`did not send all necessary|corrupt|bad object|inflate|appears twice|unresolved delta|protocol error`)
	gitUnlisted = regexp.MustCompile(`fatal: unable to access`)
	gitNotFound = regexp.MustCompile(`fatal: repository '.*' not found`)
	gitRefusal  = regexp.MustCompile(`remote error: (.*)`)
	gitRejected = regexp.MustCompile(`\[remote rejected\] \((.*)\)`)
	// gitUnsent is a push that git found needless or doomed from the listing.
	gitUnsent = regexp.MustCompile(`\[up to date\]|\[rejected\]`)
)

var (
	// errUnsent is a push that git chose not to send, so that there is nothing to record.
	errUnsent = errors.New("not sent")
	// errUnlisted is a command that failed at its first request, before it could push.
	errUnlisted = errors.New("no listing")
)

func (a *actor) keepCloning(ctx context.Context) {
	for rest(ctx, cloneGap) {
		a.cloneWithGit(route{server: a.anyServer(), repo: a.Repos[a.random.IntN(len(a.Repos))]})
	}
}

// cloneWithGit records a clone as a listing of the refs that arrived, once they pass fsck.
func (a *actor) cloneWithGit(to route) *history.Event { return a.cloneFork(to, nil) }

// cloneFork is cloneWithGit for a repository whose refs are its origin's, if it has one.
func (a *actor) cloneFork(to route, origin *history.Origin) *history.Event {
	protocol := []string{"0", "2", "2"}[a.random.IntN(3)]
	e := &history.Event{Kind: history.List, How: "git-clone-v" + protocol, Prefixes: []string{everything}, Seen: history.Now(), Origin: origin}
	a.perform(to, e, func() error {
		return inScratch(to.server, func(ctx context.Context, git client.Git, proxy string) error {
			_, err := git.Run(ctx, "-c", proxy, "-c", "protocol.version="+protocol, "clone", "--quiet", "--mirror", "--template=", a.remote(to).WithPassword(), "clone")
			// What follows is the checker's own work, and no part of the request.
			e.End, git.Dir = history.Now(), filepath.Join(git.Dir, "clone")
			if err != nil {
				return collect(e, func(client.Visitor) error { return readFailure(err) })
			}
			if _, err := git.Run(ctx, "fsck", "--strict", "--no-dangling"); err != nil {
				return fmt.Errorf("%w: %w", errWrong, err)
			}
			return collect(e, func(visit client.Visitor) error { return visitLocalRefs(ctx, git, visit) })
		})
	})
	return e
}

func visitLocalRefs(ctx context.Context, git client.Git, visit client.Visitor) error {
	refs, err := git.Run(ctx, "for-each-ref", "--format=%(refname) %(objectname)")
	for line := range strings.SplitSeq(refs, "\n") {
		name, id, _ := strings.Cut(line, " ")
		visit([]byte(name), []byte(id))
	}
	return err
}

// readFailure turns git's complaint into the error that the protocol client would have given.
func readFailure(err error) error {
	text := err.Error()
	switch refusal := gitRefusal.FindStringSubmatch(text); {
	case gitNotFound.MatchString(text):
		return &client.StatusError{Code: http.StatusNotFound, Message: text}
	case gitUnlisted.MatchString(text):
		return fmt.Errorf("%w: %s", errUnlisted, text)
	case refusal != nil:
		return &client.RefusedError{Message: refusal[1]}
	case gitDamaged.MatchString(text) && !gitCutOff.MatchString(text):
		return fmt.Errorf("%w: %s", errWrong, text)
	default:
		return err
	}
}

// pushWithGit sends a push of one ref with the git program, which unlike the
// protocol client may post it twice when a connection dies.
func (a *actor) pushWithGit(to route, p *proposal) {
	update, e := p.updates[0], p.event()
	// Git leaves out what the server's listing says it has, so every object is promised.
	e.How, e.Seen = "git-push", history.Now()
	a.perform(to, e, func() error {
		return inScratch(to.server, func(ctx context.Context, git client.Git, proxy string) error {
			objects := pack(p.family.commit(update.New).since(nil), nil)
			if err := git.Feed(ctx, func(w io.Writer) error { _, err := w.Write(objects); return err }, "unpack-objects", "-q"); err != nil {
				return err
			}
			lease := "--force-with-lease=" + update.Ref + ":" + formatID(update.Old)
			cmd := exec.CommandContext(ctx, "git", "-c", proxy, "push", "--porcelain", lease, a.remote(to).WithPassword(), formatID(update.New)+":"+update.Ref)
			cmd.Dir = git.Dir
			cmd.Env = client.GitEnv()
			client.CancelAsGroup(cmd)
			out, err := cmd.CombinedOutput()
			return pushFailure(string(out), err)
		})
	})
	p.family.learn(e)
}

func pushFailure(output string, err error) error {
	switch rejection := gitRejected.FindStringSubmatch(output); {
	case gitUnsent.MatchString(output):
		return errUnsent
	case err == nil:
		return nil
	case rejection != nil:
		return &client.RefusedError{Message: rejection[1], Reported: true}
	default:
		return readFailure(fmt.Errorf("git push: %w: %s", err, output))
	}
}

// inScratch runs f in an empty repository, with the setting by which git reaches the server.
func inScratch(server string, f func(ctx context.Context, git client.Git, proxy string) error) error {
	ctx, cancel := requestContext()
	defer cancel()
	return inFolder(ctx, func(git client.Git) error {
		proxy, err := tunnel(ctx, server)
		if err != nil {
			return err
		}
		return f(ctx, git, "http.proxy="+proxy)
	})
}
