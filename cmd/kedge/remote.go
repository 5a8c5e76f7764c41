package main

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/alecthomas/kong"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/dev"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// remoteFlags are shared by the administrative commands.
type remoteFlags struct {
	Server  string `group:"Where" placeholder:"URL" help:"Any server of the cluster."`
	Token   string `group:"Where" pasted:"" help:"A token for that server."`
	Bucket  string `group:"Where" placeholder:"URL" help:"Work on the bucket itself, with no server and no token."`
	Cluster string `group:"Where" placeholder:"FILE" help:"The cluster.json of a kedge dev. Default: .kedge/cluster.json."`
	WorkDir string `group:"Where" type:"path" placeholder:"DIR" help:"For temporary files, which can be as large as the repository. Default: in your cache folder."`

	JSON bool `name:"json" help:"Print the result as JSON. Progress still goes to standard error."`

	// given has the names of the flags that are on the command line, and not only in the environment.
	given map[string]bool
	// onlyReads is set by a command that must work with no permission to write to the bucket.
	onlyReads bool
	// command is its path, such as "repo set".
	command string
	// mayBegin says that the command brings a repository in, which may be a bucket's first.
	mayBegin bool
	// freesRoom is set by a command that can delete from a store which is too full for the probe.
	freesRoom bool
	// changes is set by a command that may change a repository while the cluster is stopped.
	changes wal.Repo
}

// AfterApply is called by the parser.
func (f *remoteFlags) AfterApply(parsed *kong.Context) error {
	f.given = givenFlags(parsed)
	f.command = parsed.Selected().Path()
	f.mayBegin = slices.Contains([]string{"import", "mirror", "repo create"}, f.command) && !f.given["push"]
	return nil
}

// A repoName is an argument of the form OWNER/NAME.
type repoName wal.Repo

func (r *repoName) UnmarshalText(text []byte) error {
	repo, err := wal.ParseRepo(string(text))
	*r = repoName(repo)
	return err
}

// with runs a command against wherever the flags point.
func (f *remoteFlags) with(ctx context.Context, command func(*admin.Remote) error) error {
	if err := f.resolve(); err != nil {
		return err
	}
	if f.Server == "" {
		return f.onBucket(ctx, func(store bucket.Bucket, dir string) error { return withLocalServer(ctx, store, dir, command) })
	}
	return advise(command(&admin.Remote{Client: client.Client{Server: f.Server, Token: f.Token}}))
}

// resolve sets Server, or else Bucket, and both if they are known to be of one cluster. The
// command line takes precedence over the environment, so that a variable cannot send a
// command to another cluster.
func (f *remoteFlags) resolve() error {
	chosen := ""
	for _, name := range []string{"server", "bucket", "cluster"} {
		switch {
		case !f.given[name]:
		case chosen != "":
			return errors.New("give only one of --server, --bucket and --cluster")
		default:
			chosen = name
		}
	}
	switch {
	case chosen == "bucket":
		f.Server = ""
	case chosen == "cluster", f.Server+f.Bucket == "":
		server, token, store, err := dev.Locate(f.Cluster)
		if err != nil {
			return fmt.Errorf("give --server and --token, or --bucket, or start kedge dev: %w", err)
		}
		f.Server = server
		f.Bucket = store
		if !f.given["token"] {
			f.Token = token
		}
	case f.Server != "":
		f.Bucket = ""
	case f.given["token"]:
		return errors.New("--token is for a server, and the environment names only a bucket; give --server, or --bucket")
	}
	if u, err := url.Parse(f.Server); f.Server != "" && (err != nil || u.Host == "") {
		return errors.New("--server must be a URL such as http://127.0.0.1:7401")
	}
	if f.WorkDir == "" {
		f.WorkDir = defaultWorkDir()
	}
	return nil
}

func defaultWorkDir() string {
	dir, err := os.UserCacheDir()
	if err != nil {
		return filepath.Join(os.TempDir(), fmt.Sprint("kedge-", os.Getuid()))
	}
	return filepath.Join(dir, "kedge")
}

// newWorkDir makes an empty folder in another.
func newWorkDir(parent string) (string, error) {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "replica")
}

