package maintain

import (
	"context"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A replica stands in for a primary that has got nowhere in roundGap, and standInGap for each replica before it.
const standInGap = 3 * time.Second

// onOverdue meets a [replica.Overdue]. A primary with a full disk still wins the swaps, so no other would fold.
func (s *Service) onOverdue(repo wal.Repo, place int) {
	s.mu.Lock()
	t := s.workers[repo]
	s.mu.Unlock()
	if t != nil {
		t.crowded.Store(true)
		return
	}
	s.goOnce(&s.foldingFor, repo, true, func(r routine, ctx context.Context) error {
		if stalled, err := r.staysStalled(ctx, roundGap+time.Duration(place)*standInGap); !stalled {
			return err
		}
		s.config.Log.Warn("the primary is not folding, perhaps because its disk is full, so this server does", "repo", repo)
		defer s.goOnce(&s.mergingFor, repo, false, routine.heavyWork)
		return r.round(ctx)
	})
}

// goOnce starts work in the background, unless running has the repository.
func (s *Service) goOnce(running *sync.Map, repo wal.Repo, urgent bool, work func(routine, context.Context) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, begun := running.LoadOrStore(repo, true); !begun && s.ctx.Err() == nil {
		s.work.Go(func() {
			defer running.Delete(repo)
			s.inTurns(repo, urgent, work)
		})
	}
}

// staysStalled reports whether a wait brings no fold, or no checkpoint, though one is due.
func (r routine) staysStalled(ctx context.Context, wait time.Duration) (bool, error) {
	look := func() (oldestLoose string, b backlog, err error) {
		err = r.Confirmed(ctx, func(_ context.Context, snap *replica.Snapshot) error {
			if i := slices.IndexFunc(snap.Packs, (*wal.Pack).Loose); i >= 0 {
				oldestLoose = snap.Packs[i].Link.Name()
			}
			b = backlogOf(snap.Head.Index)
			return nil
		})
		return oldestLoose, b, err
	}
	looseBefore, before, err := look()
	if err != nil || !clock.Sleep(ctx, wait) {
		return false, err
	}
	looseAfter, after, err := look()
	noFold, noCheckpoint := looseBefore != "" && looseAfter == looseBefore, before.due() && after.checkpoint == before.checkpoint
	return err == nil && (noFold || noCheckpoint), err
}
