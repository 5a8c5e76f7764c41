package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

const (
	// createSliceRefs are created by one push, and deleteSliceRefs deleted.
	// The active view leaves out the refs of a push of over 256.
	createSliceRefs = 250
	deleteSliceRefs = 1000
	// maxParallelSetUp bounds the pushes, or the servers, handled at once.
	maxParallelSetUp = 16
)

// A Subject is a generated repository that a cluster holds.
type Subject struct {
	Label      string
	Cluster    *target.Cluster
	Repository string // OWNER/NAME
	Model      *gen.Repository
	// Dir is for the repositories of real git.
	Dir string
	// Progress is told what is going on.
	Progress func(string)
	// Beside, unless nil, is called once the load is being measured, and is told
	// when that will end. The run waits for it.
	Beside func(end time.Time)
}

// A workspace is what a run knows about its subject: which branches it made,
// and what they must be.
type workspace struct {
	Subject
	load     Load
	branches *branches
	// tokens has those that replace the cluster's: for some views, and under "" for the rest.
	tokens map[string]string
	// main belongs to the goroutine that moves it. Others may read its last
	// acknowledged commit, and the last that was sent.
	main                    *branch
	acknowledged, attempted atomic.Pointer[gen.Commit]

	// clients is the generator, unless the load asks for real git.
	clients   clients
	generator *generator
	git       *gitClients       // nil if the load needs none
	sample    chan *branch      // the idle agents that run real git beside the generator
	alone     *report.Histogram // of clones before the load, if they were timed
	late      *lateAgents       // nil if there are none
	sparses   sparses
	traffic
}

// setUp puts the default branch back where it was loaded, creates the live
// branches, and waits until every server can serve them.
func setUp(ctx context.Context, subject Subject, load Load) (*workspace, error) {
	w := &workspace{Subject: subject, load: load, branches: newBranches(load.Branches / load.Shards)}
	ctx, cancel := context.WithTimeout(ctx, slowTimeout+w.patience())
	defer cancel()
	w.main = &branch{view: w.branches.all[0].view, ref: gen.Main, tip: w.Model.Tip()}
	w.acknowledged.Store(w.main.tip)
	w.attempted.Store(w.main.tip)
	w.generator = newGenerator(w, &w.traffic)
	w.clients = w.generator
	w.tokens = map[string]string{}
	if err := w.mintActive(ctx, ""); err != nil {
		return nil, err
	}
	if err := w.resetMain(ctx); err != nil {
		return nil, fmt.Errorf("reset the default branch: %w", err)
	}
	w.Progress(fmt.Sprintf("creating %d live branches", len(w.branches.all)))
	if err := w.createBranches(ctx); err != nil {
		return nil, fmt.Errorf("create the live branches: %w", err)
	}
	w.Progress("warming the servers")
	if err := gen.Interruptible(ctx, func() error { return w.warm(ctx) }); err != nil {
		return nil, fmt.Errorf("warm up: %w", err)
	}
	if err := w.setUpSparses(ctx); err != nil {
		return nil, fmt.Errorf("make each sparse checkout: %w", err)
	}
	if err := w.setUpGit(ctx); err != nil {
		return nil, fmt.Errorf("set up real git: %w", err)
	}
	return w, nil
}

// patience is how long a read of the whole history may take.
func (w *workspace) patience() time.Duration {
	return slowTimeout + time.Duration(w.Model.BulkBytes/slowBytesPerSecond)*time.Second
}

func (w *workspace) setUpGit(ctx context.Context) (err error) {
	f, samples := w.load.Field, w.load.gitLoops() > 0
	if !f.RealGit && !f.GitClones && !samples {
		return nil
	}
	w.git = &gitClients{model: w.Model, load: w.load}
	if w.git.dir, err = os.MkdirTemp(w.Dir, "git"); err != nil {
		return err
	}
	if f.RealGit || samples {
		w.Progress("fetching the history with real git")
		err = w.git.fetchHistory(ctx, w.remote(w.load.Shard%len(w.Cluster.Servers), w.main.view))
	}
	if err == nil && f.RealGit {
		w.clients = w.git
		err = w.git.adopt(ctx, w.branches.all)
	}
	if err == nil && samples {
		w.sample, err = w.newSample(ctx)
	}
	if err == nil && f.GitClones && w.leads() {
		w.Progress("timing clones alone")
		w.alone, err = w.cloneAlone(ctx)
	}
	return err
}

func (w *workspace) leads() bool { return w.load.Shard == 0 }

// mintActive makes a token with the active view, if the load uses those, for the agents of one view or of all.
func (w *workspace) mintActive(ctx context.Context, view string) (err error) {
	if w.load.Active {
		w.tokens[view], err = w.Cluster.ActiveToken(ctx)
	}
	return err
}

