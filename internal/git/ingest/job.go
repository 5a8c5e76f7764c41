package ingest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

const (
	// smallPushObjects is the most objects in a push whose entries are inflated
	// only once, and whose commits and trees are cached for the coming fetch.
	smallPushObjects = 256
	// progressStride is the number of steps between looks at the clock.
	progressStride   = 64
	progressInterval = time.Second
)

// A job is one attempt to make a stored pack from a client's pack. It has what every step needs: the
// repository, and the bounds on what the push may cost.
type job struct {
	Options
	ctx   context.Context
	meter cost.Meter
	space *scratch.Space
	// stored is Live and Condemned together, for reading bodies.
	stored *pack.Set
	needs  *needs
	// expansion is the number of bytes that the pack may still expand by, of maxExpansionBytes.
	expansion         atomic.Int64
	maxExpansionBytes int64
	// keptBytes is what it has borrowed for sentPack.inflated.
	keptBytes int64
	// compact has large blobs kept compressed. MappedLarge says that this would have saved room.
	compact     bool
	mappedLarge atomic.Bool

	progressMu sync.Mutex
	reported   time.Time
}

func newJob(ctx context.Context, sentBytes int64, o Options, space *scratch.Space) *job {
	if o.Live == nil {
		o.Live = pack.NewSet(nil)
	}
	j := &job{
		Options: o, ctx: ctx, meter: cost.Of(ctx), space: space, stored: o.Live.Or(o.Copyable), needs: newNeeds(),
		maxExpansionBytes: o.Limits.ExpansionBytes + expansionRatio*sentBytes, reported: time.Now(),
	}
	j.expansion.Store(j.maxExpansionBytes)
	return j
}

// run writes the stored pack, and returns the checks that are left for it.
func (j *job) run(sent *input, out io.Writer) (_ *treeCheck, hasLFSPointers bool, _ error) {
	defer j.releaseKept()
	p, err := scan(j, sent)
	if err != nil {
		return nil, false, err
	}
	if hasLFSPointers, err = resolve(p); err != nil {
		return nil, false, err
	}
	trees := &treeCheck{job: j}
	objects, err := connect(p, trees)
	if err != nil {
		return nil, false, err
	}
	if err := objects.measure(); err != nil {
		return nil, false, err
	}
	return trees, hasLFSPointers, write(objects, out)
}

// spend is called before size bytes of type t, or of a delta, are produced.
func (j *job) spend(t git.Type, size int64) error {
	switch {
	case size > j.Limits.ObjectBytes:
		return refuse("an object of %s is over the limit of %s", inUnits(size), inUnits(j.Limits.ObjectBytes))
	case size > j.Limits.MetadataBytes && t != git.TypeBlob:
		return refuse("a %v of %s is over the limit of %s", t, inUnits(size), inUnits(j.Limits.MetadataBytes))
	case j.expansion.Add(-size) < 0:
		return refuse("the pack expands to over %s; %s, or %s", inUnits(j.maxExpansionBytes), InParts, withoutDeltas)
	}
	if size > maxKeptBytes {
		// A worker's own heap, and as much again of output. More is borrowed, or mapped.
		if err := j.meter.Reserve("ingest", 2*min(size, ownHeapBytes)); err != nil {
			return err
		}
	}
	return cmp.Or(j.meter.Work(size), j.ctx.Err())
}

// step is called for each of total steps, to report progress and to give up if
// the client has gone.
func (j *job) step(title string, done, total int) error {
	if done%progressStride != 0 {
		return nil
	}
	if j.Progress != nil && j.progressMu.TryLock() {
		defer j.progressMu.Unlock()
		if time.Since(j.reported) >= progressInterval {
			j.Progress(fmt.Sprintf("%s: %d%% (%d/%d)\r", title, 100*done/total, done, total))
			j.reported = time.Now()
		}
	}
	return cost.Check(j.ctx)
}

// findStored prefers a live form.
func (j *job) findStored(id git.ID) (o pack.Object, ok, condemned bool, err error) {
	if o, ok, err = optional(j.Live.Get(id)); ok || err != nil {
		return o, ok, false, err
	}
	o, ok, err = optional(j.Copyable.Get(id))
	return o, ok, true, err
}
