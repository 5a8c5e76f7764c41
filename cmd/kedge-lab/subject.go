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
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
)

// A scale is a preset for the size of the data and of the load.
type scale struct {
	files, commits, refs, branches int
	pushes, reads                  float64
}

var scales = map[string]scale{
	"small":     {files: 1_000, commits: 500, refs: 1_000, branches: 500, pushes: 50, reads: 67},
	"reference": {files: 100_000, commits: 20_000, refs: 2_000_000, branches: 5_000, pushes: 250, reads: 333},
}

// subjectFlags say which repository to generate, and who is to hold it.
type subjectFlags struct {
	Target targetFlags `embed:""`
	Stock  bool        `group:"Target" help:"Also use stock git http-backend, afterwards."`

	Scale   string `group:"Data" enum:"small,reference" default:"small" help:"Preset for the sizes and rates: small or reference."`
	Seed    uint64 `group:"Data" help:"Seed of the repository. With the same seed and sizes, one that is loaded already is used again. Default: new."`
	Files   uint   `group:"Data" help:"Files in the tree (1,000 or 100,000)."`
	Commits uint   `group:"Data" help:"Commits of history (500 or 20,000)."`
	Refs    *uint  `group:"Data" help:"Refs besides the live branches (1,000 or 2,000,000)."`
	BulkMiB uint   `group:"Data" name:"bulk-mib" help:"MiB of incompressible history, on a branch of its own."`
	Repo    string `group:"Data" help:"The repository's name. Default: one made from the seed and the sizes." placeholder:"OWNER/NAME"`
}

func (f *subjectFlags) spec() gen.Spec {
	preset := scales[f.Scale]
	return gen.Spec{
		Seed:      cmp.Or(f.Seed, uint64(rand.Uint32())),
		Files:     cmp.Or(int(f.Files), preset.files),
		Commits:   cmp.Or(int(f.Commits), preset.commits),
		Refs:      int(*cmp.Or(f.Refs, new(uint(preset.refs)))),
		BulkBytes: int64(f.BulkMiB) << 20,
	}
}

// each loads the repository into each target in turn, and calls do with it.
func (f *subjectFlags) each(ctx context.Context, do func(bench.Subject) error) error {
	if !f.Target.given() && !f.Stock {
		return fmt.Errorf("%w, or --stock", errNoTarget)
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

	spec := f.spec()
	name := fmt.Sprintf("lab/s%d-f%d-c%d-r%d-b%d", spec.Seed, spec.Files, spec.Commits, spec.Refs, f.BulkMiB)
	subject := bench.Subject{Repository: cmp.Or(f.Repo, name), Dir: scratch}
	progressOf("data")(fmt.Sprintf("generating %s from seed %d", subject.Repository, spec.Seed))
	subject.Model = gen.New(spec)
	if f.Target.given() {
		err = f.withKedge(ctx, subject, do)
	}
	if f.Stock && err == nil {
		err = f.withStock(ctx, subject, do)
	}
	return err
}

func (f *subjectFlags) withKedge(ctx context.Context, s bench.Subject, do func(bench.Subject) error) error {
	return f.Target.use(ctx, func(cluster *target.Cluster) error {
		s.Label, s.Cluster, s.Progress = f.Target.Label, cluster, progressOf(f.Target.Label)
		if err := s.Model.Load(ctx, cluster.Remote(0, s.Repository), s.Progress); err != nil {
			return fmt.Errorf("load %s: %w", s.Repository, err)
		}
		return do(s)
	})
}

func (f *subjectFlags) withStock(ctx context.Context, s bench.Subject, do func(bench.Subject) error) error {
	s.Label, s.Progress = stockLabel, progressOf(stockLabel)
	root := filepath.Join(f.Target.Dir, "stock")
	dir := filepath.Join(root, s.Repository+".git")
	if _, err := os.Stat(dir); errors.Is(err, os.ErrNotExist) {
		s.Progress("writing " + dir)
		unfinished := filepath.Join(s.Dir, "bare")
		if err := s.Model.WriteBare(ctx, unfinished); err != nil {
			return err
		}
		if err := errors.Join(os.MkdirAll(filepath.Dir(dir), 0o755), os.Rename(unfinished, dir)); err != nil {
			return err
		}
	}
	cluster, stop, err := target.StartStock(root)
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
