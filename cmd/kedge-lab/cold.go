package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/upkeep"
)

// gitReadRate is about the most that real git reads, in bytes a second.
const gitReadRate = 35e6

// As in the benchmark, a sparse checkout has sparseShare of the files, and a blobless clone asks for lazyBlobs.
const sparseShare, lazyBlobs = 0.01, 100

type coldCommand struct {
	Subject   subjectFlags  `embed:""`
	Rounds    int           `default:"3" help:"How often to measure each."`
	Settle    time.Duration `default:"30s" help:"How long upkeep has, after loading."`
	FullClone string        `default:"checked" enum:"checked,unchecked,none" help:"Whether to time a full clone, a blobless one and a far fetch. One of over 1 GiB is checked as it arrives, which slows it."`
	Behind    int           `default:"3400" help:"How many commits the far fetch lacks."`
	Deepen    int           `default:"50" help:"By how many commits a depth-1 clone is deepened."`
	Kind      []string      `default:"loop,depth-1,sparse,blobs,checkout,deepen,behind,blobless,full" enum:"loop,depth-1,sparse,blobs,checkout,deepen,unshallow,behind,blobless,full" help:"Which requests to send: ${enum}."`
	ColdArg   []string      `sep:"none" help:"One more argument for the new servers, as in --cold-arg=--cache-limit=3GiB."`
	GC        bool          `help:"Then run gc on a new server, and measure again beside it and after it."`
	Empty     []string      `placeholder:"URL" help:"With --url: servers that have just joined with empty disks, one for each round of each request."`
}

func (*coldCommand) Help() string {
	return `Each request goes to a new server with an empty disk and no peers, and then to the same server again. Example:

    kedge-lab cold --field --start bin/kedge --servers 1 --scale reference --commits 20000 --bulk-mib 2000`
}

func (c *coldCommand) Validate() error {
	need := len(c.requests(context.Background(), nil)) * c.Rounds
	switch {
	case len(c.Empty) == 0:
		return c.Subject.needStart()
	case c.GC:
		return errors.New("--gc needs --start")
	case len(c.Empty) == need:
		return nil
	}
	return fmt.Errorf("--empty must name %d servers", need)
}

type coldRequest struct {
	name string
	send func(*upkeep.Loner) (upkeep.Cost, error)
}

func (c *coldCommand) requests(ctx context.Context, model *gen.Repository) (requests []coldRequest) {
	checked := c.FullClone == "checked"
	for _, kind := range c.Kind {
		if c.FullClone == "none" && slices.Contains([]string{"behind", "blobless", "full", "unshallow"}, kind) {
			continue
		}
		requests = append(requests, coldRequest{kind, func(l *upkeep.Loner) (upkeep.Cost, error) {
			switch kind {
			case "loop":
				return l.Loop(ctx)
			case "depth-1":
				return l.Clone(ctx, 1, gitReadRate, true)
			case "sparse":
				return l.Fetch(ctx, gen.Fetch{Depth: 1, Filter: model.Sparses(sparseShare)[0].Filter()}, 0, true)
			case "blobs":
				return l.Blobs(ctx, lazyBlobs)
			case "checkout":
				return l.Blobs(ctx, math.MaxInt)
			case "deepen":
				return l.Fetch(ctx, gen.Fetch{Have: model.Tip(), HaveShallow: true, Depth: 1 + c.Deepen}, 0, true)
			case "unshallow":
				return l.Fetch(ctx, gen.Fetch{Have: model.Tip(), HaveShallow: true, Depth: gen.InfiniteDepth}, 0, checked)
			case "behind":
				return l.Fetch(ctx, gen.Fetch{Have: model.Behind(c.Behind)}, 0, checked)
			case "blobless":
				return l.Fetch(ctx, gen.Fetch{Filter: "blob:none"}, 0, checked)
			}
			return l.Clone(ctx, 0, 0, checked)
		}})
	}
	return requests
}

func (c *coldCommand) Run(ctx context.Context) error {
	return c.Subject.each(ctx, func(loaded bench.Subject) error {
		s := upkeep.Subject{Subject: loaded, Binary: c.Subject.Target.Start}
		clock.Sleep(ctx, c.Settle)
		if err := c.measureEach(ctx, s, c.Rounds); err != nil || !c.GC {
			return err
		}
		fmt.Println("From the start of a gc:")
		var gc errgroup.Group
		gc.Go(func() error {
			return c.withLoner(ctx, s, 0, func(l *upkeep.Loner) error {
				cost, report, err := l.Collect(ctx)
				fmt.Printf("gc         %.1f s, %.1f MB read, memory %.0f MB, cache %.0f MB: %s\n",
					cost.Took.Seconds(), float64(cost.ReadBytes)/1e6, float64(cost.MemoryBytes)/1e6, float64(cost.CacheBytes)/1e6, report)
				return err
			})
		})
		if err := errors.Join(c.measureEach(ctx, s, 1), gc.Wait()); err != nil {
			return err
		}
		fmt.Println("After it:")
		return c.measureEach(ctx, s, c.Rounds)
	})
}

func (c *coldCommand) measureEach(ctx context.Context, s upkeep.Subject, rounds int) error {
	requests := c.requests(ctx, s.Model)
	for n := range rounds * len(requests) {
		request := requests[n/rounds]
		err := c.withLoner(ctx, s, n, func(l *upkeep.Loner) error {
			cold, err := request.send(l)
			if err != nil {
				return err
			}
			warm, err := request.send(l)
			fmt.Printf("%-10s cold: %v\n%10s warm: %v\n", request.name, cold, "", warm)
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", request.name, err)
		}
	}
	return nil
}

// withLoner calls do with the n'th new server.
func (c *coldCommand) withLoner(ctx context.Context, s upkeep.Subject, n int, do func(*upkeep.Loner) error) (err error) {
	if len(c.Empty) > 0 {
		return do(s.Adopt(c.Empty[n]))
	}
	dir, err := os.MkdirTemp(s.Dir, "cold")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	loner, err := s.StartLoner(ctx, dir, append([]string{"--name=" + filepath.Base(dir)}, c.ColdArg...)...)
	if err != nil {
		return err
	}
	defer loner.Stop()
	return do(loner)
}
