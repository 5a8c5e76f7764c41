package smarthttp

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

// A touch is a log entry that counts refs as recently used without changing them, so
// that every server includes them in a trimmed push listing (see pushlisting.go). It can
// also name a writer's bases: the commits of its shallow clone.
const (
	// maxClonedBranches bounds those that a fetch which names none is taken to be of.
	maxClonedBranches = 32
	// A clone of at most maxCloneWants commits is taken to be of one branch.
	maxCloneWants = 2
	// freshDefaultTips is how many earlier values of the default branch a clone
	// may want without being taken for a clone of some other branch.
	freshDefaultTips = 64
	// All of a repository of under minBytesForBases costs less to upload than a touch does to log.
	minBytesForBases = 64 << 10
	// baseGrace is how long a fetch that has sent its pack waits for a log that is stuck.
	baseGrace = 3 * time.Second
)

// A toucher is the part of an exchange that has the log remember what its client holds, for later listings.
type toucher struct{ *exchange }

func (x *exchange) toucher() toucher { return toucher{x} }

// logFetchedRefs gets the branches that a writer fetches by name into the trimmed
// push listing, on every server, before the fetch ends. The push that follows
// then knows their old values, and may delete them (prune.go).
func (x toucher) logFetchedRefs(s access.Confirmed, request *upload.Request) error {
	if (!x.mayTrim(s.State) && !x.guardsIdleRefs(s.State)) || x.caller.Require(auth.Write) != nil {
		return nil
	}
	names := request.Prefixes
	if x.version() < 2 {
		if listsBranchesAndTags(s.State) || !x.mayTrim(s.State) {
			return nil
		}
		var err error
		if names, err = clonedBranches(x.ctx, s.State, request.Wants()); err != nil {
			return err
		}
	}
	return x.touch(s.State, names)
}

// clonedBranches finds the branches that a fetch in protocol v0 may be of. It lists every
// ref and then asks for a commit, so it never names the one it wants. The search costs less
// than that listing did.
func clonedBranches(ctx context.Context, s *wal.State, wants []git.ID) (names []string, err error) {
	if len(wants) > maxCloneWants {
		return nil, nil
	}
	wants = slices.Clone(wants)
	earlierTips := s.Recent.DefaultTips[max(0, len(s.Recent.DefaultTips)-freshDefaultTips):]
	wants = slices.DeleteFunc(wants, func(id git.ID) bool { return slices.Contains(earlierTips, id) })
	tip, _, err := s.Refs.Get(s.DefaultBranch)
	wants = slices.DeleteFunc(wants, func(id git.ID) bool { return id == tip.ID })
	since := s.Recent.Since(activeRefs)
	for ref := range s.Recent.Newest() {
		if len(wants) == 0 || ref.Used < since {
			break
		}
		wants = slices.DeleteFunc(wants, func(id git.ID) bool { return id == ref.ID })
	}
	if len(wants) == 0 || err != nil {
		return nil, err
	}
	for ref, err := range cost.Each(ctx, s.Refs.Scan("refs/heads/", "")) {
		if err != nil {
			return nil, err
		}
		if slices.Contains(wants, ref.ID) && len(names) < maxClonedBranches {
			names = append(names, ref.Name)
		}
	}
	return names, nil
}

// isListedForAll reports whether everyone is shown a ref, and it is far from dropping out.
func isListedForAll(s *wal.State, name string) bool {
	if name == s.DefaultBranch || (listsBranchesAndTags(s) && wal.IsBranchOrTag(name)) {
		return true
	}
	return isActive(s, name)
}

func isActive(s *wal.State, name string) bool {
	ref, ok := s.Recent.Get(name)
	return ok && ref.Used >= s.Recent.Since(activeRefs)
}

