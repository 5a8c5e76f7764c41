// Package packer chooses the objects of a fetch and writes them as a pack,
// copying compressed bytes from stored packs wherever the client can use them.
//
// Start at Memos.Write. It has two ways to choose.
//
// A listPlan is a list of ids: what each commit changed and, for a shallow clone,
// one whole snapshot before that. Most of the snapshot is selected from a cached
// objectList. Its cost is proportional to what is sent, and it is built from memos
// keyed by content, so a repack invalidates none of them.
//
// A bitmapPlan has one bit for each stored object, so it fits in memory whatever the
// size of the history. It serves full clones, which start from the cached bitmap of
// an earlier one, and anything too large for a listPlan.
//
// Both keep one rule for deltas: a base is either earlier in the pack, or not in
// the pack and known to be on the client. So no pack has a cycle, and none
// makes the client store an object twice.
package packer

import (
	"context"
	"errors"
	"io"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/memo"
)

// The heap given to each memo.
const (
	listingMemoBytes = 12 << 20
	changeMemoBytes  = 4 << 20
	deltaMemoBytes   = 4 << 20
)

// A Spec says what a pack must hold, and what the client can read.
type Spec struct {
	Objects     *pack.Set
	Graph       *history.Graph
	BitmapCache *BitmapCache
	// Owner names the repository for which object lists are cached. Zero caches none.
	Owner Owner
	// Account must not be nil.
	Account Account

	Span  history.Span
	Named []Named
	// Tags, in order of Target, are sent if their targets are. They must never
	// change, even after the pack is written.
	Tags   []Tag
	Filter Filter
	// Backfills means that the span holds ancestors of what the client has.
	Backfills          bool
	Thin, OffsetDeltas bool
}

// An Account is told what the making of a pack uses, so that a server can share
// its processors and memory among many.
type Account interface {
	// Await runs wait, which blocks on the work of another request.
	Await(wait func()) error
	// Charge says roughly how much heap is in use until the pack has been written.
	Charge(bytes int64)
}

// Unmetered is an Account that counts nothing.
type Unmetered struct{}

// Await only waits.
func (Unmetered) Await(wait func()) error {
	wait()
	return nil
}

// Charge does nothing.
func (Unmetered) Charge(int64) {}

// A Named is a tag, tree or blob that is wanted by its id. What a tag points at
// must be wanted too.
type Named struct {
	ID   git.ID
	Type git.Type
}

// A Tag is an annotated tag and what it finally points at.
type Tag struct{ ID, Target git.ID }

// Memos holds what is remembered between packs, for all repositories. The zero
// Memos remembers nothing.
type Memos struct {
	parsedTrees *memo.Map[git.ID, *treeEntries]
	changes     *memo.Map[comparison, []change]
	deltas      *memo.Map[change, madeDelta]
	disk        *memo.Disk // chunks, and objects that were made whole
	objectLists objectLists
}

// NewMemos returns Memos that use up to diskLimitBytes under tempDir.
func NewMemos(tempDir string, diskLimitBytes int64) *Memos {
	return &Memos{
		parsedTrees: memo.NewMap[git.ID](listingMemoBytes, (*treeEntries).size),
		changes:     memo.NewMap[comparison](changeMemoBytes, func(c []change) int { return 64 + cap(c)*changeBytes }),
		deltas:      memo.NewMap[change](deltaMemoBytes, func(d madeDelta) int { return 48 + cap(d.stream) }),
		disk:        memo.NewDisk(tempDir, diskLimitBytes),
	}
}

// Close frees the disk space.
func (m *Memos) Close() { m.disk.Close() }

// A job is the making of one pack.
type job struct {
	Spec
	*Memos
	ctx context.Context
	// pathBytes is the size of the trees that a comparison is now inside.
	pathBytes int
}

// Write writes the pack that spec asks for.
func (m *Memos) Write(ctx context.Context, w io.Writer, spec Spec) error {
	// A filter means a partial client, which may lack any tree or blob.
	spec.Thin = spec.Thin && spec.Filter == Filter{}
	j := &job{Spec: spec, Memos: m, ctx: ctx}
	if j.suitsListPlan() {
		p, err := j.listPlan()
		if err == nil {
			j.Account.Charge(p.heapBytes())
			return writePack(w, p.kept.len()+len(p.ids), p.write)
		}
		if !errors.Is(err, errTooLarge) {
			return err
		}
	}
	s, err := j.bitmapPlan()
	if err != nil {
		return err
	}
	j.Account.Charge(s.heapBytes())
	return writePack(w, s.send.count(), s.write)
}

// isFullClone reports whether the span is everything behind its wants.
func (o *Spec) isFullClone() bool {
	return len(o.Span.Wants) > 0 && len(o.Span.Haves)+len(o.Span.Shallow)+len(o.Span.Cut) == 0
}

// suitsListPlan rules out what a listPlan would do badly: filters that look through
// objects that they leave out, and history that leads up to what the client
// has, most of whose changes the client therefore holds.
func (o *Spec) suitsListPlan() bool {
	f := o.Filter
	return !o.isFullClone() && !o.Backfills && f.depth == 0 &&
		!f.omits(git.TypeCommit) && (!f.omits(git.TypeTree) || f.omits(git.TypeBlob))
}

// followTag passes to add each tag on the way from a tag to its target.
func (j *job) followTag(id git.ID, add func(git.ID) error) error {
	for {
		if err := add(id); err != nil {
			return err
		}
		_, body, err := j.Objects.Read(id)
		if err != nil {
			return err
		}
		tag, err := git.ParseTag(body)
		if err != nil || tag.Type != git.TypeTag {
			return err
		}
		id = tag.Object
	}
}
