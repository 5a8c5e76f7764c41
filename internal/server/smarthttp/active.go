package smarthttp

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

const activeRefs = wal.ActiveRefs

// shortens reports whether the caller's lists are those of the active view. Someone must
// have chosen that, and a view of a prefix comes first.
func (x *exchange) shortens(s *wal.State) bool {
	inToken := x.caller.Grant != nil && x.caller.Grant.View == auth.ActiveView
	return x.view.IsZero() && (x.active || inToken || s.Settings.ActiveByDefault)
}

// mayHideIdleRefs reports whether those lists can leave out a branch or a tag, or could before some deletions.
// A push does not say when its client fetched, so if the log does not know, this holds until half of the refs have gone.
func (x *exchange) mayHideIdleRefs(s *wal.State) bool {
	mayHave := s.Listings == wal.ListingsUnknown && s.RefStats.BranchesAndTags > activeRefs/2
	return x.shortens(s) && (mayHave || s.Listings == wal.ListingsShortened)
}

// activeView returns the answer to a request for some prefixes. Git asks for all branches, all
// tags or no prefix when it does not know what it needs, so only those lists are shortened.
// Any other prefix is a name, or a mirror's "refs/", and is listed whole.
func activeView(repo viewedRepo, asked []string) shortList {
	s := repo.snapshot.State
	whole := slices.DeleteFunc(slices.Clone(asked), func(p string) bool { return p == "refs/heads/" || p == "refs/tags/" })
	if s.RefStats.BranchesAndTags <= activeRefs {
		whole = append(whole, "refs/heads/", "refs/tags/")
	}
	since := s.Recent.Since(activeRefs)
	list := newShortList(repo, whole, recency{common: since, own: since})
	list.peels = true
	return list
}

// A shortList is a repository that lists only its default branch, the pinned refs, some prefixes
// and some recent refs, at a cost in proportion to those. Any ref can still be looked up.
type shortList struct {
	viewedRepo
	whole prefixSet
	recency
	// peels says that recent refs need their peeled values, which costs a lookup for all but branches.
	peels bool
}

// A recency chooses the refs that anyone has used from common on, and those that one actor has from own on.
type recency struct {
	common, own wal.Position
	actor       string
}

func (r recency) shows(ref *wal.RecentRef) bool {
	return ref.Used >= r.common || (ref.Used >= r.own && ref.Actor == r.actor)
}

func newShortList(repo viewedRepo, prefixes []string, recent recency) shortList {
	prefixes = append(prefixes, repo.DefaultBranch()+endOfName)
	for _, pattern := range repo.snapshot.Settings.Pinned {
		prefix, wild := strings.CutSuffix(pattern, "*")
		if !wild {
			prefix += endOfName
		}
		prefixes = append(prefixes, prefix)
	}
	return shortList{viewedRepo: repo, whole: newPrefixSet(prefixes), recency: recent}
}

// ListVersion implements [upload.Fleeting].
func (l shortList) ListVersion() string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v %q %q %#v %t", l.snapshot.Fingerprint(), l.view, l.whole, l.recency, l.peels))
	return string(sum[:])
}

// Refs merges the recent refs with the ranges that are listed whole.
func (l shortList) Refs(prefix, first string) iter.Seq2[git.Ref, error] {
	first = max(first, prefix)
	return func(yield func(git.Ref, error) bool) {
		ranges := l.whole.from(first)
		yieldRanges := func(while func(member string) bool) bool {
			for ; len(ranges) > 0 && while(ranges[0]); ranges = ranges[1:] {
				for ref, err := range l.refsOfRange(ranges[0], prefix, first) {
					if !yield(ref, err) || err != nil {
						return false
					}
				}
			}
			return true
		}
		for recent := range l.snapshot.Recent.From(prefix, first) {
			if !yieldRanges(func(member string) bool { return member < recent.Name }) {
				return
			}
			if !l.shows(recent) || l.whole.has(recent.Name) {
				continue
			}
			if ref, err := l.refOf(recent); !yield(ref, err) || err != nil {
				return
			}
		}
		yieldRanges(func(member string) bool { return member < prefix || strings.HasPrefix(member, prefix) })
	}
}

func (l shortList) refOf(recent *wal.RecentRef) (git.Ref, error) {
	if !l.peels || strings.HasPrefix(recent.Name, "refs/heads/") {
		return git.Ref{Name: recent.Name, ID: recent.ID}, nil
	}
	ref, _, err := l.Ref(recent.Name)
	return ref, err
}

