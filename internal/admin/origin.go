package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"

	public "kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// An origin is the side that a mirror reads from. Stock Git does that. A Kedge also tells what has changed, so it is seldom listed.
type origin struct {
	gitRemote
	refs map[string]git.ID
	// head is the default branch, if it is known.
	head string
	// damaged is the refs that have no value, and complaint what Git said of those that it left out.
	damaged   []git.Ref
	complaint string
	// damagedLFS has the LFS objects that a Kedge should have, and cannot serve.
	damagedLFS sync.Map

	// kedge is nil for any other host.
	kedge *Remote
	repo  wal.Repo
	// described was true before and after the listing, but for its counts and its position.
	described api.Repo
	// cursor is a position that refs is no older than.
	cursor wal.Position
}

func (o *origin) list(ctx context.Context) error {
	if o.kedge == nil {
		return o.listRefs(ctx)
	}
	before, err := o.describe(ctx)
	if err != nil {
		return err
	}
	if err := o.checkSeesAll(ctx); err != nil {
		return err
	}
	if err := o.listRefs(ctx); err != nil {
		return err
	}
	// Otherwise the refs might be another repository's, or be newer than the setting that made it private.
	after, err := o.describe(ctx)
	switch {
	case err != nil:
		return err
	case after.ID != before.ID || after.Settings.Revision != before.Settings.Revision || after.Oldest > before.Position:
		return fmt.Errorf("%w: %s was changed while it was listed", errInterrupted, o.shown)
	case after.Position == before.Position && int64(len(o.refs)) < after.Refs:
		return fmt.Errorf("%s has %d refs, but Git was shown only %d; look for another token or view in Git's configuration", o.shown, after.Refs, len(o.refs))
	}
	o.described = before
	o.cursor = before.Position
	o.head = cmp.Or(o.head, chosenBranch(before))
	return nil
}

func (o *origin) describe(ctx context.Context) (api.Repo, error) {
	described, err := o.kedge.Describe(ctx, string(o.repo))
	if err == nil {
		err = o.spellExpiries(ctx, &described)
	}
	if err != nil {
		return described, fmt.Errorf("read %s: %w", o.shown, err)
	}
	return described, nil
}

// spellExpiries adds a star to the prefixes of a release before format 9. They match the start of any name, and here would match whole names.
func (o *origin) spellExpiries(ctx context.Context, described *api.Repo) error {
	isAmbiguous := func(e api.Expiry) bool { return auth.ParseView(e.Prefix).Name != "" }
	if described.ObjectFormat != nil || !slices.ContainsFunc(described.Settings.Expiries, isAmbiguous) {
		return nil
	}
	if described.Refs == 0 { // A later release tells no hash either, until the first push. But it has this route, whether or not the token may use it.
		_, err := client.Call[struct{}](ctx, &o.kedge.Client, http.MethodGet, "repos/"+string(o.repo)+"/dropped", nil, nil)
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Status == http.StatusForbidden {
			return nil
		} else if !isNoRoute(err) {
			return err
		}
	}
	for i, e := range described.Settings.Expiries {
		if isAmbiguous(e) {
			described.Settings.Expiries[i].Prefix += "*"
		}
	}
	return nil
}

func (o *origin) listRefs(ctx context.Context) error {
	if dir, ok := o.gitDir(); ok {
		if err := dir.checkReadable(ctx); err != nil {
			return fmt.Errorf("list %s: %v", o.shown, err) //nolint:errorlint // It must not pass for a fault of the cache.
		}
	}
	listed, err := o.gitRemote.list(ctx, 0)
	if err != nil {
		return err
	}
	o.refs = listed.refs
	o.complaint = listed.complaint
	o.damaged = nil
	for name, id := range o.refs {
		if id.IsZero() {
			o.damaged = append(o.damaged, git.Ref{Name: name})
			delete(o.refs, name)
		}
	}
	o.head = listed.head.Name
	if !isBranch(o.head) {
		o.head = ""
	}
	return nil
}

