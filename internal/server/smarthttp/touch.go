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

// A touch is a log entry that counts refs as recently used without changing them, so
// that every server includes them in a trimmed push listing (see pushlisting.go).
const (
	// The maxFreshRefs that were used last are listed for everyone, are far from
	// dropping out, and so need no touch.
	maxFreshRefs = maxListedRefs / 2
	// maxTouchedRefs bounds the refs that one request brings into the listing.
	maxTouchedRefs = 32
	// A clone of at most maxCloneWants commits is taken to be of one branch.
	maxCloneWants = 2
	// freshDefaultTips is how many earlier values of the default branch a clone
	// may want without being taken for a clone of some other branch.
	freshDefaultTips = 64
)

// logFetchedRefs gets the branches that a writer fetches by name into the trimmed
// push listing, on every server, before the fetch ends. The push that follows
// then knows their old values.
func (x *exchange) logFetchedRefs(s *replica.Snapshot, request *upload.Request) error {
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
	return x.touch(s.State, names)
}

// clonedBranches finds the branches that a clone may be of. A clone lists every
// branch and then asks for a commit, so it never names the one it wants, and
// nor does any fetch in protocol v0. The search costs less than that listing did.
func clonedBranches(s *wal.State, wants []git.ID) (names []string, err error) {
	if len(wants) > maxCloneWants || listsBranchesAndTags(s) {
		return nil, nil
	}
	wants = slices.Clone(wants)
	earlierTips := s.Recent.DefaultTips[max(0, len(s.Recent.DefaultTips)-freshDefaultTips):]
	wants = slices.DeleteFunc(wants, func(id git.ID) bool { return slices.Contains(earlierTips, id) })
	tip, _, err := s.Refs.Get(s.DefaultBranch)
	wants = slices.DeleteFunc(wants, func(id git.ID) bool { return id == tip.ID })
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
		if slices.Contains(wants, ref.ID) && len(names) < maxTouchedRefs {
			names = append(names, ref.Name)
		}
	}
	return names, nil
}

// freshRefs yields the refs that need no touch. They are counted in refs, as the
// listing is, and not in positions, since one push may bring in hundreds.
func freshRefs(s *wal.State) iter.Seq[*wal.RecentRef] {
	return func(yield func(*wal.RecentRef) bool) {
		count := 0
		for ref := range s.Recent.Newest() {
			count++
			if count > maxFreshRefs || !yield(ref) {
				return
			}
		}
	}
}

// isListedForAll reports whether everyone is shown a ref, and it is far from dropping out.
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

// touch logs a touch of those names that are existing refs, that the caller may write,
// and that might not be listed.
func (x *exchange) touch(s *wal.State, names []string) error {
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
		if exists && len(unlisted) < maxTouchedRefs {
			unlisted = append(unlisted, name)
		}
	}
	if len(unlisted) == 0 {
		return nil
	}
	if _, err := x.caller.Propose(x.ctx, s, wal.Entry{Touch: &wal.Touch{Names: unlisted}}); err != nil {
		// The worst that follows is one refused push, which says what to do.
		x.Log.WarnContext(x.ctx, "cannot log a touch", "repo", x.repo, "error", err)
	}
	return nil
}

// widenListing adds the refs of a refused push to the caller's listing on every server.
// It does so, and returns true, only if the push tried to create a ref that exists and
// may not have been listed.
//
// The refs are logged as a few prefixes, for this caller alone. So a push of any
// size adds little to the state, and displaces nothing from the listings of others.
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
	touch := &wal.Touch{Prefixes: coveringPrefixes(names, wal.MaxTouchedPrefixes)}
	_, err = x.caller.Propose(x.ctx, s, wal.Entry{Touch: touch})
	return err == nil, err
}
