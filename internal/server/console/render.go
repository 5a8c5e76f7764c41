package console

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"html/template"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/pack"
)

// A frame is what the layout shows around a page.
type frame struct {
	Title string
	// Tab is the part of the navigation to highlight.
	Tab string

	Grant    *auth.Grant
	Operator bool
	Here     string
	// At is shown only once the repository has been read, so that a refusal
	// says nothing of it.
	At   location
	Page any
}

// templates holds each page, joined with the layout, by the name of its file.
var templates = sync.OnceValue(func() map[string]*template.Template {
	layout := template.Must(template.New("").Funcs(formats).ParseFS(files, "pages/layout.html"))
	names, _ := fs.Glob(files, "pages/*.html")
	pages := map[string]*template.Template{}
	for _, name := range names {
		pages[strings.TrimSuffix(path.Base(name), ".html")] = template.Must(template.Must(layout.Clone()).ParseFS(files, name))
	}
	return pages
})

func (v *visit) show(name string, f frame, page any) error {
	return v.render(http.StatusOK, name, f, page)
}

func (v *visit) render(status int, name string, f frame, page any) error {
	f.Grant, f.Operator, f.Here, f.At, f.Page = v.grant, isOperator(v.grant), v.r.URL.RequestURI(), v.location, page
	cost.Of(v.ctx).Release(pack.HeldBodies) // The page has copies of what it needs.
	v.w.Header().Set("Content-Type", "text/html; charset=utf-8")
	v.w.WriteHeader(status)
	return v.w.Gather(func(out *bufio.Writer) error { return execute(out, name, "layout", f) })
}

func execute(w io.Writer, name, part string, f frame) error {
	return templates()[name].ExecuteTemplate(safeText{w}, part, f)
}

// A safeText writes valid UTF-8, in which the characters that reorder text are
// replaced: they can make code, or a name, read as something that it is not.
// A template writes each value whole, so no character is split.
type safeText struct{ w io.Writer }

func (s safeText) Write(p []byte) (int, error) {
	_, err := s.w.Write(bytes.Map(func(c rune) rune {
		isOverride, isIsolate := '\u202a' <= c && c <= '\u202e', '\u2066' <= c && c <= '\u2069'
		if isOverride || isIsolate {
			return utf8.RuneError
		}
		return c
	}, p))
	return len(p), err
}

func serveStatic(w http.ResponseWriter, r *http.Request) {
	name := "static/" + r.PathValue("file")
	content, err := files.ReadFile(name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Cache-Control", "no-cache")
	w.Header().Set("ETag", fmt.Sprintf(`"%.8x"`, sha256.Sum256(content)))
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
}
