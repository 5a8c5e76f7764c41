package admin

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// One step along a ref's first parents can be too large for a push, though all of it once arrived in pushes that fitted:
// a merge brings a whole history, and a squash all its files. What it needs is then sent ahead, in parts.
// Each part has a ref until the import ends, for the same reasons as [ImportRef].

// A part is an object that is sent ahead, with all that it reaches.
type part struct {
	id      git.ID
	parents []git.ID
	isTree  bool
}

func (m *importer) partRef(id git.ID) string { return m.sliceRef + "-" + id.String() }

// sliceRefOf undoes [importer.partRef]. It returns any other name as it is.
func sliceRefOf(name string) string {
	i := strings.LastIndexByte(name, '-')
	if _, err := git.ParseID(name[i+1:]); err != nil || i < 0 {
		return name
	}
	return name[:i]
}

// sendOne calls send for one object. If that is refused as too large, it sends ahead what the object needs, and tries again.
func (m *importer) sendOne(ctx context.Context, id git.ID, known map[git.ID]bool, send func(contents) error) error {
	try := func() error {
		err := send(contents{tips: []git.ID{id}, known: known})
		if isTooLarge(err) { // One commit can bring any number of deltas.
			err = send(contents{tips: []git.ID{id}, known: known, noDeltas: true})
		}
		return err
	}
	refusal := try()
	if !isTooLarge(refusal) {
		return refusal
	}
	pushes := m.done.Pushes
	if err := m.sendAncestors(ctx, id, known); err != nil {
		return err
	}
	if err := m.sendChildren(ctx, id, known); err != nil {
		return err
	}
	if m.done.Pushes == pushes {
		return refusal
	}
	return try()
}

func (m *importer) sendAncestors(ctx context.Context, id git.ID, known map[git.ID]bool) error {
	ancestors, err := m.source.ancestors(ctx, id, known)
	if err != nil {
		return err
	}
	return m.sendParts(ctx, ancestors, known)
}

// sendChildren sends a commit's tree, a tree's entries or a tag's object. A commit's parents must have arrived.
func (m *importer) sendChildren(ctx context.Context, id git.ID, known map[git.ID]bool) error {
	children, parents, err := m.source.children(ctx, id)
	if err != nil {
		return err
	}
	// Git leaves out a known commit's files only from a pack that has its child.
	if err := m.source.addTrees(ctx, parents, known); err != nil {
		return err
	}
	return m.sendParts(ctx, children, known)
}

// sendParts halves the parts until they fit into a push, and adds them to known. Parents must come before their children.
func (m *importer) sendParts(ctx context.Context, parts []part, known map[git.ID]bool) error {
	tips := tipsOf(parts, known)
	if len(tips) == 0 {
		return nil
	}
	all := contents{tips: tips, known: known}
	size, err := m.source.estimatePackSize(ctx, all)
	if err != nil || size == 0 {
		return err
	}
	send := func(c contents) error { return m.pushParts(ctx, c) }
	if len(parts) == 1 {
		if parts[0].isTree && size > m.SliceBytes {
			if err := m.sendChildren(ctx, tips[0], known); err != nil {
				return err
			}
		}
		return m.sendOne(ctx, tips[0], known, send)
	}
	if size <= m.SliceBytes && len(tips) <= batchRefs {
		if err := send(all); !isTooLarge(err) {
			return err
		}
	}
	if err := m.sendParts(ctx, parts[:len(parts)/2], known); err != nil {
		return err
	}
	return m.sendParts(ctx, parts[len(parts)/2:], known)
}

// tipsOf returns, once each, the parts that are neither known nor another's parent.
func tipsOf(parts []part, known map[git.ID]bool) (tips []git.ID) {
	reached := make(map[git.ID]bool)
	for _, p := range slices.Backward(parts) {
		if !reached[p.id] && !known[p.id] {
			tips = append(tips, p.id)
		}
		reached[p.id] = true
		for _, parent := range p.parents {
			reached[parent] = true
		}
	}
	return tips
}

func (m *importer) pushParts(ctx context.Context, c contents) error {
	refs := make([]git.Ref, len(c.tips))
	for i, id := range c.tips {
		refs[i] = git.Ref{Name: m.partRef(id), ID: id}
	}
	if err := m.push(ctx, c, refs...); err != nil {
		return err
	}
	for _, id := range c.tips {
		c.known[id] = true
	}
	m.parts = append(m.parts, c.tips...)
	m.Progress(fmt.Sprintf("A large commit goes in parts: %s sent", m.sentSoFar()))
	return nil
}

