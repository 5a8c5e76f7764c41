package api

import (
	"cmp"
	"fmt"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/browse"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/refs"
	"kedge.dev/kedge/internal/wal"
)

// maxLightFileBytes is the largest file that is not bulk work to send.
const maxLightFileBytes = 1 << 20

// A Page is what every listing of a repository starts with.
type Page struct {
	Position wal.Position `json:"position"`
	// Next, unless empty, is the "after" of the next page.
	Next string `json:"next,omitempty"`
}

// pageOf names the last item as where to go on, if there are more.
func pageOf[T any](r *browse.Repository, items []T, more bool, name func(T) string) Page {
	if !more {
		return Page{Position: r.Position}
	}
	return Page{r.Position, cursorOf(name(items[len(items)-1]))}
}

// cursorOf escapes what JSON cannot carry, since a name need not be UTF-8.
func cursorOf(name string) string {
	if quoted := strconv.QuoteToASCII(name); quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return name
}

// after is the inverse of cursorOf.
func (x *exchange) after() string {
	cursor := x.query.Get("after")
	if name, err := strconv.Unquote(cursor); err == nil && cursor[0] == '"' {
		return name
	}
	return cursor
}

// A Ref is a name and its value.
type Ref struct {
	Name    string    `json:"name"`
	ID      git.ID    `json:"id"`
	Peeled  git.ID    `json:"peeled,omitzero"`
	Written time.Time `json:"written,omitzero"`
}

// Refs is a page of refs.
type Refs struct {
	Page
	Refs []Ref `json:"refs"`
}

// RefAt is a ref as of a position.
type RefAt struct {
	Position wal.Position `json:"position"`
	Ref
}

func refOf(ref refs.Ref) Ref {
	out := Ref{Name: ref.Name, ID: ref.ID, Peeled: ref.Peeled}
	if ref.Written != 0 {
		out.Written = time.Unix(ref.Written, 0).UTC()
	}
	return out
}

func (x *exchange) listRefs() error {
	q := browse.RefQuery{Prefix: x.query.Get("prefix"), Search: x.query.Get("search"), After: x.after(), Limit: x.limit()}
	if !strings.HasPrefix("refs/", q.Prefix) {
		q.Prefix = fullName(q.Prefix)
	}
	lane := x.Lanes.Light
	if q.Search != "" {
		lane = x.Lanes.Bulk
	}
	return x.browse(lane, func(r *browse.Repository) error {
		found, more, err := r.Refs(q)
		if err != nil {
			return err
		}
		answer := Refs{pageOf(r, found, more, func(ref refs.Ref) string { return ref.Name }), []Ref{}}
		for _, ref := range found {
			answer.Refs = append(answer.Refs, refOf(ref))
		}
		return x.reply(http.StatusOK, answer)
	})
}

func (x *exchange) getRef() error {
	return x.browse(x.Lanes.Light, func(r *browse.Repository) error {
		ref, err := r.Ref(x.r.PathValue("ref"))
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, RefAt{r.Position, refOf(ref)})
	})
}

// Commits is a page of history.
type Commits struct {
	Page
	Commits []browse.Commit `json:"commits"`
}

// CommitAt is a commit, and the position at which it was found.
type CommitAt struct {
	Position wal.Position `json:"position"`
	browse.Commit
}

func (x *exchange) listCommits() error {
	lane, file := x.Lanes.Light, x.query.Get("path")
	if file != "" {
		lane = x.Lanes.Bulk
	}
	return x.browse(lane, func(r *browse.Repository) error {
		from, err := x.logStart(r)
		if err != nil {
			return err
		}
		commits, tips, err := r.Log(from, file, x.limit())
		if err != nil {
			return err
		}
		var next []byte
		for _, id := range tips {
			next = id.AppendHex(append(next, '.'))
		}
		return x.reply(http.StatusOK, Commits{Page{r.Position, strings.TrimPrefix(string(next), ".")}, list(commits)})
	})
}

func (x *exchange) logStart(r *browse.Repository) (from []git.ID, err error) {
	if x.after() == "" {
		c, err := r.Resolve(x.query.Get("ref"))
		return []git.ID{c.ID}, err
	}
	for text := range strings.SplitSeq(x.after(), ".") {
		id, err := git.ParseID(text)
		if err != nil {
			return nil, invalid(`after must be the "next" of an earlier page`)
		}
		from = append(from, id)
	}
	return from, nil
}

func (x *exchange) getCommit() error {
	return x.browse(x.Lanes.Light, func(r *browse.Repository) error {
		c, err := r.Resolve(x.r.PathValue("ref"))
		if err != nil {
			return err
		}
		return x.reply(http.StatusOK, CommitAt{r.Position, c})
	})
}

// An Entry is one name in a folder.
type Entry struct {
	Name string `json:"name"`
	Type string `json:"type"`
	Mode string `json:"mode"`
	ID   git.ID `json:"id"`
	Size int64  `json:"size"`
}

// A Tree is a page of a folder.
type Tree struct {
	Page
	Commit  git.ID  `json:"commit"`
	ID      git.ID  `json:"id"`
	Entries []Entry `json:"entries"`
}

