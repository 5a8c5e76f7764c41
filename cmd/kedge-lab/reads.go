package main

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/reads"
	"kedge.dev/kedge/lab/report"
)

// quietTime is long enough to tell an idle server by a count in hundredths of a second.
const quietTime = 400 * time.Millisecond

type readsCommand struct {
	Start  string   `group:"Target" required:"" help:"Run this kedge binary as 'kedge dev', with one server." placeholder:"BINARY"`
	DevArg []string `group:"Target" sep:"none" help:"One more argument for 'kedge dev'."`
	Tier   string   `group:"Target" enum:"reference,fast,slow,none" default:"reference" help:"The stand-in's latency while reading."`
	Dir    string   `group:"Target" type:"path" help:"Keep data here, and use it again. Default: a temporary folder."`

	dataFlags `embed:""`
	Arrival   reads.Arrival `group:"Data" enum:"imported,pushed,pushed-singly,pushed-by-git,api" default:"pushed" help:"How the history gets into Kedge: ${enum}."`

	Kind   []string      `group:"Load" help:"Measure only these kinds of read."`
	Firsts int           `group:"Load" default:"3" help:"How many restarts each kind's first read is the median of."`
	Settle time.Duration `group:"Load" default:"10s" help:"How long Kedge must be idle after loading."`
	// LoadFor bounds a load that would take very long. The gain was not measured. It is off because only a part of the
	// history is then measured. Set it for a long history that arrives commit by commit. See journal/measurements/upkeep-costs.md
	// for runs with it.
	LoadFor time.Duration `group:"Load" help:"Stop pushing singly, or committing through the API, after so long, and measure what has arrived."`
	JSON    string        `group:"Output" type:"path" help:"Write the results to this file." placeholder:"FILE"`
}

func (c *readsCommand) Run(ctx context.Context) error {
	subject := c.alone(c.Dir)
	return subject.prepare(ctx, func(s bench.Subject) error {
		rows, err := reads.Run{
			Binary: c.Start, DevArgs: c.DevArg, Tier: strings.Replace(c.Tier, "reference", "standard", 1),
			Model: s.Model, Name: s.Repository, Arrival: c.Arrival, Dir: subject.Target.Dir, Scratch: s.Dir,
			Settle: c.Settle, LoadFor: c.LoadFor, Quiet: quietTime, Kinds: c.Kind, Firsts: c.Firsts, Progress: progressOf,
		}.Do(ctx)
		if len(rows) == 0 {
			return err
		}
		if c.JSON != "" {
			err = errors.Join(err, report.WriteFile(c.JSON, rows))
		}
		return errors.Join(err, reads.Print(os.Stdout, rows))
	})
}
