package compose

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/bluekeyes/go-gitdiff/gitdiff"
)

const fileStart = "diff --git "

var quotedName = regexp.MustCompile(`"([^"\\]|\\.)*"`)

// A section is what the text of a patch says of one file. The parser passes over what it
// does not understand, and cuts a folder off each name, so its result is checked against this.
type section struct {
	// names is the rest of the first line, with no quotes.
	names          string
	added, deleted int
	// expectsHunk says that the header has a line "+++".
	expectsHunk bool
}

// parsePatch returns the files of a patch, or fails if the parser would not read it as it was meant.
func parsePatch(text string) ([]*gitdiff.File, error) {
	plain, sections := scanPatch(text)
	files, _, err := gitdiff.Parse(strings.NewReader(plain))
	if err != nil {
		return nil, err
	}
	// Git takes the first folder off the names in a plain diff, and the parser does not.
	if len(files) == 0 || len(files) != len(sections) {
		return nil, errors.New(`each file in a patch must start with a line "diff --git a/PATH b/PATH"`)
	}
	for i, f := range files {
		if err := sections[i].check(f); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// scanPatch returns a patch with its headers as the parser needs them, and its sections.
func scanPatch(text string) (_ string, sections []section) {
	var plain strings.Builder
	inHeader := false
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		line = strings.TrimSuffix(line, "\n") // The last gets one too, since a shell's $(git diff) takes it off.
		starts := strings.HasPrefix(line, fileStart)
		inHeader = starts || (inHeader && !strings.HasPrefix(line, "@@ -"))
		if inHeader {
			line = quotedName.ReplaceAllStringFunc(strings.TrimSuffix(line, "\r"), inOctal)
		} else if len(sections) > 0 {
			sections[len(sections)-1].count(line, 1)
		}
		if starts {
			sections = append(sections, section{names: quotedName.ReplaceAllStringFunc(line[len(fileStart):], unquote)})
		}
		if inHeader && strings.HasPrefix(line, "+") {
			sections[len(sections)-1].expectsHunk = true
		}
		plain.WriteString(line + "\n")
	}
	return plain.String(), sections
}

// inOctal escapes what the parser misreads in a quoted name: a byte that is not UTF-8, and a backslash at the end.
func inOctal(quoted string) string {
	var escaped []byte
	for _, b := range []byte(strings.ReplaceAll(quoted, `\\`, `\134`)) {
		if b < utf8.RuneSelf {
			escaped = append(escaped, b)
		} else {
			escaped = fmt.Appendf(escaped, `\%o`, b)
		}
	}
	return string(escaped)
}

func unquote(quoted string) string {
	name, _ := strconv.Unquote(quoted) // A bad one then matches no file.
	return name
}

// count leaves out what may be the line before a mail's signature.
func (s *section) count(line string, n int) {
	if strings.HasPrefix(line, "+") {
		s.added += n
	} else if strings.HasPrefix(line, "-") && !strings.HasPrefix(line, "--") {
		s.deleted += n
	}
}

func (s section) check(f *gitdiff.File) error {
	from, to := cmp.Or(f.OldName, f.NewName), cmp.Or(f.NewName, f.OldName)
	// Git's two prefixes always differ. So if the names start alike, that is a folder of the repository.
	firstPrefix, rest, _ := strings.Cut(s.names, "/")
	rest, hasFrom := strings.CutPrefix(rest, from+" ")
	secondPrefix, rest, _ := strings.Cut(rest, "/")
	if !hasFrom || rest != to || firstPrefix == secondPrefix {
		return fmt.Errorf(`%.150q must be "a/PATH b/PATH"; make the patch with: git diff --src-prefix=a/ --dst-prefix=b/`, s.names)
	}
	for _, hunk := range f.TextFragments {
		for _, line := range hunk.Lines {
			s.count(line.String(), -1)
		}
	}
	if s.added != 0 || s.deleted != 0 {
		return fmt.Errorf("a hunk of %.200q has more lines than its @@ line counts", to)
	}
	changesNothing := len(f.TextFragments) == 0 && f.NewMode == 0 && from == to && !f.IsDelete && !f.IsBinary
	if changesNothing || (len(f.TextFragments) == 0 && s.expectsHunk) {
		return fmt.Errorf(`%.200q has no hunk that starts with a line such as "@@ -1,2 +1,3 @@"`, to)
	}
	return nil
}
