package smarthttp

import (
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
)

// The lines of a request are kept in memory, and a few kilobytes of gzip can inflate to a million. So
// they are counted once inflated, at a factor of their length. No push keeps over longRequestBytes.
const (
	fetchFactor      = 2
	commandsFactor   = 8
	longRequestBytes = 80 << 20
)

func (x *exchange) version() int { return versionOf(x.r) }

func versionOf(r *http.Request) int {
	switch asked := strings.Split(r.Header.Get("Git-Protocol"), ":"); {
	case slices.Contains(asked, "version=2"):
		return 2
	case slices.Contains(asked, "version=1"):
		return 1
	}
	return 0
}

// IsKnock reports whether a request, if it has no token, gets only a refusal, a redirect or a list of capabilities.
func IsKnock(r *http.Request) bool {
	route, ok := Match(r)
	return ok && route.listing && (route.service == receivePack || versionOf(r) == 2)
}

// listForFetch answers GET info/refs?service=git-upload-pack, the first request of a fetch.
func (x *exchange) listForFetch() error {
	if x.version() == 2 {
		h, err := x.objectHash()
		if err != nil {
			return err
		}
		return upload.AdvertiseV2(x.w, h)
	}
	x.w.nameService(x.version())
	return x.caller.Serve(x.ctx, x.answering, func(s access.Confirmed) error {
		x.caller.Warmup().Preload()
		s.NoteDemand()
		if err := browse.CheckView(x.ctx, x.caller, s.Snapshot(), x.Route.view, false); err != nil {
			return err
		}
		repo, err := x.shown(s, nil)
		if err != nil {
			return err
		}
		return x.listToFetch(s, repo, nil, func(w io.Writer) error {
			return x.UploadPack.AdvertiseV0(x.ctx, w, repo, s.UploadCache(), s.ObjectHash)
		})
	})
}

// objectHash returns what the first answer of protocol v2 needs. That has only capabilities, and the next request confirms the
// replica, so a hash that is known here is not confirmed. If it is stale, that request is refused, and the client's next try works.
func (x *exchange) objectHash() (h git.Hash, err error) {
	if h, known := x.caller.Warmup().KnownHash(x.ctx); known {
		return h, nil
	}
	err = x.caller.Serve(x.ctx, x.answering, func(s access.Confirmed) error {
		x.caller.Warmup().Preload() // The packs then open beside the listing's read.
		h = s.ObjectHash
		return nil
	})
	return h, err
}

// fetch answers POST git-upload-pack: a listing in protocol v2, or a round of
// negotiation, perhaps with a pack.
func (x *exchange) fetch() error {
	body, err := x.decode(x.rawBody())
	if err != nil {
		return err
	}
	request, err := upload.ReadRequest(cost.Reader(x.ctx, body, fetchFactor, fetchFactor*upload.MaxRequestBytes), x.version())
	if err != nil {
		x.w.sendError(err.Error())
		return nil
	}
	doing, command := phase.Planning, "fetch"
	if request.Command == upload.CommandListRefs {
		doing, command = phase.Listing, "ls-refs"
	}
	phase.Of(x.ctx).Note(slog.String("command", command))
	defer phase.Begin(x.ctx, doing).End()
	x.caller.Warmup().Prefetch(request.Prefixes)
	return x.serveFetch(request, func(s access.Confirmed) error {
		x.caller.Warmup().Preload()
		if err := request.CheckHash(s.ObjectHash); err != nil && !s.HashIsOpen() {
			x.w.sendError(err.Error())
			return nil
		}
		s.NoteDemand()
		// This seldom has anything to log, but then it waits for a commit.
		if err := x.toucher().logFetchedRefs(s, request); err != nil {
			return err
		}
		defer x.toucher().logBases(s, request)()
		repo, cache, err := x.fetchedFrom(s, request.Wants())
		if err != nil {
			return err
		}
		serve := func(w io.Writer) error { return x.UploadPack.Serve(x.ctx, w, repo, request, cache) }
		if request.Command != upload.CommandListRefs {
			s.KeepObjects()
			return serve(x.w)
		}
		if err := browse.CheckView(x.ctx, x.caller, s.Snapshot(), x.Route.view, false); err != nil {
			return err
		}
		if repo, err = x.shown(s, request.Prefixes); err != nil {
			return err
		}
		return x.listToFetch(s, repo, request.Prefixes, serve)
	})
}

// shown returns the refs from which a listing of some prefixes is made.
func (x *exchange) shown(s access.Confirmed, prefixes []string) (upload.Repository, error) {
	switch {
	case x.version() < 2:
		// Protocol v0 does not say what it is for. It may be a backup, so it never gets the active view.
		return x.viewOf(s), nil
	case x.shortens(s.State):
		return activeView(x.viewOf(s), prefixes), nil
	}
	return x.withNamedTags(x.viewOf(s), prefixes)
}
