package console

import (
	"fmt"
	"strings"

	"kedge.dev/kedge/internal/repo/browse"
)

// maxPatchLineBytes bounds what is shown of one line.
const maxPatchLineBytes = 1000

// A patch is a change, laid out in numbered lines.
type patch struct {
	browse.Change
	Lines []patchLine
	// Cut says that there are more lines than are shown.
	Cut bool
}

type patchLine struct {
	// Kind is "hunk", "added", "deleted", "same" or "note".
	Kind string
	// Old and New are zero for a side that does not have the line.
	Old, New int
	Text     string
}

func parsePatch(c browse.Change) patch {
	p := patch{Change: c}
	var before, after int
	for text := range strings.Lines(c.Patch) {
		p.Cut = len(p.Lines) == maxPatchLines
		if p.Cut {
			break
		}
		line := patchLine{Text: clip(maxPatchLineBytes, strings.TrimRight(text[1:], "\r\n"))}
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
		p.Lines = append(p.Lines, line)
	}
	return p
}
