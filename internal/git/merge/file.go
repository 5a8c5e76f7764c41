package merge

import (
	"bytes"
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// lineBytes is the memory that merging takes for each line of each version.
const lineBytes = 100

// errUnclean means that one file is a conflict.
var errUnclean = errors.New("the file cannot be merged by line")

// file merges a regular file that both sides have changed: its mode, and its content.
func (m *merger) file(name string, v versions, attributes []version) (version, error) {
	merged := v.ours
	if v.ours.mode == v.base.mode {
		merged.mode = v.theirs.mode
	}
	switch {
	case v.ours.id == v.base.id:
		merged.id = v.theirs.id
	case v.theirs.id != v.base.id && v.theirs.id != v.ours.id:
		content, err := m.content(name, v, attributes)
		if errors.Is(err, errUnclean) {
			return m.conflict(name)
		} else if err != nil {
			return version{}, err
		}
		merged.id, err = m.objects.Add(git.TypeBlob, content)
		return merged, err
	}
	return merged, nil
}

func (m *merger) content(name string, v versions, attributes []version) ([]byte, error) {
	for i, file := range attributes {
		if !file.isRegular() || slices.Contains(attributes[:i], file) {
			continue
		}
		rules, err := m.text(file)
		if err != nil {
			return nil, err
		}
		if mayHaveDriver(string(rules), path.Base(name)) {
			return nil, errUnclean
		}
	}
	base, errBase := m.text(v.base)
	ours, errOurs := m.text(v.ours)
	theirs, errTheirs := m.text(v.theirs)
	if err := cmp.Or(errBase, errOurs, errTheirs); err != nil {
		return nil, err
	}
	const purpose = "merge lines"
	memoryBytes := 0
	for _, text := range [][]byte{base, ours, theirs} {
		memoryBytes += 2*len(text) + lineBytes*bytes.Count(text, []byte("\n"))
	}
	meter := cost.Of(m.ctx)
	defer meter.Release(purpose)
	if err := cmp.Or(meter.Reserve(purpose, int64(memoryBytes)), meter.Work(int64(memoryBytes))); err != nil {
		return nil, err
	}
	return m.lines(base, ours, theirs)
}

// text returns a file's content, unless it is large or binary.
func (m *merger) text(v version) ([]byte, error) {
	size, err := m.objects.Size(v.id)
	if err != nil || size > maxFileBytes {
		return nil, cmp.Or(err, errUnclean)
	}
	content, err := m.read(v)
	if git.IsBinary(content) {
		return nil, errUnclean
	}
	return content, err
}

// mayHaveDriver reports whether a .gitattributes may tell Git not to merge a file by line.
// It compares only the last name of each pattern, so it errs towards yes.
func mayHaveDriver(rules, name string) bool {
	isDriver := func(attribute string) bool {
		named := strings.HasPrefix(attribute, "merge=") && attribute != "merge=text" && attribute != "merge=union"
		return named || attribute == "binary" || attribute == "-merge"
	}
	for line := range strings.Lines(strings.TrimPrefix(rules, "\ufeff")) {
		fields := strings.Fields(line)
		if len(fields) < 2 || fields[0][0] == '#' || !slices.ContainsFunc(fields[1:], isDriver) {
			continue
		}
		// Macros, classes and quoting are not worth parsing. A ? is a byte to Git and a character to Go.
		if strings.ContainsAny(fields[0], `[\"?`) {
			return true
		}
		if matches, _ := path.Match(path.Base(fields[0]), name); matches {
			return true
		}
	}
	return false
}

// lines applies both sides' hunks to base. As in Git, hunks that overlap or touch conflict, unless they are the same.
func (m *merger) lines(base, ours, theirs []byte) ([]byte, error) {
	d := &differ{merger: m, numbers: make(map[string]int32)}
	old := d.split(base)
	sides := [2]text{d.split(ours), d.split(theirs)}
	var hunks [2][]hunk
	for i, side := range sides {
		var err error
		if hunks[i], err = d.diff(old.lines, side.lines); err != nil {
			return nil, err
		}
	}
	merged := make([]byte, 0, len(ours)+len(theirs))
	done := 0
	for len(hunks[0])+len(hunks[1]) > 0 {
		next := 0
		switch a, b := hunks[0], hunks[1]; {
		case len(b) == 0:
		case len(a) == 0 || b[0].old.end < a[0].old.start:
			next = 1
		case a[0].old.end < b[0].old.start:
		case a[0].old == b[0].old && bytes.Equal(sides[0].of(a[0].new), sides[1].of(b[0].new)):
			hunks[1] = b[1:]
		default:
			return nil, errUnclean
		}
		h := hunks[next][0]
		hunks[next] = hunks[next][1:]
		merged = append(merged, old.of(span{done, h.old.start})...)
		merged = append(merged, sides[next].of(h.new)...)
		done = h.old.end
	}
	return append(merged, old.of(span{done, len(old.lines)})...), nil
}
