// Kedge-lab measures and checks a Git service from the outside. It shares no
// Git code with Kedge, so that a mistake in one cannot hide in the other.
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
	Abuse       abuseCommand       `cmd:"" help:"Flood your own cluster with costly requests, and judge what other clients suffer."`
	Bench       benchCommand       `cmd:"" help:"Run the load of a busy monorepo, check every answer, and measure."`
	Ceph        cephCommand        `cmd:"" help:"Run a small Ceph on this machine, for tests that take any bucket."`
	Certificate certificateCommand `cmd:"" help:"Make a TLS certificate for servers on several machines."`
	Cost        costCommand        `cmd:"" help:"Measure what each kind of request costs the servers."`
	Day         dayCommand         `cmd:"" help:"Give a repository a day of pushes quickly, and time what could grow with them."`
	Front       frontCommand       `cmd:"" help:"Pass one machine's requests to the stand-in store, so that the store's link is not the limit."`
	Land        landCommand        `cmd:"" help:"Have many agents land changes on one branch, beside rebasing and retrying."`
	Load        loadCommand        `cmd:"" help:"Generate a repository and load it, for later runs."`
	Many        manyCommand        `cmd:"" help:"Run agents on many small repositories, while others are created and forked."`
	Merge       mergeCommand       `cmd:"" help:"Merge the results of load machines that ran together."`
	Phases      phasesCommand      `cmd:"" help:"Show where requests spent their time, from access logs."`
	Plot        plotCommand        `cmd:"" help:"Draw results as SVG."`
	Rate        rateCommand        `cmd:"" help:"Send thousands of small pushes a second to one repository."`
	Reads       readsCommand       `cmd:"" help:"Compare each kind of read with stock Git: CPU, bytes and time, the first time and afterwards."`
	Routes      routesCommand      `cmd:"" help:"Time every route and command, on small and large repositories, beside stock Git."`
	Cold        coldCommand        `cmd:"" help:"Time the first requests to a server with an empty disk."`
	Size        sizeCommand        `cmd:"" help:"Run the load, collect, and compare the bucket's size with stock Git's."`
	Stats       statsCommand       `cmd:"" help:"Print the statistics of a real or generated history."`
	Tail        tailCommand        `cmd:"" help:"Create many small repositories, and clone a sample cold."`
	Torture     tortureCommand     `cmd:"" help:"Check every promise while servers, disks, links and storage fail under load."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commands{},
		kong.Name("kedge-lab"),
		kong.Description("Load, data and fault checks for Kedge. Try: kedge-lab bench --stock"),
		kong.DefaultEnvars("KEDGE"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ShortUsageOnError(),
	)
	command.FatalIfErrorf(command.Run())
}
