package ingest

import (
	"bytes"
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

// A job is one attempt to make a stored pack from a client's pack.
type job struct {
	Options
	ctx   context.Context
	meter cost.Meter
	// input is the Bytes of sent.
	sent  *scratch.Spool
	input []byte
	space *scratch.Space
	// stored is Live and Condemned together, for reading bodies.
	stored *pack.Set
	needs  *needs
	// expansion is the number of bytes that the pack may still expand by.
	expansion atomic.Int64
	// rewritten counts the bytes of the deltas' results that are stored whole, and
	// baseBytes those of the stored objects that the deltas rest on.
	rewritten, baseBytes atomic.Int64

	// Set by scan.
	entries []entry
	// inflated holds the data of the short entries of a small push.
	inflated [][]byte
	// refBases numbers the ids that ref deltas name. refDeltas lists the deltas
	// that wait for each, until a worker takes the list.
	refBases  *scratch.IDs
	refDeltas []atomic.Int32

	// Set by resolve.
	workers        []*worker
	resolved       atomic.Int64
	hasLFSPointers atomic.Bool

	// Set by connect. ids numbers the new objects, and chosen has the entry
	// that each will be stored from.
	ids      *scratch.IDs
	chosen   []entryRef
	rescued  []pack.Object
	rescuing map[git.ID]struct{}
	specials map[link]struct{}

	// Set by measure: the new trees that may be beyond the limits.
	suspects []git.ID
	// hasLongPaths says that checkNewPaths may find something.
	hasLongPaths bool
	// longNames has the new trees with long names, until a commit is found to inherit those.
	longNames map[git.ID]bool
	// unchecked counts the entries that checkExtents or weigh has yet to look at.
	unchecked int
	// weights has what weigh has found, and metLoss says that some of that may be too low.
	weights map[git.ID]git.Weight
	metLoss bool

	// Used by write, for the client's pack and the workers' spools.
	sentAt, rewrittenAt scratch.Cursor
	header              bytes.Buffer

	progressMu sync.Mutex
	reported   time.Time
}

// An entryRef is an index in job.entries plus one, so that zero is none.
type entryRef int32

// An entry is one object of the client's pack. It holds no pointers.
type entry struct {
	// Set by scan. child starts the list of the offset deltas on this entry,
	// and sibling continues the list that this entry is in.
	start, end     int64
	child, sibling entryRef
	isDelta        bool

	// Set by the one worker that resolves the entry; until then typ is zero.
	typ git.Type
	// live means that the repository has the object, and the entry is dropped.
	live bool
	// depth is that of the live form, or of the form to be stored.
	depth  uint8
	worker uint8
	id     git.ID
	size   uint32
	// base is none for a whole entry, and if the base is not in the pack.
	base entryRef
	// links and whole are ranges of the worker's spool: what the object names,
	// and its zlib stream if it came as a delta but is to be stored whole.
	links, whole span
	// inherits says that links has only what differs from the base.
	inherits bool

	// Set by measure.
	level              uint32
	extent             git.Extent
	weight             git.Weight
	visited, measuring bool
}

type span struct{ start, end int64 }

func newJob(ctx context.Context, sent *scratch.Spool, o Options, space *scratch.Space) *job {
	if o.Live == nil {
		o.Live = pack.NewSet(nil)
	}
	j := &job{
		Options:  o,
		ctx:      ctx,
		meter:    cost.Of(ctx),
		sent:     sent,
		input:    sent.Bytes(),
		space:    space,
		stored:   o.Live.Or(o.Copyable),
		needs:    newNeeds(),
		reported: time.Now(),
	}
	j.expansion.Store(j.maxExpansionBytes())
	return j
}

func (j *job) run(out io.Writer) error {
	for _, step := range []func() error{j.scan, j.resolve, j.connect, j.measure} {
		if err := step(); err != nil {
			return err
		}
	}
	return j.write(out)
}

// checkStored makes the checks that read pushed objects by id, which only the
// stored pack allows. It needs nothing that is in the job's space.
func (j *job) checkStored(file *pack.File) error {
	set := j.stored
	if file != nil {
		set = pack.NewSet(set.Cache(), file).Or(set)
	}
	if err := j.checkSpecials(set); err != nil {
		return err
	}
	if err := j.checkExtents(set); err != nil {
		return err
	}
	if err := j.checkWeights(set); err != nil {
		return err
	}
	return j.checkNewPaths(set, file)
}

func (j *job) entry(ref entryRef) *entry { return &j.entries[ref-1] }

func (j *job) isSmall() bool { return len(j.entries) <= smallPushObjects }

// parse returns the header and zlib stream of an entry that scan has passed.
func (j *job) parse(e *entry) (pack.Header, []byte) {
	h, n, _ := pack.ParseHeader(j.input[e.start:e.end])
	return h, j.input[e.start+int64(n) : e.end]
}

func (j *job) maxExpansionBytes() int64 {
	return j.Limits.ExpansionBytes + expansionRatio*int64(len(j.input))
}

// spend is called before size bytes of type t, or of a delta, are produced.
func (j *job) spend(t git.Type, size int64) error {
	switch {
	case size > j.Limits.ObjectBytes:
		return refuse("an object of %s is over the limit of %s", inUnits(size), inUnits(j.Limits.ObjectBytes))
	case size > j.Limits.MetadataBytes && t != git.TypeBlob:
		return refuse("a %v of %s is over the limit of %s", t, inUnits(size), inUnits(j.Limits.MetadataBytes))
	case j.expansion.Add(-size) < 0:
		return refuse("the pack expands to over %s; %s, or %s", inUnits(j.maxExpansionBytes()), InParts, withoutDeltas)
	}
	if size > maxKeptBytes {
		// A worker's own heap, and as much again of output. More is borrowed, or mapped.
		if err := j.meter.Reserve("ingest", 2*min(size, ownHeapBytes)); err != nil {
			return err
		}
	}
	return cmp.Or(j.meter.Work(size), j.ctx.Err())
}

// A rewriter is where the result of a delta is compressed to be stored whole. It
// counts those bytes as they are made, since the client never sent them.
type rewriter struct{ *worker }

func (w rewriter) Write(p []byte) (int, error) {
	sent, made := int64(len(w.input)), w.rewritten.Add(int64(len(p)))
	allowed := w.Limits.RewriteBytes + rewriteRatio*sent + w.baseBytes.Load()
	switch {
	case sent+made > w.Limits.PackBytes:
		return 0, refuse("as it would be stored, the pack is over the limit of %s; "+InParts, inUnits(w.Limits.PackBytes))
	case made > allowed:
		return 0, refuse("the pack's %s would take over %s to store; %s, or %s", inUnits(sent), inUnits(allowed), InParts, withoutDeltas)
	}
	if err := cost.Check(w.ctx); err != nil {
		return 0, err
	}
	return w.spool.Write(p)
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