// touch logs a touch of those names that are existing refs, that the caller may write,
// and that might not be listed, or are idle.
func (x toucher) touch(s *wal.State, names []string) error {
	var unlisted []string
	for _, name := range names {
		if !strings.HasPrefix(name, "refs/") || !x.caller.Grant.MayWrite(name) {
			continue
		}
		ref, exists, err := s.Refs.Get(name)
		if err != nil {
			return err
		}
		if exists && x.needsTouch(s, ref) && len(unlisted) < wal.MaxNotedUpdates {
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

func (x toucher) needsTouch(s *wal.State, ref refs.Ref) bool {
	isShortened := x.shortens(s) && s.RefStats.BranchesAndTags > activeRefs && ref.Name != s.DefaultBranch && !isActive(s, ref.Name)
	isTrimmed := x.mayTrim(s) && !isListedForAll(s, ref.Name)
	return isShortened || isTrimmed || (x.guardsIdleRefs(s) && !isInUse(s, ref, x.window()))
}

// widenListing adds the refs of a refused push to the caller's listing on every server.
// It does so, and returns true, only if the push tried to create a ref that exists and
// may not have been listed.
//
// The refs are logged as a few prefixes, for this caller alone. So a push of any
// size adds little to the state, and displaces nothing from the listings of others.
// If more says that the push has refs which were not read, all refs are listed.
func (x toucher) widenListing(s *wal.State, updates []wal.Update, more bool) (widened bool, err error) {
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
	if more {
		touch.Prefixes = []string{"refs/"}
	}
	_, err = x.caller.Propose(x.ctx, s, wal.Entry{Touch: touch})
	return err == nil, err
}

// writer names the caller, if it has a token, for its bases.
func (x toucher) writer() wal.Writer {
	return wal.NewWriter(x.caller.Grant.Holder(), cmp.Or(x.view.Name, x.view.Prefix), x.caller.Grant.ID)
}

// logBases remembers the commits of a writer's shallow fetch. Its next push uploads the whole tree
// unless it is shown one of them, however far their branch has moved by then. The touch is logged
// while the pack is sent, and the caller must not be used again until wait has returned.
func (x toucher) logBases(s access.Confirmed, request *upload.Request) (wait func()) {
	concerned := request.IsShallow() || request.FromShallowClone()
	if !concerned || x.caller.Require(auth.Write) != nil || s.Bytes() < minBytesForBases {
		return func() {}
	}
	touch := &wal.Touch{Writer: x.writer()}
	if touch.Bases = newBases(s.State, touch.Writer, request); len(touch.Bases) == 0 {
		return func() {}
	}
	var logging sync.WaitGroup
	// The request's own context has its turn at a processor, which two goroutines cannot share.
	ctx, cancel := context.WithCancel(context.Background())
	logging.Go(func() {
		defer cancel()
		defer context.AfterFunc(x.ctx, cancel)()
		if _, err := x.caller.Propose(ctx, s.State, wal.Entry{Touch: touch}); err != nil {
			// The worst that follows is a large push.
			x.Log.DebugContext(x.ctx, "cannot log a base", "repo", x.repo, "error", err)
		}
	})
	return func() {
		if x.w.begun {
			x.w.Flush()
		}
		defer time.AfterFunc(baseGrace, cancel).Stop()
		logging.Wait()
	}
}

// newBases returns the wants that are worth remembering. Of many, that is the default branch's. So it is of a
// shallow clone's later fetch, or its push would upload again much of what that fetch has brought.
func newBases(s *wal.State, writer wal.Writer, request *upload.Request) (bases []git.ID) {
	wants := request.Wants()
	candidates := wants
	if len(wants) > maxCloneWants || !request.IsShallow() {
		tip, _, _ := s.Refs.Get(s.DefaultBranch) // The fetch itself reports any damage.
		candidates = append(slices.Clip(s.Recent.DefaultTips), tip.ID)
	}
	for _, id := range candidates {
		if _, wanted := slices.BinarySearchFunc(wants, id, git.ID.Compare); wanted && !s.Recent.HasBase(writer, id) {
			bases = append(bases, id)
		}
	}
	return bases[max(0, len(bases)-maxCloneWants):]
}

// storedBases returns the caller's bases, but for those that have been collected, or soon may be. A push
// that counted on one of those would be refused.
func (x toucher) storedBases(s access.Confirmed) []git.ID {
	if bases := s.Recent.Bases(x.writer()); len(bases) > 0 {
		stored := storedOf(s.Snapshot().WithShortcut(x.ctx, s.Objects(x.ctx)), bases)
		doomed := x.doomedBases(s, stored)
		return slices.DeleteFunc(stored, func(id git.ID) bool { return doomed[id] > 0 })
	}
	return nil
}

// storedOf waits only once in an outage. Without a base, a push is only larger.
func storedOf(objects *pack.Set, bases []git.ID) (stored []git.ID) {
	if objects.GatherRows(bases) != nil {
		return slices.DeleteFunc(slices.Clone(bases), func(id git.ID) bool { return !objects.CanReadAtOnce(id, -1) })
	}
	for _, id := range bases {
		_, found, err := objects.Find(id)
		if err != nil {
			break
		}
		if found {
			stored = append(stored, id)
		}
	}
	return stored
}
