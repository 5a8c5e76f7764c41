package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/internal/server/api/client"
)

// An origin is the side that a mirror reads from. Stock Git does that. A Kedge also tells what has changed, so it is seldom listed.
type origin struct {
	location
	cache *mirrorCache
	refs  map[string]git.ID
	// head is the default branch, if it is known.
	head string

	// kedge is nil for any other host.
	kedge     *Remote
	repo      wal.Repo
	described api.Repo
	// cursor is a position that refs is no older than.
	cursor wal.Position
}

func (o *origin) useKedge(r *Remote) (err error) {
	o.kedge = r.patient()
	o.location, err = parseLocation(r.gitURL(o.repo))
	o.cache.set("http", o.url, "extraHeader", "Authorization: Bearer "+r.Token)
	return err
}

func (o *origin) list(ctx context.Context) (err error) {
	if o.kedge != nil {
		if o.described, err = o.kedge.Describe(ctx, string(o.repo)); err != nil {
			return fmt.Errorf("read %s: %w", o.shown, err)
		}
		o.cursor = o.described.Position
		if err := o.checkSeesAll(ctx); err != nil {
			return err
		}
	}
	refs, head, err := o.cache.list(ctx, "source")
	if err != nil {
		return fmt.Errorf("list %s: %w", o.shown, err)
	}
	o.refs = refs
	o.head = cmp.Or(head.Name, o.described.Settings.DefaultBranch)
	if !isBranch(o.head) {
		o.head = ""
	}
	return nil
}

// checkSeesAll refuses a token with a view, since the refs that it hides would seem to have been deleted.
func (o *origin) checkSeesAll(ctx context.Context) error {
	token, err := client.Call[api.Token](ctx, &o.kedge.Client, http.MethodGet, "tokens/self", nil, nil)
	if err == nil && !(&auth.Grant{View: token.View}).Shown().IsZero() {
		return fmt.Errorf("the token for %s has a view, which hides refs; use one with none, and choose refs with --only", o.shown)
	}
	return err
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
		if refusal, refused := errors.AsType[*api.Error](err); refused && refusal.Status == http.StatusGone {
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

// once reports whether the retained log of a Kedge shows that a ref had a value.
func (o *origin) once(ctx context.Context, name string, id git.ID) (bool, error) {
	const usualEvents = 16
	for e, err := range o.kedge.newestFirst(ctx, o.repo, name, usualEvents) {
		if err != nil || slices.ContainsFunc(e.Updates, func(u browse.Update) bool { return u.Old == id }) {
			return err == nil, err
		}
	}
	return false, nil
}

// fetch brings the objects of some refs to the cache, by their ids. It tells the source which of their earlier values are there.
func (o *origin) fetch(ctx context.Context, refs []git.Ref, earlier map[string]git.ID) error {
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
	// Most refs add little to the default branch, so it goes with each fetch, and stays among the cache's refs.
	for batch := range slices.Chunk(distinct(idsOf(refs)), batchRefs) {
		if trunk := o.refs[o.head]; !trunk.IsZero() {
			batch = distinct(append([]git.ID{trunk}, batch...))
		}
		// Without --update-shallow, Git accepts a history that is cut.
		err := o.cache.run(ctx, revisions(batch, nil), io.Discard,
			"fetch", "--quiet", "--no-tags", "--no-prune", "--update-shallow", "--no-auto-gc", "--no-write-fetch-head", "--stdin", "source")
		if err != nil {
			return fmt.Errorf("fetch from %s: %w", o.shown, err)
		}
		if _, err := os.Stat(o.cache.path("shallow")); err == nil {
			return errors.Join(errors.New("the source is a shallow clone; mirror a repository that has all its history"), o.cache.remove())
		}
		if err := cmp.Or(o.cache.remember(batch), o.cache.mergePacks(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// fetchLFS brings to the cache those that the source has.
func (o *origin) fetchLFS(ctx context.Context, wanted pointers) error {
	if o.kedge != nil {
		return transferEach(ctx, wanted, func(ctx context.Context, oid string) error {
			err := o.kedge.fetchLFSObject(ctx, o.repo, oid, string(o.cache.gitDir))
			if isNotFound(err) || isDamagedLFS(err) {
				return nil
			}
			return err
		})
	}
	// Git LFS fetches what a commit points to, so it is given one with only these pointers.
	commit := bytes.NewBufferString("commit refs/lfs\nmark :1\ncommitter kedge <> 0 +0000\ndata 0\n")
	for oid, size := range wanted {
		pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, size)
		fmt.Fprintf(commit, "M 644 inline %s\ndata %d\n%s", oid, len(pointer), pointer)
	}
	commit.WriteString("\nget-mark :1\nreset refs/lfs\n")
	id, err := o.cache.output(ctx, commit, "fast-import", "--quiet")
	if err == nil {
		err = o.lfs(ctx, o.cache, "fetch", "source", id)
	}
	if err == nil || strings.Contains(err.Error(), noLFSServer) {
		return nil
	}
	absences := strings.Join(noLFSObject.FindAllString(err.Error(), -1), "\n")
	for oid := range wanted {
		if !o.cache.hasLFS(oid) && !strings.Contains(absences, oid) {
			return err
		}
	}
	return nil
}

// These are how Git LFS says that something is absent, and not just out of reach.
const noLFSServer = "batch response: Repository or object not found"

var noLFSObject = regexp.MustCompile(`.*(\[404\]|\[410\]|remote missing object).*`)
