package fork

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// ListPrefix is where each fork has an empty key under its parent's name. That is written before the fork, and
// deleted after its purge, so only the fork's log says whether it exists.
const ListPrefix = "forks/"

func listPrefix(parent wal.Repo) string { return ListPrefix + string(parent) + "/" }

// A key is the fork's name, this, and the generation in which it was written. It sorts before all that a name can have, so keys are in order of name.
const generationMark = "!"

// A forkList is the part of the service that keeps the list of each repository's forks.
type forkList struct{ *Service }

func (s *Service) forkList() forkList { return forkList{s} }

// enlist writes the key of the fork that a log has, or is about to have.
func (s forkList) enlist(ctx context.Context, parent wal.Repo, fork *wal.State) error {
	_, err := bucket.Write(ctx, s.Bucket, listKey(parent, fork.Repo, fork.Generation), nil)
	return err
}

// parseListKey undoes the naming of [Service.enlist]. It reports false for any other key.
func parseListKey(parent wal.Repo, key string) (wal.Holder, bool) {
	name, number, _ := strings.Cut(strings.TrimPrefix(key, listPrefix(parent)), generationMark)
	repo, errRepo := wal.ParseRepo(name)
	g, err := strconv.ParseUint(number, 10, 64)
	return wal.Holder{Repo: repo, Generation: wal.Generation(g)}, errRepo == nil && err == nil
}

func listKey(parent, fork wal.Repo, g wal.Generation) string {
	return listPrefix(parent) + string(fork) + generationMark + strconv.FormatUint(uint64(g), 10)
}

// ListedKeys returns empty keys with which a copy of the bucket lists a log's forks under their parents, and ends their lifetimes.
func ListedKeys(s *wal.State) (keys []string) {
	for _, parent := range parentsOf(s) {
		keys = append(keys, listKey(parent, s.Repo, 0))
	}
	if s.Life == wal.Alive && s.Descent.LifetimeSeconds > 0 {
		keys = append(keys, wal.ExpiryNote{Repo: s.Repo}.Key())
	}
	return keys
}

// parentsOf returns those of a repository, and of the recoverable ones of its name.
func parentsOf(s *wal.State) (parents []wal.Repo) {
	for _, lineage := range jobs.KeptLineages(s) {
		if parent, forked := wal.ParentIn(lineage[1:]); forked {
			parents = append(parents, parent.Repo)
		}
	}
	return parents
}

// delist deletes a log's keys under the parents that it no longer has, and then those of the ancestors that were listed only for its sake.
func (s forkList) delist(ctx context.Context, earlier, now *wal.State) error {
	for _, lineage := range jobs.KeptLineages(earlier) {
		first, forked := wal.ParentIn(lineage[1:])
		if !forked || slices.Contains(parentsOf(now), first.Repo) {
			continue
		}
		if err := s.delistFrom(ctx, first.Repo, now); err != nil {
			return err
		}
		for i := 1; i < len(lineage); i++ {
			if parent, forked := wal.ParentIn(lineage[i+1:]); forked {
				// If that fails, the key is only passed over by each listing.
				s.strays().logShows(ctx, lineage[i].Repo, func(ancestor *wal.State) bool { return s.delistFrom(ctx, parent.Repo, ancestor) == nil })
			}
		}
	}
	return nil
}

// delistFrom deletes a log's keys under a parent, unless they are needed. A fork that is being made has one of the open generation.
func (s forkList) delistFrom(ctx context.Context, parent wal.Repo, now *wal.State) error {
	if slices.Contains(parentsOf(now), parent) || !s.hasNoForks(ctx, now.Repo) {
		return nil
	}
	keys, err := bucket.ListAll(ctx, s.Bucket, listPrefix(parent)+string(now.Repo)+generationMark)
	for _, o := range keys {
		if fork, ok := parseListKey(parent, o.Key); ok && fork.Generation < now.Generation {
			err = errors.Join(err, s.Bucket.Delete(ctx, o.Key))
		}
	}
	return err
}

