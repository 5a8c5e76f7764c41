package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture"
	"kedge.dev/kedge/lab/torture/check"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/torture/record"
	"kedge.dev/kedge/lab/torture/rig"
)

type tortureCommand struct {
	Mixed    tortureRun      `cmd:"" name:"run" default:"withargs" help:"Start a cluster, load it, break it, and check what clients saw."`
	Failover tortureFailover `cmd:"" help:"Kill and pause the committer under a steady load; no push through another server may fail or be slow."`
	Drill    tortureDrill    `cmd:"" help:"Stage late entries, restores, wrong clocks, damaged spools, outages and floods, each on a cluster of its own."`
	Faults   tortureFaults   `cmd:"" help:"Only start a cluster and break it."`
	Record   tortureRecord   `cmd:"" help:"Only load some URLs and write a history."`
	Audit    tortureAudit    `cmd:"" help:"Only clone every repository that some histories mention, and write a history."`
	Check    tortureCheck    `cmd:"" help:"Only check some histories."`
}

type tortureCommon struct {
	Seed   uint64        `default:"1" help:"Fixes the faults and the clients' choices."`
	Retain time.Duration `default:"10s" help:"The servers' retention window."`
	Repos  []string      `default:"torture/a,torture/b,torture/c" help:"Repositories that nobody else pushes to."`
}

type tortureCluster struct {
	Kedge   string `default:"kedge" help:"The program under test."`
	Dir     string `help:"A new folder for histories, logs and data. Default: a temporary one."`
	Servers int    `default:"8"`
	// Bucket checks the promises on a real store. The gain was not measured. It is off because it needs a bucket and
	// credentials, and leaves data there. Give it before you rely on a new kind of store. See journal/measurements/ceph.md for what
	// one did differently.
	Bucket string `placeholder:"URL" help:"Keep the objects in this real bucket, behind the store's faults. Each run leaves a prefix there."`
	Tier   string `default:"standard" help:"The store's latency tier."`
	Port   int    `help:"The first port for the store and the servers. Default: any."`
	// DirectReads makes a few servers share reads, as only a large fleet otherwise does. With 1, an earlier build had
	// no violation in 146,917 operations under 91 faults; no gain was measured. It is off so that the servers' default
	// is what is checked. Set it after a change to shared reads. See journal/decisions/shared-reads.md.
	DirectReads int `help:"The servers' --direct-reads. With 1, every read of an index goes through a peer. Default: theirs."`
}

type tortureSchedule struct {
	Duration time.Duration `default:"2m"`
	Gap      time.Duration `default:"1.4s" help:"The mean time between faults."`
	Pause    time.Duration `default:"20s" help:"The length of a pause. Other faults are in proportion."`
	Only     []string      `help:"Only these faults."`
}

type tortureLoad struct {
	Teams int     `default:"32" help:"Teams of five clients, each fighting over its own few refs."`
	Rate  float64 `default:"2000" help:"The most operations a second."`
	Bulk  float64 `default:"3" help:"Pushes of megabytes a second, at most. Any at all also adds wide trees and a long listing."`
	// Assets reaches the code for large blobs and slow readers. The gain was not measured. It is off because it needs
	// much more disk and time. Set it after a change to that code. See journal/decisions/fault-check.md.
	Assets float64 `help:"Large files added or edited a second, at most. Any at all also adds a large repository, and slow readers."`
}

type tortureTarget struct {
	URL   []string `required:"" help:"The servers, such as http://host:7401."`
	Token string   `required:"" help:"A token with admin access to the repositories and to new ones beside them."`
	Name  string   `default:"r" help:"Must differ among recorders that share repositories."`
	Out   string   `required:"" help:"The history to write."`
}

func (c tortureCluster) config(retain time.Duration) (rig.Config, error) {
	kedge, err := exec.LookPath(c.Kedge)
	if err != nil {
		return rig.Config{}, fmt.Errorf("%w; run go build -o bin/ ./cmd/... and pass --kedge bin/kedge", err)
	}
	if c.Dir == "" {
		c.Dir, err = os.MkdirTemp("", "kedge-torture")
	}
	return rig.Config{Kedge: kedge, Dir: c.Dir, Servers: c.Servers, Bucket: c.Bucket, Tier: c.Tier, Retain: retain, Port: c.Port, DirectReads: c.DirectReads}, err
}