// hasLost reports whether a position that a Kedge once gave is not of its present log, which has reached now.
func (o *origin) hasLost(ctx context.Context, given, now wal.Position) (bool, error) {
	if given == 0 || given >= now {
		return given > now, nil
	}
	_, err := o.kedge.Events(ctx, string(o.repo), url.Values{"after": {fmt.Sprint(given)}, "limit": {"1"}})
	refusal, refused := errors.AsType[*api.Error](err)
	if err != nil && (!refused || refusal.Status != http.StatusGone) {
		return false, fmt.Errorf("read %s: %w", o.shown, err)
	}
	return refused && strings.Contains(refusal.Message, history.OfAnotherLog), nil
}

// grant returns what the Remote's token may do.
func (r *Remote) grant(ctx context.Context) (*auth.Grant, error) {
	token, err := client.Call[api.Token](ctx, &r.Client, http.MethodGet, "tokens/self", nil, nil)
	return &auth.Grant{Repos: token.Repos, Access: auth.Read, View: token.View}, err
}

// checkSeesAll refuses a token with a view, since the refs that it hides would seem to have been deleted.
func (o *origin) checkSeesAll(ctx context.Context) error {
	grant, err := o.kedge.grant(ctx)
	if err == nil && !grant.Shown().IsZero() {
		return fmt.Errorf("the token for %s has a view, which hides refs; use one with none, and choose refs with --only", o.shown)
	}
	return err
}

// checkNoneWaits fails if a Kedge has acknowledged a landing that a cut-over would leave behind.
func (o *origin) checkNoneWaits(ctx context.Context) error {
	if o.kedge == nil {
		return nil
	}
	for _, err := range (*public.Client)(&o.kedge.Client).Waiting(ctx, string(o.repo)) {
		if isNotFound(err) { // It is gone, or is of format 1 or 2, which only a mirror can leave.
			break
		}
		return cmp.Or(err, fmt.Errorf("landings wait for checks at the source; see kedge landing list %s there, and let them land or cancel them", o.repo))
	}
	return nil
}

// isNot reports whether a Kedge's repository is another than the one that a mirror has recorded.
func (o *origin) isNot(known api.MirrorSource) bool {
	return o.kedge != nil && known.ID != "" && o.described.ID != "" && known.ID != o.described.ID
}

// changes brings refs up to date, and names those that have changed. For any other change it returns [errSurvey].
func (o *origin) changes(ctx context.Context) (names []string, err error) {
	if o.kedge == nil {
		refs, head := o.refs, o.head
		if err = o.list(ctx); err == nil && o.head != head {
			err = errSurvey
		}
		return difference(refs, o.refs), err
	}
	for page := (api.Events{More: true}); page.More; o.cursor = page.Cursor {
		page, err = o.kedge.Events(ctx, string(o.repo), url.Values{"after": {fmt.Sprint(o.cursor)}, "limit": {fmt.Sprint(pageEvents)}})
		if refusal, refused := errors.AsType[*api.Error](err); refused && (refusal.Status == http.StatusGone || isNotFound(err)) {
			return nil, errSurvey
		} else if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			if slices.Contains([]string{"create", "configure", "delete", "fork", "undelete", "restore"}, e.Kind) {
				return nil, errSurvey
			}
			for _, u := range e.Updates {
				name := cmp.Or(string(u.ExactRef), u.Ref)
				names = append(names, name)
				o.refs[name] = u.New
				if u.New.IsZero() {
					delete(o.refs, name)
				}
			}
		}
	}
	return names, nil
}

// once reports whether the retained log shows that a ref had a value. It must have had it at a position or later, and after
// the value since, unless that is zero.
func (r *Remote) once(ctx context.Context, repo wal.Repo, ref git.Ref, at wal.Position, since git.ID) (bool, error) {
	const usualEvents = 16
	var passedSince, found bool // The ref may have had since twice.
	for e, err := range r.newestFirst(ctx, repo, ref.Name, usualEvents) {
		if err != nil || e.Position <= at {
			return false, err
		}
		for _, u := range e.Updates {
			passedSince = passedSince || (!since.IsZero() && u.New == since)
			found = found || u.Old == ref.ID
			if found && (!passedSince || u.Old == since) {
				return true, nil
			}
		}
	}
	return false, nil
}