// refsOfRange yields the refs that one member of a prefixSet has, within a prefix and from first on.
func (l shortList) refsOfRange(member, prefix, first string) iter.Seq2[git.Ref, error] {
	name, exact := strings.CutSuffix(member, endOfName)
	if both, some := overlap(member, prefix); some && !exact {
		return l.viewedRepo.Refs(both, first)
	}
	return func(yield func(git.Ref, error) bool) {
		if !exact || name < first || !strings.HasPrefix(name, prefix) {
			return
		}
		if ref, ok, err := l.Ref(name); ok || err != nil {
			yield(ref, err)
		}
	}
}

// RangeVersion has a version only for a range that is listed whole, and so is as in any other list.
func (l shortList) RangeVersion(first, end string) ([]byte, bool, error) {
	if ranges := l.whole.from(first); len(ranges) > 0 && strings.HasPrefix(first, ranges[0]) && strings.HasPrefix(end, ranges[0]) {
		return l.viewedRepo.RangeVersion(first, end)
	}
	return nil, false, nil
}

// checkPruned refuses a push through the active view that deletes a ref which the view leaves out. A fetch with --prune
// drops its copies of those, and a push with --mirror or --prune would then delete the originals.
func (x *exchange) checkPruned(updates []wal.Update) error {
	deletes := func(u wal.Update) bool { return u.New.IsZero() && !u.Old.IsZero() }
	if !x.view.IsZero() || !slices.ContainsFunc(updates, deletes) {
		return nil
	}
	return x.caller.WithSnapshot(x.ctx, x.caller.ReadToWrite, nil, func(s *replica.Snapshot) error {
		if s.Life != wal.Alive {
			return nil
		}
		listed := newShortList(viewedRepo{x.ctx, s, x.view}, nil, recency{})
		if !x.mayHideIdleRefs(s.State) || s.Settings.ListAllOnPush {
			return listed.checkSomeAreSpared(updates)
		}
		for i, u := range updates {
			// A fetch asks for any other ref by a prefix that is listed whole.
			if !deletes(u) || !wal.IsBranchOrTag(u.Name) {
				continue
			}
			if hidden, err := listed.leavesOut(u.Name); err != nil {
				return err
			} else if hidden {
				return &push.Refusal{Update: i, Reason: "the active view can leave this ref out, so a prune may have dropped your copy; " +
					"to delete it, fetch it by name first, or push to URL/only/refs"}
			}
		}
		return nil
	})
}

// checkSomeAreSpared is checkPruned for a push that shows no sign of the view, though its client may have fetched through it.
// A prune drops every idle branch, or every idle tag. A lone deletion is taken to be meant. The refs of a mirror are not another's to delete.
func (l shortList) checkSomeAreSpared(updates []wal.Update) error {
	if l.snapshot.Listings != wal.ListingsShortened || len(updates) == 1 {
		return nil
	}
	deleted := make(map[string]bool)
	for _, u := range updates {
		m := l.snapshot.Settings.Mirror
		deleted[u.Name] = u.New.IsZero() && (m == nil || m.State != wal.MirrorActive || !m.Covers(u.Name))
	}
	for _, prefix := range []string{"refs/heads/", "refs/tags/"} {
		deletesIdle := func(u wal.Update) bool {
			return deleted[u.Name] && strings.HasPrefix(u.Name, prefix) && l.isIdle(u.Name)
		}
		if !slices.ContainsFunc(updates, deletesIdle) {
			continue
		}
		if spares, err := l.hasIdleBesides(prefix, deleted); err != nil {
			return err
		} else if !spares {
			return &push.Refusal{Update: push.AllUpdates, Reason: "this deletes every idle ref under " + prefix + ", as after a prune " +
				"through the active view; if you mean it, push to URL/only/refs"}
		}
	}
	return nil
}

// hasIdleBesides passes over no more refs than are deleted, pinned or active.
func (l shortList) hasIdleBesides(prefix string, deleted map[string]bool) (bool, error) {
	for ref, err := range l.viewedRepo.Refs(prefix, "") {
		if err != nil || (!deleted[ref.Name] && l.isIdle(ref.Name)) {
			return true, err
		}
	}
	return false, nil
}

func (l shortList) isIdle(name string) bool {
	return !l.whole.has(name) && !isActive(l.snapshot.State, name)
}

// leavesOut reports whether a ref exists, and is neither active nor in a range that is listed whole.
func (l shortList) leavesOut(name string) (bool, error) {
	if !l.isIdle(name) {
		return false, nil
	}
	_, exists, err := l.Ref(name)
	return exists, err
}
