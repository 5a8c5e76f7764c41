package smarthttp

import (
	"iter"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// The maxFreshRefs that were used last are listed for everyone, will be for
	// a good while yet, and need no notice.
	maxFreshRefs = maxListedRefs / 2
	// maxNoticedRefs bounds the refs that one request brings into the listing.
	maxNoticedRefs = 32
	// A clone of at most maxCloneWants commits is taken to be of one branch.
	maxCloneWants = 2
	// freshTrunkValues is how many earlier values of the default branch a clone
	// may want without being taken for a clone of some other branch.
	freshTrunkValues = 64
)

// noticeFetched gets the branches that a writer fetches by name into the trimmed
// push listing, on every server, before the fetch ends. The push that follows
// then knows their old values.
func (x *exchange) noticeFetched(s *replica.Snapshot, request *upload.Request) error {
	if !x.trims(s.State) || x.caller.Grant == nil || !x.caller.Grant.Allows(x.repo, auth.Write) {
		return nil
	}
	names := request.Prefixes
	if x.version() == 0 || request.Heavy(s.Objects(x.ctx)) {
		var err error
		if names, err = clonedBranches(s.State, request.Wants()); err != nil {
			return err
		}
	}
	return x.notice(s.State, names)
}

// clonedBranches finds the branches that a clone may be of. A clone lists every
// branch and then asks for a commit, so it never names the one it wants, and
// nor does any fetch in protocol v0. The search costs less than that listing did.
func clonedBranches(s *wal.State, wants []git.ID) (names []string, err error) {
	if len(wants) > maxCloneWants || listsBranchesAndTags(s) {
		return nil, nil
	}
	wants = slices.Clone(wants)
	trunk := s.Recent.Trunk[max(0, len(s.Recent.Trunk)-freshTrunkValues):]
	wants = slices.DeleteFunc(wants, func(id git.ID) bool { return slices.Contains(trunk, id) })
	head, _, err := s.Refs.Get(s.DefaultBranch)
	wants = slices.DeleteFunc(wants, func(id git.ID) bool { return id == head.ID })
	for ref := range freshRefs(s) {
		if len(wants) == 0 {
			break
		}
		wants = slices.DeleteFunc(wants, func(id git.ID) bool { return id == ref.ID })
	}
	if len(wants) == 0 || err != nil {
		return nil, err
	}
	for ref, err := range s.Refs.Scan("refs/heads/", "") {
		if err != nil {
			return nil, err
		}
		if slices.Contains(wants, ref.ID) && len(names) < maxNoticedRefs {
			names = append(names, ref.Name)
		}
	}
	return names, nil
}

// freshRefs yields the refs that need no notice. They are counted in refs, as the
// listing is, and not in positions, since one push may bring in hundreds.
func freshRefs(s *wal.State) iter.Seq[*wal.RecentRef] {
	return func(yield func(*wal.RecentRef) bool) {
		count := 0
		for ref := range s.Recent.Newest() {
			if count++; count > maxFreshRefs || !yield(ref) {
				return
			}
		}
	}
}

// isListedForAll reports whether everyone is shown a ref, and will be for a good while.
func isListedForAll(s *wal.State, name string) bool {
	if name == s.DefaultBranch || (listsBranchesAndTags(s) && wal.IsBranchOrTag(name)) {
		return true
	}
	if wanted, ok := s.Recent.Get(name); ok {
		for ref := range freshRefs(s) {
			if ref == wanted {
				return true
			}
		}
	}
	return false
}

// notice logs those of the names that are refs, which the caller may write, and
// which might not be listed.
func (x *exchange) notice(s *wal.State, names []string) error {
	var unlisted []string
	for _, name := range names {
		if !strings.HasPrefix(name, "refs/") || !x.caller.Grant.MayWrite(name) {
			continue
		}
		if isListedForAll(s, name) {
			continue
		}
		_, exists, err := s.Refs.Get(name)
		if err != nil {
			return err
		}
		if exists && len(unlisted) < maxNoticedRefs {
			unlisted = append(unlisted, name)
		}
	}
	if len(unlisted) == 0 {
		return nil
	}
	if _, err := x.caller.Propose(x.ctx, s, wal.Entry{Touch: &wal.Touch{Names: unlisted}}); err != nil {
		// The worst that follows is one refused push, which says what to do.
		x.Log.WarnContext(x.ctx, "cannot log a notice", "repo", x.repo, "error", err)
	}
	return nil
}

// widenListing has the caller shown, on every server, the refs of a refused push.
// It reports whether the push took one for absent that may not have been listed.
//
// The refs are logged as a few prefixes, for this caller alone. So a push of any
// size takes little of the state, and nothing from the listings of others.
func (x *exchange) widenListing(s *wal.State, updates []wal.Update) (widened bool, err error) {
	var names []string
	for _, u := range updates {
		_, exists, err := s.Refs.Get(u.Name)
		if err != nil {
			return false, err
		}
		if exists {
			names = append(names, u.Name)
			widened = widened || (u.Old.IsZero() && !isListedForAll(s, u.Name))
		}
	}
	if !widened {
		return false, nil
	}
	notice := &wal.Touch{Prefixes: coverOf(names, wal.MaxTouchedPrefixes)}
	_, err = x.caller.Propose(x.ctx, s, wal.Entry{Touch: notice})
	return err == nil, err
}
