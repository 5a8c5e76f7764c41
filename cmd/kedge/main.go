// Kedge is a Git server whose only durable state is a log in object storage.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands lists the subcommands. Each has a file of its own, with its flags
// and a Run method that takes the process's context.
type commands struct {
	Dev   devCommand   `cmd:"" help:"Run a store and some servers on this machine."`
	Serve serveCommand `cmd:"" help:"Run one server."`
	Store storeCommand `cmd:"" help:"Run a stand-in for S3, with latency and faults on demand."`

	Repo   repoCommand   `cmd:"" help:"Create, change, fork, collect and delete repositories."`
	Log    logCommand    `cmd:"" help:"Show who changed which ref, and when."`
	Import importCommand `cmd:"" help:"Bring in a repository of any size."`
	Export exportCommand `cmd:"" help:"Write a repository out as a plain bare one."`
	Verify verifyCommand `cmd:"" help:"Check a repository in the bucket, end to end."`
	Token  tokenCommand  `cmd:"" help:"Print a new token, or revoke one."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commands{},
		kong.Name("kedge"),
		kong.Description("Git hosting with one ordered log in object storage. Try: kedge dev"),
		kong.DefaultEnvars("KEDGE"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ShortUsageOnError(),
	)
	command.FatalIfErrorf(command.Run())
}
