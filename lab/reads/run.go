package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
)

const (
	restartTimeout = 5 * time.Minute
	pollInterval   = 50 * time.Millisecond
)

// An Arrival is a way for a history to get into Kedge.
type Arrival string

const (
	// Imported is by kedge import, of stock Git's repository.
	Imported Arrival = "imported"
	// Pushed is in thin packs of a few hundred commits.
	Pushed Arrival = "pushed"
	// PushedSingly is a commit of the default branch at a time, with all that it merges.
	PushedSingly Arrival = "pushed-singly"
	// PushedByGit is in pushes as large as those of Pushed, which the git program
	// packs from stock Git's repository.
	PushedByGit Arrival = "pushed-by-git"
	// Committed is through the API. Stock Git gets the history that comes of that.
	Committed Arrival = "api"
)

// A Run compares one build with stock Git on one history.
type Run struct {
	Binary  string
	DevArgs []string
	Model   *gen.Repository
	Name    string // OWNER/NAME, different for each history
	Arrival Arrival
	// Dir keeps both servers' data. Scratch is on the same disk.
	Dir, Scratch string
	// Tier is the store's latency while reading. Loading has none.
	Tier string
	// Kedge must have been idle for Settle after loading, and for Quiet around reads.
	Settle, Quiet time.Duration
	// LoadFor, unless 0, cuts short a load that goes a commit at a time.
	LoadFor  time.Duration
	Kinds    []string // none for all
	Firsts   int      // as for a Server
	Progress func(label string) func(string)
}

// Do loads the history into both servers, and returns what Compare does.
func (r Run) Do(ctx context.Context) ([]Row, error) {
	dev := filepath.Join(r.Dir, "kedge")
	cluster, stop, err := target.StartDev(ctx, r.Binary, dev, 1, r.DevArgs)
	if err != nil {
		return nil, err
	}
	defer stop()
	kedge := Server{Cluster: cluster, Repository: fmt.Sprint(r.Name, "-", r.Arrival), Firsts: r.Firsts, Quiet: r.Quiet, Progress: r.Progress("kedge")}
	kedge.Restart = func(ctx context.Context) error {
		return restart(ctx, &cluster.Servers[0], filepath.Join(dev, "cluster.json"))
	}
	if err := cluster.SetTier(ctx, "none"); err != nil {
		return nil, err
	}
	if err := r.load(ctx, kedge); err != nil {
		return nil, fmt.Errorf("load %s: %w", kedge.Repository, err)
	}
	kedge.Progress("waiting until it has finished its upkeep")
	cpu, err := kedge.AwaitQuiet(ctx, r.Settle)
	if err := errors.Join(err, cluster.SetTier(ctx, r.Tier)); err != nil {
		return nil, err
	}
	kedge.Progress(fmt.Sprintf("loading and upkeep took %.0f s of CPU", cpu))
	stock := Server{Repository: r.Name, Firsts: r.Firsts, Quiet: r.Quiet, Progress: r.Progress("stock-git")}
	if stock.Cluster, stop, err = target.StartStock(filepath.Join(r.Dir, "stock")); err != nil {
		return nil, err
	}
	defer stop()
	return Compare(ctx, r.Model, kedge, stock, r.Kinds)
}

func (r *Run) stockDir() string { return filepath.Join(r.Dir, "stock", r.Name+".git") }

func (r *Run) writeStock(ctx context.Context) error {
	return r.Model.KeepBare(ctx, r.stockDir(), r.Progress("stock-git"))
}

// load fills both servers, unless an earlier run has. It may replace the model and its name.
func (r *Run) load(ctx context.Context, s Server) error {
	remote := s.Cluster.Remote(0, s.Repository)
	loaded := filepath.Join(r.Dir, "loaded-"+path.Base(s.Repository))
	if _, err := os.Stat(loaded); err != nil {
		if err := errors.Join(r.fill(ctx, s, remote), ctx.Err()); err != nil {
			return err
		}
		if err := os.WriteFile(loaded, nil, 0o644); err != nil {
			return err
		}
	}
	tips, err := remote.Refs(ctx, gen.Main)
	if err != nil {
		return err
	}
	if tips[gen.Main] != r.Model.Tip().ID {
		return r.adopt(ctx, remote)
	}
	return r.writeStock(ctx)
}

