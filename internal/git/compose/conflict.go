package compose

import (
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// Conflicts returns, in order, the paths of the edits that touch something which
// differs between two trees: the path itself, or a file in place of a folder above it.
func Conflicts(objects Reader, base, tip git.ID, edits []Edit) ([]string, error) {
	c := comparison{objects: objects}
	err := c.folders(base, tip, 0, edits)
	slices.Sort(c.paths)
	return slices.Compact(c.paths), err
}

type comparison struct {
	objects Reader
	// reader only bounds the bytes of trees that are read.
	reader Pack
	paths  []string
}

// folders looks at edits whose paths agree in their first skip bytes. A folder that
// does not exist is zero.
func (c *comparison) folders(base, tip git.ID, skip int, edits []Edit) error {
	if base == tip || len(edits) == 0 {
		return nil
	}
	before, err := c.reader.readTree(c.objects, base)
	if err != nil {
		return err
	}
	after, err := c.reader.readTree(c.objects, tip)
	if err != nil {
		return err
	}
	under := make(map[string][]Edit)
	for _, e := range edits {
		name, _, deeper := strings.Cut(e.Path[skip:], "/")
		a, b := before[name], after[name]
		switch {
		case a.ID == b.ID && a.Mode == b.Mode:
		case deeper && isFolderOrAbsent(a) && isFolderOrAbsent(b):
			under[name] = append(under[name], e)
		default:
			c.paths = append(c.paths, e.Path)
		}
	}
	for name, edits := range under {
		if err := c.folders(before[name].ID, after[name].ID, skip+len(name)+1, edits); err != nil {
			return err
		}
	}
	return nil
}

func isFolderOrAbsent(e git.TreeEntry) bool { return e.ID.IsZero() || e.Mode.Type() == git.TypeTree }
