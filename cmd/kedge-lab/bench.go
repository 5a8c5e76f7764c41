package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/report"
)

// gcPercent trades memory for rare collections, each of which delays requests.
const gcPercent = 300

// clientFlags say how the clients behave.
type clientFlags struct {
	Branches uint `group:"Load" help:"Live branches (500 or 5,000)."`
	Plain    bool `group:"Load" help:"Use the repository's plain URL, not each agent's view."`
	NoTags   bool `group:"Load" help:"Fetch and clone with --no-tags."`
}

func (f clientFlags) load(preset scale) bench.Load {
	return bench.Load{Branches: cmp.Or(int(f.Branches), preset.branches), Plain: f.Plain, NoTags: f.NoTags, Shards: 1}
}

type benchCommand struct {
	Subject subjectFlags `embed:""`
	Client  clientFlags  `embed:""`

	Duration       time.Duration `group:"Load" default:"30s" help:"How long to measure. A multiple of 10s keeps the mean rates."`
	WarmUp         time.Duration `group:"Load" default:"3s" help:"How long to run before measuring."`
	Pushes         *float64      `group:"Load" help:"Pushes a second (50 or 250)."`
	Reads          *float64      `group:"Load" help:"Reads a second (67 or 333). Each loop fetches, whatever this is."`
	LargeShare     float64       `group:"Load" default:"0.01" help:"Share of the commits that carry megabytes."`
	LargeKiB       uint          `group:"Load" name:"large-kib" default:"2048" help:"Their mean size."`
	FullCloneEvery time.Duration `group:"Load" default:"1m" help:"Time between full clones; 0 for none."`
	GitLoops       float64       `group:"Load" default:"2" help:"Loops a second run by the real git program."`
	EvenServers    bool          `group:"Load" help:"Draw servers evenly, not by Zipf."`
	Followers      int           `group:"Load" help:"So many of the servers get a copy but no requests, to see what following costs."`
	Timeout        time.Duration `group:"Load" default:"30s" help:"How long after it was due a request has failed."`

	Shard   int   `group:"Several load machines" help:"Which part of the load this machine sends, from 0."`
	Shards  int   `group:"Several load machines" default:"1" help:"How many parts there are."`
	StartAt int64 `group:"Several load machines" help:"Unix time at which all begin to warm up." placeholder:"SECONDS"`

	Fault    bench.Action  `group:"Fault" enum:",kill,pause,external" default:"" help:"Take servers out: kill, pause, or external if someone else does it."`
	Victim   []string      `group:"Fault" default:"committer" help:"Which: numbers from 0, and 'committer'."`
	FaultAt  time.Duration `group:"Fault" default:"5s" help:"When, from the start of measuring."`
	FaultFor time.Duration `group:"Fault" default:"20s" help:"How long they are paused, or get no new requests."`

	Interval time.Duration `group:"Output" default:"1s" help:"The step of the timeline."`
	JSON     string        `group:"Output" type:"path" help:"Write the results to this file." placeholder:"FILE"`
}

func (c *benchCommand) load() (bench.Load, error) {
	preset := scales[c.Subject.Scale]
	load := c.Client.load(preset)
	load.Duration, load.WarmUp, load.Interval, load.Timeout = c.Duration, c.WarmUp, c.Interval, c.Timeout
	load.Pushes, load.Reads = *cmp.Or(c.Pushes, &preset.pushes), *cmp.Or(c.Reads, &preset.reads)
	load.LargeShare, load.LargeBytes = c.LargeShare, int(c.LargeKiB)<<10
	load.FullCloneEvery, load.GitLoops, load.EvenServers = c.FullCloneEvery, c.GitLoops, c.EvenServers
	load.Shard, load.Shards, load.Followers = c.Shard, c.Shards, c.Followers
	if c.StartAt != 0 {
		load.StartAt = time.Unix(c.StartAt, 0)
	}
	if c.Fault == "" {
		return load, load.Validate()
	}
	load.Fault = bench.Fault{Action: c.Fault, At: c.FaultAt, For: c.FaultFor}
	for _, victim := range c.Victim {
		if victim == "committer" {
			load.Fault.Committer = true
		} else if server, err := strconv.Atoi(victim); err == nil {
			load.Fault.Servers = append(load.Fault.Servers, server)
		} else {
			return load, fmt.Errorf("victim %q is neither a number nor 'committer'", victim)
		}
	}
	return load, load.Validate()
}

func (c *benchCommand) Run(ctx context.Context) error {
	return c.around(ctx, func(s bench.Subject, run func(bench.Subject) error) error { return run(s) })
}

// around gives do each subject, and a function that puts it under the load.
func (c *benchCommand) around(ctx context.Context, do func(s bench.Subject, run func(bench.Subject) error) error) error {
	load, err := c.load()
	if err != nil {
		return err
	}
	if c.Subject.Stock && c.Fault != "" {
		return errors.New("--fault needs several servers, and --stock has one")
	}
	debug.SetGCPercent(gcPercent)
	var results []*report.Result
	run := func(s bench.Subject) error {
		result, err := bench.Run(ctx, s, load)
		if err == nil {
			results = append(results, result)
		}
		return err
	}
	err = c.Subject.each(ctx, func(s bench.Subject) error { return do(s, run) })
	return errors.Join(err, publish(results, c.JSON))
}

// publish prints results and writes them to the file, if one is named. It
// fails if any answer was wrong.
func publish(results []*report.Result, file string) (err error) {
	for _, result := range results {
		result.Print(os.Stdout)
		err = errors.Join(err, result.Err())
	}
	if file != "" && len(results) > 0 {
		err = errors.Join(err, report.WriteFile(file, results))
	}
	return err
}
