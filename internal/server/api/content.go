package api

import (
	"cmp"
	"fmt"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/repo/browse"
)

// entryBytes is the memory of an Entry, without its name.
const entryBytes = 112

// An Entry is one name in a folder.
type Entry struct {
	Name string `json:"name"`
	Type string `json:"type"`
	Mode string `json:"mode"`
	ID   git.ID `json:"id"`
	Size int64  `json:"size"`

	ExactName []byte `json:"name_base64,omitzero"`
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
	return Entry{Name: e.Name, Type: e.Kind(), Mode: fmt.Sprintf("%06o", e.Mode), ID: e.ID, Size: e.Size, ExactName: charset.Exact(e.Name)}
}

// locate finds the request's path in the commit that it asks for.
func locate(x *exchange, r *browse.Repository) (browse.Commit, browse.Entry, error) {
	c, err := r.Resolve(x.query.Get("ref"))
	if err != nil {
		return c, browse.Entry{}, err
	}
	e, err := r.Entry(c.Tree, cmp.Or(x.r.PathValue("path"), x.query.Get("path")))
	return c, e, err
}

func listTree(x *exchange) error {
	return x.browse(func(r *browse.Repository) error {
		c, folder, err := locate(x, r)
		if err != nil {
			return err
		}
		list := r.List
		if x.flag("recursive") {
			list = r.ListAll
		}
		entries, more, err := list(folder, x.after(), x.limitUpTo(maxPageEntries))
		if err := cmp.Or(err, cost.Of(x.ctx).Reserve("entries", int64(len(entries))*entryBytes)); err != nil {
			return err
		}
		answer := Tree{pageOf(r, entries, more, browse.Entry.Cursor), c.ID, folder.ID, make([]Entry, 0, len(entries))}
		for _, e := range entries {
			answer.Entries = append(answer.Entries, entryOf(e))
		}
		return x.reply(http.StatusOK, answer)
	})
}

// Matches is a page of a search.
type Matches struct {
	Page
	Commit  git.ID  `json:"commit"`
	Matches []Match `json:"matches"`
}

// A Match is one line that a search found.
type Match struct {
	browse.Match
	ExactPath []byte `json:"path_base64,omitzero"`
	ExactText []byte `json:"text_base64,omitzero"`
}

func grep(x *exchange) (err error) {
	q := browse.GrepQuery{Path: x.query.Get("path"), Limit: x.limit()}
	if q.Pattern, err = browse.ParsePattern(x.query.Get("pattern"), x.flag("fixed"), x.flag("ignore_case")); err != nil {
		return invalid("%v", err)
	}
	if q.Files, err = attributes.ParsePathspec(x.query["glob"], x.query["exclude"]); err != nil {
		return invalid("%v", err)
	}
	if x.after() != "" {
		line, path, found := strings.Cut(x.after(), ":")
		q.After.Path = path
		if q.After.Line, err = strconv.Atoi(line); err != nil || !found {
			return errCursor
		}
	}
	return x.browse(func(r *browse.Repository) error {
		c, err := r.Resolve(x.query.Get("ref"))
		if err != nil {
			return err
		}
		q.Tree = c.Tree
		matches, next, err := r.Grep(q)
		if err != nil {
			return err
		}
		answer := Matches{Page{Position: r.Position}, c.ID, []Match{}}
		for _, m := range matches {
			answer.Matches = append(answer.Matches, Match{m, charset.Exact(m.Path), charset.Exact(m.Text)})
		}
		if next.Path != "" {
			answer.Next = cursorOf(fmt.Sprint(next.Line, ":", next.Path))
		}
		return x.reply(http.StatusOK, answer)
	})
}

var archiveTypes = map[browse.Format]string{browse.TarGz: "application/gzip", browse.Zip: "application/zip"}

func getArchive(x *exchange) error {
	format := browse.Format(cmp.Or(x.query.Get("format"), string(browse.TarGz)))
	if archiveTypes[format] == "" {
		return invalid("format must be %s or %s", browse.TarGz, browse.Zip)
	}
	return x.browse(func(r *browse.Repository) error {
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
		if x.r.Method == http.MethodHead {
			return nil
		}
		var lfs browse.LFS
		if x.flag("lfs") {
			lfs = x.LFS
		}
		return r.Archive(x.w, c, folder, format, lfs)
	})
}
