package ingest

import (
	"sync/atomic"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

// A sentPack is the client's pack, with a table of its entries that each step fills in further.
type sentPack struct {
	*job
	// input is the Bytes of sent.
	sent    *scratch.Spool
	input   []byte
	entries []entry
	// inflated holds the data of the short entries of a small push, and of its blobs if there is heap to spare.
	inflated [][]byte
	// refBases numbers the ids that ref deltas name. refDeltas lists the deltas
	// that wait for each, until a worker takes the list.
	refBases  *scratch.IDs
	refDeltas []atomic.Int32
	// spools has each worker's, once resolve is over.
	spools []*scratch.Spool
}

// An entryRef is an index in sentPack.entries plus one, so that zero is none.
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

func (p *sentPack) entry(ref entryRef) *entry { return &p.entries[ref-1] }

func (p *sentPack) isSmall() bool { return len(p.entries) <= smallPushObjects }

func (p *sentPack) isKept(ref entryRef) bool { return p.isSmall() && p.inflated[ref-1] != nil }

// parse returns the header and zlib stream of an entry that scan has passed.
func (p *sentPack) parse(e *entry) (pack.Header, []byte) {
	h, n, _ := pack.ParseHeader(p.Hash, p.input[e.start:e.end])
	return h, p.input[e.start+int64(n) : e.end]
}