// Candidates returns every name that may have a fork of a job's repository, or be about to, or that may use its files.
func (s *Service) Candidates(ctx context.Context, j *jobs.Job) ([]wal.Repo, error) {
	names, errPins := s.Borrowers(ctx, j.Repo)
	for o, err := range bucket.Objects(ctx, s.Bucket, listPrefix(j.Repo), "") {
		if err != nil {
			return names, err
		}
		if fork, ok := parseListKey(j.Repo, o.Key); ok {
			names = append(names, fork.Repo)
		}
	}
	if _, state := j.Replica.Latest(); state != nil {
		for _, share := range state.Log.Holds { // Format 4 wrote no keys.
			for _, holder := range share.Holders {
				names = append(names, holder.Repo)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), errPins
}

// hasNoForks is false if it cannot tell. A name that has forks stays listed when it is gone, since a purge finds them only through it.
func (s forkList) hasNoForks(ctx context.Context, repo wal.Repo) bool {
	keys, err := s.Bucket.List(ctx, listPrefix(repo), "", 1)
	return err == nil && len(keys) == 0
}

// A Listed fork is a living one.
type Listed struct {
	Name     wal.Repo     `json:"name"`
	Position wal.Position `json:"position"`
	// ParentPosition is where its parent had the refs that it began with.
	ParentPosition  wal.Position `json:"parent_position"`
	LifetimeSeconds int64        `json:"lifetime_seconds,omitempty"`
	// Unreadable says that a file of its log is lost or damaged, so only its name is known.
	Unreadable bool `json:"unreadable,omitempty"`
}

// List returns the forks of a repository among the next limit names that match some patterns, which are a token's. Next,
// unless empty, is the name after which the next page starts. Deleted ones are left out, so a page may be short, or empty.
func (s *Service) List(ctx context.Context, parent *wal.State, patterns []string, after string, limit int) (page []Listed, next string, _ error) {
	names, more, err := s.forkList().listedNames(ctx, parent, patterns, after, limit)
	if err != nil {
		return nil, "", err
	}
	if more {
		next = names[len(names)-1]
	}
	page = make([]Listed, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i, name := range names {
		if repo, err := wal.ParseRepo(name); err == nil {
			group.Go(func() (err error) {
				page[i], err = s.forkList().readListed(ctx, parent, repo)
				return err
			})
		}
	}
	err = group.Wait()
	return slices.DeleteFunc(page, func(l Listed) bool { return l.Name == "" }), next, err
}

// listedNames lists by the patterns, so that neither the time that it takes nor the end of a page says anything of other forks.
func (s forkList) listedNames(ctx context.Context, parent *wal.State, patterns []string, after string, limit int) (names []string, more bool, _ error) {
	prefix := listPrefix(parent.Repo)
	var last string // If there are more, no later name is sure to have been listed.
	for _, pattern := range patterns {
		start, wild := strings.CutSuffix(pattern, "*")
		if !wild {
			start += generationMark
		}
		// All of one name's keys sort before it and a quote.
		keys, err := s.Bucket.List(ctx, prefix+start, prefix+after+`"`, limit+1)
		if err != nil {
			return nil, false, err
		}
		for _, o := range keys {
			name, _, _ := strings.Cut(strings.TrimPrefix(o.Key, prefix), generationMark)
			names = append(names, name)
		}
		if len(keys) > limit && (!more || names[len(names)-1] < last) {
			more, last = true, names[len(names)-1]
		}
		for _, share := range parent.Log.Holds { // Format 4 wrote no keys.
			for _, holder := range share.Holders {
				if name := string(holder.Repo); name > after && wal.Matches(pattern, name) {
					names = append(names, name)
				}
			}
		}
	}
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return more && name > last })
	return names[:min(len(names), limit)], more || len(names) > limit, nil
}

// readListed returns the zero Listed unless the repository is a fork of this very parent, or of an earlier self.
func (s forkList) readListed(ctx context.Context, parent *wal.State, repo wal.Repo) (l Listed, _ error) {
	j := s.NewJob(repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	err := j.Step(ctx, jobs.TaskFork, func(_ context.Context, snap *replica.Snapshot) error {
		from, forked := wal.ParentIn(snap.Descent.Ancestors)
		isSelf := from.Incarnation == parent.Incarnation()
		for _, a := range parent.Descent.Ancestors {
			if !a.Undeleted {
				break
			}
			isSelf = isSelf || from.Incarnation == a.Incarnation
		}
		if snap.Life == wal.Alive && forked && isSelf {
			l = Listed{Name: repo, Position: snap.Position, ParentPosition: from.Through, LifetimeSeconds: snap.Descent.LifetimeSeconds}
		}
		return nil
	})
	if loss.Is(err) || errors.Is(err, wal.ErrFormat) {
		return Listed{Name: repo, Unreadable: true}, nil
	}
	return l, err
}
