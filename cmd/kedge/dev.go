package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"kedge.dev/kedge/internal/dev"
)

// devCommand runs a whole cluster on this machine. A flag that is a pointer is
// passed on only if it was given, so that the children keep their own defaults.
type devCommand struct {
	retiredFlags
	Dir          string        `default:".kedge" help:"Where the data, the logs and cluster.json are kept."`
	Servers      int           `default:"3" help:"How many servers to run."`
	Port         int           `default:"7400" help:"The store's port. The servers take those that follow."`
	WriteLatency time.Duration `default:"30ms" help:"How long the store takes to write."`
	ReadLatency  time.Duration `default:"10ms" help:"How long the store takes to read."`
	// TailFraction, with TailFactor, makes some requests slow, as a real store's are. The gain was not measured. It is
	// off because it only slows the cluster. Turn it on to measure how that shows in latency. No journal entry covers
	// it.
	TailFraction   *float64       `help:"The fraction of storage requests that are slower."`
	TailFactor     *float64       `help:"How many times slower those are."`
	GossipLoss     float64        `default:"0.01" help:"The fraction of gossip that is lost. 1 turns gossip off."`
	OwnConnections bool           `default:"true" negatable:"" help:"Turn it off behind an HTTP proxy that pools connections."`
	IdleAfter      *time.Duration `help:"How long a server keeps its replica of an unused repository."`
	Retain         *time.Duration `help:"How long old log positions stay readable. Here it may be as short as you like. To shorten it in a folder that has had a longer one, set KEDGE_SHORTEN_RETAIN_FROM to that."`
}

func (*devCommand) Help() string {
	return `Each part is its own process, and is restarted if it dies. Other settings reach the servers through the environment:

    KEDGE_GOSSIP_DELAY=200ms kedge dev --servers 8 --retain 1m`
}

func (c *devCommand) Run(ctx context.Context) error {
	c.warn()
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, cancel := dev.WhileParentLives(ctx, executable)
	defer cancel()

	store := appendFlag(nil, "write-latency", &c.WriteLatency)
	store = appendFlag(store, "read-latency", &c.ReadLatency)
	store = appendFlag(store, "tail-fraction", c.TailFraction)
	store = appendFlag(store, "tail-factor", c.TailFactor)
	server := appendFlag(nil, "gossip-loss", &c.GossipLoss)
	server = appendFlag(server, "own-connections", &c.OwnConnections)
	server = appendFlag(server, "idle-after", c.IdleAfter)
	server = appendFlag(server, "retain", c.Retain)
	return dev.Run(ctx, dev.Config{
		Executable:  executable,
		Dir:         c.Dir,
		Servers:     c.Servers,
		Port:        c.Port,
		StoreFlags:  store,
		ServerFlags: server,
		Output:      os.Stdout,
	})
}

func appendFlag[T any](flags []string, name string, value *T) []string {
	if value == nil {
		return flags
	}
	return append(flags, fmt.Sprintf("--%s=%v", name, *value))
}