func (s tortureSchedule) seeded(seed uint64) rig.Schedule {
	return rig.Schedule{Seed: seed, Gap: s.Gap, Pause: s.Pause, Only: s.Only}
}

func (t tortureTarget) record(config record.Config, f func(*record.Recorder) error) error {
	out, err := history.Create(t.Out)
	if err != nil {
		return err
	}
	config.URLs, config.Token, config.Name = t.URL, t.Token, t.Name
	return errors.Join(f(record.New(config, out)), out.Close())
}

type tortureRun struct {
	tortureCommon
	tortureCluster
	tortureSchedule
	tortureLoad
	// SafetyOnly spares false alarms where timings mean nothing. The gain was not measured. It is off because speed
	// and availability are promised too. Turn it on for an overloaded machine, or for histories that lack some faults.
	// No journal entry covers the choice; journal/decisions/simulation.md has a run with it.
	SafetyOnly bool `help:"Leave out the rules about speed and availability."`
}

func (c *tortureRun) Run(ctx context.Context) error {
	cluster, err := c.config(c.Retain)
	if err != nil {
		return err
	}
	load := record.Config{Name: "r", Seed: c.Seed, Repos: c.Repos, Teams: c.Teams, Rate: c.Rate, Bulk: c.Bulk, Assets: c.Assets}
	trial := torture.Trial{Cluster: cluster, Load: load, Check: check.Options{SafetyOnly: c.SafetyOnly}, Out: os.Stdout}
	return trial.Mixed(ctx, c.seeded(c.Seed), c.Duration)
}

type tortureFailover struct {
	tortureCommon
	tortureCluster
	Pushes  float64       `default:"250" help:"Pushes a second."`
	Pause   time.Duration `default:"20s"`
	Rounds  int           `default:"2" help:"How often to kill and to pause."`
	MaxWait time.Duration `default:"1s" help:"The limit for a push through another server."`
}

func (c *tortureFailover) Run(ctx context.Context) error {
	cluster, err := c.config(c.Retain)
	if err != nil {
		return err
	}
	load := record.Config{Name: "r", Seed: c.Seed, Repos: c.Repos[:1]}
	trial := torture.Trial{Cluster: cluster, Load: load, Check: check.Options{MaxWait: c.MaxWait}, Out: os.Stdout}
	return trial.Failover(ctx, c.Pushes, c.Pause, c.Rounds)
}

type tortureDrill struct {
	tortureCommon
	tortureCluster
	Names    []string      `arg:"" optional:"" help:"Default: all of them. Give \"help\" for a list."`
	Duration time.Duration `default:"40s" help:"How long each drill goes on starting rounds. Outages and floods take the time that they need."`
	Teams    int           `default:"8" help:"Teams of five clients in the mixed load."`
	Rate     float64       `default:"800" help:"The most operations a second."`
	// GitOnly lets a build whose API differs be checked. The gain was not measured. It is off because it checks less.
	// Turn it on for an older build. See journal/decisions/drills.md.
	GitOnly bool `help:"Leave the API out of the mixed load, as for a build whose API is older."`
	// SafetyOnly spares false alarms where timings mean nothing. The gain was not measured. It is off because speed
	// and availability are promised too. Turn it on for an overloaded machine, or for histories that lack some faults.
	// No journal entry covers the choice; journal/decisions/simulation.md has a run with it.
	SafetyOnly bool `help:"Leave out the rules about speed and availability."`
}

