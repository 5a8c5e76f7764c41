package attributes

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// A Pathspec has at most maxGlobs, of maxGlobBytes together, and each has at most maxReadings. That bounds the steps for one path.
const (
	maxGlobs     = 64
	maxGlobBytes = 1024
	maxReadings  = 5
)

// A Pathspec selects files as Git's ":(glob)" and ":(glob,exclude)" do. The zero one selects all.
type Pathspec struct{ include, exclude []glob }

// A glob matches by its wildcards, and also as a plain path of a file or a folder.
type glob struct {
	pattern
	// file is empty if the glob ends in a slash. Folder ends in one, unless it is the root.
	file, folder string
}

// ParsePathspec returns errors that are fit to show to a client. Each glob is from the root.
func ParsePathspec(include, exclude []string) (Pathspec, error) {
	texts := slices.Concat(include, exclude)
	if len(texts) > maxGlobs || len(strings.Join(texts, "")) > maxGlobBytes {
		return Pathspec{}, fmt.Errorf("give at most %d globs, of %d bytes together", maxGlobs, maxGlobBytes)
	}
	var s Pathspec
	for i, text := range texts {
		globs, ok := parseGlob(text)
		switch {
		case !ok:
			return Pathspec{}, fmt.Errorf("the glob %.200q is malformed, or outside the repository", text)
		case i < len(include):
			s.include = append(s.include, globs...)
		default:
			s.exclude = append(s.exclude, globs...)
		}
	}
	return s, nil
}

// parseGlob returns each way to read a glob. Git also takes its first folders for plain names, so "[id]/*" finds "[id]/a".
func parseGlob(text string) (readings []glob, ok bool) {
	clean := path.Clean(strings.TrimLeft(text, "/"))
	if clean == "." {
		return []glob{{}}, true
	}
	for rest, more := clean, true; more && len(readings) < maxReadings; _, rest, more = strings.Cut(rest, "/") {
		plain := strings.TrimSuffix(clean, rest)
		if plain != "" && !strings.ContainsAny(plain, `*?[\`) {
			continue
		}
		g := glob{folder: clean + "/"}
		if !g.compile("/" + rest) {
			break
		}
		g.prefix = plain + g.prefix
		g.foldersOnly = strings.HasSuffix(text, "/")
		if !g.foldersOnly {
			g.file = clean
		}
		readings = append(readings, g)
	}
	return readings, len(readings) > 0 && !strings.HasPrefix(clean+"/", "../")
}

// Selects reports whether a file is selected, and how many steps of a few nanoseconds that took.
func (s Pathspec) Selects(file string) (selected bool, steps int) {
	matches := func(g glob) bool {
		if file == g.file || strings.HasPrefix(file, g.folder) {
			return true
		}
		matched, taken := g.match(file, "", false)
		steps += taken
		return matched
	}
	included := len(s.include) == 0 || slices.ContainsFunc(s.include, matches)
	selected = included && !slices.ContainsFunc(s.exclude, matches)
	return selected, steps
}

// Skips reports whether it is plain that nothing is selected under a folder, whose path ends in a slash.
func (s Pathspec) Skips(folder string) bool {
	mayMatch := func(g glob) bool {
		return eitherBegins(folder, g.prefix) || eitherBegins(folder, g.folder)
	}
	if len(s.include) > 0 && !slices.ContainsFunc(s.include, mayMatch) {
		return true
	}
	return slices.ContainsFunc(s.exclude, func(g glob) bool { return strings.HasPrefix(folder, g.folder) })
}

func eitherBegins(a, b string) bool { return strings.HasPrefix(a, b) || strings.HasPrefix(b, a) }
