package smarthttp

import (
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A client must be shown a ref's value before it can update it, but does not say which
// refs it will push. A repository with more than maxOrdinaryRefs trims its listing to:
//
//   - the default branch;
//   - all branches and tags, unless there are more than maxOrdinaryRefs of those too;
//   - the refs whose absence from the listing recently got the caller's push refused;
//   - up to maxListedRefs that were recently used: the maxCommonRefs that anyone used
//     last, and then older ones that the caller did.
const (
	maxOrdinaryRefs = 10_000
	maxListedRefs   = wal.MaxRecentRefs / 2
	maxCommonRefs   = maxListedRefs * 3 / 4
)

const pushCapabilities = "report-status delete-refs side-band-64k quiet atomic ofs-delta push-options " +
	"object-format=sha1 agent=kedge"

// trims reports whether the push listing is trimmed for this caller.
func (x *exchange) trims(s *wal.State) bool {
	return x.view == "" && s.RefCount > maxOrdinaryRefs && !s.Settings.ListAllOnPush
}

// listForPush answers GET info/refs?service=git-receive-pack, the first request of a
// push. A repository that does not exist is listed as empty, since the push will create it.
func (x *exchange) listForPush() error {
	x.w.nameService()
	return x.withSnapshot(x.caller.ReadToWrite, func(s *replica.Snapshot) error {
		if s.Life != wal.Alive {
			return writeListing(x.w, func(func(git.Ref, error) bool) {}, nil)
		}
		x.caller.Warmup().Preload()
		repo := x.viewOf(s)
		if x.trims(s.State) {
			covered := x.alwaysListed(s.State)
			refs := trimmedRefs(repo, covered, x.caller.Actor())
			return x.inLane(x.listingLane(repo, covered...), func() error { return writeListing(x.w, refs, s.Recent.DefaultTips) })
		}
		return x.inLane(x.listingLane(repo, ""), func() error { return writeListing(x.w, repo.Refs("", ""), s.Recent.DefaultTips) })
	})
}

// listsBranchesAndTags reports whether even a trimmed listing has all of them.
func listsBranchesAndTags(s *wal.State) bool { return s.BranchesAndTags <= maxOrdinaryRefs }

// alwaysListed returns the refs that the caller is shown, recent or not.
func (x *exchange) alwaysListed(s *wal.State) prefixSet {
	prefixes := s.Recent.Prefixes(x.caller.Actor(), time.Now())
	if listsBranchesAndTags(s) {
		prefixes = append(prefixes, "refs/heads/", "refs/tags/")
	}
	return newPrefixSet(prefixes)
}

// trimmedRefs yields the default branch, the covered refs and the recent refs that fit.
func trimmedRefs(repo viewedRepo, covered prefixSet, actor string) iter.Seq2[git.Ref, error] {
	listed := newPrefixSet(append(slices.Clone(covered), repo.DefaultBranch()+endOfName))
	recent := repo.snapshot.Recent
	ownSince, othersSince := recentCutoffs(recent, actor)
	return func(yield func(git.Ref, error) bool) {
		for _, prefix := range listed {
			for ref, err := range coveredRefs(repo, prefix) {
				if !yield(ref, err) || err != nil {
					return
				}
			}
		}
		for ref := range recent.ByName() {
			fits := ref.Used >= othersSince || (ref.Used >= ownSince && ref.Actor == actor)
			if !fits || listed.has(ref.Name) {
				continue
			}
			if !yield(git.Ref{Name: ref.Name, ID: ref.ID}, nil) {
				return
			}
		}
	}
}

// coveredRefs yields the refs that match one prefix of a prefixSet.
func coveredRefs(repo viewedRepo, prefix string) iter.Seq2[git.Ref, error] {
	name, exact := strings.CutSuffix(prefix, endOfName)
	if !exact {
		return repo.Refs(prefix, "")
	}
	return func(yield func(git.Ref, error) bool) {
		if ref, ok, err := repo.Ref(name); ok || err != nil {
			yield(ref, err)
		}
	}
}

// recentCutoffs returns the positions since which refs must have been used.
func recentCutoffs(recent wal.Recent, actor string) (own, others wal.Position) {
	if recent.Len() <= maxListedRefs {
		return 0, 0
	}
	listed := 0
	for ref := range recent.Newest() {
		switch {
		case listed == maxListedRefs:
			return own, others
		case listed < maxCommonRefs:
			own, others, listed = ref.Used, ref.Used, listed+1
		case ref.Actor == actor:
			own, listed = ref.Used, listed+1
		}
	}
	return own, others
}

const listingBufferBytes = 64 << 10

var listingBuffers = sync.Pool{New: func() any { return new([listingBufferBytes + 2048]byte) }}

// writeListing writes refs, and then earlier values of the default branch. A
// client that has none of the listed commits uploads all its history, and one
// that is behind the default branch has only an earlier value of it.
func writeListing(w io.Writer, refs iter.Seq2[git.Ref, error], earlierTips []git.ID) error {
	buffer := listingBuffers.Get().(*[listingBufferBytes + 2048]byte)
	defer listingBuffers.Put(buffer)
	out, first := buffer[:0], true
	line := func(id git.ID, name string) (err error) {
		if len(out) >= listingBufferBytes {
			_, err = w.Write(out)
			out = out[:0]
		}
		start := len(out)
		out = append(append(id.AppendHex(pktline.Begin(out)), ' '), name...)
		if first {
			out, first = append(append(out, 0), pushCapabilities...), false
		}
		out = pktline.End(append(out, '\n'), start)
		return err
	}
	for ref, err := range refs {
		if err == nil {
			err = line(ref.ID, ref.Name)
		}
		if err != nil {
			return err
		}
	}
	if first {
		_ = line(git.ID{}, "capabilities^{}") // The buffer is empty, so nothing is written.
	}
	for _, id := range earlierTips {
		if err := line(id, ".have"); err != nil {
			return err
		}
	}
	_, err := w.Write(append(out, pktline.Flush...))
	return err
}