// deleteOwnRefs deletes the refs of slices and parts, an earlier run's included.
func (m *importer) deleteOwnRefs(ctx context.Context) error {
	var own []git.Ref
	if !m.target[m.sliceRef].IsZero() {
		own = append(own, git.Ref{Name: m.sliceRef})
	}
	for _, id := range m.parts {
		own = append(own, git.Ref{Name: m.partRef(id)})
	}
	for batch := range slices.Chunk(own, batchRefs) {
		if err := m.push(ctx, contents{}, batch...); err != nil {
			return err
		}
	}
	return nil
}

// ancestors returns the commits before the tip that known does not reach, parents first.
func (s *source) ancestors(ctx context.Context, tip git.ID, known map[git.ID]bool) (commits []part, err error) {
	err = s.stream(ctx, revisions([]git.ID{tip}, known), func(r *bufio.Reader) error {
		lines := bufio.NewScanner(r)
		lines.Buffer(nil, math.MaxInt) // A commit may have any number of parents.
		for lines.Scan() {
			var ids []git.ID
			for hex := range strings.SplitSeq(lines.Text(), " ") {
				id, err := git.ParseID(hex)
				if err != nil {
					return err
				}
				ids = append(ids, id)
			}
			commits = append(commits, part{id: ids[0], parents: ids[1:]})
		}
		return lines.Err()
	}, "rev-list", "--topo-order", "--reverse", "--parents", "--stdin")
	return commits[:max(0, len(commits)-1)], err
}

// children returns the objects that one names. It gives a commit's parents apart.
func (s *source) children(ctx context.Context, id git.ID) (children []part, parents []git.ID, err error) {
	kind, err := s.output(ctx, nil, "cat-file", "-t", id.String())
	if err != nil || kind == git.TypeBlob.String() {
		return nil, nil, err
	}
	var body bytes.Buffer
	if err := s.run(ctx, nil, &body, "cat-file", kind, id.String()); err != nil {
		return nil, nil, err
	}
	switch kind {
	case git.TypeCommit.String():
		commit, err := git.ParseCommit(body.Bytes())
		return []part{{id: commit.Tree, isTree: true}}, commit.Parents, err
	case git.TypeTag.String():
		tag, err := git.ParseTag(body.Bytes())
		return []part{{id: tag.Object, isTree: tag.Type == git.TypeTree}}, nil, err
	}
	entries := git.IterTree(id.Hash(), body.Bytes())
	for entries.Next() {
		if kind := entries.Entry.Mode.Type(); kind != git.TypeCommit {
			children = append(children, part{id: entries.Entry.ID, isTree: kind == git.TypeTree})
		}
	}
	return children, nil, entries.Err()
}

// addTrees adds the trees of some commits to known.
func (s *source) addTrees(ctx context.Context, commits []git.ID, known map[git.ID]bool) error {
	var names strings.Builder
	for _, id := range commits {
		fmt.Fprintf(&names, "%s^{tree}\n", id)
	}
	return s.lines(ctx, strings.NewReader(names.String()), func(hex string) error {
		id, err := git.ParseID(hex)
		known[id] = true
		return err
	}, "cat-file", "--batch-check=%(objectname)")
}

// chooseSliceRef gives the same name each time, so that an import can resume. Any writer may have made a ref that is in its way.
func (m *importer) chooseSliceRef() {
	const folder = wal.SlicePrefix
	taken := make(map[string]bool)
	take := func(name string) {
		for ; strings.HasPrefix(name, folder); name = path.Dir(name) {
			taken[name] = true
			taken[sliceRefOf(name)] = true
		}
	}
	_, isRef := m.target[folder]
	for _, ref := range m.wanted {
		take(ref.Name)
		isRef = isRef || ref.Name == folder
	}
	for name := range m.target {
		if strings.HasPrefix(name, folder) {
			take(path.Dir(name)) // The ref itself may be an earlier run's.
		}
	}
	m.sliceRef = ImportRef
	for n := 1; taken[m.sliceRef] || (isRef && m.sliceRef == ImportRef); n++ {
		m.sliceRef = fmt.Sprint(folder, "-import-", n)
	}
}
