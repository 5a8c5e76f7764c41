package gen

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/wire"
)

const (
	// PushCommits is about how many commits one push carries while loading.
	PushCommits    = 250
	parallelPushes = 4
	// taskObjects are compressed by one core at a time.
	taskObjects   = 16
	progressEvery = 5 * time.Second
)

// A push is one step of loading.
type push struct {
	refs []Ref
	// commits counts those that its branch then has, if it moves a branch.
	commits   int
	writePack func(io.Writer) error
}

// pushes yields the history with its own refs, oldest first. The default branch
// moves as it once did, but by at least so many commits a push.
func (r *Repository) pushes(commitsEach int) iter.Seq[push] {
	if r.linear != nil {
		return r.linear.pushes(commitsEach)
	}
	return func(yield func(push) bool) {
		commits, objects := 0, 0
		upTo := func(end int) func(io.Writer) error {
			start := objects
			objects = end
			return func(w io.Writer) error { return r.writeRange(w, start, end) }
		}
		for _, c := range r.mainline {
			if c.commits-commits < commitsEach && c != r.Tip() {
				continue
			}
			commits = c.commits
			if !yield(push{[]Ref{{Main, c.ID}}, commits, upTo(c.objects)}) {
				return
			}
		}
		for own := range slices.Chunk(r.refs, pushRefs) {
			p := push{writePack: upTo(own[len(own)-1].objects)}
			for _, ref := range own {
				p.refs = append(p.refs, ref.Ref)
			}
			if !yield(p) {
				return
			}
		}
	}
}

// WritePack writes one pack with all of the default branch.
func (r *Repository) WritePack(w io.Writer) error {
	if r.linear != nil {
		return writeLinearPack(w, nil, r.linear.tip())
	}
	return r.writeRange(w, 0, r.Tip().objects)
}

// writeRange writes objects as their own pushes would have: each as a delta
// against the version before, which may be outside the pack.
func (x *index) writeRange(out io.Writer, start, end int) error {
	objects, depths := x.objects[start:end], make([]uint8, end-start)
	for i, o := range objects {
		if int(o.base) >= start {
			depths[i] = (depths[int(o.base)-start] + 1) % (maxDeltaDepth + 1)
		} else if o.base >= 0 {
			depths[i] = 1
		}
	}
	w := wire.NewPackWriter(out, len(objects))
	for entries := range inOrder((len(objects)+taskObjects-1)/taskObjects, func(task int) []byte {
		var entries bytes.Buffer
		for i := task * taskObjects; i < min(len(objects), (task+1)*taskObjects); i++ {
			x.writeEntry(&entries, objects[i], depths[i] > 0)
		}
		return entries.Bytes()
	}) {
		w.Entries(entries)
		if w.Err() != nil {
			break
		}
	}
	return w.Close()
}

func (x *index) writeEntry(dst *bytes.Buffer, o indexed, mayBeDelta bool) {
	body := x.body(o.id)
	if mayBeDelta {
		base := x.objects[o.base].id
		if delta := wire.SearchDelta(nil, x.body(base), body); worthwhile(delta, body) {
			wire.WriteEntry(dst, o.kind, base, delta)
			return
		}
	}
	wire.WriteEntry(dst, o.kind, wire.ID{}, body)
}

// inOrder yields do(0) to do(count-1), which it works out on every core.
func inOrder[T any](count int, do func(int) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		var running []chan T
		for next := 0; next < count || len(running) > 0; running = running[1:] {
			for ; next < count && len(running) < runtime.GOMAXPROCS(0); next++ {
				result, i := make(chan T, 1), next
				running = append(running, result)
				go func() { result <- do(i) }()
			}
			if !yield(<-running[0]) {
				return
			}
		}
	}
}

// Load fills an empty or absent repository by ordinary pushes. It does nothing
// if an earlier call has completed. Others are the same repository on other servers, which share the old refs.
func (r *Repository) Load(ctx context.Context, remote client.Remote, progress func(string), others ...client.Remote) error {
	if r.linear != nil {
		return r.LoadBy(ctx, remote, linearPushCommits, progress, others...)
	}
	return r.LoadBy(ctx, remote, PushCommits, progress, others...)
}

// LoadBy is Load with pushes of so many commits. A merge comes in one push with
// all that it merges.
func (r *Repository) LoadBy(ctx context.Context, remote client.Remote, commitsEach int, progress func(string), others ...client.Remote) error {
	mark := fmt.Sprintf("refs/lab/loaded-%d-%d-%d-%d-%d", r.Seed, r.Files, r.Commits, r.Refs, r.BulkBytes)
	// Whatever is wrong with listing, the first push will say it better.
	if listed, _ := remote.Refs(ctx, mark); listed[mark] == r.Tip().ID {
		progress("already loaded")
		return nil
	}
	values, told := map[string]wire.ID{}, time.Now()
	pushes := r.pushes(commitsEach)
	if r.Shape == Real {
		pushes = writtenAhead(slices.Collect(pushes))
	}
	for p := range pushes {
		if err := p.send(ctx, remote, values); err != nil {
			return err
		}
		values[p.refs[0].Name] = p.refs[0].ID
		if p.commits > 0 && time.Since(told) > progressEvery {
			progress(fmt.Sprintf("%s: %d commits", p.refs[0].Name, p.commits))
			told = time.Now()
		}
	}
	group, pushing := errgroup.WithContext(ctx)
	group.SetLimit(parallelPushes + len(others))
	remotes := append([]client.Remote{remote}, others...)
	for batch := range r.oldRefBatches() {
		if pushing.Err() != nil {
			break
		}
		to := remotes[0]
		remotes = append(remotes[1:], to)
		group.Go(func() error { return batch.push().send(pushing, to, nil) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	progress(fmt.Sprintf("loaded %d commits and %d old refs", len(r.commits), r.Refs))
	return push{refs: []Ref{{mark, r.Tip().ID}}, writePack: func(w io.Writer) error { return WriteThinPack(w) }}.send(ctx, remote, nil)
}

// writtenAhead yields pushes whose packs were made while the server worked on those before.
func writtenAhead(pushes []push) iter.Seq[push] {
	return inOrder(len(pushes), func(i int) push {
		var pack bytes.Buffer
		p := pushes[i]
		_ = p.writePack(&pack) // Writing to memory cannot fail.
		p.writePack = func(w io.Writer) error {
			_, err := pack.WriteTo(w)
			return err
		}
		return p
	})
}

func (p push) send(ctx context.Context, remote client.Remote, old map[string]wire.ID) error {
	updates := make([]client.Update, len(p.refs))
	for i, ref := range p.refs {
		updates[i] = client.Update{Ref: ref.Name, Old: old[ref.Name], New: ref.ID}
	}
	if err := remote.PushUnlisted(ctx, updates, p.writePack); err != nil {
		return fmt.Errorf("push %s to %s: %w", p.refs[0].ID, p.refs[0].Name, err)
	}
	return nil
}