// fetchRefs brings the objects of some refs to the cache, by their ids. It tells the source which of their earlier values are there.
func (o *origin) fetchRefs(ctx context.Context, refs []git.Ref, earlier map[string]git.ID) error {
	var bases []git.ID
	for _, ref := range refs {
		if id := earlier[ref.Name]; !id.IsZero() && len(bases) < sampleTips {
			bases = append(bases, id)
		}
	}
	cached, err := o.cache.existing(ctx, bases)
	if err != nil {
		return err
	}
	if err := o.cache.remember(slices.Collect(maps.Keys(cached))); err != nil {
		return err
	}
	return o.fetch(ctx, idsOf(refs), o.refs[o.head]) // Most refs add little to the default branch.
}

// fetch asks by name if it must. Protocol v0 serves only present values, and a busy branch's listed one is in the history of that.
func (o *origin) fetch(ctx context.Context, ids []git.ID, trunk git.ID) error {
	if err := o.gitRemote.fetch(ctx, ids, trunk); !errors.Is(err, errMoved) {
		return err
	}
	all := append(slices.Clip(ids), trunk)
	cached, err := o.cache.existing(ctx, all)
	if err != nil {
		return err
	}
	absent := make(map[git.ID]bool)
	for _, id := range all {
		absent[id] = !cached[id]
	}
	var names []string
	for name, id := range o.refs {
		if absent[id] {
			absent[id] = false
			names = append(names, name+"\n")
		}
	}
	for batch := range slices.Chunk(names, recentTips) {
		if err := o.fetchOnce(ctx, strings.NewReader(strings.Join(batch, ""))); err != nil {
			return err
		}
	}
	return o.gitRemote.fetch(ctx, ids, trunk)
}

// noLFSObject matches how Git LFS says that an object is absent, damaged or of another size, and not just out of reach.
var noLFSObject = regexp.MustCompile(`.*(\[404\]|\(HTTP 404\)|\[410\]|\[422\]|remote missing object|Repository or object not found|[Ee]xpected OID).*`)

// fetchLFS brings to the cache those that the source has.
func (o *origin) fetchLFS(ctx context.Context, wanted pointers) error {
	if o.kedge != nil {
		return transferEach(ctx, wanted, func(ctx context.Context, oid string) error {
			err := o.kedge.fetchLFSObject(ctx, o.repo, oid, string(o.cache.gitDir))
			if isDamagedLFS(err) {
				o.damagedLFS.Store(oid, true)
			}
			if isNotFound(err) || isDamagedLFS(err) {
				return nil
			}
			return err
		})
	}
	if dir, ok := o.gitDir(); ok {
		return dir.copyLFS(ctx, wanted, o.cache.gitDir)
	}
	wrongSize, err := o.askForLFS(ctx, wanted)
	if !wrongSize || err != nil {
		return err
	}
	// Pointers can disagree about an object's size, and a host serves it only for the right one.
	candidates, err := o.cache.mayBePointers(ctx)
	if err != nil {
		return err
	}
	return o.cache.eachPointer(ctx, revisions(distinct(candidates), nil), func(oid string, size int64) (err error) {
		if tried, ok := wanted[oid]; ok && tried != size && !o.cache.hasLFS(oid) {
			_, err = o.askForLFS(ctx, pointers{oid: size})
		}
		return err
	})
}

// refusedMethod matches answers that a host without LFS shares with one that has been made read-only.
var refusedMethod = regexp.MustCompile(`HTTP (404|405|501)`)

// askForLFS has Git LFS fetch some objects. It reports whether the host objected to a size.
func (o *origin) askForLFS(ctx context.Context, wanted pointers) (wrongSize bool, _ error) {
	err := o.lfs(ctx, "fetch", wanted)
	if errors.Is(err, errNoLFS) && refusedMethod.MatchString(err.Error()) {
		return false, err
	} else if err == nil || errors.Is(err, errNoLFS) {
		return false, nil
	}
	absences := strings.Join(noLFSObject.FindAllString(err.Error(), -1), "\n")
	if absences == "" {
		return false, err
	}
	// A link need not have its object's id in it. So whatever is not accounted for is asked for by itself.
	for oid, size := range wanted {
		if len(wanted) > 1 && !o.cache.hasLFS(oid) && !strings.Contains(absences, oid) {
			if _, err := o.askForLFS(ctx, pointers{oid: size}); err != nil {
				return false, err
			}
		}
	}
	return strings.Contains(absences, "[422]"), nil
}
