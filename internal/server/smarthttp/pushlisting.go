package smarthttp

import (
	"io"
	"slices"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

// A client must be shown a ref's value before it can update it, but does not say which
// refs it will push. And --prune, --mirror and a push of matching branches silently skip whatever it is
// not shown. So a listing is whole unless someone has chosen the active view (active.go). Then a
// repository with more than [wal.MaxOrdinaryRefs] trims its listing to that view, and:
//
//   - all branches and tags, unless there are more than MaxOrdinaryRefs of those too;
//   - the refs whose absence from the listing recently got the caller's push refused;
//   - up to maxListedRefs that were recently used: the maxCommonRefs that anyone used
//     last, and then older ones that the caller did.
const (
	maxListedRefs = 2 * activeRefs
	maxCommonRefs = maxListedRefs * 3 / 4
)

const pushFeatures = "report-status delete-refs side-band-64k quiet atomic ofs-delta push-options"

// offeredHashes returns those that a push may have. The listing's ids are of the first. A client does not say which it has, so
// while the hash is open Git is offered both. No one else is: go-git 5 refuses two, and libgit2 takes only the first.
func (x *exchange) offeredHashes(s *wal.State) []git.Hash {
	switch {
	case !s.HashIsOpen():
		return []git.Hash{s.ObjectHash}
	case !isStockGit(x.r):
		return []git.Hash{git.SHA1}
	}
	return []git.Hash{git.SHA1, git.SHA256}
}

func pushCapabilities(offered []git.Hash) string {
	capabilities := pushFeatures
	for _, h := range offered {
		capabilities += " " + upload.ObjectFormat(h)
	}
	return capabilities + " agent=kedge"
}

// trims reports whether the push listing is trimmed for this caller.
func (x *exchange) trims(s *wal.State) bool { return x.shortens(s) && x.mayTrim(s) }

// mayTrim reports whether it would be, with the active view.
func (x *exchange) mayTrim(s *wal.State) bool {
	return x.view.IsZero() && s.RefStats.Count > wal.MaxOrdinaryRefs && !s.Settings.ListAllOnPush
}

// listForPush answers GET info/refs?service=git-receive-pack, the first request of a
// push. A repository that does not exist is listed as empty, since the push will create it.
func (x *exchange) listForPush() error {
	x.w.nameService(x.version())
	return x.caller.ServeToUpload(x.ctx, x.answering, func(s access.Confirmed) error {
		// This comes after the read, so that damage which lasts is reported as what it is.
		if x.sealFailed {
			return errSealFailed
		}
		if x.sealer().givePosition(s.State) {
			return nil
		}
		offered := x.offeredHashes(s.State)
		if s.Life != wal.Alive {
			return x.UploadPack.AdvertisePush(x.ctx, x.w, x.viewOf(s.Unborn()), s.UploadCache(), offered[0], pushCapabilities(offered), nil)
		}
		x.caller.Warmup().Preload()
		s.NoteDemand()
		var repo upload.Repository = x.viewOf(s)
		if x.trims(s.State) {
			repo = x.trimmed(x.viewOf(s))
		}
		haves := slices.Concat(x.toucher().storedBases(s), s.Recent.DefaultTips)
		return x.list(s, repo, func(w io.Writer) error {
			return x.UploadPack.AdvertisePush(x.ctx, w, repo, s.UploadCache(), offered[0], pushCapabilities(offered), haves)
		})
	})
}

// listsBranchesAndTags reports whether even a trimmed listing has all of them.
func listsBranchesAndTags(s *wal.State) bool {
	return s.RefStats.BranchesAndTags <= wal.MaxOrdinaryRefs
}

// trimmed returns what the caller's push is shown.
func (x *exchange) trimmed(repo viewedRepo) shortList {
	s, actor := repo.snapshot.State, x.caller.Actor()
	prefixes := s.Recent.Prefixes(actor, time.Now())
	if listsBranchesAndTags(s) {
		prefixes = append(prefixes, "refs/heads/", "refs/tags/")
	}
	common := s.Recent.Since(maxCommonRefs)
	own, room := common, maxListedRefs
	for ref := range s.Recent.Newest() {
		if room == 0 || common == 0 {
			break
		}
		if ref.Used >= common || ref.Actor == actor {
			own = ref.Used
			room--
		}
	}
	if own >= common {
		return newShortList(repo, prefixes, recency{common: common, own: common}) // Other actors can share this listing.
	}
	return newShortList(repo, prefixes, recency{common: common, own: own, actor: actor})
}
