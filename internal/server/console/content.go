package console

import (
	"cmp"
	"context"
	"errors"
	"html/template"
	"mime"
	"path"
	"strconv"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/console/markup"
)

const (
	// A file over either of these can only be downloaded.
	maxShownBytes = 512 << 10
	maxShownLines = 20_000
	// maxImageBytes bounds a file that is shown as a picture.
	maxImageBytes = 8 << 20
	// markupFactor is how many times its length a text takes once it is HTML.
	markupFactor = 16
	// markupTimeout is how long a page waits before it falls back to plain text.
	markupTimeout = 2 * time.Second
)

// imageTypes leaves out SVG, which is a document and can hold a script.
var imageTypes = map[string]string{
	".png": "image/png", ".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".gif": "image/gif", ".webp": "image/webp",
}

func extension(name string) string { return strings.ToLower(path.Ext(name)) }

// A file is shown in one of four ways: as a Message, an image, a Document or Lines.
type file struct {
	browse.Entry
	Path     string
	Message  string
	IsImage  bool
	Document template.HTML
	Lines    []template.HTML
	// Origins has the first line of each hunk of a blame, if one was asked for.
	Origins           map[int]*origin
	RenamesIncomplete bool

	text string
}

func readFile(r *browse.Repository, entry browse.Entry, path string) (*file, error) {
	f := &file{Entry: entry, Path: path}
	switch {
	case entry.Kind() == "submodule":
		f.Message = "This is a submodule, at commit " + entry.ID.String() + "."
	case entry.Size == 0:
		f.Message = "This file is empty."
	case entry.Kind() == "file" && imageTypes[extension(path)] != "" && entry.Size <= maxImageBytes:
		f.IsImage = true
	case entry.Size > maxShownBytes:
		f.Message = "This file is too large to show."
	default:
		content, err := r.Content(entry, maxShownBytes)
		if err != nil {
			return nil, err
		}
		f.setContent(content)
	}
	return f, nil
}

// describeLFS shows the file that a pointer stands for. If that is not here, the pointer stays.
func (f *file) describeLFS(r *browse.Repository, lfs browse.LFS, tree git.ID) error {
	if f.Kind() != "file" {
		return nil
	}
	content, err := browse.OpenLFS(r, lfs, tree, f.Path)
	switch {
	case errors.Is(err, browse.ErrNotFound), errors.Is(err, browse.ErrTooLarge):
		return nil
	case err != nil || content.Hash == f.ID.String():
		return err
	}
	f.Size, f.text = content.Size, ""
	if !f.IsImage || f.Size > maxImageBytes {
		f.Message = "This file is stored in Git LFS."
	}
	return nil
}

func (f *file) setContent(content []byte) {
	switch text := string(content); {
	case git.IsBinary(content):
		f.Message = "This file is binary."
	case f.Kind() == "symlink":
		f.Message = "This is a symbolic link to " + clip(maxNameBytes, text)
	case strings.Count(text, "\n") > maxShownLines:
		f.Message = "This file has too many lines to show."
	default:
		f.text = text
	}
}

// IsText reports whether the file can be shown by line.
func (f *file) IsText() bool { return f.text != "" }

// An origin is the commit that last changed some lines.
type origin struct {
	*browse.BlamedCommit
	Lines int
}

func (f *file) blame(r *browse.Repository, c browse.Commit) error {
	blame, err := browse.BlameFile(r, c, f.Path, browse.Lines{})
	commits := make(map[git.ID]*browse.BlamedCommit)
	for i, c := range blame.Commits {
		commits[c.ID] = &blame.Commits[i]
	}
	f.Origins = make(map[int]*origin)
	for _, h := range blame.Hunks {
		f.Origins[h.Line] = &origin{commits[h.Commit], h.Count}
	}
	f.RenamesIncomplete = blame.RenamesIncomplete
	return err
}

// IsMarkdown reports whether the file can be shown as a document.
func (f *file) IsMarkdown() bool {
	return f.text != "" && (extension(f.Path) == ".md" || extension(f.Path) == ".markdown")
}

// render does the slow part of showing a file, which needs no snapshot.
func (f *file) render(ctx context.Context, at location, asSource bool) error {
	if err := cost.Of(ctx).Reserve("markup", markupFactor*int64(len(f.text))); err != nil || f.text == "" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, markupTimeout)
	defer cancel()
	if f.IsMarkdown() && !asSource {
		f.Document, _ = markup.Markdown(ctx, f.text, f.links(at)) // On failure, the source is shown.
	}
	if f.Document == "" {
		f.Lines = markup.Code(ctx, clip(maxNameBytes, f.Name), f.text)
	}
	return nil
}

// links keeps a document's paths inside its repository, at its revision.
func (f *file) links(at location) markup.Links {
	resolve := func(target string) string {
		if !path.IsAbs(target) {
			target = path.Join("/", path.Dir(f.Path), target)
		}
		return path.Clean(target)[1:]
	}
	return markup.Links{
		Page: func(target string) string { return at.File(resolve(target)) },
		Image: func(target string) string {
			if imageTypes[extension(target)] == "" {
				return ""
			}
			return at.Raw(resolve(target))
		},
	}
}

// raw sends a file of any size as a download, which no browser renders as a page. It follows an LFS pointer.
func (v *visit) raw() error {
	return v.read(func(r *browse.Repository) error {
		commit, err := r.Resolve(v.location.Ref)
		if err != nil {
			return err
		}
		entry, err := r.Entry(commit.Tree, v.path())
		if err != nil {
			return err
		}
		if entry.Kind() == "dir" || entry.Kind() == "submodule" {
			return errNoPage
		}
		file, err := browse.OpenLFS(r, v.LFS, commit.Tree, v.path())
		if err != nil {
			return err
		}
		header := v.w.Header()
		header.Set("Content-Type", cmp.Or(imageTypes[extension(entry.Name)], "application/octet-stream"))
		header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": entry.Name}))
		header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
		header.Set("Content-Length", strconv.FormatInt(file.Size, 10))
		return file.WriteBytes(v.w, 0, file.Size)
	})
}
