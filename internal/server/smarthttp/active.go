package smarthttp

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

const activeRefs = wal.ActiveRefs

// shortens reports whether the caller's lists are those of the active view. Someone must
// have chosen that, and a view of a prefix comes first.
func (x *exchange) shortens(s *wal.State) bool {
	inToken := x.caller.Grant != nil && x.caller.Grant.View == auth.ActiveView
	return x.view.IsZero() && (x.active || inToken || s.Settings.ActiveByDefault)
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

var noRecentRefs = recency{common: math.MaxUint64, own: math.MaxUint64}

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
