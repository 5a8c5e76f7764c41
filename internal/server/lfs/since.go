package lfs

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

// A link says at which position its batch was answered, so a transfer is refused exactly if its repository has been deleted since.
// A batch repeats nothing of an earlier answer, and can reach the name's next repository. There its objects are private: see [wal.PrivateLFS].

const (
	// sinceParameter has a link's position.
	sinceParameter = "since"
	// SeenParameter has a position at which the client itself has seen the repository. Unlike a link's, it shows which one an upload is meant for.
	SeenParameter = "seen"
)

// bindToLink binds the request to the position in its URL, if there is one.
func (x *exchange) bindToLink(route Route) error {
	query, parameter := x.r.URL.Query(), sinceParameter
	if route.seen != "" {
		query.Set(SeenParameter, route.seen)
	}
	if query.Has(SeenParameter) {
		parameter = SeenParameter
	} else if !query.Has(parameter) {
		return nil
	}
	since, err := strconv.ParseUint(query.Get(parameter), 10, 64)
	if err != nil {
		return refuse(http.StatusBadRequest, "%s must be a position", parameter)
	}
	x.caller.Begin(access.NamedAt(wal.Position(since)))
	x.hasSeen = parameter == SeenParameter && since > 0
	return nil
}

// seenIn returns the position in what follows "/~" in a remote's URL, or nothing. Git LFS adds ".git" to that.
func seenIn(mark string) string {
	mark = strings.TrimSuffix(mark, ".git")
	if position, _ := strconv.ParseUint(mark, 10, 64); position == 0 {
		return ""
	}
	return mark
}

// An awaited is the uploads to which the repository points already, so that no later change can confirm them. They are confirmed
// at once if the request names this repository, or all its pointers are the uploader's. Otherwise anyone could lay one in wait for a stale upload.
type awaited struct {
	oids    map[string]bool
	isKnown bool
}

const unknownUploaderMessage = "a repository of this name was deleted, and this upload may be meant for that one; " +
	"if it is for this one, end the URL in its position, as in: git lfs push --all URL/~%d"

func (a awaited) refuses(oid string) bool { return a.oids[oid] && !a.isKnown }

func (x *exchange) awaited(ctx context.Context, s *replica.Snapshot, uploads ...pointer) (a awaited, err error) {
	if format := x.caller.Format(); format < wal.Format10 || !s.UploadsArePrivate(format) || s.Life != wal.Alive {
		return a, nil
	}
	sizes := map[string]int64{}
	for _, p := range uploads {
		if wal.ValidOID(p.OID) {
			sizes[p.OID] = p.Size
		}
	}
	a.isKnown = x.hasSeen
	if a.oids, err = s.AwaitedLFS(ctx, sizes); err == nil && len(a.oids) > 0 && !a.isKnown {
		a.isKnown, err = s.IsOnlyPusher(ctx, x.caller.Actor())
	}
	return a, err
}

// staleUploadsLast is how long after a deletion an upload may be meant for that repository, as far as level 8 heeds.
const staleUploadsLast = time.Hour

// checkNotTooSoon takes the place of private keys at level 8, whose servers could not read one.
func (x *exchange) checkNotTooSoon(s *wal.State) error {
	if x.caller.Format() >= wal.Format9 {
		return nil
	}
	for _, d := range slices.Backward(s.Log.Recoverable) {
		isBack := s.Life == wal.Alive && slices.ContainsFunc(s.Descent.Ancestors, func(a wal.Ancestor) bool {
			return a.Undeleted && a.Incarnation == d.Fork.Ancestors[0].Incarnation
		})
		if left := staleUploadsLast - time.Since(time.UnixMilli(d.UnixMillis)); left > 0 && !isBack {
			return refuse(http.StatusConflict, "a repository of this name was just deleted, and an upload may be meant for that one; wait %.0f minutes, "+
				"use another name, or once every server is upgraded, run: kedge bucket format BUCKET-URL 9", math.Ceil(left.Minutes()))
		}
	}
	return nil
}

func (x *exchange) byGitLFS() bool { return strings.HasPrefix(x.r.UserAgent(), "git-lfs/") }

// uploadStatus returns the status that makes git-lfs do the right thing about a refused upload.
func uploadStatus(status int, deleted bool) int {
	switch {
	case deleted:
		// It answers any 4xx or 5xx but 422 with a new batch. Only a 3xx that is no redirect is a final failure.
		return http.StatusMultipleChoices
	case status == http.StatusUnprocessableEntity:
		return http.StatusBadRequest // After a 422 it would exit with 0.
	}
	return status
}
