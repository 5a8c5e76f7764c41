package maintain

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// If the store has lost a file of upkeep, the files that it replaced are the last to have its content. So no sweep takes them then.

// restatements returns, by key, the files in which upkeep has restated a living repository's objects, refs, events and verdicts.
// What the name's earlier repositories have lost must not keep this one from being collected.
func restatements(s *wal.State, needs wal.Needs) map[string]bucket.Link {
	part, isAlive := needs.Parts[wal.Living]
	links := slices.Clone(part.Tables)
	for _, p := range part.Packs {
		if p.Repacked || p == s.Withheld {
			links = append(links, p.Link)
		}
	}
	for _, link := range needs.Shareable {
		isEarlier := slices.ContainsFunc(s.History, func(g wal.Segment) bool { return g.Last < s.Born && g.Link.Key == link.Key })
		isPast := slices.ContainsFunc(s.KeptPast(), func(l bucket.Link) bool { return l.Key == link.Key })
		if kind := wal.KindOf(link.Key); isAlive && wal.IsCheckpointKind(kind) && kind != wal.KindTable && !isEarlier && !isPast {
			links = append(links, link)
		}
	}
	own := map[string]bucket.Link{}
	for _, link := range links {
		if wal.OwnerOf(link.Key) == s.Repo {
			own[link.Key] = link
		}
	}
	return own
}

// checkRestated precedes the deletions from a page. It looks only for the files that no page has shown. What a purge erases cannot wait.
func (p *sweepPlan) checkRestated(ctx context.Context, page []bucket.Info) error {
	for _, o := range page {
		if link, ok := p.unseen[o.Key]; ok && o.Size < link.Offset+link.Size {
			p.cut = append(p.cut, link)
		}
		delete(p.unseen, o.Key)
	}
	canWait := func(o bucket.Info) bool {
		g, inLog := p.Repo.GenerationOf(o.Key)
		return inLog && g >= p.eraseBefore && p.mayDelete(o.Key)
	}
	if !slices.ContainsFunc(page, canWait) {
		return nil
	}
	keeps := func(lost *loss.Error) error {
		return fmt.Errorf("the sweep keeps what has been replaced, since %w", lost)
	}
	// Only a read shows other damage, and this asks about those that reads have put in question.
	if lost, ok := errors.AsType[*loss.Error](p.Replica.CheckWhole(ctx, p.state)); ok && p.restated[lost.Link.Key].Valid() && !p.isInGraph(ctx, lost) {
		return keeps(lost)
	}
	missing, err := p.Replica.Missing(ctx, slices.Collect(maps.Values(p.unseen)))
	if err != nil {
		return err
	}
	for i, link := range append(missing, p.cut...) {
		// A later sweep may have taken it.
		if isLost, err := loss.Linked(ctx, p.Repo, p.Replica.Replica, link); err != nil {
			return err
		} else if isLost {
			return keeps(&loss.Error{Repo: p.Repo, Link: link, Damaged: i >= len(missing)})
		}
	}
	p.cut = nil
	clear(p.unseen)
	return nil
}

// isInGraph reports whether a pack's damage was met in its graph, which has nothing that the replaced files could give back.
func (p *sweepPlan) isInGraph(ctx context.Context, lost *loss.Error) (is bool) {
	_ = p.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error { // In doubt they stay.
		files, err := snap.Files(ctx, []*wal.Pack{{Link: p.restated[lost.Link.Key]}})
		is = err == nil && lost.Damaged && files[0].GraphBytes() > 0 && !files[0].HasGraph()
		return nil
	})
	return is
}
