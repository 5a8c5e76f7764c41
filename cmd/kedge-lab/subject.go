package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
)

// A scale is a preset for the size of the data and of the load.
type scale struct {
	files, commits, refs, branches int
	realCommits                    int // in a history of real shape
	pushes, reads                  float64
}

var scales = map[string]scale{
	"small":     {files: 1_000, commits: 500, realCommits: 500, refs: 1_000, branches: 500, pushes: 50, reads: 67},
	"reference": {files: 100_000, commits: 20_000, realCommits: 500_000, refs: 2_000_000, branches: 5_000, pushes: 250, reads: 333},
}

// dataFlags say which history to use.
type dataFlags struct {
	Scale string `group:"Data" enum:"small,reference" default:"small" help:"Preset for the sizes and rates: small or reference."`
	// History measures on real trees and deltas. The gain was not measured. It is off because it needs a repository at
	// hand. Give it for figures that should hold in real use. See journal/decisions/real-histories.md.
	History string `group:"Data" type:"existingdir" help:"Use the branches and tags of this real repository, and generate only the old refs." placeholder:"PATH"`
	Shape   string `group:"Data" enum:",linear,real" default:"" help:"What to generate: linear, or real, with merges, renames and new files. Default: real for --field, reads and stats."`
	Seed    uint64 `group:"Data" help:"Seed of the repository. With the same seed and sizes, one that is loaded already is used again. Default: new."`
	Files   uint   `group:"Data" help:"Files in the tree (1,000 or 100,000)."`
	Commits uint   `group:"Data" help:"Commits of history (500; 20,000, or 500,000 of real shape)."`
	Refs    *uint  `group:"Data" help:"Old refs, besides the history's own and the live branches (1,000 or 2,000,000)."`
	// BulkMiB makes a repository large without a long history. The gain was not measured. It is off because it takes
	// time and disk. Set it to measure what size costs. See journal/decisions/real-histories.md for runs with it.
	BulkMiB uint `group:"Data" name:"bulk-mib" help:"MiB of history that does not compress."`
}

func (f *dataFlags) spec() (gen.Spec, error) {
	preset := scales[f.Scale]
	spec := gen.Spec{Seed: cmp.Or(f.Seed, uint64(rand.Uint32())), Refs: int(*cmp.Or(f.Refs, new(uint(preset.refs)))), History: f.History}
	if f.History != "" {
		if f.Files+f.Commits+f.BulkMiB > 0 {
			return spec, errors.New("--files, --commits and --bulk-mib size a generated history, and do not go with --history")
		}
		return spec, nil
	}
	if spec.Shape = cmp.Or(gen.Shape(f.Shape), gen.Linear); spec.Shape == gen.Real {
		preset.commits = preset.realCommits
	}
	spec.Files, spec.Commits = cmp.Or(int(f.Files), preset.files), cmp.Or(int(f.Commits), preset.commits)
	spec.BulkBytes = int64(f.BulkMiB) << 20
	return spec, nil
}

// open returns the history, and a name that only the same one gets. Keep, unless
// empty, is the folder for generated histories.
func (f *dataFlags) open(ctx context.Context, scratch, keep string) (model *gen.Repository, name string, err error) {
	spec, err := f.spec()
	if err != nil {
		return nil, "", err
	}
	progressOf("data")(fmt.Sprintf("preparing %s with seed %d", cmp.Or(spec.History, "a generated history"), spec.Seed))
	if keep == "" {
		model, err = gen.Open(ctx, spec, scratch)
	} else {
		model, err = gen.OpenKept(ctx, spec, scratch, keep)
	}
	if err != nil {
		return nil, "", err
	}
	if spec.Shape == gen.Linear {
		return model, fmt.Sprintf("lab/s%d-f%d-c%d-r%d-b%d", spec.Seed, spec.Files, spec.Commits, spec.Refs, f.BulkMiB), nil
	}
	return model, fmt.Sprintf("lab/s%d-%.12s-r%d", spec.Seed, model.Tip().ID, spec.Refs), nil
}

