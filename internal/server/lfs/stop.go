package lfs

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// The uploads of one push must end when its repository is deleted, or they would revive the name or land in its
// successor. A link says at which position its batch was answered, so a transfer is refused exactly. But git-lfs then
// asks about its next 100 objects, and a batch repeats nothing of an earlier answer. So a refusal also leaves a stop in
// the bucket, and that token's batches are refused until it lists the refs for a new push, or the stop has lapsed.

// sinceParameter has a link's position.
const sinceParameter = "since"

var errStopped = refuse(http.StatusConflict, "the repository was deleted while this token was uploading to it; "+
	"to upload to this name anew, run git push again, or wait %.0f minutes", wal.StopLife.Minutes())

// bindToLink binds the request to the position in its URL, if there is one.
func (x *exchange) bindToLink() error {
	query := x.r.URL.Query()
	if !query.Has(sinceParameter) {
		return nil
	}
	since, err := strconv.ParseUint(query.Get(sinceParameter), 10, 64)
	if err != nil {
		return refuse(http.StatusBadRequest, "%s must be a position", sinceParameter)
	}
	x.caller.Bind(wal.Position(since))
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

// stopsOf returns the stops of a request's token.
func (h *Handler) stopsOf(ctx context.Context, r *http.Request, repo wal.Repo) ([]bucket.Info, error) {
	stops, err := bucket.ListAll(ctx, h.Bucket, repo.StopKey(auth.FromRequest(r)))
	return slices.DeleteFunc(stops, func(o bucket.Info) bool { return !repo.IsStopKey(o.Key) }), err
}

func (h *Handler) touch(ctx context.Context, key string) error {
	return h.Bucket.Put(ctx, key, strings.NewReader(""), 0)
}

// stop is for an upload, or a batch of them, whose repository has been deleted. The new stop replaces those that
// were there before it, or a client could pile them up. An earlier build's stays, since that build sees no other.
func (x *exchange) stop() {
	ctx, token := x.r.Context(), auth.FromRequest(x.r)
	earlier, _ := x.stopsOf(ctx, x.r, x.repo) // Then the next stop replaces them.
	if err := x.touch(ctx, x.repo.NewStopKey(token)); err != nil {
		x.warn(fmt.Errorf("store a stop: %w", err))
		return
	}
	x.removeStops(ctx, slices.DeleteFunc(earlier, func(stop bucket.Info) bool { return stop.Key == x.repo.StopKey(token) }))
}

// checkStop refuses a batch of uploads that may belong to a push which has been stopped.
func (x *exchange) checkStop(ctx context.Context) error {
	stops, err := x.stopsOf(ctx, x.r, x.repo)
	if err != nil {
		return fmt.Errorf("read a stop: %w", err)
	} else if len(stops) == 0 {
		return nil
	}
	clockKey := x.repo.StopKey("") // No upload is without a token, so this only tells the bucket's time.
	if err := x.touch(ctx, clockKey); err != nil {
		return fmt.Errorf("date a stop: %w", err)
	}
	_, clock, err := x.Bucket.Get(ctx, clockKey, bucket.Absent)
	switch {
	case err != nil:
		return fmt.Errorf("date a stop: %w", err)
	case slices.ContainsFunc(stops, func(stop bucket.Info) bool { return clock.Modified.Sub(stop.Modified) <= wal.StopLife }):
		return errStopped
	}
	return nil
}

// NewPush is told that a request's token is beginning a push. It removes that token's stops, and notes that the push
// follows a recent deletion. If either fails, the push is told to try again.
func (h *Handler) NewPush(r *http.Request, subject string, s *wal.State) {
	stops, _ := h.stopsOf(r.Context(), r, s.Repo)
	h.removeStops(r.Context(), stops)
	if wasJustDeleted(s) {
		_ = h.touch(r.Context(), begunKey(subject, s))
	}
}

// begunKey says that a subject has begun a push since the name's last deletion. It has a stop's form, and so is swept as one.
// It is not by token, since a credential helper may give git-lfs another than it gave Git.
func begunKey(subject string, s *wal.State) string {
	return s.Repo.StopKey(fmt.Sprint(s.Log.Deleted, " ", subject))
}

func wasJustDeleted(s *wal.State) bool {
	last, found := s.Log.FindDeleted(s.Log.Deleted)
	return found && time.Since(time.UnixMilli(last.UnixMillis)) < wal.StopLife
}

// checkBegunSince is for a push that met no refusal, since the deletion fell just before one of its batches. That batch looks like
// the first of a git lfs push. So it is refused only if it would give the objects to a repository that another subject has just made.
func (x *exchange) checkBegunSince(ctx context.Context, s *replica.Snapshot) error {
	if x.caller.Format() < wal.Format7 {
		return nil // A release that stores no begunKey may have served the listing.
	}
	if s.Life != wal.Alive || !wasJustDeleted(s.State) || history.Oldest(s.State) >= s.Born {
		return nil
	}
	for birth, err := range history.Select(ctx, s.State, s.ReadFile, history.Query{After: s.Born - 1, Through: s.Born}) {
		isBack := birth.Kind == wal.EventUndelete && s.Descent.Ancestors[0].Repo == s.Repo
		if err != nil || isBack || birth.Actor == x.caller.Actor() {
			return err
		}
	}
	err := bucket.Look(ctx, x.Bucket, begunKey(x.caller.Actor(), s.State))
	if errors.Is(err, bucket.ErrNotFound) {
		return refuse(http.StatusConflict, "the repository was just deleted, and another has taken its name; "+
			"to upload to that one, run git push (--dry-run is enough), or wait %.0f minutes", wal.StopLife.Minutes())
	}
	return err
}

func (h *Handler) removeStops(ctx context.Context, stops []bucket.Info) {
	var keys []string
	for _, stop := range stops {
		keys = append(keys, stop.Key)
	}
	_ = h.Bucket.Delete(ctx, keys...)
}
