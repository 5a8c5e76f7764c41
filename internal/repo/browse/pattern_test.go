package browse

import (
	"bytes"
	"slices"
	"testing"
)

// Clues must spare the matcher work, and never hide a line from it.
func FuzzCluesHideNoLine(f *testing.F) {
	for _, pattern := range []string{"(?i)kiss", "(?i)été", "a(?i:b)C|d+", "x*y?", `\x{fffd}a`, "^$", `a\nb`, "(ab){0,2}c", "É(?i)x"} {
		f.Add(pattern, "\u212aI\u017fS\nÉTÉ\naBC\n\nd\n\xffa\nc\nÉX\na\nb")
	}
	f.Fuzz(func(t *testing.T, pattern, content string) {
		p, err := ParsePattern(pattern, false, false)
		if err != nil {
			return
		}
		var got, want []string
		for line := range bytes.Lines([]byte(content)) {
			line = bytes.TrimSuffix(line, []byte("\n"))
			if p.expression.Match(line) {
				want = append(want, string(line))
			}
		}
		for line := range p.lines(t.Context(), []byte(content)) {
			got = append(got, content[line.start:line.end])
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q with the clues %q: got %q, want %q", pattern, p.clues, got, want)
		}
	})
}
