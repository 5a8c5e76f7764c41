package markup

import (
	"context"
	"html"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/base/cost"
	"unicode/utf8"
)

var testLinks = Links{
	Page: func(path string) string { return "/page?" + path },
	Image: func(path string) string {
		if !strings.HasSuffix(path, ".png") {
			return ""
		}
		return "/raw?" + path
	},
}

var documents = map[string]string{
	"[a](https://example.com/x?a=1&b=2)":    `<a href="https://example.com/x?a=1&amp;b=2" rel=`,
	"[a](docs/b.md#Some-Part)":              `<a href="/page?docs/b.md#md-some-part" rel=`,
	"see www.example.com":                   `<a href="http://www.example.com" rel=`,
	"<ann@example.com>":                     `<a href="mailto:ann@example.com" rel=`,
	`# A "Title"`:                           `<h1 id="md-a-title">`,
	`![a "b"](c.png)`:                       `<img src="/raw?c.png" alt="a &#34;b&#34;"`,
	"| a |\n|--:|\n| b |":                   `<td align="right">b</td>`,
	"```go\nfunc f() {}\n```":               `<span class="keyword">func</span>`,
	"```\"><x\n<b>\n```":                    "<pre><code>&lt;b&gt;\n",
	"[a](javascript:alert(1))":              "<a>a</a>",
	"[a](JaVaScRiPt:alert(1))":              "<a>a</a>",
	"[a](&#106;avascript&colon;alert(1))":   "<a>a</a>",
	"[a](<java\tscript:alert(1)>)":          "<a>a</a>",
	"[a]\n\n[a]: data:text/html,x":          "<a>a</a>",
	"[a](//example.com)":                    "<a>a</a>",
	"<javascript:alert(1)>":                 "<a>javascript:alert(1)</a>",
	"![a](https://example.com/c.png)":       `<span class="image"><a href="https://example.com/c.png"`,
	"![a](//example.com/c.png)":             `<span class="image"><a>a</a>`,
	"![a](c.svg)":                           `<span class="image"><a href="/page?c.svg"`,
	"<script>alert(1)</script>":             "<!-- raw HTML omitted -->",
	"a <img src=x onerror=alert(1)> b":      "a <!-- raw HTML omitted --> b",
	`[a](b "\" onmouseover=\"alert(1)")`:    `<a href="/page?b" rel="nofollow noreferrer">a`,
	`[a](https://x/?"onmouseover=alert(1))`: `<a href="https://x/?%22onmouseover`,
}

func TestMarkdown(t *testing.T) {
	for source, want := range documents {
		if got, err := Markdown(t.Context(), source, testLinks); err != nil || !strings.Contains(string(got), want) {
			t.Errorf("%q gives %q, %v; want %q in it", source, got, err, want)
		}
	}
}

// bombs fit the limit on input, and would take far more than their share.
var bombs = map[string]string{
	"table":      strings.Repeat("|a", 2000) + "\n" + strings.Repeat("|-", 2000) + "\n" + strings.Repeat("a\n", 2000),
	"references": "[a]: https://example.com/" + strings.Repeat("x", 60_000) + "\n\n" + strings.Repeat("[a]\n\n", 10_000),
	"quotes":     strings.Repeat(">", 120_000),
	"lists":      strings.Repeat("- ", 60_000) + "a",
	"emphasis":   strings.Repeat("*a_ ", 30_000),
	"brackets":   strings.Repeat("[a](", 30_000),
}

func TestBombsAreRefusedWithoutADeadline(t *testing.T) {
	for name, source := range bombs {
		t.Run(name, func(t *testing.T) {
			if got, err := Markdown(t.Context(), source, testLinks); err == nil {
				t.Errorf("%d bytes became %d", len(source), len(got))
			}
		})
	}
}

func TestImagesAreBounded(t *testing.T) {
	got, _ := Markdown(t.Context(), strings.Repeat("![a](a.png)\n", 100), testLinks)
	if n := strings.Count(string(got), "<img"); n != maxImages {
		t.Errorf("%d images", n)
	}
}

// A queued meter is a request whose account has to wait for its turn.
type queued struct {
	cost.Free
	declared chan int64
	turn     chan struct{}
}

func (q queued) Work(bytes int64) error {
	q.declared <- bytes
	<-q.turn
	return cost.ErrBusy
}

func TestRequestsThatWaitForATurnKeepNobodyElseWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiting = 64
		q := queued{declared: make(chan int64, waiting), turn: make(chan struct{})}
		defer close(q.turn)
		for range waiting {
			go Code(cost.With(t.Context(), q), "a.txt", "a")
			if bytes := <-q.declared; bytes < longStepBytes {
				t.Fatalf("a step of %d bytes may take any processor", bytes)
			}
		}
		if html, err := Markdown(t.Context(), "*a*", Links{}); err != nil || !strings.Contains(string(html), "<em>") {
			t.Errorf("another account got %q, %v", html, err)
		}
	})
}

func TestCodeIsPlainOnceItsTimeIsUp(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if lines := Code(ended, "a.go", "func <b>"); len(lines) != 1 || lines[0] != "func &lt;b&gt;" {
		t.Errorf("with no time: %q", lines)
	}
	if lines := Code(t.Context(), "a.go", "/* a\nb */"); len(lines) != 2 || lines[1] != `<span class="comment">b */</span>` {
		t.Errorf("with time: %q", lines)
	}
}

var (
	anyTag  = regexp.MustCompile(`<[^>]*>?`)
	safeTag = regexp.MustCompile(`^<(` +
		`/?(p|a|em|strong|del|code|pre|span|h[1-6]|ul|ol|li|blockquote|table|thead|tbody|tr|th|td|br|hr)|` +
		`a href="((https?:|mailto:|/page\?|#md-)[^"]*)?" rel="nofollow noreferrer"|` +
		`img src="/raw\?[^"]*" alt="[^"]*" loading="lazy"|h[1-6] id="md-[^"]*"|(span class|t[hd] align)="[a-z]+"|` +
		`ol start="\d+"|input (checked="" )?disabled="" type="checkbox"|!-- raw HTML omitted --)>$`)
)

func FuzzMarkdown(f *testing.F) {
	for source := range documents {
		f.Add(source)
	}
	f.Fuzz(func(t *testing.T, source string) {
		got, _ := Markdown(t.Context(), source, testLinks)
		for _, tag := range anyTag.FindAllString(string(got), -1) {
			if !safeTag.MatchString(tag) {
				t.Errorf("%q gives the tag %q", source, tag)
			}
		}
	})
}

// Highlighting must show the text, all of it, and nothing else.
func FuzzCode(f *testing.F) {
	for i := range languages().Lexers {
		f.Add(uint8(i), "<script>a = \"b\n\" /* c\r\n*/ #1.5 &amp;</script>\n\n")
	}
	f.Fuzz(func(t *testing.T, language uint8, source string) {
		if !utf8.ValidString(source) {
			return
		}
		config := languages().Lexers[int(language)%len(languages().Lexers)].Config()
		name := strings.ReplaceAll(config.Filenames[0], "*", "a")
		var shown string
		for _, line := range Code(t.Context(), name, source) {
			shown += html.UnescapeString(anyTag.ReplaceAllString(string(line), "")) + "\n"
		}
		if want := strings.ReplaceAll(source, "\r\n", "\n"); shown != want && shown != want+"\n" {
			t.Errorf("as %s, %q is shown as %q", name, source, shown)
		}
	})
}