// alone is for commands that look at a history by itself: one of real shape and
// without old refs, unless the flags say otherwise.
func (f dataFlags) alone(dir string) *subjectFlags {
	f.Shape, f.Refs = cmp.Or(f.Shape, string(gen.Real)), cmp.Or(f.Refs, new(uint))
	return &subjectFlags{Target: targetFlags{Dir: dir}, dataFlags: f}
}

// subjectFlags say which history to use, and who is to hold it.
type subjectFlags struct {
	Target targetFlags `embed:""`
	// Stock gives stock Git's figures for comparison. It only measures, and no gain was measured. It is off because it
	// adds a run. Turn it on to compare the two. No journal entry covers the flag.
	Stock     bool `group:"Target" help:"Also use stock git http-backend, afterwards."`
	dataFlags `embed:""`
	Repo      string `group:"Data" help:"The repository's name. Default: one made from the seed and the history." placeholder:"OWNER/NAME"`
}

// each loads the repository into each target in turn, and calls do with it.
func (f *subjectFlags) each(ctx context.Context, do func(bench.Subject) error) error {
	if !f.Target.given() && !f.Stock {
		return fmt.Errorf("%w, or --stock", errNoTarget)
	}
	return f.prepare(ctx, func(subject bench.Subject) (err error) {
		if f.Target.given() {
			err = f.withKedge(ctx, subject, do)
		}
		if f.Stock && err == nil {
			err = f.withStock(ctx, subject, do)
		}
		return err
	})
}

// prepare calls do with the history, before anyone holds it.
func (f *subjectFlags) prepare(ctx context.Context, do func(bench.Subject) error) error {
	if f.Target.Field {
		f.Shape = cmp.Or(f.Shape, string(gen.Real))
	}
	keep := ""
	if f.Target.Dir != "" && f.Seed != 0 { // Only then can another run ask for the same.
		keep = filepath.Join(f.Target.Dir, "histories")
	}
	remove, err := f.Target.makeDir()
	if err != nil {
		return err
	}
	defer remove()
	scratch, err := os.MkdirTemp(f.Target.Dir, "scratch")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)

	model, name, err := f.open(ctx, scratch, keep)
	if err != nil {
		return err
	}
	return do(bench.Subject{Repository: cmp.Or(f.Repo, name), Model: model, Dir: scratch})
}

func (f *subjectFlags) withKedge(ctx context.Context, s bench.Subject, do func(bench.Subject) error) error {
	return f.Target.use(ctx, func(cluster *target.Cluster) error {
		s.Label, s.Cluster, s.Progress = f.Target.Label, cluster, progressOf(f.Target.Label)
		var others []client.Remote
		for server := 1; server < len(cluster.Servers) && s.Model.Huge; server++ {
			others = append(others, cluster.Remote(server, s.Repository))
		}
		if err := s.Model.Load(ctx, cluster.Remote(0, s.Repository), s.Progress, others...); err != nil {
			return fmt.Errorf("load %s: %w", s.Repository, err)
		}
		return do(s)
	})
}

func (f *subjectFlags) stockRoot() string { return filepath.Join(f.Target.Dir, "stock") }

// writeStock returns stock Git's repository, which it writes if it is not there.
func (f *subjectFlags) writeStock(ctx context.Context, s bench.Subject) (dir string, err error) {
	dir = filepath.Join(f.stockRoot(), s.Repository+".git")
	return dir, s.Model.KeepBare(ctx, dir, progressOf(stockLabel))
}

func (f *subjectFlags) withStock(ctx context.Context, s bench.Subject, do func(bench.Subject) error) error {
	s.Label, s.Progress = stockLabel, progressOf(stockLabel)
	if _, err := f.writeStock(ctx, s); err != nil {
		return err
	}
	cluster, stop, err := target.StartStock(f.stockRoot())
	if err != nil {
		return err
	}
	defer stop()
	s.Cluster = cluster
	return do(s)
}

const stockLabel = "stock-git"

// needStart is for commands that run the kedge program themselves.
func (f *subjectFlags) needStart() error {
	if f.Target.Start == "" || f.Stock {
		return errors.New("give --start, and no other target")
	}
	return nil
}
