package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// Restored says how a ref was put back. Old and New are equal if there was no need.
type Restored struct {
	Ref string `json:"ref"`
	Old git.ID `json:"old"`
	New git.ID `json:"new"`
	// From is the position at which the ref had its restored value.
	From wal.Position `json:"from"`
	// Earlier, unless zero, is where a restore or a push has put the lost value back, and the ref has lost nothing since. It is then left as it is.
	Earlier wal.Position `json:"earlier_restore,omitempty"`
}

// restoreOption starts the push option by which the log knows a restore. [Restored.From] follows.
const restoreOption = "kedge-restore="

// Restore gives a ref the value that it had at a position, or if that is zero,
// just before it was last force-pushed or deleted, unless that has been restored. It does so by a new push, to
// which protections apply, and which fails if the ref moves meanwhile.
func (r *Remote) Restore(ctx context.Context, repo wal.Repo, ref string, at wal.Position) (done Restored, err error) {
	done = Restored{Ref: git.FullRefName(ref), From: at}
	if err := git.CheckRefName(done.Ref); err != nil {
		return done, err
	}
	if done.Old, err = r.valueAt(ctx, repo, done.Ref, 0); err != nil {
		return done, err
	}
	if at == 0 {
		err = r.findLastLoss(ctx, repo, &done)
	} else if done.New, err = r.valueAt(ctx, repo, done.Ref, at); err == nil && done.New.IsZero() {
		err = fmt.Errorf("%s did not exist at position %d; see: kedge log %s --ref %[1]s", done.Ref, at, repo)
	}
	changes := done.New != done.Old
	if err != nil || (at == 0 && !changes) {
		return done, err
	}
	if at != 0 { // One that changes nothing is logged too, so that its repeat is known.
		if err := r.checkIsNoRepeat(ctx, repo, done); errors.Is(err, errRestoredBefore) && !changes {
			return done, nil
		} else if err != nil {
			return done, err
		}
	}
	options, err := r.aliasOptions(ctx, repo, done)
	if err != nil {
		return done, err
	}
	options = append(options, fmt.Sprint(restoreOption, done.From))
	updates := []wal.Update{{Name: done.Ref, Old: done.Old, New: done.New}}
	err = r.push(ctx, repo, updates, options, emptyPack(updates))
	_, isDenied := errors.AsType[*api.Error](err)
	if err == nil || (!changes && (isDenied || errors.Is(err, errRefused))) {
		return done, nil
	}
	if errors.Is(err, errRefused) {
		path := "repos/" + string(repo) + "/commits/" + done.Ref
		_, err := client.Call[struct{}](ctx, &r.Client, http.MethodGet, path, client.At(done.From, url.Values{}), nil)
		if gone, ok := errors.AsType[*api.Error](err); ok && gone.Status == http.StatusGone {
			return done, err // It has been purged, or has just expired.
		}
	}
	advice := fmt.Sprintf("see: kedge log %s --ref %s", repo, done.Ref)
	if isDenied || errors.Is(err, errRefused) {
		// A refusal speaks only of the copy that got it.
		return done, fmt.Errorf("%w; but if a proxy sent the push twice, the other copy may have made the change; %s", err, advice)
	}
	return done, fmt.Errorf("the restore may or may not have been made; %s, and run it again (%w)", advice, err)
}

var errRestoredBefore = errors.New("nothing was changed")

// checkIsNoRepeat fails if a ref has been restored from the same position before, since that run's answer may have been lost.
func (r *Remote) checkIsNoRepeat(ctx context.Context, repo wal.Repo, wanted Restored) error {
	mark := fmt.Sprint(restoreOption, wanted.From)
	for event, err := range r.newestFirst(ctx, repo, wanted.Ref, pageEvents) {
		if err != nil || event.Position <= wanted.From {
			return err
		}
		if slices.Contains(event.Options, mark) && slices.ContainsFunc(event.Updates, func(u browse.Update) bool { return u.New == wanted.New }) {
			return fmt.Errorf("%w: %s was restored from position %d at position %d, and a second restore would undo the changes since; "+
				"if that is meant, give --at %[4]d", errRestoredBefore, wanted.Ref, wanted.From, event.Position)
		}
	}
	return nil
}

// valueAt returns the zero ID if the repository has no such ref.
func (r *Remote) valueAt(ctx context.Context, repo wal.Repo, ref string, at wal.Position) (git.ID, error) {
	// A ref sorts before all others that start with its name.
	page, err := r.Refs(ctx, string(repo), client.At(at, url.Values{"prefix": {ref}, "limit": {"1"}}))
	if err != nil || len(page.Refs) == 0 || page.Refs[0].Name != api.Shown(ref) {
		return git.ID{}, err
	}
	return page.Refs[0].ID, nil
}

// findLastLoss gives done the value that the latest force-push or deletion took from its ref, or the present one if that has been put back since.
func (r *Remote) findLastLoss(ctx context.Context, repo wal.Repo, done *Restored) error {
	since := make(map[git.ID]wal.Position) // The ref's later values. It has gone forward from each.
	for event, err := range r.newestFirst(ctx, repo, done.Ref, pageEvents/10) {
		if err != nil {
			return err
		}
		for _, u := range event.Updates {
			if u.Old == u.New { // It has put nothing back, whatever its options say.
				continue
			}
			if restores, err := r.isRestore(ctx, repo, event, done.Ref, u.New); restores || err != nil {
				done.New = done.Old
				done.Earlier = event.Position
				return err
			}
			if deleted := u.New.IsZero() && !u.Old.IsZero(); !u.Forced && !deleted {
				since[u.New] = event.Position
				continue
			}
			if back, ok := since[u.Old]; ok {
				done.New = done.Old
				done.Earlier = back
			} else {
				done.New = u.Old
				done.From = event.Position - 1
			}
			return nil
		}
	}
	return fmt.Errorf("%s was neither force-pushed nor deleted within the retention window; "+
		"to choose a position for --at, see: kedge log %s --ref %[1]s", done.Ref, repo)
}

// isRestore reports whether an event put back a ref's value. Any writer can send the option, so the log must bear it out.
// If the position is no longer retained that cannot be told, and it fails.
func (r *Remote) isRestore(ctx context.Context, repo wal.Repo, e browse.Event, ref string, value git.ID) (bool, error) {
	for _, option := range e.Options {
		text, isClaimed := strings.CutPrefix(option, restoreOption)
		from, err := strconv.ParseUint(text, 10, 64)
		if !isClaimed || err != nil || from == 0 || wal.Position(from) >= e.Position || value.IsZero() {
			continue
		}
		then, err := r.valueAt(ctx, repo, ref, wal.Position(from))
		if gone, ok := errors.AsType[*api.Error](err); ok && gone.Status == http.StatusGone {
			return false, fmt.Errorf("nothing was changed: the push to %s at position %d says that it is a restore, which the retained log cannot confirm; "+
				"to choose a position for --at, see: kedge log %s --ref %[1]s", ref, e.Position, repo)
		}
		return then == value, err
	}
	return false, nil
}
