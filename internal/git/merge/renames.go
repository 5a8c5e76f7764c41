package merge

import (
	"bytes"
	"cmp"
	"errors"
	"path"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/git/diff"
)

// A loss is a file that one side no longer has at its path, and that the other has changed or lost too.
type loss struct {
	path string
	versions
}

// A rename is the versions of a lost file, and what the three trees must have at its new path.
type rename struct{ followed, expected versions }

// lose notes a loss in the first pass. In the second, no rename has explained it.
func (m *merger) lose(path string, v versions) (version, error) {
	m.readBytes += int64(len(path))
	switch {
	case m.renamed != nil:
		return m.conflict(path)
	case m.readBytes > maxReadBytes:
		return version{}, ErrTooLarge
	}
	m.losses = append(m.losses, loss{path, v})
	return version{}, nil
}

// A placed file is one that a side added or deleted.
type placed struct {
	path string
	version
	// These are set when they are first needed.
	size        *int64
	fingerprint *diff.Fingerprint
}

// moves is the files that one side deleted and added.
type moves struct {
	deleted, added []*placed
	// equal has the same files by content. It is nil in its own values.
	equal map[git.ID]moves
}

// followRenames prepares to merge again, with each lost file at the path that it was renamed to. Git breaks ties by
// the order of its own walk, so a rename is followed only if neither of its ends could be paired with anything else.
func (m *merger) followRenames() error {
	m.renamed = make(map[string]rename)
	m.aboveRenamed = make(map[string]bool)
	m.readBytes = 0
	// follow returns where a side has moved a file, which is zero if it has kept or deleted it.
	follow := func(side, kept version, l loss) (placed, error) {
		if !kept.absent() {
			return placed{}, nil
		}
		all, err := m.movesOf(side)
		if err != nil {
			return placed{}, err
		}
		return m.destination(all, &placed{path: l.path, version: l.base})
	}
	for _, l := range m.losses {
		ours, err := follow(m.root.ours, l.ours, l)
		var theirs placed
		if err == nil {
			theirs, err = follow(m.root.theirs, l.theirs, l)
		}
		if err == nil {
			m.settle(l, ours, theirs)
		} else if !errors.Is(err, errUnclean) {
			return err
		}
	}
	return nil
}

func (m *merger) movesOf(side version) (*moves, error) {
	if m.moves[side] == nil {
		all := &moves{equal: make(map[git.ID]moves)}
		if err := m.listMoves(all, "", m.root.base, side); err != nil {
			return nil, err
		}
		m.moves[side] = all
	}
	return m.moves[side], nil
}

// A removal is a folder that one side's tree no longer has.
type removal struct {
	path string
	side version
	// mayHaveMoved is set once isJudged is.
	isJudged, mayHaveMoved bool
}

// removedMayHaveMoved reports false only if no file of the removed folder can have been renamed.
func (m *merger) removedMayHaveMoved() (bool, error) {
	r := &m.removed
	if r.isJudged {
		return r.mayHaveMoved, nil
	}
	all, err := m.movesOf(r.side)
	var to placed
	for i := 0; err == nil && to.absent() && i < len(all.deleted); i++ {
		if from := all.deleted[i]; strings.HasPrefix(from.path, r.path) {
			to, err = m.destination(all, &placed{path: from.path, version: from.version})
		}
	}
	r.isJudged, r.mayHaveMoved = true, err != nil || !to.absent()
	if errors.Is(err, errUnclean) || errors.Is(err, ErrTooLarge) || errors.Is(err, diff.ErrTooLarge) {
		err = nil
	}
	return r.mayHaveMoved, err
}

// settle records what became of a lost file, unless the two sides disagree.
func (m *merger) settle(l loss, ours, theirs placed) {
	followed, to := versions{l.base, cmp.Or(l.ours, ours.version), cmp.Or(l.theirs, theirs.version)}, cmp.Or(ours.path, theirs.path)
	if (followed.ours != followed.theirs && !followed.all(version.isRegular)) || to != cmp.Or(theirs.path, ours.path) {
		return
	}
	m.renamed[l.path] = rename{}
	if to != "" {
		m.renamed[to] = rename{followed, versions{ours: ours.version, theirs: theirs.version}}
	}
	for to != "" {
		to = to[:max(strings.LastIndexByte(to, '/'), 0)]
		m.aboveRenamed[to] = true
	}
}

