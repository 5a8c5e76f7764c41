// Package cone describes a sparse checkout of some folders, and the filter by which a client asks Kedge for one.
//
// Git passes the text of --filter=sparse:oid=TEXT to the server unread, and repeats it in later fetches.
// To Git's own server it names a blob, as REV:PATH. The text here has no colon, so it is never taken for that.
package cone

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

const (
	// FilterPrefix begins a filter. The folders follow, with commas between them.
	FilterPrefix = "sparse:oid=folders="
	// MaxFilterBytes bounds a filter's text, and so the size of its Cone.
	MaxFilterBytes = 16 << 10
	// Feature is what a server lists among those of protocol v2's fetch if it takes the filter, and leaves out no tree.
	Feature = "folder-files"
)

// A Cone is what a checkout has of one folder: all of it, or its files and some of its subfolders.
// A folder that is outside the checkout has a nil Cone.
type Cone struct {
	isWhole, ignoresCase bool
	children             map[string]*Cone
}

// Whole returns the Cone of a checkout that is not sparse.
func Whole() *Cone { return &Cone{isWhole: true} }

// New returns the top folder's Cone, given clean paths. As in Git, "." adds nothing to the files at the top.
// IgnoresCase is Git's core.ignorecase.
func New(folders []string, ignoresCase bool) *Cone {
	top := &Cone{ignoresCase: ignoresCase}
	for _, folder := range folders {
		if folder == "." {
			continue
		}
		at := top
		for name := range strings.SplitSeq(top.key(folder), "/") {
			if at.children == nil {
				at.children = map[string]*Cone{}
			}
			if at.children[name] == nil {
				at.children[name] = &Cone{ignoresCase: ignoresCase}
			}
			at = at.children[name]
		}
		at.isWhole = true
	}
	return top
}

// key folds only ASCII, as Git does.
func (c *Cone) key(name string) string {
	if !c.ignoresCase {
		return name
	}
	folded := []byte(name)
	for i, b := range folded {
		if 'A' <= b && b <= 'Z' {
			folded[i] += 'a' - 'A'
		}
	}
	return string(folded)
}

// IsWhole reports whether all that is under the folder is checked out.
func (c *Cone) IsWhole() bool { return c != nil && c.isWhole }

// Child returns the Cone of a subfolder.
func (c *Cone) Child(name []byte) *Cone {
	if c == nil || c.isWhole {
		return c
	}
	return c.children[c.key(string(name))]
}

// Filter returns the filter for some clean paths. A server refuses it if it is over MaxFilterBytes.
func Filter(folders []string) string {
	text := []byte(FilterPrefix)
	for i, folder := range folders {
		if i > 0 {
			text = append(text, ',')
		}
		for _, b := range []byte(folder) {
			if b <= ' ' || strings.IndexByte("%,:", b) >= 0 {
				text = fmt.Appendf(text, "%%%02X", b)
			} else {
				text = append(text, b)
			}
		}
	}
	return string(text)
}

// ParseFolders reads what follows FilterPrefix, and returns clean paths.
func ParseFolders(text string) (folders []string, err error) {
	if len(FilterPrefix)+len(text) > MaxFilterBytes {
		return nil, fmt.Errorf("it is over %d KiB; name fewer folders, or use blob:none", MaxFilterBytes>>10)
	}
	for escaped := range strings.SplitSeq(text, ",") {
		folder, err := parseFolder(escaped)
		if err != nil {
			return nil, fmt.Errorf("the folder %.64q %w", escaped, err)
		}
		folders = append(folders, folder)
	}
	return folders, nil
}

func parseFolder(escaped string) (string, error) {
	folder, err := url.PathUnescape(escaped)
	if err != nil || strings.Contains(escaped, ":") {
		return "", errors.New("must have %25 for a percent sign, and %3A for a colon")
	}
	folder = strings.TrimSuffix(folder, "/")
	isBad := func(name string) bool {
		return name == "" || name == "." || name == ".." || strings.Contains(name, "\x00")
	}
	if folder != "." && slices.ContainsFunc(strings.Split(folder, "/"), isBad) {
		return "", errors.New("must be a path from the top of the repository, such as services/web")
	}
	return folder, nil
}
