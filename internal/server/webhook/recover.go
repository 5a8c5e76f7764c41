package webhook

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
)

const (
	// membersGap is how often the members are compared, in memory. After a
	// listing, the next waits for listPauseFactor times as long as that one took.
	membersGap      = time.Second
	listPauseFactor = 4
	listKeys        = 1000
	// markerChecks bounds the logs that a listing reads at once.
	markerChecks = 4
)

// Mark stores the marker of a new hook, an empty key by which servers find it, and
// returns the hook's id. The caller then logs the hook from the given state. The
// marker comes first, so no hook is ever without one.
func Mark(ctx context.Context, b bucket.Bucket, s *wal.State) (id string, err error) {
	id = fmt.Sprintf("%d-%s", s.Generation, wal.NewNonce())
	return id, b.Put(ctx, s.Repo.HookKey(id), bytes.NewReader(nil), 0)
}

// recoverWork looks for undelivered events whenever a sender may have been lost.
func (s *Service) recoverWork() {
	var searched []cluster.Member
	for pause := time.Duration(0); clock.Sleep(s.ctx, pause); {
		begun, members := time.Now(), s.config.Peers.Rank("")
		if !slices.Equal(members, searched) {
			searched = members
			if err := s.search(); err != nil && s.ctx.Err() == nil {
				s.config.Log.Warn("cannot look for undelivered events yet", "error", err)
				searched = nil
			}
		}
		pause = max(membersGap, min(listPauseFactor*time.Since(begun), maxPause))
	}
}

// search checks every marker of the repositories that rank this server first.
func (s *Service) search() error {
	var checks errgroup.Group
	checks.SetLimit(markerChecks)
	for after := ""; ; {
		page, err := s.config.Bucket.List(s.ctx, wal.HookPrefix, after, listKeys)
		for _, marker := range page {
			repo, id, err := parseMarker(marker.Key)
			if err == nil && s.config.Peers.Rank(string(repo))[0] == s.config.Peers.Self() {
				checks.Go(func() error { return s.check(repo, id) })
			}
		}
		if err != nil || len(page) < listKeys {
			return errors.Join(err, checks.Wait())
		}
		after = page[len(page)-1].Key
	}
}

func parseMarker(key string) (repo wal.Repo, id string, err error) {
	name, id := path.Split(strings.TrimPrefix(key, wal.HookPrefix))
	repo, err = wal.ParseRepo(strings.TrimSuffix(name, "/"))
	return repo, id, err
}

// check starts a hook's sender if it is behind, or deletes the marker of a hook
// that is not in the log and no longer can be.
func (s *Service) check(repo wal.Repo, id string) error {
	return s.confirmed(repo, func(_ *propose.Proposer, state *wal.State) error {
		hook, exists := state.Hook(id)
		switch {
		case id == state.Gate.WaitCounts.Marker:
			s.startLandings(state)
		case exists && hook.Cursor < cmp.Or(hook.Until, state.Changed):
			s.start(task{repo: repo, hook: id}, s.sender(repo, id))
		case state.HasOutlivedMarker(repo.HookKey(id)):
			return s.config.Bucket.Delete(s.ctx, repo.HookKey(id))
		}
		return nil
	})
}