// listMoves adds what only one of two versions of a path has.
func (m *merger) listMoves(all *moves, at string, base, side version) error {
	if base == side {
		return nil
	}
	m.readBytes += int64(len(at))
	if base.isNotFile() != side.isNotFile() {
		all.add(at, base, side)
	}
	var folders versions
	if base.isFolder() {
		folders.base = base
	}
	if side.isFolder() {
		folders.ours = side
	}
	names, children, err := m.children(folders)
	if len(at) > git.MaxPathBytes || m.readBytes > maxReadBytes {
		return ErrTooLarge
	}
	for i := 0; err == nil && i < len(names); i++ {
		err = m.listMoves(all, path.Join(at, names[i]), children[names[i]].base, children[names[i]].ours)
	}
	return err
}

func (all *moves) add(path string, base, side version) {
	if side.isNotFile() {
		file, same := &placed{path: path, version: base}, all.equal[base.id]
		all.deleted = append(all.deleted, file)
		all.equal[base.id] = moves{deleted: append(same.deleted, file), added: same.added}
		return
	}
	file, same := &placed{path: path, version: side}, all.equal[side.id]
	all.added = append(all.added, file)
	all.equal[side.id] = moves{deleted: same.deleted, added: append(same.added, file)}
}

// destination returns the one file that a deleted one can have become, or zero if there is none. If in doubt, it fails with errUnclean.
func (m *merger) destination(all *moves, from *placed) (placed, error) {
	switch same := all.equal[from.id]; {
	case from.id == from.id.Hash().Sum(git.TypeBlob, nil): // Git follows no empty file.
		return placed{}, nil
	case same.isOneMove():
		return *same.added[0], nil
	case len(same.added) > 0:
		return placed{}, errUnclean
	case !from.isRegular():
		return placed{}, nil
	}
	to, err := m.onlySimilar(all, from, all.added)
	switch {
	case err != nil || to.absent():
		return to, err
	case len(all.equal[to.id].deleted) > 0:
		return to, errUnclean
	}
	_, err = m.onlySimilar(all, &to, all.deleted)
	return to, err
}

// isOneMove reports whether the files of some content are one file that moved.
func (all moves) isOneMove() bool {
	return len(all.added) == 1 && len(all.deleted) == 1 && all.added[0].isRegular() == all.deleted[0].isRegular()
}

// onlySimilar returns which of some files is similar to another, if any, and errUnclean if several are. Those that moved unchanged do not count.
func (m *merger) onlySimilar(all *moves, file *placed, others []*placed) (only placed, _ error) {
	for _, other := range others {
		if other.size == nil && (!other.isRegular() || all.equal[other.id].isOneMove()) {
			other.size, other.fingerprint = new(int64), new(diff.Fingerprint)
		}
		switch score, err := m.similarity(file, other); {
		case err != nil:
			return only, err
		case score < diff.Renamed:
		case !only.absent():
			return only, errUnclean
		default:
			only = *other
		}
	}
	return only, nil
}

// similarity reads two files only if their sizes allow a rename.
func (m *merger) similarity(a, b *placed) (int, error) {
	for _, file := range [...]*placed{a, b} {
		if file.size == nil {
			size, err := m.objects.Size(file.id)
			if err != nil {
				return 0, err
			}
			file.size = &size
		}
	}
	if 2*min(*a.size, *b.size) < max(*a.size, *b.size) {
		return m.differ.Similarity(diff.Fingerprint{}, diff.Fingerprint{})
	}
	if err := cmp.Or(m.measure(a), m.measure(b)); err != nil {
		return 0, err
	}
	return m.differ.Similarity(*a.fingerprint, *b.fingerprint)
}

func (m *merger) measure(file *placed) error {
	switch {
	case file.fingerprint != nil:
		return nil
	case *file.size > maxFileBytes:
		return errUnclean
	}
	content, err := m.read(file.version)
	m.fingerprintBytes += diff.FingerprintBytes(content)
	if err := cmp.Or(err, cost.Of(m.ctx).Reserve(renamePurpose, int64(m.fingerprintBytes+2*len(content)))); err != nil {
		return err
	}
	isBinary, err := m.countsCR(file.path, content)
	file.fingerprint = new(diff.FingerprintOf(content, isBinary))
	return err
}

// countsCR reports whether a file has CRLF, and Git does not take that for LF when it looks for renames.
func (m *merger) countsCR(path string, content []byte) (bool, error) {
	if !bytes.Contains(content, []byte("\r\n")) {
		return false, nil
	}
	values, err := m.attributes.Of(path)
	if errors.Is(err, attributes.ErrTooLarge) {
		return false, ErrTooLarge
	} else if err != nil {
		return false, err
	}
	return values[1] == attributes.Unset || (values[1] != attributes.Set && git.IsBinary(content)), nil
}

// renamedEntry merges either end of a rename.
func (m *merger) renamedEntry(path string, found versions, r rename) (version, error) {
	switch {
	case r == rename{}:
		return version{}, nil
	case found != r.expected:
		return m.conflict(path)
	}
	return m.file(path, r.followed)
}
