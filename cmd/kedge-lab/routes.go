package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/routes"
	"kedge.dev/kedge/lab/target"
)

// largeLFSObjects is how many small objects Git LFS moves for any input but the small one.
const largeLFSObjects = 500

// generatedInputs have fixed seeds, so that two builds can be compared.
var generatedInputs = map[string]gen.Spec{
	"small": {Seed: 1, Shape: gen.Real, Files: 100, Commits: 100},
	"wide":  {Seed: 1, Shape: gen.Linear, Files: 100_000, Commits: 4000, Refs: 20_000},
}

type routesCommand struct {
	Kedge   string   `arg:"" type:"existingfile" help:"The program, which must be named kedge."`
	Inputs  []string `arg:"" default:"small,wide" help:"Paths of repositories, or these generated ones: small, and wide, which has 100,000 files."`
	Cluster string   `type:"existingfile" help:"Use the servers of this cluster.json, and leave many repositories there. Default: start one server." placeholder:"FILE"`
	Dir     string   `type:"path" help:"Keep data here, and use it again. Default: a temporary folder."`
	Case    []string `help:"Time only these cases."`
	Repeats int      `default:"5" help:"How many times a short case runs after its first."`
	JSON    string   `type:"path" help:"Write the results to this file." placeholder:"FILE"`
}

func (c *routesCommand) Run(ctx context.Context) (err error) {
	if c.Dir == "" {
		if c.Dir, err = os.MkdirTemp("", "kedge-routes"); err != nil {
			return err
		}
		defer os.RemoveAll(c.Dir)
	} else if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	run, stop := routes.Run{Binary: c.Kedge, Scratch: c.Dir, Only: c.Case, Repeats: c.Repeats}, func() {}
	if c.Cluster != "" {
		run.Cluster, err = target.ReadCluster(c.Cluster)
	} else {
		run.Cluster, stop, err = target.StartDev(ctx, c.Kedge, filepath.Join(c.Dir, "dev"), 1, nil)
	}
	if err != nil {
		return err
	}
	defer stop()
	var rows []routes.Row
	fmt.Println(routes.Heading)
	for _, name := range c.Inputs {
		input, failure := c.input(ctx, name)
		if failure == nil {
			failure = run.Time(ctx, input, func(row routes.Row) {
				fmt.Println(row)
				rows = append(rows, row)
			})
		}
		err = errors.Join(err, failure)
	}
	if c.JSON != "" {
		err = errors.Join(err, report.WriteFile(c.JSON, rows))
	}
	return err
}

func (c *routesCommand) input(ctx context.Context, name string) (input routes.Input, err error) {
	input = routes.Input{Name: strings.TrimSuffix(filepath.Base(name), ".git"), LFSObjects: largeLFSObjects}
	spec, isGenerated := generatedInputs[name]
	if !isGenerated {
		input.Source, err = filepath.Abs(name)
		return input, err
	}
	input.Source = filepath.Join(c.Dir, name+".git")
	input.LFSObjects = min(largeLFSObjects, spec.Files/10)
	if _, err := os.Stat(input.Source); err == nil {
		return input, nil
	}
	model, err := gen.Open(ctx, spec, c.Dir)
	if err != nil {
		return input, err
	}
	return input, model.KeepBare(ctx, input.Source, progressOf(name))
}
