package fork

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// ListPrefix is where each fork has an empty key under its parent's name, and each renamed repository under its last name. That is
// written before the fork, and deleted after its purge, so only the fork's log says whether it exists, and whose fork it is.
const ListPrefix = "forks/"

func listPrefix(parent wal.Repo) string { return ListPrefix + string(parent) + "/" }

// A key is the fork's name, this, and the generation in which it was written. It sorts before all that a name can have, so keys are in order of name.
const generationMark = "!"

// A forkList is the part of the service that keeps the list of each repository's forks.
type forkList struct{ *Service }

func (s *Service) forkList() forkList { return forkList{s} }

// An entry is a name that is listed under another.
type entry struct{ under, name wal.Repo }

func (e entry) prefix() string { return listPrefix(e.under) + string(e.name) + generationMark }

func (e entry) key(g wal.Generation) string { return e.prefix() + strconv.FormatUint(uint64(g), 10) }

// entriesIn returns those by which a lineage's repository is found from any of its ancestors, its own first.
func entriesIn(lineage []wal.Ancestor) (entries []entry) {
	for i, a := range lineage[:len(lineage)-1] {
		var under []wal.Repo
		if last := lineage[i+1]; last.Undeleted && last.Repo != a.Repo {
			under = append(under, last.Repo)
		}
		if parent, forked := wal.ParentIn(lineage[i+1:]); forked {
			under = append(under, parent.Repo)
		}
		for _, name := range under {
			if e := (entry{name, a.Repo}); !slices.Contains(entries, e) {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// entriesOf is entriesIn for a repository, and for the recoverable ones of its name.
func entriesOf(s *wal.State) (entries []entry) {
	for _, lineage := range jobs.KeptLineages(s) {
		entries = append(entries, entriesIn(lineage)...)
	}
	return entries
}

// enlist writes the keys of the repository that a log has, or is about to have.
func (s forkList) enlist(ctx context.Context, fork *wal.State, ancestors []wal.Ancestor) (keys []string, _ error) {
	for _, e := range entriesIn(slices.Concat(fork.Lineage()[:1], ancestors)) {
		if e.name != fork.Repo {
			continue
		}
		if _, err := bucket.Write(ctx, s.Bucket, e.key(fork.Generation), nil); err != nil {
			return nil, err
		}
		keys = append(keys, e.key(fork.Generation))
	}
	return keys, nil
}

// ListedIn returns the name that a key lists under a parent. It reports false for any other key.
func ListedIn(parent wal.Repo, key string) (wal.Repo, bool) {
	fork, ok := parseListKey(parent, key)
	return fork.Repo, ok
}

// parseListKey undoes the naming of [Service.enlist]. It reports false for any other key.
func parseListKey(parent wal.Repo, key string) (wal.Holder, bool) {
	name, number, _ := strings.Cut(strings.TrimPrefix(key, listPrefix(parent)), generationMark)
	repo, errRepo := wal.ParseRepo(name)
	g, err := strconv.ParseUint(number, 10, 64)
	return wal.Holder{Repo: repo, Generation: wal.Generation(g)}, errRepo == nil && err == nil
}

// ListedBy returns the fork that a key lists, under whichever parent.
func ListedBy(key string) (wal.Repo, bool) {
	holder, ok := parseListKey(wal.OwnerOf(strings.TrimPrefix(key, ListPrefix)), key)
	return holder.Repo, ok && strings.HasPrefix(key, ListPrefix)
}

// ListedKeys returns empty keys with which a copy of the bucket lists a log's forks under their parents, and ends their lifetimes.
func ListedKeys(s *wal.State) (keys []string) {
	for _, e := range entriesOf(s) {
		keys = append(keys, e.key(0))
	}
	if s.Life == wal.Alive && s.Descent.LifetimeSeconds > 0 {
		keys = append(keys, wal.ExpiryNote{Repo: s.Repo}.Key())
	}
	return keys
}

// EntryPrefix returns what a key shares with all that list the same fork under the same parent.
func EntryPrefix(key string) (string, bool) {
	name, _, _ := strings.Cut(key, generationMark)
	_, ok := ListedBy(key)
	return name + generationMark, ok
}

// isListedUnder reports whether a log needs its keys under a name.
func isListedUnder(s *wal.State, name wal.Repo) bool {
	return slices.Contains(entriesOf(s), entry{name, s.Repo})
}

// delist deletes a log's keys under the names that it no longer comes from, and then those of the ancestors that were listed only for its sake.
func (s forkList) delist(ctx context.Context, earlier, now *wal.State) error {
	needed := entriesOf(now)
	for _, e := range entriesOf(earlier) {
		switch {
		case slices.Contains(needed, e):
		case e.name != now.Repo:
			// If that fails, the key is only passed over by each listing.
			s.strays().logShows(ctx, e.name, func(ancestor *wal.State) bool { return s.delistFrom(ctx, e.under, ancestor) == nil })
		default:
			if err := s.delistFrom(ctx, e.under, now); err != nil {
				return err
			}
		}
	}
	return nil
}

// delistFrom deletes a log's keys under a parent, unless they are needed. A fork that is being made has one of the open generation.
func (s forkList) delistFrom(ctx context.Context, parent wal.Repo, now *wal.State) error {
	if isListedUnder(now, parent) || !s.hasNoForks(ctx, now.Repo) {
		return nil
	}
	keys, err := bucket.ListAll(ctx, s.Bucket, entry{parent, now.Repo}.prefix())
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
		names = append(names, holdersIn(state)...)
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
	// Unreadable says that its index or another file of its log is lost or damaged, so only its name is known.
	Unreadable bool `json:"unreadable,omitempty"`
	// Doubtful says that only an earlier self which the parent has forgotten could tell whether this is its fork.
	Doubtful bool `json:"doubtful,omitempty"`
}

// ListIsPartial reports whether a build from before format 7 may have dropped earlier selves of a repository. Their
// forks cannot all be found, or told from those of another undelete of the same deletion.
func ListIsPartial(parent *wal.State) bool {
	line := parent.Line()
	return line.Gapped() && len(line.Repos[0]) > 1 // One that was never undeleted has only its parent's gap.
}

// List returns the forks of a repository among the next limit names that match some patterns, which are a token's. Next,
// unless empty, is the name after which the next page starts. Deleted ones are left out, so a page may be short, or empty.
func (s *Service) List(ctx context.Context, parent *wal.State, patterns []string, after string, limit int) (page []Listed, next string, _ error) {
	kin := s.KinOf(parent)
	names, more, err := s.forkList().listedNames(ctx, kin.Names(), patterns, after, limit)
	if err != nil {
		return nil, "", err
	}
	if more {
		next = names[len(names)-1]
	}
	page = make([]Listed, len(names))
	cost.Of(ctx).Pause()
	group, ctx := errgroup.WithContext(cost.With(ctx, cost.Free{})) // A meter is for one goroutine.
	group.SetLimit(readsAtOnce)
	for i, name := range names {
		if repo, err := wal.ParseRepo(name); err == nil {
			group.Go(func() (err error) {
				page[i], err = s.forkList().readListed(ctx, kin, repo)
				return err
			})
		}
	}
	err = group.Wait()
	return slices.DeleteFunc(page, func(l Listed) bool { return l.Name == "" }), next, err
}

// listedNames lists by the patterns, so that neither the time that it takes nor the end of a page says anything of other forks.
func (s forkList) listedNames(ctx context.Context, parents []wal.Repo, patterns []string, after string, limit int) (names []string, more bool, _ error) {
	var last string // If there are more, no later name is sure to have been listed.
	for _, parent := range parents {
		prefix, holders := listPrefix(parent), s.holdersOf(ctx, parent)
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
			for _, holder := range holders {
				if name := string(holder); name > after && wal.Matches(pattern, name) {
					names = append(names, name)
				}
			}
		}
	}
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return more && name > last })
	return names[:min(len(names), limit)], more || len(names) > limit, nil
}

// holdersOf returns a name's forks of format 4, which have no keys until [Service.Relist] has run. If its log cannot be read, that is none.
func (s forkList) holdersOf(ctx context.Context, name wal.Repo) (holders []wal.Repo) {
	s.strays().logShows(ctx, name, func(state *wal.State) bool {
		holders = holdersIn(state)
		return true
	})
	return holders
}

func holdersIn(s *wal.State) (holders []wal.Repo) {
	for _, share := range s.Log.Holds {
		for _, holder := range share.Holders {
			holders = append(holders, holder.Repo)
		}
	}
	return holders
}

// readListed returns the zero Listed unless the repository is a fork of this very parent, under any of its names.
func (s forkList) readListed(ctx context.Context, parent *Kin, repo wal.Repo) (l Listed, _ error) {
	j := s.NewJob(repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	err := j.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Head.Index.Unused() {
			return j.Replica.CheckNamed(ctx)
		} else if snap.Life != wal.Alive {
			return nil
		}
		kinship, forks, err := parent.Judge(ctx, snap, snap.Line())
		if err != nil || kinship == wal.Unrelated || forks != 1 {
			return err
		}
		from, _ := wal.ParentIn(snap.Descent.Ancestors)
		isOwn, mayBeOwn := parent.line.Repos[0].Was(from.Incarnation), false
		if !isOwn && parent.line.MayHaveForgottenParentOf(snap.Line()) {
			mayBeOwn, err = s.mayBeDeleted(ctx, from.Incarnation) // One that lives is nobody's earlier self.
		}
		if isOwn || mayBeOwn {
			l = Listed{Name: repo, Position: snap.Position, ParentPosition: from.Through, LifetimeSeconds: snap.Descent.LifetimeSeconds}
			l.Doubtful = !isOwn || kinship == wal.Doubtful
		}
		return err
	})
	if loss.Is(err) || errors.Is(err, wal.ErrFormat) || errors.Is(err, wal.ErrLostIndex) {
		return Listed{Name: repo, Unreadable: true}, nil
	}
	return l, err
}

// mayBeDeleted is true of a self whose log is lost.
func (s forkList) mayBeDeleted(ctx context.Context, self wal.Incarnation) (deleted bool, _ error) {
	j := s.NewJob(self.Repo, jobs.BackgroundAttempts, nil)
	defer j.Close()
	err := j.Step(ctx, jobs.TaskFork, func(_ context.Context, snap *replica.Snapshot) error {
		deleted = snap.Life != wal.Alive || snap.Incarnation() != self
		return nil
	})
	if loss.Is(err) || errors.Is(err, wal.ErrFormat) {
		return true, nil
	}
	return deleted, err
}
