package console

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"html/template"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"kedge.dev/kedge/internal/auth"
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
	html, err := execute(name, "layout", f)
	if err != nil {
		return err
	}
	v.w.Header().Set("Content-Type", "text/html; charset=utf-8")
	v.w.WriteHeader(status)
	_, err = v.w.Write(html)
	return err
}

// execute returns valid UTF-8, in which the characters that reorder text are
// replaced: they can make code, or a name, read as something that it is not.
func execute(name, part string, f frame) ([]byte, error) {
	var html bytes.Buffer
	if err := templates()[name].ExecuteTemplate(&html, part, f); err != nil {
		return nil, err
	}
	return bytes.Map(func(c rune) rune {
		isOverride, isIsolate := '\u202a' <= c && c <= '\u202e', '\u2066' <= c && c <= '\u2069'
		if isOverride || isIsolate {
			return utf8.RuneError
		}
		return c
	}, html.Bytes()), nil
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