func (w *workspace) remote(server int, view string) client.Remote {
	remote := w.Cluster.Remote(server, w.Repository)
	network := w.load.Field.Network
	network.Trust = remote.Trust
	remote.Network = network
	remote.Token = cmp.Or(w.tokens[view], w.tokens[""], remote.Token)
	if w.load.Plain {
		return remote
	}
	return remote.View(view)
}

func (w *workspace) resetMain(ctx context.Context) (err error) {
	switch {
	case !w.leads():
		return nil
	case w.load.latePushes() > 0:
		w.late, err = w.newLateAgents(ctx)
		return err
	}
	return w.setMain(ctx, w.main.tip)
}

// setMain moves the default branch to a commit of the loaded history.
func (w *workspace) setMain(ctx context.Context, to *gen.Commit) error {
	listed, err := w.Cluster.Remote(0, w.Repository).Refs(ctx, gen.Main)
	if err != nil || listed[gen.Main] == to.ID {
		return err
	}
	return w.pushMain(ctx, listed[gen.Main], to)
}

func (w *workspace) pushMain(ctx context.Context, from wire.ID, to *gen.Commit) error {
	update := client.Update{Ref: gen.Main, Old: from, New: to.ID}
	return w.Cluster.Remote(0, w.Repository).PushOnArrival(ctx, []client.Update{update}, func(out io.Writer) error { return gen.WriteThinPack(out) })
}

func (w *workspace) createBranches(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelSetUp)
	for slice := range slices.Chunk(w.branches.all, createSliceRefs) {
		group.Go(func() error { return w.createSlice(ctx, len(slice)) })
	}
	return group.Wait()
}

func (w *workspace) createSlice(ctx context.Context, count int) error {
	random := newRandom()
	updates, commits := make([]client.Update, count), make([]*gen.Commit, count)
	for i := range count {
		b := w.branches.takeVacant()
		b.base, b.tip = w.main.tip, w.Model.Edit(random, w.main.tip, 0)
		updates[i], commits[i] = client.Update{Ref: b.ref, New: b.tip.ID}, b.tip
		w.branches.release(b)
	}
	writePack := func(out io.Writer) error { return gen.WriteThinPack(out, commits...) }
	return w.Cluster.Remote(0, w.Repository).PushUnlisted(ctx, updates, writePack)
}

// warm fetches through every server, so that each has a copy, and makes one
// clone of each size, so that the memo knows the tree and the history. Comparing
// their listings has the model work out its refs before the clock starts.
func (w *workspace) warm(ctx context.Context) error {
	b := w.branches.all[0]
	read := func(server int, kind report.Kind) error {
		remote, q := w.remote(server, b.view), w.newQuery(newRandom(), kind, b)
		remote.Network = client.Network{Trust: remote.Trust}
		q.compare = server == 0 && w.load.CompareShare > 0
		q.whole.active = w.load.Active
		return w.generator.read(ctx, remote, q).err
	}
	err := w.onEveryServer(func(server int) error { return read(server, report.Fetch) })
	if err == nil && w.load.Reads > 0 {
		err = read(0, report.Shallow)
	}
	if err == nil && w.load.FullCloneEvery > 0 && !w.load.Quiet && w.leads() && !w.Model.Huge {
		err = read(0, report.FullClone)
	}
	return err
}

func (w *workspace) onEveryServer(do func(server int) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelSetUp)
	for server := range w.Cluster.Servers {
		group.Go(func() error {
			if err := do(server); err != nil {
				return fmt.Errorf("server %d: %w", server, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// checkRefs checks that a server has all that was acknowledged, and no more.
func (w *workspace) checkRefs(ctx context.Context, server int) error {
	remote := w.Cluster.Remote(server, w.Repository)
	listed, err := remote.Refs(ctx, w.branches.prefix)
	if err != nil {
		return err
	}
	if err := w.branches.check(listed); err != nil || !w.leads() || w.load.LeavesMain {
		return err
	}
	if listed, err = remote.Refs(ctx, gen.Main); err == nil {
		_, err = w.mainAt(listed[gen.Main], w.acknowledged.Load())
	}
	return err
}

// tearDown deletes the run's branches, so that the next run finds what this
// one found.
func (w *workspace) tearDown(ctx context.Context) error {
	remote := w.Cluster.Remote(0, w.Repository)
	listed, err := remote.Refs(ctx, w.branches.prefix)
	if err != nil {
		return err
	}
	var updates []client.Update
	for ref, id := range listed {
		updates = append(updates, client.Update{Ref: ref, Old: id})
	}
	for slice := range slices.Chunk(updates, deleteSliceRefs) {
		if err := remote.PushUnlisted(ctx, slice, nil); err != nil {
			return err
		}
	}
	return nil
}