// onBucket runs a command with the bucket and an empty folder, once the flags are resolved.
func (f *remoteFlags) onBucket(ctx context.Context, command func(store bucket.Bucket, dir string) error) error {
	if f.Bucket == "" {
		return errors.New("this works on the bucket itself: give --bucket in place of --server")
	}
	store, err := openUsedBucket(ctx, f.Bucket, f.mayBegin)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := f.checkAllowed(ctx, store); err != nil {
		return err
	}
	probed := probedBucket{store, sync.OnceValue(func() error { return probe(ctx, store) })}
	if !f.onlyReads {
		if err := checkNoneOlder(ctx, store); err != nil {
			return err
		}
		err := probed.probe()
		if isFull := errors.Is(err, bucket.ErrNoWrites); isFull && f.freesRoom {
			probed.probe = untilPassed(func() error { return probe(ctx, store) })
		} else if err != nil {
			return err
		}
	}
	if f.changes != "" {
		if err := bucketcopy.SkipLost(ctx, store, f.changes); err != nil {
			return advise(err)
		}
	}
	pinned, err := cluster.Pin(ctx, probed)
	if err != nil {
		return fmt.Errorf("read the bucket: %w", err)
	}
	if slices.Contains(readsPastHolds, f.command) {
		pinned = fence.PastHolds{Bucket: pinned}
	}
	dir, err := newWorkDir(f.WorkDir)
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	return command(pinned, dir)
}

// After a rollback, an administrator needs these commands to see what is left, and to close what it has opened, before resuming.
var (
	readsPastHolds    = []string{"export", "log", "audit", "repo show"}
	worksWhileStopped = append([]string{"repo list", "repo set", "token revoke", "owner show", "owner suspend"}, readsPastHolds...)
)

// checkAllowed refuses what a copy or a stopped cluster does not take. A repair gives a copy only the bytes that it has lost.
func (f *remoteFlags) checkAllowed(ctx context.Context, store bucket.Bucket) error {
	if isCopy, err := bucketcopy.IsUnused(ctx, store); err != nil {
		return fmt.Errorf("read the bucket: %w", err)
	} else if isCopy && !f.onlyReads && f.command != "repair" {
		return bucketcopy.ErrNotPromoted
	}
	if slices.Contains(worksWhileStopped, f.command) {
		return nil
	}
	return fence.CheckRunning(ctx, store)
}

func withLocalServer(ctx context.Context, store bucket.Bucket, dir string, command func(*admin.Remote) error) error {
	actor := "operator"
	if who, err := user.Current(); err == nil {
		actor = who.Username
	}
	// A server tells clients little about its own failures, so show its warnings.
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	local, err := server.StartLocal(ctx, store, dir, actor, log)
	if err != nil {
		return err
	}
	defer local.Close()
	return advise(command(&admin.Remote{Client: client.Client{Server: local.URL, Token: local.Token}}))
}

// advise adds what to do next to the errors that any command can meet.
func advise(err error) error {
	refusal, refused := errors.AsType[*api.Error](err)
	if refused {
		refusal = refusal.Refusal()
	}
	_, unanswered := errors.AsType[*url.Error](err)
	_, untrusted := errors.AsType[x509.UnknownAuthorityError](err)
	var next string
	switch {
	case errors.Is(err, admin.ErrDoNotRepeat):
		return err
	case errors.Is(err, context.Canceled):
		return errors.New("interrupted; nothing is damaged, and the command can be run again")
	case untrusted:
		next = "if the authority is yours, add its certificate to the system's, or on Linux name it in SSL_CERT_FILE"
	case unanswered:
		next = "check --server, or try another server of the cluster"
	case !refused:
		return err
	case refusal.Status == http.StatusUnauthorized:
		next = "give --token; to make one, see kedge token --help"
	case refusal.Code == api.CodeOverLimit:
		next = "see kedge limits"
	case refusal.Status == http.StatusForbidden && strings.HasPrefix(refusal.Message, `subject "`):
		next = "a narrowed token keeps its subject; for another, mint one with --secret or --private-key"
	case refusal.Status == http.StatusForbidden && strings.HasSuffix(refusal.Message, " is suspended"):
		next = "only a token with admin access to all can use its repositories, or run kedge owner resume"
	case refusal.Status == http.StatusForbidden && refusal.Code != "protected":
		next = "use a token that allows it, such as one from kedge token --access admin"
	case refusal.Status == http.StatusNotFound && refusal.Message == "repository not found":
		next = "see kedge repo list"
	case refusal.Status == http.StatusGone:
		next = "kedge log shows the positions that are left"
	case refusal.Code == api.CodeDamaged && refusal.Message != wal.HeldAdvice:
		next = `see "When the bucket loses a file" in docs/recovery.md`
	default:
		return err
	}
	return fmt.Errorf("%w (%s)", err, next)
}

func progress(line string) { fmt.Fprintln(os.Stderr, forTerminal(line)) }

// print shows a command's result, as JSON or else in the given words.
func (f *remoteFlags) print(result any, format string, args ...any) error {
	if f.JSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	_, err := fmt.Println(forTerminal(fmt.Sprintf(format, args...)))
	return err
}
