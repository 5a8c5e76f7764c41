package markup

import (
	"context"
	"fmt"
	"html"
	"html/template"
	"net/url"
	"strings"
	"unicode"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/renderer"
	"github.com/yuin/goldmark/util"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	maxMarkdownBytes = 128 << 10
	// maxOutputBytes is needed because a reference repeats its definition.
	maxOutputBytes = 2 << 20
	// maxImages bounds the requests that one document makes its reader send.
	maxImages        = 32
	maxLanguageBytes = 32
	// anchorPrefix keeps a document's ids apart from those of the page around it.
	anchorPrefix = "md-"
)

// Links gives the URLs of the paths that a document names.
type Links struct {
	Page func(path string) string
	// Image returns "" for a file that may not be shown as one.
	Image func(path string) string
}

// Markdown renders a document, or fails if it is too large or ctx ends first.
// HTML in it is dropped. Its links lead only to http, https and mailto URLs and
// through links, and an image from elsewhere becomes a link.
func Markdown(ctx context.Context, source string, links Links) (template.HTML, error) {
	if len(source) > maxMarkdownBytes {
		return "", errTooLarge
	}
	return runIsolated(ctx, func(ctx context.Context) template.HTML {
		d := &document{ctx: ctx, links: links}
		abandonIf(goldmark.New(
			goldmark.WithExtensions(
				guard{ctx}, extension.Linkify, extension.Strikethrough, extension.TaskList,
				extension.NewTable(extension.WithTableCellAlignMethod(extension.TableCellAlignAttribute)),
			),
			goldmark.WithRendererOptions(renderer.WithNodeRenderers(util.Prioritized(d, 0))),
		).Convert([]byte(source), d))
		return template.HTML(d.out.String())
	})
}

// A document renders the nodes that hold URLs, ids or code, and collects the output.
type document struct {
	ctx    context.Context
	links  Links
	images int
	out    strings.Builder
}

func (d *document) Write(p []byte) (int, error) {
	if d.out.Len()+len(p) > maxOutputBytes {
		abandonIf(errTooLarge)
	}
	return d.out.Write(p)
}

func (d *document) RegisterFuncs(r renderer.NodeRendererFuncRegisterer) {
	register := func(kind ast.NodeKind, render func(util.BufWriter, []byte, ast.Node, bool)) {
		r.Register(kind, func(w util.BufWriter, source []byte, n ast.Node, entering bool) (ast.WalkStatus, error) {
			render(w, source, n, entering)
			if kind == ast.KindImage {
				return ast.WalkSkipChildren, cost.Check(d.ctx)
			}
			return ast.WalkContinue, cost.Check(d.ctx)
		})
	}
	register(ast.KindLink, d.link)
	register(ast.KindAutoLink, d.autoLink)
	register(ast.KindImage, d.image)
	register(ast.KindHeading, d.heading)
	register(ast.KindFencedCodeBlock, d.code)
}

// parseURL reads a destination as a browser would get it, with entities resolved.
// It returns nil if it is not one that a link may have.
func parseURL(destination []byte) *url.URL {
	u, err := url.Parse(string(util.URLEscape(destination, true)))
	if err != nil {
		return nil
	}
	switch u.Scheme {
	case "http", "https", "mailto":
		return u
	case "":
		if u.Host == "" {
			return u
		}
	}
	return nil
}

// openLink returns the start tag of a link, which leads nowhere if u is nil.
func (d *document) openLink(u *url.URL) string {
	if u == nil {
		return "<a>"
	}
	var href string
	switch {
	case u.Scheme != "":
		href = u.String()
	case u.Path != "":
		href = d.links.Page(u.Path)
	}
	if u.Scheme == "" && u.Fragment != "" {
		href += "#" + anchorPrefix + slug(u.Fragment)
	}
	return `<a href="` + html.EscapeString(href) + `" rel="nofollow noreferrer">`
}

func (d *document) link(w util.BufWriter, _ []byte, n ast.Node, entering bool) {
	if entering {
		fmt.Fprint(w, d.openLink(parseURL(n.(*ast.Link).Destination)))
	} else {
		fmt.Fprint(w, "</a>")
	}
}

func (d *document) autoLink(w util.BufWriter, source []byte, n ast.Node, entering bool) {
	if !entering {
		return
	}
	link := n.(*ast.AutoLink)
	destination := link.URL(source)
	if link.AutoLinkType == ast.AutoLinkEmail {
		destination = append([]byte("mailto:"), destination...)
	}
	fmt.Fprint(w, d.openLink(parseURL(destination)), html.EscapeString(string(link.Label(source))), "</a>")
}

func (d *document) image(w util.BufWriter, source []byte, n ast.Node, entering bool) {
	if !entering {
		return
	}
	u, label := parseURL(n.(*ast.Image).Destination), html.EscapeString(textOf(n, source))
	if u != nil && u.Scheme == "" && d.images < maxImages {
		if src := d.links.Image(u.Path); src != "" {
			d.images++
			fmt.Fprintf(w, `<img src="%s" alt="%s" loading="lazy">`, html.EscapeString(src), label)
			return
		}
	}
	if n.Parent().Kind() != ast.KindLink {
		label = d.openLink(u) + label + "</a>"
	}
	fmt.Fprintf(w, `<span class="image">%s</span>`, label)
}

func (d *document) heading(w util.BufWriter, source []byte, n ast.Node, entering bool) {
	if level := n.(*ast.Heading).Level; entering {
		fmt.Fprintf(w, `<h%d id="%s%s">`, level, anchorPrefix, slug(textOf(n, source)))
	} else {
		fmt.Fprintf(w, "</h%d>\n", level)
	}
}

func (d *document) code(w util.BufWriter, source []byte, n ast.Node, entering bool) {
	if !entering {
		return
	}
	language := n.(*ast.FencedCodeBlock).Language(source)
	lexer := languages().Get(string(language[:min(len(language), maxLanguageBytes)]))
	fmt.Fprint(w, "<pre><code>")
	for _, line := range highlight(d.ctx, lexer, string(n.Lines().Value(source))) {
		fmt.Fprintln(w, line)
	}
	fmt.Fprintln(w, "</code></pre>")
}

func textOf(root ast.Node, source []byte) string {
	var all []byte
	_ = ast.Walk(root, func(n ast.Node, entering bool) (ast.WalkStatus, error) {
		if t, ok := n.(*ast.Text); ok && entering {
			all = append(all, t.Value(source)...)
		}
		return ast.WalkContinue, nil
	})
	return string(all)
}

// slug keeps only characters that need no escaping.
func slug(text string) string {
	return strings.Map(func(c rune) rune {
		switch {
		case unicode.IsLetter(c), unicode.IsDigit(c), c == '_':
			return unicode.ToLower(c)
		case c == ' ', c == '-':
			return '-'
		}
		return -1
	}, text)
}
