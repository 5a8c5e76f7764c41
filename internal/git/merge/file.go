package merge

import (
	"cmp"
	"errors"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/git/diff"
)

// errUnclean means that one file is a conflict.
var errUnclean = errors.New("the file cannot be merged by line")

// file merges a regular file that both sides have changed or added: its mode, and its content.
func (m *merger) file(path string, v versions) (version, error) {
	merged := v.ours
	if v.ours.mode == v.base.mode {
		merged.mode = v.theirs.mode
	}
	switch {
	case v.ours.id == v.base.id:
		merged.id = v.theirs.id
	case v.theirs.id != v.base.id && v.theirs.id != v.ours.id:
		content, err := m.content(path, v)
		switch {
		case errors.Is(err, errUnclean), errors.Is(err, diff.ErrAmbiguous):
			return m.conflict(path)
		case errors.Is(err, diff.ErrTooLarge), errors.Is(err, attributes.ErrTooLarge):
			return version{}, ErrTooLarge
		case err != nil:
			return version{}, err
		}
		merged.id, err = m.objects.Add(git.TypeBlob, content)
		return merged, err
	}
	return merged, nil
}

// content merges with the file's driver. As in Git, one that is not built in merges by line.
func (m *merger) content(path string, v versions) ([]byte, error) {
	values, err := m.attributes.Of(path)
	if err != nil {
		return nil, err
	}
	driver := values[0]
	if driver == attributes.Unset || driver == "=binary" {
		return nil, errUnclean
	}
	var contents [3][]byte
	for i, one := range []version{v.base, v.ours, v.theirs} {
		if contents[i], err = m.text(one); err != nil {
			return nil, err
		}
	}
	texts, err := m.differ.Split(contents[:]...)
	if err != nil {
		return nil, err
	}
	lines := lineMerger{Differ: m.differ, base: texts[0], ours: texts[1], theirs: texts[2]}
	return lines.merge(driver == "=union")
}

// text returns a file's content, unless it is binary.
func (m *merger) text(v version) ([]byte, error) {
	if v.absent() {
		return nil, nil
	}
	size, err := m.objects.Size(v.id)
	if err != nil || m.readBytes+size > maxReadBytes {
		return nil, cmp.Or(err, ErrTooLarge)
	}
	content, err := m.read(v)
	if git.IsBinary(content) {
		return nil, errUnclean
	}
	return content, err
}