func entryOf(e browse.Entry) Entry {
	if e.ID.IsZero() {
		return Entry{}
	}
	return Entry{Name: e.Name, Type: e.Kind(), Mode: fmt.Sprintf("%06o", e.Mode), ID: e.ID, Size: e.Size}
}

// locate finds the request's path in the commit that it asks for.
func (x *exchange) locate(r *browse.Repository) (browse.Commit, browse.Entry, error) {
	c, err := r.Resolve(x.query.Get("ref"))
	if err != nil {
		return c, browse.Entry{}, err
	}
	e, err := r.Entry(c.Tree, cmp.Or(x.r.PathValue("path"), x.query.Get("path")))
	return c, e, err
}

func (x *exchange) listTree() error {
	return x.browse(x.Lanes.Light, func(r *browse.Repository) error {
		c, folder, err := x.locate(r)
		if err != nil {
			return err
		}
		entries, more, err := r.List(folder, x.after(), x.limit())
		if err != nil {
			return err
		}
		answer := Tree{pageOf(r, entries, more, func(e browse.Entry) string { return e.Name }), c.ID, folder.ID, []Entry{}}
		for _, e := range entries {
			answer.Entries = append(answer.Entries, entryOf(e))
		}
		return x.reply(http.StatusOK, answer)
	})
}

// getFile never names a file's real type, lest a browser run it.
func (x *exchange) getFile() error {
	return x.browse(x.Lanes.Light, func(r *browse.Repository) error {
		c, file, err := x.locate(r)
		if err == nil && file.Size > maxLightFileBytes {
			err = x.enter(x.Lanes.Bulk)
		}
		if err != nil {
			return err
		}
		header := x.w.Header()
		header.Set("Content-Type", "application/octet-stream")
		header.Set("Content-Length", strconv.FormatInt(file.Size, 10))
		header.Set("ETag", strconv.Quote(file.ID.String()))
		header.Set("Kedge-Commit", c.ID.String())
		return r.Stream(x, file)
	})
}

// A Change is one path that differs between two commits.
type Change struct {
	Path      string `json:"path"`
	Status    string `json:"status"`
	Old       Entry  `json:"old,omitzero"`
	New       Entry  `json:"new,omitzero"`
	Additions int    `json:"additions"`
	Deletions int    `json:"deletions"`
	Patch     string `json:"patch,omitempty"`
	Omitted   string `json:"patch_omitted,omitempty"`
}

// A Diff is a page of changes. From is zero for a commit with no parent.
type Diff struct {
	Page
	From  git.ID   `json:"from"`
	To    git.ID   `json:"to"`
	Files []Change `json:"files"`
}

func (x *exchange) diff() error {
	return x.browse(x.Lanes.Bulk, func(r *browse.Repository) error {
		to, err := r.Resolve(cmp.Or(x.query.Get("to"), x.query.Get("ref")))
		if err != nil {
			return err
		}
		from, err := x.diffStart(r, to)
		if err != nil {
			return err
		}
		changes, more, err := r.Diff(from.Tree, to.Tree, x.after(), x.limit())
		if err != nil {
			return err
		}
		answer := Diff{pageOf(r, changes, more, func(c browse.Change) string { return c.Path }), from.ID, to.ID, []Change{}}
		for _, c := range changes {
			answer.Files = append(answer.Files, Change{
				Path: c.Path, Status: c.Status(), Old: entryOf(c.Old), New: entryOf(c.New),
				Additions: c.Additions, Deletions: c.Deletions, Patch: c.Patch, Omitted: c.Omitted,
			})
		}
		return x.reply(http.StatusOK, answer)
	})
}

func (x *exchange) diffStart(r *browse.Repository, to browse.Commit) (browse.Commit, error) {
	switch {
	case x.query.Get("from") != "":
		from, err := r.Resolve(x.query.Get("from"))
		if err != nil || !x.flag("merge_base") {
			return from, err
		}
		return r.MergeBase(from, to)
	case len(to.Parents) > 0:
		return r.Resolve(to.Parents[0].String())
	}
	return browse.Commit{}, nil
}

var archiveTypes = map[browse.Format]string{browse.TarGz: "application/gzip", browse.Zip: "application/zip"}

func (x *exchange) archive() error {
	format := browse.Format(cmp.Or(x.query.Get("format"), string(browse.TarGz)))
	if archiveTypes[format] == "" {
		return invalid("format must be %s or %s", browse.TarGz, browse.Zip)
	}
	return x.browse(x.Lanes.Bulk, func(r *browse.Repository) error {
		c, err := r.Resolve(x.query.Get("ref"))
		if err != nil {
			return err
		}
		folder := fmt.Sprintf("%s-%.12s", path.Base(string(r.Now.Repo)), c.ID)
		header := x.w.Header()
		header.Set("Content-Type", archiveTypes[format])
		header.Set("Content-Disposition",
			mime.FormatMediaType("attachment", map[string]string{"filename": folder + "." + string(format)}))
		header.Set("Kedge-Commit", c.ID.String())
		return r.Archive(x, c, folder, format)
	})
}
