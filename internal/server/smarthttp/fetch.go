package smarthttp

import (
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/admit"
)

// maxLightCloneBytes is the size of the largest repository whose clone counts as
// light work.
const maxLightCloneBytes = 4 << 20

func (x *exchange) version() int {
	if slices.Contains(strings.Split(x.r.Header.Get("Git-Protocol"), ":"), "version=2") {
		return 2
	}
	return 0
}

// listForFetch answers GET info/refs?service=git-upload-pack, the first request of a fetch.
func (x *exchange) listForFetch() error {
	if x.version() == 2 {
		if err := x.checkExists(); err != nil {
			return err
		}
		return upload.AdvertiseV2(x.w)
	}
	x.w.nameService()
	return x.withSnapshot(x.caller.Read, func(s *replica.Snapshot) error {
		x.caller.Warmup().Preload()
		repo := x.viewOf(s)
		return x.inLane(x.listingLane(repo, ""), func() error { return upload.AdvertiseV0(x.w, repo) })
	})
}

// checkExists lets a client hear "not found" from its first request. In protocol
// v2 that request is answered with capabilities alone, which cannot be stale, so
// only a refusal has to be confirmed.
func (x *exchange) checkExists() error {
	if x.caller.Warmup().Preload() {
		return nil
	}
	position, err := x.caller.Position(x.ctx)
	switch {
	case err != nil:
		return err
	case position == 0:
		return access.ErrNotFound
	case x.caller.Warmup().Preload():
		return nil
	}
	return x.withSnapshot(x.caller.Read, func(*replica.Snapshot) error { return nil })
}

// fetch answers POST git-upload-pack: a listing in protocol v2, or a round of
// negotiation, perhaps with a pack.
func (x *exchange) fetch() error {
	body, err := x.decode(x.rawBody())
	if err != nil {
		return err
	}
	request, err := upload.ReadRequest(x.seat.Reserving(x.ctx, body, fetchCost), x.version())
	if err != nil {
		x.w.sendError(err.Error())
		return nil
	}
	request.Account = x.seat
	x.caller.Warmup().Prefetch(request.Prefixes)
	return x.withSnapshot(x.caller.Read, func(s *replica.Snapshot) error {
		x.caller.Warmup().Preload()
		repo := x.viewOf(s)
		return x.inLane(x.fetchLane(repo, request), func() error {
			// This seldom has anything to log, but then it waits for a commit.
			if err := x.logFetchedRefs(s, request); err != nil {
				return err
			}
			return x.UploadPack.Serve(x.ctx, x.uploadWriter(), repo, request, s.UploadCache())
		})
	})
}

func (x *exchange) fetchLane(repo viewedRepo, request *upload.Request) *admit.Lane {
	switch {
	case request.Command == upload.CommandListRefs && request.Prefixes == nil:
		return x.listingLane(repo, "")
	case request.Command == upload.CommandListRefs:
		return x.listingLane(repo, request.Prefixes...)
	case repo.snapshot.Exceeds(maxLightCloneBytes) && request.Heavy(repo.Objects()):
		return x.Lanes.Bulk
	}
	return x.Lanes.Light
}
