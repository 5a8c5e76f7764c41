package rewrite

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// workRatio is about what zlib alone can stand for.
	workRatio = 1000
	// AmpleWorkBytes is the spare work for a repack that nothing waits for.
	AmpleWorkBytes = 768 << 20
	// spareOutputBytes fit any one delta made whole.
	growthRatio      = 6
	spareOutputBytes = pack.MaxDeltaBytes * 3 / 2
	// The walk and the search get one part in searchShare of a budget.
	searchShare = 3
	// Beyond the first spareFetches, each wait for a block counts as work. A search may so fetch about five times what it replaces.
	spareFetches   = 64
	fetchWorkBytes = 48 << 20
)

// ErrCostly means that a budget has run out. A Verbatim job is then the way to go on.
var ErrCostly = errors.New("the repack has used up its budget")

// errSpent ends the walk early. It is no failure.
var errSpent = errors.New("the search has had its share of the budget")

// A Budget bounds the jobs of one repack, in proportion to the bytes that they replace. A few kilobytes of
// pushes can ask for terabytes of reading, as when thousands of commits follow one huge tree, or for
// gigabytes of whole copies.
//
// Once the search has had its share, the remaining objects keep their stored deltas. The rest is for
// verifying, and for the deltas that must be made again because their bases are gone or have become too deep.
type Budget struct {
	cost.Free
	// MayHold, unless nil, says whether the repack may have so many bytes of bodies in memory.
	MayHold func(bytes int64) bool

	workBytes, spent, outputBytes int64
	fetches                       atomic.Int64
	// searched says that a search has ended. Fetches must not then fail its repetition, or its check.
	searched bool
}

// NewBudget returns the budget for rewriting storedBytes, with spareWorkBytes of work whatever their number.
func NewBudget(storedBytes, spareWorkBytes int64) *Budget {
	return &Budget{workBytes: spareWorkBytes + workRatio*storedBytes, outputBytes: spareOutputBytes + growthRatio*storedBytes}
}

// Split returns equal shares of what is left, for jobs that run side by side.
func (b *Budget) Split(jobs int) []*Budget {
	if jobs == 1 {
		return []*Budget{b}
	}
	shares, n := make([]*Budget, jobs), int64(jobs)
	for i := range shares {
		shares[i] = &Budget{MayHold: b.MayHold, workBytes: (b.workBytes - b.spent) / n, outputBytes: b.outputBytes / n}
	}
	return shares
}

// Work implements [cost.Meter].
func (b *Budget) Work(bytes int64) error {
	b.spent += bytes
	if b.spent+b.waited() > b.workBytes {
		return ErrCostly
	}
	return nil
}

// UseBucket implements [cost.Meter]. A source that has the budget in its context ends a search
// whose bases do not fit in the cache, and which would fetch the same blocks for hours. It ends with [ErrCostly],
// and is never just cut short: the output must not depend on what was cached.
func (b *Budget) UseBucket(context.Context) (func(), error) {
	b.fetches.Add(1)
	return func() {}, nil
}

func (b *Budget) waited() int64 {
	if b.searched {
		return 0
	}
	return max(b.fetches.Load()-spareFetches, 0) * fetchWorkBytes
}

// Reserve implements [cost.Meter].
func (b *Budget) Reserve(_ string, bytes int64) error {
	if b.MayHold != nil && !b.MayHold(bytes) {
		return ErrCostly
	}
	return nil
}

// allow adds stored bytes that the job turns out to take the place of, as if they had been among its own.
func (p *plan) allow(storedBytes int64) {
	p.Budget.workBytes += workRatio * storedBytes
	if p.output != nil {
		p.output.room += growthRatio * storedBytes
	}
}

func (p *plan) hasReadEnough() bool { return p.read > p.Budget.workBytes/searchShare }

func (p *plan) isSpent() bool {
	return p.hasReadEnough() || p.spool.Len() > p.Budget.outputBytes/searchShare
}

// A boundedWriter fails with ErrCostly once it has no room left.
type boundedWriter struct {
	to   io.Writer
	room int64
}

func (w *boundedWriter) Write(p []byte) (int, error) {
	w.room -= int64(len(p))
	if w.room < 0 {
		return 0, ErrCostly
	}
	return w.to.Write(p)
}
