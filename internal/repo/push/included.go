package push

import (
	"context"
	"errors"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
)

// describeIncluded names the waiting landings whose commits the push gives to their branches.
func (p *pusher) describeIncluded(ctx context.Context, logged *wal.Push) error {
	s := p.snapshot
	if p.replica.Format() < wal.Format10 || s.Gate.WaitCounts.All == 0 {
		return nil
	} else if p.Stack != nil || p.Queue != nil {
		logged.Included = p.Included[:min(len(p.Included), wal.MaxIncluded)]
		return nil
	}
	for i, u := range p.Updates {
		if u.Forced || u.Old.IsZero() || u.New.IsZero() || !requiresChecks(s.Settings, u.Name) {
			continue
		}
		// Those that wait for other branches cost no walk.
		if awaited, err := s.Waits().AnyFor(u.Name); err != nil {
			return err
		} else if !awaited {
			continue
		}
		_, err := merge.Relate(ctx, commits{withPack(s.Objects(ctx), p.result)}, u.Old, u.New, func(id git.ID) (err error) {
			logged.Included, err = s.Waits().AppendIncluded(logged.Included, wal.Included{Update: uint32(i), New: u.New}, u.Name, id)
			return err
		})
		if err != nil && !errors.Is(err, merge.ErrTooFar) {
			return err
		}
	}
	return nil
}

// requiresChecks is false of a ref for which no landing waits long.
func requiresChecks(settings wal.Settings, ref string) bool {
	for range settings.ChecksOf(ref) {
		return true
	}
	return false
}

// commits is a [merge.History].
type commits struct{ objects *pack.Set }

func (c commits) Level(id git.ID) (uint32, error) {
	o, err := c.objects.Get(id)
	return o.Level, err
}

func (c commits) Parents(id git.ID) ([]git.ID, error) {
	_, body, err := c.objects.Read(id)
	if err != nil {
		return nil, err
	}
	commit, err := git.ParseCommit(body)
	return commit.Parents, err
}
