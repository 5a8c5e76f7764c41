package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/report"
)

// gcPercent trades memory for rare collections, each of which delays requests.
const gcPercent = 300

// clientFlags say how the clients behave.
type clientFlags struct {
	Branches uint `group:"Load" help:"Live branches (500 or 5,000)."`
	// Plain measures clients that have no view. It is off because whole lists then dominate: on an earlier build the
	// small loops' p50 was 696 to 1,497 ms, against about 123 with views (docs/performance.md). Turn it on to measure
	// listings. See journal/decisions/long-listings.md.
	Plain bool `group:"Load" help:"Use the repository's plain URL, not each agent's view."`
	// Active measures CI systems that have one URL and one token. On an earlier build the small loops' p50 was 153 to
	// 156 ms, against 696 to 1,497 with --plain (docs/performance.md). It is off because the reference load gives each
	// agent a view. Turn it on to measure such systems. See journal/decisions/active-view.md.
	Active bool `group:"Load" help:"Use the plain URL, and one shared token that carries the active view."`
	// NoTags spares a fetch the list of tags. In the first version, that took the loop's p99 with --plain from
	// infinite to 3 s. It is off because Git asks for tags by default. Turn it on to tell the cost of tags from the
	// rest. See journal/decisions/long-listings.md.
	NoTags bool `group:"Load" help:"Fetch and clone with --no-tags."`
}

func (f clientFlags) load(preset scale) bench.Load {
	return bench.Load{Branches: cmp.Or(int(f.Branches), preset.branches), Plain: f.Plain || f.Active, Active: f.Active, NoTags: f.NoTags, Shards: 1}
}

// fieldFlags say how the clients behave under field conditions.
type fieldFlags struct {
	Clients  string        `group:"Field" enum:"generator,git,git-clones" default:"generator" help:"Who sends the requests: the generator, only real git, or real git for the depth-1 clones."`
	PerRef   time.Duration `group:"Load" default:"4us" help:"The generator waits so long for each listed ref, as git works on it."`
	ReadRate float64       `group:"Field" default:"35" help:"The most that one of the generator's commands reads, in MB a second; 0 for no limit."`
	// RoundTrip imitates distant clients. The gain was not measured. It is off because it adds time that is not the
	// servers'. Set it to see what round trips cost. No journal entry covers the flag; journal/measurements/real-git.md has real
	// Git from 30 ms away.
	RoundTrip      time.Duration `group:"Field" help:"Add this to each of the generator's round trips."`
	Fan            int           `group:"Field" default:"20" help:"The most CI jobs that one push starts."`
	BehindShare    float64       `group:"Field" default:"0.003" help:"Share of the reads that are 1,000 to 10,000 commits behind."`
	DeepenShare    float64       `group:"Field" default:"0.003" help:"Share that deepen a depth-1 clone by 50 commits."`
	BlobsShare     float64       `group:"Field" default:"0.01" help:"Share that fetch 100 files for a blobless clone."`
	OldGitShare    float64       `group:"Field" default:"0.1" help:"Share of the fetches by id that list all refs, as Git 2.39 does."`
	CheckoutShare  float64       `group:"Field" default:"0.1" help:"Share of the blobless clones that check out."`
	UnshallowEvery time.Duration `group:"Field" default:"1m" help:"Time between fetches with --unshallow; 0 for none."`
	LateShare      float64       `group:"Field" default:"0.001" help:"Share of the pushes that come from an old depth-1 clone."`
	LateMoves      int           `group:"Field" default:"3600" help:"How often the default branch has moved since that clone."`
}

// field ignores the flags that have a default, unless on.
func (f fieldFlags) field(on bool) bench.Field {
	field := bench.Field{RealGit: f.Clients == "git", GitClones: f.Clients == "git-clones", Network: client.Network{RoundTrip: f.RoundTrip, PerRef: f.PerRef}}
	if on {
		field.Network.ReadRate, field.Probe, field.Fan = f.ReadRate*1e6, true, f.Fan
		field.BehindShare, field.DeepenShare, field.BlobsShare = f.BehindShare, f.DeepenShare, f.BlobsShare
		field.UnshallowEvery, field.LateShare, field.LateMoves = f.UnshallowEvery, f.LateShare, f.LateMoves
		field.OldGitShare = f.OldGitShare
		field.CheckoutShare = f.CheckoutShare
	}
	return field
}

