package console

import (
	"cmp"
	"fmt"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/browse"
)

// maxPatchLineBytes bounds what is shown of one line.
const maxPatchLineBytes = 1000

// A patch is a change, laid out in numbered lines.
type patch struct {
	browse.Change
	Lines []patchLine
	// Lines come after Skipped others, of AllLines. Rest is the page with those that follow, if any do.
	Skipped, AllLines int
	Rest              string
}

// Through counts the lines up to the last that is shown.
func (p patch) Through() int { return p.Skipped + len(p.Lines) }

type patchLine struct {
	// Kind is "hunk", "added", "deleted", "same" or "note".
	Kind string
	// Old and New are zero for a side that does not have the line.
	Old, New int
	Text     string
	// Unseen describes the rest of the line: what is cut off, or a carriage return.
	Unseen string
}

// Mode says how the kind of file changed, or else what it is, unless it is an ordinary one.
func (p patch) Mode() string {
	before, after := modeName(p.Old), modeName(p.New)
	if before != "" && after != "" && before != after {
		return fmt.Sprintf("%s (%06o) → %s (%06o)", before, uint32(p.Old.Mode), after, uint32(p.New.Mode))
	}
	if name := cmp.Or(before, after); name != "file" {
		return name
	}
	return ""
}

func modeName(e browse.Entry) string {
	switch {
	case e.ID.IsZero():
		return ""
	case e.Mode == git.ModeExecutable:
		return "executable"
	}
	return e.Kind()
}

func newPatchLine(text string) patchLine {
	text, returns := strings.CutSuffix(strings.TrimSuffix(text, "\n"), "\r")
	line := patchLine{Text: clip(maxPatchLineBytes, text)}
	if len(text) > maxPatchLineBytes {
		line.Unseen = count(len(text)-maxPatchLineBytes, "more byte")
	} else if returns {
		line.Unseen = "CR"
	}
	return line
}

func parsePatch(c browse.Change, skip int) patch {
	p := patch{Change: c, Skipped: skip}
	var before, after int
	for text := range strings.Lines(c.Patch) {
		p.AllLines++
		if len(p.Lines) == maxPatchLines {
			continue
		}
		line := newPatchLine(text[1:])
		switch text[0] {
		case '@':
			line.Kind, line.Text = "hunk", "@"+line.Text
			_, added, _ := strings.Cut(text, "+")
			_, _ = fmt.Sscanf(text, "@@ -%d", &before) // The header is our own.
			_, _ = fmt.Sscanf(added, "%d", &after)
		case '+':
			line.Kind, line.New = "added", after
			after++
		case '-':
			line.Kind, line.Old = "deleted", before
			before++
		case ' ':
			line.Kind, line.Old, line.New = "same", before, after
			before, after = before+1, after+1
		default:
			line.Kind = "note"
		}
		if p.AllLines > skip {
			p.Lines = append(p.Lines, line)
		}
	}
	return p
}
