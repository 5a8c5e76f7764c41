package wal

import (
	"context"
	"io"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/bucket"
)

// Links returns the files of the index's checkpoint, and the pages and records since.
// The checkpoint's own list of packs is not among it, since later records may have replaced them.
func (ix *Index) Links(ctx context.Context, repo Repo, fetch ReadFile) ([]bucket.Link, error) {
	m, err := ix.Checkpoint.Manifest(ctx, fetch)
	if err != nil {
		return nil, err
	}
	links, err := ix.linksSinceCheckpoint(ctx, repo, fetch)
	if err != nil {
		return nil, err
	}
	return append(ix.Checkpoint.Links(m), links...), nil
}

func (ix *Index) linksSinceCheckpoint(ctx context.Context, repo Repo, fetch ReadFile) ([]bucket.Link, error) {
	records, links, err := ix.RecordsAfter(ctx, ix.Checkpoint.Fingerprint(), fetch)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		links = append(links, record.Link(repo))
	}
	return links, nil
}

// Links returns the files of a checkpoint whose manifest is m, packs aside.
func (c Checkpoint) Links(m *Manifest) []bucket.Link {
	links := slices.Concat([]bucket.Link{c.Link, m.Memory}, m.KeptTables(), m.Facts.KeptPast())
	for _, segment := range slices.Concat(m.History, m.Receipts) {
		links = append(links, segment.Link)
	}
	return slices.DeleteFunc(links, bucket.Link.IsZero)
}

// KeptTables returns the ref tables of a repository, and of the recoverable ones of its name.
func (m *Manifest) KeptTables() []bucket.Link {
	return slices.Concat(m.Tables, slices.Concat(m.DeletedTables...))
}

// KeptPacks is the same for packs.
func (f Facts) KeptPacks() []*Pack {
	packs := f.PacksWithWithheld()
	for _, d := range f.Log.Recoverable {
		packs = append(packs, d.Fork.Packs...)
	}
	return packs
}

// PackLinks returns the kept packs, and the tails inside them.
func (s *State) PackLinks() (links []bucket.Link) {
	for _, p := range s.KeptPacks() {
		links = append(links, p.Link)
		if !p.Tail.IsZero() {
			links = append(links, p.Tail)
		}
	}
	return links
}

// An OwnFile is one whose writer still has its bytes, and so can store it again if the store drops it.
type OwnFile struct {
	Link    bucket.Link
	Content io.ReaderAt
}

// KindOf returns the kind of file that a key of the log names.
func KindOf(key string) Kind { return Kind(key[strings.LastIndexByte(key, '.')+1:]) }

// IsCheckpointKind reports whether a checkpoint writes files of a kind.
func IsCheckpointKind(kind Kind) bool {
	return slices.Contains([]Kind{KindManifest, KindTable, KindMemory, KindHistory, KindReceipts}, kind)
}

// LinkOf returns the link to a file of the log. Those that are mapped whole are linked by the stripe, so that
// many servers can share the reading. A pack has the sums of its blocks in its own tail.
// A layer of the snapshot pack is read in parts, so it is linked by the block, unless that would take over 256 KiB.
func LinkOf(key string, content io.ReaderAt, size int64) (bucket.Link, error) {
	const maxBytesByBlock = 2 << 30
	if KindOf(key) == KindSnapshot && size <= maxBytesByBlock {
		return bucket.LinkOf(key, content, size, bucket.BlockBytes)
	}
	if slices.Contains([]Kind{KindTable, KindGraph, KindSnapshot, KindPaths}, KindOf(key)) {
		return bucket.LinkOf(key, content, size, bucket.StripeBytes)
	}
	return bucket.LinkOf(key, content, size, bucket.ChunkBytes)
}
