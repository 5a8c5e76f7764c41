package kedge_test

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// eachFile reads every file of the project.
func eachFile(t *testing.T, visit func(path string, data []byte)) {
	t.Helper()
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		hidden := strings.HasPrefix(entry.Name(), ".") && path != "." && path != ".ci"
		if entry.IsDir() && (hidden || path == "bin" || entry.Name() == "testdata" || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if !entry.Type().IsRegular() {
			return nil
		}
		data, err := os.ReadFile(path)
		visit(path, data)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

var notInAnchor = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)

// outline returns a Markdown page's links, and the anchors that GitHub gives its headings.
func outline(source []byte) (links, anchors []string) {
	page := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	_ = ast.Walk(page, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if !entering {
			return ast.WalkContinue, nil
		}
		switch n := node.(type) {
		case *ast.Link:
			links = append(links, string(n.Destination))
		case *ast.Image:
			links = append(links, string(n.Destination))
		case *ast.Heading:
			words := notInAnchor.ReplaceAllString(strings.ToLower(string(n.Lines().Value(source))), "")
			first := strings.ReplaceAll(words, " ", "-")
			anchor := first
			for i := 1; slices.Contains(anchors, anchor); i++ {
				anchor = fmt.Sprintf("%s-%d", first, i)
			}
			anchors = append(anchors, anchor)
		}
		return ast.WalkContinue, nil
	})
	return links, anchors
}

func TestLinksLeadSomewhere(t *testing.T) {
	mention := regexp.MustCompile(`(?:^|[^\w/.-])((?:journal|docs)/[\w/-]+\.(?:md|svg|png)(?:#[\w-]+)?)`)
	type reference struct{ page, folder, link string }
	var references []reference
	anchors := map[string][]string{}
	eachFile(t, func(path string, data []byte) {
		if strings.HasSuffix(path, ".md") {
			var links []string
			links, anchors[path] = outline(data)
			for _, link := range links {
				references = append(references, reference{path, filepath.Dir(path), link})
			}
			return
		}
		for line := range strings.Lines(string(data)) {
			if strings.HasSuffix(path, "_test.go") { // outside its comments, a test makes up names of files
				_, line, _ = strings.Cut(line, "// ")
			}
			if !strings.Contains(line, "docs/") && !strings.Contains(line, "journal/") {
				continue
			}
			for _, m := range mention.FindAllStringSubmatch(line, -1) {
				references = append(references, reference{path, ".", m[1]})
			}
		}
	})
	indexed := map[string]bool{}
	for _, r := range references {
		link, err := url.Parse(r.link)
		if err != nil {
			t.Errorf("%s: %v", r.page, err)
		}
		if err != nil || link.Scheme != "" {
			continue
		}
		target := r.page
		if link.Path != "" {
			target = filepath.Join(r.folder, link.Path)
		}
		if _, err := os.Stat(target); err != nil {
			t.Errorf("%s: %s leads to no file", r.page, r.link)
		} else if link.Fragment != "" && !slices.Contains(anchors[target], link.Fragment) {
			t.Errorf("%s: %s leads to no heading", r.page, r.link)
		}
		indexed[target] = indexed[target] || r.page == "journal/README.md" || r.page == "journal/INDEX.md"
	}
	for page := range anchors {
		if strings.HasPrefix(page, "journal/") && !indexed[page] {
			t.Errorf("%s is not in the journal's index, which says where entries go", page)
		}
	}
	if len(references) == 0 {
		t.Error("no links were checked")
	}
}

// The packages ship these pages without the source, as .goreleaser.yaml says.
func TestPackagedPagesLinkOnlyToEachOther(t *testing.T) {
	pages, _ := filepath.Glob("docs/*.md") // The pattern is well formed.
	pages = append(pages, "README.md", "CHANGELOG.md", "SECURITY.md")
	for _, page := range pages {
		source, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		links, _ := outline(source)
		for _, link := range links {
			path, _, _ := strings.Cut(link, "#")
			if path == "" || strings.Contains(path, "://") {
				continue
			}
			if !slices.Contains(pages, filepath.Join(filepath.Dir(page), path)) {
				t.Errorf("%s links to %s, which the packages lack; name it without a link", page, link)
			}
		}
	}
}

func TestJournalIndexIsCurrent(t *testing.T) {
	if out, err := exec.CommandContext(t.Context(), "go", "run", "./lab/journal", "check").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
