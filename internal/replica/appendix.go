package replica

import (
	"bytes"
	"context"
	"slices"

	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/pack"
)

// A fast log's records come without their packs: see [wal.Appendix]. A replica reads one when a lookup matches its prefixes,
// from the memory of the server that wrote it. If that fails it reads the whole appendix, as it would any shared file, since the
// bucket could not serve a read for each push. Both are only shortcuts. The pack's own link comes last, and says what is lost.

// readAppended tries the shortcuts, if the pack is in an appendix.
func (p *storedPack) readAppended(ctx context.Context) ([]byte, bool) {
	if p.appendix == nil {
		return nil, false
	}
	store := p.files.set.blocks
	if all, isHere := store.Recall(p.appendix.Link); isHere && p.Link.Check(p.partOf(all)) == nil {
		return bytes.Clone(p.partOf(all)), true
	}
	if data, ok := store.Ask(ctx, p.Link, p.writer()); ok {
		return data, true
	}
	all, err := p.readShared(ctx)
	if err != nil {
		return nil, false
	}
	return bytes.Clone(p.partOf(all)), true
}

func (p *storedPack) readShared(ctx context.Context) ([]byte, error) {
	return p.files.set.blocks.Read(ctx, p.appendix.Link, blocks.Route{Shared: true})
}

func (p *storedPack) partOf(appendix []byte) []byte {
	return slices.Clip(appendix[p.Link.Offset-p.appendix.Link.Offset:][:p.Link.Size])
}

// writer returns nobody if that server is out of reach.
func (p *storedPack) writer() cluster.Member {
	ranked := p.files.set.config.Peers.Rank(string(p.files.repo))
	if i := slices.IndexFunc(ranked, func(m cluster.Member) bool { return m.Name == p.appendix.Writer }); i >= 0 {
		return ranked[i]
	}
	return cluster.Member{}
}

// Batch implements [pack.Batched].
func (p *storedPack) Batch() any {
	if p.appendix == nil {
		return nil
	}
	return p.appendix
}

// ReadBatch implements [pack.Batched].
func (p *storedPack) ReadBatch(ctx context.Context, files []*pack.File) {
	all, ok := p.files.set.blocks.Ask(ctx, p.appendix.Link, p.writer())
	if !ok {
		var err error
		if all, err = p.readShared(ctx); err != nil {
			return
		}
	}
	for _, f := range files {
		other := f.Source().(*storedPack)
		_, _ = other.setTail(other.partOf(all)) // Only the tail of a larger pack can be refused.
	}
}
