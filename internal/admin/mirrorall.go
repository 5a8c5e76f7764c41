package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
)

const (
	// mirrorsAtOnce is how many repositories are copied side by side. Most of a small one's time is waits for storage.
	mirrorsAtOnce = 64
	// A repository of less than minCachedBytes is fetched whole when it changes, so that millions of them need no disk.
	minCachedBytes = 1 << 20
)

// Mirrors copies every repository of another Kedge whose name has a prefix. It deletes none.
type Mirrors struct {
	Remote *Remote
	// Options has all but the name.
	Options MirrorOptions
	Prefix  string

	mutex sync.Mutex
	// copied has the positions at which repositories were found equal.
	copied map[wal.Repo]wal.Position
}

// Each calls pass for the repositories that have changed since it last succeeded for them, and report for one outcome at a time.
func (a *Mirrors) Each(ctx context.Context, pass func(*Mirror) (Mirrored, error), report func(Mirrored, error)) (err error) {
	if a.copied == nil {
		a.copied = make(map[wal.Repo]wal.Position)
	}
	var group errgroup.Group
	group.SetLimit(mirrorsAtOnce)
	defer func() { err = errors.Join(err, group.Wait()) }()
	for page := (api.Repos{}); ; {
		if page, err = a.Options.Other.Repos(ctx, a.Prefix, page.Next); err != nil {
			return fmt.Errorf("list the repositories of %s: %w", a.Options.Other.Server, err)
		}
		for _, listed := range page.Repos {
			o := a.Options
			o.Repo = listed.Name
			m, err := a.Remote.Mirror(o)
			if err != nil {
				return err
			}
			group.Go(func() error { return a.visit(ctx, m, listed.Position, pass, report) })
		}
		if page.Next == "" {
			return nil
		}
	}
}

func (a *Mirrors) visit(ctx context.Context, m *Mirror, at wal.Position, pass func(*Mirror) (Mirrored, error), report func(Mirrored, error)) error {
	a.mutex.Lock()
	copied, known := a.copied[m.Repo]
	a.mutex.Unlock()
	if known && copied == at {
		return nil
	}
	done, err := pass(m)
	a.mutex.Lock()
	if errors.Is(err, ErrMirrorEnded) || (err == nil && len(done.LeftAlone)+len(done.LFSMissing) == 0) {
		a.copied[m.Repo] = at
	}
	report(done, err)
	a.mutex.Unlock()
	if m.from.described.Bytes >= minCachedBytes || len(m.cache.lacking) > 0 || (err != nil && m.from.described.Name == "") {
		return nil
	}
	return m.dropCache(ctx)
}
