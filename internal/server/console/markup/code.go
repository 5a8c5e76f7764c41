package markup

import (
	"context"
	"html"
	"html/template"
	"strings"
	"sync"

	"github.com/alecthomas/chroma/v2"
	"github.com/alecthomas/chroma/v2/lexers"

	"kedge.dev/kedge/internal/base/cost"
)

// maxHighlightBytes bounds the text that a lexer is given.
const maxHighlightBytes = 128 << 10

// languages leaves out the lexers that read all their input before the first
// token, which cannot be interrupted, and those that let the input choose another
// lexer.
var languages = sync.OnceValue(func() *chroma.LexerRegistry {
	registry := chroma.NewLexerRegistry()
	for name := range strings.FieldsSeq(`bash c c# c++ cmake css dart diff docker elixir go graphql haskell html ini
		java javascript json kotlin lua makefile nix ocaml php protobuf python react ruby rust scala sql swift
		terraform toml typescript xml yaml zig`) {
		registry.Register(borrowed{lexers.Get(name)})
	}
	return registry
})

// A borrowed lexer keeps its original registry, in which it finds the lexers that it embeds.
type borrowed struct{ chroma.Lexer }

func (b borrowed) SetRegistry(*chroma.LexerRegistry) chroma.Lexer { return b }

// Code returns the lines of a file. They are highlighted if its name tells its
// language, and that can be done before ctx ends.
func Code(ctx context.Context, name, source string) []template.HTML {
	if len(source) <= maxHighlightBytes {
		lines, err := runIsolated(ctx, func(ctx context.Context) []template.HTML {
			return highlight(ctx, languages().Match(name), source)
		})
		if err == nil {
			return lines
		}
	}
	return highlight(ctx, nil, source)
}

// highlight must run inside runIsolated, unless the lexer is nil.
func highlight(ctx context.Context, lexer chroma.Lexer, source string) []template.HTML {
	source = strings.ReplaceAll(source, "\r\n", "\n")
	if source != "" && !strings.HasSuffix(source, "\n") {
		source += "\n"
	}
	var out lineWriter
	if lexer == nil {
		out.write("", source)
		return out.lines
	}
	next, err := lexer.Tokenise(&chroma.TokeniseOptions{State: "root"}, source)
	abandonIf(err)
	for token := next(); token != chroma.EOF; token = next() {
		abandonIf(cost.Check(ctx))
		out.write(classOf(token.Type), token.Value)
	}
	return out.lines
}

// A lineWriter closes every span before its line ends.
type lineWriter struct {
	lines []template.HTML
	line  strings.Builder
}

func (w *lineWriter) write(class, text string) {
	for part := range strings.Lines(text) {
		part, ends := strings.CutSuffix(part, "\n")
		part = html.EscapeString(part)
		if class != "" && part != "" {
			part = `<span class="` + class + `">` + part + `</span>`
		}
		w.line.WriteString(part)
		if ends {
			w.lines = append(w.lines, template.HTML(w.line.String()))
			w.line.Reset()
		}
	}
}

// classOf reduces the many kinds of token to the few that have a colour.
func classOf(t chroma.TokenType) string {
	switch {
	case t == chroma.KeywordType, t == chroma.NameClass, t == chroma.NameBuiltin, t == chroma.NameAttribute:
		return "type"
	case t.InCategory(chroma.Keyword), t.InSubCategory(chroma.CommentPreproc), t == chroma.GenericDeleted:
		return "keyword"
	case t.InCategory(chroma.Comment):
		return "comment"
	case t.InSubCategory(chroma.LiteralString), t == chroma.GenericInserted:
		return "string"
	case t.InSubCategory(chroma.LiteralNumber):
		return "number"
	case t == chroma.NameFunction, t == chroma.NameTag, t == chroma.NameDecorator:
		return "name"
	}
	return ""
}
