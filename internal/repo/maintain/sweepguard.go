package maintain

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
)

// If the store has lost a file of upkeep, the files that it replaced are the last to have its content. So no sweep takes them then.

// restatements returns, by key, the files in which upkeep has restated a living repository's objects, refs and events.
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
		if isAlive && wal.KindOf(link.Key) == wal.KindHistory && !isEarlier && !isPast {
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
		delete(p.unseen, o.Key)
	}
	canWait := func(o bucket.Info) bool {
		g, inLog := p.Repo.GenerationOf(o.Key)
		return inLog && g >= p.eraseBefore && p.mayDelete(o.Key)
	}
	if len(p.unseen) == 0 || !slices.ContainsFunc(page, canWait) {
		return nil
	}
	missing, err := p.Replica.Missing(ctx, slices.Collect(maps.Values(p.unseen)))
	if err != nil {
		return err
	}
	for _, link := range missing {
		// A later sweep may have taken it.
		if isLost, err := loss.Linked(ctx, p.Repo, p.Replica.Replica, link); err != nil {
			return err
		} else if isLost {
			return fmt.Errorf("the sweep keeps what has been replaced, since %w", &loss.Error{Repo: p.Repo, Link: link})
		}
	}
	clear(p.unseen)
	return nil
}
