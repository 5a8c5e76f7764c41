package console

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/repo/browse"
)

const (
	pageEntries = 500
	// maxPathBytes bounds a path, which each link of a listing repeats.
	maxPathBytes = 4096
	// maxNameBytes bounds the names in a listing. No file system takes longer ones.
	maxNameBytes = 1024
)

// readmeNames is in order of preference.
var readmeNames = []string{"README.md", "readme.md", "Readme.md", "README.markdown", "README", "README.txt", "README.rst"}

// A filesPage is a folder or a file. The root folder is the repository's home.
type filesPage struct {
	Path     string
	CloneURL string
	// Advice is for the repository's administrators.
	Advice string
	// Commit is nil if the default branch does not exist.
	Commit  *browse.Commit
	Entries []listedEntry
	Next    string
	// File is the file itself, or a folder's README if it has one.
	File     *file
	IsFolder bool
}

type listedEntry struct {
	browse.Entry
	URL string
}

// path returns the path that was asked for, with no slash at either end.
func (v *visit) path() string { return path.Clean("/" + v.query.Get("path"))[1:] }

func (v *visit) files() error {
	var page *filesPage
	err := v.read(func(r *browse.Repository) error {
		page = &filesPage{Path: v.path(), CloneURL: cloneURL(v.r, v.location.Repo)}
		if page.Path == "" && v.grant != nil && v.grant.Allows(string(v.location.Repo), auth.Admin) {
			page.Advice = r.Advice()
		}
		commit, err := r.Resolve(v.location.Ref)
		if v.isUnborn(err) {
			return nil
		} else if err != nil {
			return err
		}
		page.Commit = &commit
		entry, err := r.Entry(commit.Tree, page.Path)
		if err != nil {
			return err
		}
		page.IsFolder = entry.Kind() == "dir"
		if page.IsFolder {
			return v.readFolder(r, entry, page)
		}
		if page.File, err = readFile(r, entry, page.Path); err == nil {
			err = page.File.describeLFS(r, v.LFS, commit.Tree)
		}
		if err == nil && page.File.IsText() && v.query.Has("blame") {
			err = page.File.blame(r, commit)
		}
		return err
	})
	if err != nil {
		return err
	}
	if page.File != nil {
		if err := page.File.render(v.ctx, v.location, v.query.Has("source") || v.query.Has("blame")); err != nil {
			return err
		}
	}
	return v.show("files", frame{Title: page.Path, Tab: "files"}, page)
}

// isUnborn reports whether resolving failed because the default branch does not exist.
func (v *visit) isUnborn(err error) bool {
	return v.location.Ref == "" && errors.Is(err, browse.ErrNotFound)
}

func (v *visit) readFolder(r *browse.Repository, folder browse.Entry, page *filesPage) error {
	entries, more, err := r.List(folder, v.query.Get("after"), pageEntries)
	if err != nil {
		return err
	}
	if more {
		page.Next = v.location.URL("", "ref", v.location.Ref, "path", page.Path, "after", entries[len(entries)-1].Cursor())
	}
	for _, e := range entries {
		e.Name = clip(maxNameBytes, e.Name)
		page.Entries = append(page.Entries, listedEntry{e, v.location.File(path.Join(page.Path, e.Name))})
	}
	slices.SortStableFunc(page.Entries, func(a, b listedEntry) int { return cmp.Compare(a.rank(), b.rank()) })
	for _, name := range readmeNames {
		if i := slices.IndexFunc(entries, func(e browse.Entry) bool { return e.Name == name && e.Kind() == "file" }); i >= 0 {
			page.File, err = readFile(r, entries[i], strings.TrimPrefix(page.Path+"/"+name, "/"))
			return err
		}
	}
	return nil
}

// rank puts folders first.
func (e listedEntry) rank() int {
	if e.Kind() == "dir" {
		return 0
	}
	return 1
}