type benchCommand struct {
	Subject subjectFlags `embed:""`
	Client  clientFlags  `embed:""`
	Field   fieldFlags   `embed:""`

	Duration       time.Duration `group:"Load" default:"30s" help:"How long to measure. A multiple of 10s keeps the mean rates."`
	WarmUp         time.Duration `group:"Load" default:"3s" help:"How long to run before measuring."`
	Pushes         *float64      `group:"Load" help:"Pushes a second (50 or 250)."`
	Reads          *float64      `group:"Load" help:"Reads a second (67 or 333). Each loop fetches, whatever this is."`
	Clones         float64       `group:"Load" default:"0" help:"Depth-1 clones a second, besides those among the reads."`
	Sparse         float64       `group:"Load" default:"0" help:"Sparse checkouts a second, by Kedge's filter of folders."`
	SparseShare    float64       `group:"Load" default:"0.01" help:"Share of the files that each takes."`
	Forks          float64       `group:"Load" default:"0" help:"Forks a second. One in ten is then fetched from."`
	LargeShare     float64       `group:"Load" default:"0.01" help:"Share of the commits that carry megabytes."`
	LargeKiB       uint          `group:"Load" name:"large-kib" default:"2048" help:"Their mean size."`
	FullCloneEvery time.Duration `group:"Load" default:"1m" help:"Time between full clones; 0 for none."`
	GitLoops       float64       `group:"Load" default:"2" help:"Loops a second run by the real git program."`
	// AwaitClones shows that full clones of a huge history end. It only measures, and no gain was measured. It is off because
	// 30 GB take 15 minutes. Turn it on for a last run at full size. See journal/measurements/full-size-of-format-9.md.
	AwaitClones bool `group:"Load" help:"Let the full clones of a huge history end after the load has."`
	// EvenServers loads all servers alike. The gain was not measured. It is off because the reference load is uneven.
	// Turn it on to measure what a fleet can carry. See journal/decisions/spreading.md for runs with it.
	EvenServers bool `group:"Load" help:"Draw servers evenly, not by Zipf."`
	// Followers shows what a server costs that only follows. The gain was not measured. It is off because those
	// servers take none of the load. Set it to measure that cost. See journal/decisions/skeletons.md for a run with it.
	Followers int `group:"Load" help:"So many of the servers get a copy but no requests, to see what following costs."`
	// Steady gives one rate, so that a limit is easier to find. The gain was not measured. It is off because the
	// reference load has bursts. Turn it on to measure the highest rate. See journal/measurements/flow-under-load.md for runs with
	// it.
	Steady bool `group:"Load" help:"Send no bursts."`
	// Quiet gives the small loops' latency with no large reads beside them, and VersusQuiet compares the two. They
	// only measure, and no gain was measured. They are off because the reference load has those reads. Turn them on to
	// see what large reads cost the small. See journal/measurements/flow-under-load.md.
	Quiet        bool          `group:"Load" xor:"quiet" help:"Leave out the clones and the unusual reads."`
	VersusQuiet  int           `group:"Load" xor:"quiet" placeholder:"N" help:"Run with --quiet and without, N times each in turn, and compare the small loops' p99."`
	CompareShare float64       `group:"Load" default:"0.02" help:"Share of the listings that are compared whole."`
	Timeout      time.Duration `group:"Load" default:"30s" help:"How long after it was due a request has failed."`

	Shard  int `group:"Several load machines" help:"Which part of the load this machine sends, from 0."`
	Shards int `group:"Several load machines" default:"1" help:"How many parts there are."`
	// EventShards keeps an event's clones from slowing the machines that time the rest. The gain was not measured. It
	// is off because it needs spare machines. Set it for a huge history, and the events slow and link. See journal/measurements/flow-under-load.md for
	// runs with it.
	EventShards int    `group:"Several load machines" help:"So many shards, the last ones, send only the full, slow or link-filling clones."`
	StartAt     int64  `group:"Several load machines" xor:"begin" help:"Unix time at which all begin to warm up." placeholder:"SECONDS"`
	Meet        string `group:"Several load machines" xor:"begin" help:"Or begin once all have set up. Give them the same name, new for each run." placeholder:"NAME"`

	// Fault shows what clients suffer when servers fail. It only measures, and no gain was measured. It is off because
	// it disturbs the other figures. Set it to time a failover. See journal/reviews/faults-without-a-script.md for a run with
	// it.
	Fault    bench.Action  `group:"Fault" enum:",kill,pause,external" default:"" help:"Take servers out: kill, pause, or external if someone else does it."`
	Victim   []string      `group:"Fault" default:"committer" help:"Which: numbers from 0, 'committer' and 'primary'; or 'none'."`
	FaultAt  time.Duration `group:"Fault" default:"5s" help:"When, from the start of measuring."`
	FaultFor time.Duration `group:"Fault" default:"20s" help:"How long they are paused, or get no new requests."`

	// Event shows what clients suffer from a mishap at peak. It only measures, and no gain was measured. It is off
	// because it disturbs the other figures. Set it to measure one such mishap. See journal/measurements/field-before.md and
	// journal/measurements/flow-under-load.md.
	Event      bench.EventKind `group:"Event" enum:",restart,wipe,repack,link,slow,overload" default:"" help:"What happens at peak: restart (rolling), wipe (every cache), repack, link (full), slow (clones) or overload."`
	EventAfter time.Duration   `group:"Event" default:"10s" help:"It comes with the first burst after so much measuring."`
	EventFor   time.Duration   `group:"Event" default:"20s" help:"How long each of its phases lasts: the full link; the slow clones' arrival, and then their reading; each multiple of the load."`
	SlowClones int             `group:"Event" default:"2000" help:"Slow clones for each server."`
	SlowRate   float64         `group:"Event" default:"20" help:"What each reads, in KB a second."`
	Times      []float64       `group:"Event" default:"3" help:"The multiples of the load in an overload, one after another."`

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
	load.Shard, load.Shards, load.Meet, load.Followers = c.Shard, c.Shards, c.Meet, c.Followers
	load.EventShards = c.EventShards
	load.AwaitClones = c.AwaitClones
	load.Steady = c.Steady
	load.Quiet = c.Quiet
	load.Clones = c.Clones
	load.Sparse, load.SparseShare = c.Sparse, c.SparseShare
	load.Forks = c.Forks
	load.CompareShare = c.CompareShare
	load.Field = c.Field.field(c.Subject.Target.Field)
	if load.Field.RealGit {
		load.GitLoops = 0
	}
	if c.Event != "" {
		load.Event = bench.Event{Kind: c.Event, After: c.EventAfter, For: c.EventFor, Clones: c.SlowClones, ReadRate: c.SlowRate * 1e3, Times: c.Times}
	}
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
		} else if victim == "primary" {
			load.Fault.Primary = true
		} else if server, err := strconv.Atoi(victim); err == nil {
			load.Fault.Servers = append(load.Fault.Servers, server)
		} else if victim != "none" {
			return load, fmt.Errorf("victim %q is not a number, 'committer' or 'primary'", victim)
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
	if c.VersusQuiet > 0 && (c.Shards > 1 || c.Fault == bench.Kill) {
		return errors.New("--versus-quiet needs one load machine, and servers that live; use --quiet in runs of its own")
	}
	if c.Subject.Stock && (c.Fault != "" || c.Event != "") {
		return errors.New("--fault and --event need several servers, and --stock has one")
	}
	restarts := c.Event == bench.Restart || c.Event == bench.Wipe
	if restarts && c.Subject.Target.Start != "" && !c.Subject.Target.Field {
		return fmt.Errorf("with --start, --event %s needs --field", c.Event)
	}
	debug.SetGCPercent(gcPercent)
	var (
		results     []*report.Result
		comparisons bytes.Buffer
	)
	run := func(s bench.Subject) error {
		var loaded, quiet []*report.Result
		for range max(1, c.VersusQuiet) {
			if c.VersusQuiet > 0 {
				result, err := c.runOnce(ctx, s, load, true)
				if err != nil {
					return err
				}
				results, quiet = append(results, result), append(quiet, result)
			}
			result, err := c.runOnce(ctx, s, load, c.Quiet)
			if err != nil {
				return err
			}
			results, loaded = append(results, result), append(loaded, result)
		}
		if quiet != nil {
			report.PrintVersusQuiet(&comparisons, loaded, quiet)
		}
		return nil
	}
	err = c.Subject.each(ctx, func(s bench.Subject) error { return do(s, run) })
	err = errors.Join(err, publish(results, c.JSON))
	fmt.Print(&comparisons)
	return err
}

func (c *benchCommand) runOnce(ctx context.Context, s bench.Subject, load bench.Load, quiet bool) (*report.Result, error) {
	load.Quiet = quiet
	if quiet {
		s.Label += "-quiet"
	}
	silences := c.Subject.Target.silences()
	result, err := bench.Run(ctx, s, load)
	if err == nil && c.Subject.Target.Start != "" && c.Event != "" {
		result.Notes = append(result.Notes, fmt.Sprintf("the servers logged %d times that a peer was silent", c.Subject.Target.silences()-silences))
	}
	return result, err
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
