package maintain

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// This file has the work that a replica asks for, on any server.
// A command does none for its reads: its bucket may be a copy, which any change would claim.

// A replica stands in for a primary that has got nowhere in roundGap, and standInGap for each replica before it.
const standInGap = 3 * time.Second

// prepareCall has a repository's name for its body.
const prepareCall = "prepare"

// meetNeeds starts the work that frees the replicas' memory.
func (s *Service) meetNeeds() {
	for need := range s.config.Replicas.Needs(s.ctx) {
		switch need := need.(type) {
		case replica.Overdue:
			s.onOverdue(need)
		case replica.Crowded:
			s.CheckpointSoon(need.Repo, need.Position)
		}
	}
}

// CheckpointSoon has a checkpoint written that includes a position, in the background. It is
// for an entry that is small in the log, but dear to replay.
func (s *Service) CheckpointSoon(repo wal.Repo, position wal.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		s.work.Go(func() { _ = s.awaitCheckpoint(s.ctx, repo, position-1) }) // A later round makes up for a failure.
	}
}

// OnUnprepared is called when reads lack derived files. The first-ranked server makes them, or this one if that does not answer.
func (s *Service) OnUnprepared(repo wal.Repo) {
	peers, _ := s.config.Replicas.Peers()
	first := peers.Rank(string(repo))[0]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil || s.config.OwnMachine {
		return
	}
	if first == peers.Self() {
		s.prepareLocked(repo)
		return
	}
	s.work.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
		defer cancel()
		if _, err := peers.Call(ctx, first, prepareCall, []byte(repo)); err != nil {
			s.prepare(repo)
		}
	})
}

func (s *Service) prepareForPeer(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	s.prepare(wal.Repo(body))
	return nil, nil
}

func (s *Service) prepare(repo wal.Repo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil && !s.config.OwnMachine {
		s.prepareLocked(repo)
	}
}

func (s *Service) prepareLocked(repo wal.Repo) {
	busy := s.pacers[repo] != nil
	work := func(ctx context.Context, r routine) error {
		if busy { // Its rounds will make whatever the log does not name.
			return derive.DropBad(ctx, r.Job, derive.SeemsSound)
		}
		if small, err := derive.IsTooSmall(ctx, r.Job); small || err != nil {
			return err
		}
		// A server that has just started has no pacer, however busy the repository is.
		before := s.position(ctx, repo)
		if before == 0 || !clock.Sleep(ctx, roundGap) {
			return nil
		}
		if after := s.position(ctx, repo); after > 0 && after < before+dueEntries {
			_, _ = s.begin(s.self(), order{Repo: repo, Quiet: true})
		}
		return nil
	}
	s.work.Go(func() { _ = s.unasked(s.ctx, repo, false, work) })
}

// onOverdue meets a [replica.Overdue]. A committer with a full disk still wins the swaps, so no other server would fold.
func (s *Service) onOverdue(need replica.Overdue) {
	repo := need.Repo
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.pacers[repo]; p != nil {
		p.crowded = true
		return
	}
	if s.standingIn[repo] || s.ctx.Err() != nil || (s.config.OwnMachine && !need.Refusing) {
		return
	}
	s.standingIn[repo] = true
	s.work.Go(func() {
		_ = s.unasked(s.ctx, repo, true, func(ctx context.Context, r routine) error {
			if stalled, err := r.staysStalled(ctx, roundGap+time.Duration(need.Place)*standInGap); !stalled {
				return err
			}
			s.config.Log.Warn("the primary is not folding, perhaps because its disk is full, so this server does", "repo", repo)
			_ = s.obey(ctx, s.self(), order{Repo: repo}, roundGap) // The checkpoint is worth having even with no fold.
			return s.queue.Run(ctx, s.entry(repo, jobs.TaskCheckpoint), func() error { return r.Checkpoint(ctx) })
		})
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.standingIn, repo)
	})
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
	noFold, noCheckpoint := looseBefore != "" && looseAfter == looseBefore, before.due() && after.from == before.from
	return err == nil && (noFold || noCheckpoint), err
}
