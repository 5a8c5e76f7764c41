package markup

import (
	"bytes"
	"context"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
	"github.com/yuin/goldmark/util"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	// maxTableCells bounds a document's tables, whose short rows are padded.
	maxTableCells = 50_000
	// maxBlockDelimiters bounds the delimiters of emphasis and links in one block, which
	// are matched with each other in one step of quadratic time.
	maxBlockDelimiters = 4096
	// maxNesting bounds quotes and lists, for the browser's sake too.
	maxNesting = 32
)

// A guard adds parsers that match nothing. They are asked before all others, and
// abandon a document that is taking too long, or is about to.
type guard struct{ ctx context.Context }

func (g guard) Extend(m goldmark.Markdown) {
	m.Parser().AddOptions(
		parser.WithBlockParsers(util.Prioritized(blockGuard{parser.NewParagraphParser(), g.ctx}, -1)),
		parser.WithInlineParsers(util.Prioritized(&inlineGuard{ctx: g.ctx}, -1)),
		parser.WithParagraphTransformers(util.Prioritized(&tableGuard{}, -1)),
	)
}

// A blockGuard never opens a block, so the embedded parser is given no work.
type blockGuard struct {
	parser.BlockParser
	ctx context.Context
}

func (blockGuard) Trigger() []byte             { return []byte(">-+*#<`~0123456789") }
func (blockGuard) CanInterruptParagraph() bool { return true }

func (g blockGuard) Open(parent ast.Node, _ text.Reader, _ parser.Context) (ast.Node, parser.State) {
	abandonIf(cost.Check(g.ctx))
	for depth := 0; parent != nil; parent = parent.Parent() {
		depth++
		if depth > maxNesting {
			abandonIf(errTooLarge)
		}
	}
	return nil, parser.NoChildren
}

type inlineGuard struct {
	ctx        context.Context
	block      ast.Node
	delimiters int
}

func (*inlineGuard) Trigger() []byte { return []byte("*_~[]`<(! ") }

func (g *inlineGuard) Parse(block ast.Node, r text.Reader, _ parser.Context) ast.Node {
	abandonIf(cost.Check(g.ctx))
	if block != g.block {
		g.block, g.delimiters = block, 0
	}
	if bytes.IndexByte([]byte("*_~[]"), r.Peek()) >= 0 {
		g.delimiters++
		if g.delimiters > maxBlockDelimiters {
			abandonIf(errTooLarge)
		}
	}
	return nil
}

type tableGuard struct{ cells int }

func (g *tableGuard) Transform(p *ast.Paragraph, r text.Reader, _ parser.Context) {
	columns := 0
	for i := range p.Lines().Len() {
		line := p.Lines().At(i)
		columns = max(columns, bytes.Count(line.Value(r.Source()), []byte("|")))
	}
	g.cells += columns * p.Lines().Len()
	if g.cells > maxTableCells {
		abandonIf(errTooLarge)
	}
}