// fill gets the history into Kedge.
func (r *Run) fill(ctx context.Context, s Server, remote client.Remote) error {
	switch r.Arrival {
	case Pushed:
		return r.Model.Load(ctx, remote, s.Progress)
	case PushedSingly:
		return r.untilCut(ctx, func(ctx context.Context) error { return r.Model.LoadBy(ctx, remote, 1, s.Progress) })
	case Committed:
		return r.untilCut(ctx, func(ctx context.Context) error { return s.commitThroughAPI(ctx, r.Model) })
	case Imported:
		if err := r.writeStock(ctx); err != nil {
			return err
		}
		s.Progress("importing")
		cmd := exec.CommandContext(ctx, r.Binary, "import", s.Repository, r.stockDir(), "--server", s.Cluster.Servers[0].URL, "--work-dir", r.Scratch)
		cmd.Env = append(client.GitEnv(), "KEDGE_TOKEN="+s.Cluster.Token)
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	case PushedByGit:
		if err := r.writeStock(ctx); err != nil {
			return err
		}
		s.Progress("pushing with git")
		return r.pushWithGit(ctx, remote)
	}
	return fmt.Errorf("no history can arrive as %q", r.Arrival)
}

// untilCut gives load the time of LoadFor. Running out of that is no error.
func (r *Run) untilCut(ctx context.Context, load func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.LoadFor, math.MaxInt64))
	defer cancel()
	if err := load(ctx); ctx.Err() == nil {
		return err
	}
	r.Progress("kedge")("loading was cut short")
	time.Sleep(r.Settle) // The last commit may still land.
	return nil
}

func (r *Run) pushWithGit(ctx context.Context, remote client.Remote) error {
	refspecs := []string{"refs/*:refs/*"}
	for behind := 0; r.Model.Behind(behind).Parent != nil; behind += gen.PushCommits {
		refspecs = append(refspecs, r.Model.Behind(behind).ID.String()+":"+gen.Main)
	}
	for _, refspec := range slices.Backward(slices.Compact(refspecs)) {
		// An agent's clone has no bitmaps, with which git would send fewer deltas.
		args := []string{"-c", "pack.useBitmaps=false", "push", "--quiet", "--force", remote.WithPassword(), refspec}
		if _, err := (client.Git{Dir: r.stockDir()}).Run(ctx, args...); err != nil {
			return err
		}
	}
	return nil
}

// adopt takes Kedge's history for the model: one that the API made, or that was cut short.
// Git checks that it is whole.
func (r *Run) adopt(ctx context.Context, remote client.Remote) (err error) {
	clone := filepath.Join(r.Scratch, "committed")
	defer os.RemoveAll(clone)
	if _, err := (client.Git{Dir: r.Scratch}).Run(ctx, "clone", "--quiet", "--bare", remote.WithPassword(), clone); err != nil {
		return err
	}
	if r.Model, err = gen.Open(ctx, gen.Spec{History: clone, Seed: r.Model.Seed}, r.Scratch); err != nil {
		return err
	}
	r.Name = fmt.Sprintf("lab/api-%.12s", r.Model.Tip().ID)
	return r.writeStock(ctx)
}

// restart stops the server of a kedge dev, and waits until that has started
// another. Its cache on disk stays.
func restart(ctx context.Context, server *target.Process, description string) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	if server.PID <= 0 {
		return fmt.Errorf("%s has no process id", description)
	}
	if err := syscall.Kill(server.PID, syscall.SIGTERM); err != nil {
		return err
	}
	for {
		now, err := target.ReadCluster(description)
		if err != nil {
			return err
		}
		if now.Servers[0].PID != server.PID {
			*server = now.Servers[0]
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