func (c *tortureDrill) Run(ctx context.Context) error {
	cluster, err := c.config(c.Retain)
	if err != nil {
		return err
	}
	if c.Names == nil {
		c.Names = torture.Drills()
	}
	load := record.Config{Name: "r", Seed: c.Seed, Repos: c.Repos, Teams: c.Teams, Rate: c.Rate}
	for _, name := range c.Names {
		trial := torture.Trial{Cluster: cluster, Load: load, Check: check.Options{SafetyOnly: c.SafetyOnly}, GitOnly: c.GitOnly, Out: os.Stdout}
		trial.Cluster.Dir = filepath.Join(cluster.Dir, name)
		if failure := trial.Drill(ctx, name, c.Duration); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", name, failure))
		}
	}
	return err
}

type tortureFaults struct {
	tortureCommon
	tortureCluster
	tortureSchedule
}

func (c *tortureFaults) Run(ctx context.Context) (err error) {
	config, err := c.config(c.Retain)
	if err != nil {
		return err
	}
	cluster, err := rig.Start(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	about := map[string]any{"urls": cluster.URLs(), "token": cluster.Token, "history": filepath.Join(config.Dir, "faults.jsonl")}
	if err := json.NewEncoder(os.Stdout).Encode(about); err != nil {
		return err
	}
	faulty, heal := context.WithTimeout(ctx, c.Duration)
	defer heal()
	collections, err := cluster.Torment(faulty, c.seeded(c.Seed), c.Repos)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "healed, after %d collections; serving until interrupted\n", collections)
	<-ctx.Done()
	return nil
}

type tortureRecord struct {
	tortureCommon
	tortureTarget
	tortureLoad
	Duration time.Duration `default:"2m"`
	// GitOnly lets a build whose API differs be checked. The gain was not measured. It is off because it checks less.
	// Turn it on for an older build. See journal/decisions/drills.md.
	GitOnly bool `help:"Leave out the API, forks, policy, the feed, tokens and LFS."`
	// Hook checks the promises of webhooks too. The gain was not measured. It is off because the servers must be able,
	// and allowed, to reach this machine. Set it if they are. No journal entry covers the flag; see lab/torture.md.
	Hook string `placeholder:"HOST:PORT" help:"Receive a webhook at this address, which the servers must be allowed to reach."`
}

func (c *tortureRecord) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	config := record.Config{Seed: c.Seed, Repos: c.Repos, Teams: c.Teams, Rate: c.Rate, Bulk: c.Bulk, Assets: c.Assets, Retain: c.Retain, API: !c.GitOnly, HookAddress: c.Hook}
	var watch sync.WaitGroup
	defer watch.Wait()
	defer cancel()
	watch.Go(func() { fmt.Println(rig.WatchRangeReads(ctx, c.URL)) })
	return c.record(config, func(r *record.Recorder) error { r.Run(ctx); return nil })
}

type tortureAudit struct {
	tortureCommon
	tortureTarget
	Histories []string `arg:"" type:"existingfile"`
}

func (c *tortureAudit) Run() error {
	events, err := history.Read(c.Histories...)
	if err != nil {
		return err
	}
	return c.record(record.Config{Seed: c.Seed, Repos: c.Repos}, func(r *record.Recorder) error { return r.Audit(events) })
}

type tortureCheck struct {
	Histories  []string      `arg:"" type:"existingfile" help:"All the histories of one run."`
	Retain     time.Duration `default:"10s" help:"The servers' retention window."`
	ClockError time.Duration `help:"How far apart the clocks of the machines that wrote them may have been."`
	MaxWait    time.Duration `default:"15s" help:"The limit for a request to a healthy server."`
	// SafetyOnly spares false alarms where timings mean nothing. The gain was not measured. It is off because speed
	// and availability are promised too. Turn it on for an overloaded machine, or for histories that lack some faults.
	// No journal entry covers the choice; journal/decisions/simulation.md has a run with it.
	SafetyOnly bool `help:"Leave out the rules about speed and availability, which need every fault to be in a history."`
}

func (c *tortureCheck) Run() error {
	events, err := history.Read(c.Histories...)
	if err != nil {
		return err
	}
	report := check.Run(events, check.Options{Retain: c.Retain, ClockError: c.ClockError, MaxWait: c.MaxWait, SafetyOnly: c.SafetyOnly})
	fmt.Print(report)
	return report.Err()
}
