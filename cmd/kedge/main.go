// Kedge is a Git server whose only durable state is a log in object storage.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"kedge.dev/kedge/internal/base/version"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/fence"
)

// commands lists the subcommands. Each has a file of its own, with its flags
// and a Run method that takes the process's context.
type commands struct {
	Version kong.VersionFlag `env:"-" help:"Print the release and the commit."`

	Dev   devCommand   `cmd:"" help:"Run a store and some servers on this machine."`
	Serve serveCommand `cmd:"" help:"Run one server."`
	Store storeCommand `cmd:"" help:"Run a stand-in for S3, with latency and faults on demand."`

	Clone   cloneCommand   `cmd:"" help:"Clone a repository as git clone does, on all cores."`
	Repo    repoCommand    `cmd:"" help:"Create, change, fork, collect and delete repositories."`
	Log     logCommand     `cmd:"" help:"Show who changed which ref, and when."`
	Audit   auditCommand   `cmd:"" help:"Show who changed which ref, beyond the retention window."`
	Check   checkCommand   `cmd:"" help:"Record and show the checks of commits."`
	Landing landingCommand `cmd:"" help:"Land branches once their checks pass."`
	Revert  revertCommand  `cmd:"" help:"Undo a commit or a landing on a branch."`
	Import  importCommand  `cmd:"" help:"Bring in a repository of any size."`
	Mirror  mirrorCommand  `cmd:"" help:"Keep a repository equal to one on another host, or the other way round."`
	Export  exportCommand  `cmd:"" help:"Write a repository out as a plain bare one."`
	Verify  verifyCommand  `cmd:"" help:"Check a repository in the bucket, end to end."`
	Repair  repairCommand  `cmd:"" help:"Put back files that the bucket has lost or damaged."`
	Bucket  bucketCommand  `cmd:"" help:"Check a store, copy a bucket, or raise its format level."`
	Token   tokenCommand   `cmd:"" help:"Print a new token, or revoke one."`
	Hook    hookCommand    `cmd:"" help:"Add, list and delete the webhooks of a repository, an owner or the cluster."`
	Usage   usageCommand   `cmd:"" help:"Show the bytes that repositories and owners store."`
	Owner   ownerCommand   `cmd:"" help:"Suspend an owner, or export or delete all its repositories."`
	Limits  limitsCommand  `cmd:"" help:"Show or change the limits on owners and tokens."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commands{}, parserOptions(ctx)...)
	err := command.Run()
	if command.Command() == "serve" && errors.Is(err, fence.ErrResumed) {
		err = errors.Join(err, restart())
	}
	if advice := bucket.Mistake(err); advice != "" && !strings.Contains(err.Error(), advice) {
		err = fmt.Errorf("%w (%s)", err, advice)
	}
	if err != nil {
		command.FatalIfErrorf(shownError{err})
	}
}

// restart replaces the process with a new one, which remembers nothing. It returns only if it fails.
func restart() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}

func parserOptions(ctx context.Context) []kong.Option {
	return []kong.Option{
		kong.Name("kedge"),
		kong.Description("Git hosting with one ordered log in object storage. Try: kedge dev"),
		kong.DefaultEnvars("KEDGE"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Vars{"version": "kedge " + version.Release + " " + version.Commit()},
		kong.ShortUsageOnError(),
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)),
		kong.NamedMapper("path", kong.MapperFunc(decodePath)),
		kong.NamedMapper("exclusion", kong.MapperFunc(decodeExclusion)),
		kong.PostBuild(strictArguments),
		kong.WithBeforeReset(skipEmptyVariables),
	}
}
