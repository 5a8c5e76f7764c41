package diff

import (
	"bytes"
	"fmt"
	"strings"
	"unicode/utf8"
)

const (
	contextLines    = 3
	maxHeadingBytes = 80
)

// Unified writes hunks as git diff does, from the first "@@" on.
func Unified(old, new Text, hunks []Hunk) string {
	var out strings.Builder
	write := func(sign byte, lines []byte) {
		for line := range bytes.Lines(lines) {
			out.WriteByte(sign)
			out.Write(line)
			if line[len(line)-1] != '\n' {
				out.WriteString("\n\\ No newline at end of file\n")
			}
		}
	}
	var heading []byte
	for searched := 0; len(hunks) > 0; {
		n := 1
		for n < len(hunks) && hunks[n].Old.Start-hunks[n-1].Old.End <= 2*contextLines {
			n++
		}
		first, last := hunks[0], hunks[n-1]
		above, below := min(contextLines, first.Old.Start), min(contextLines, old.Len()-last.Old.End)
		at := first.Old.Start - above
		for ; searched < at; searched++ {
			if line := old.Line(searched); (line[0]|0x20)-'a' < 26 || line[0] == '_' || line[0] == '$' {
				heading = line
			}
		}
		fmt.Fprintf(&out, "@@ -%s +%s @@%s\n",
			lineRange(Span{at, last.Old.End + below}), lineRange(Span{first.New.Start - above, last.New.End + below}), headingOf(heading))
		for _, h := range hunks[:n] {
			write(' ', old.Bytes(Span{at, h.Old.Start}))
			write('-', old.Bytes(h.Old))
			write('+', new.Bytes(h.New))
			at = h.Old.End
		}
		write(' ', old.Bytes(Span{at, at + below}))
		hunks = hunks[n:]
	}
	return out.String()
}

func lineRange(s Span) string {
	switch s.Len() {
	case 0:
		return fmt.Sprint(s.Start, ",0")
	case 1:
		return fmt.Sprint(s.End)
	}
	return fmt.Sprint(s.Start+1, ",", s.Len())
}

// headingOf returns the start of a line, as far as it is UTF-8, after a space.
func headingOf(line []byte) string {
	if line == nil {
		return ""
	}
	line = bytes.TrimRight(line[:min(len(line), maxHeadingBytes)], " \t\r\n")
	for !utf8.Valid(line) {
		line = line[:len(line)-1]
	}
	return " " + string(line)
}
