package land

import (
	"cmp"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/diff"
)

const (
	// maxScanBytes bounds what a scan reads, to a few seconds' work. Each object counts for scanObjectBytes more than it has.
	maxScanBytes    = 4 << 30
	scanObjectBytes = 8 << 10
	// A folder or a commit takes parsingFactor times as long as a file of its size.
	parsingFactor = 4
	// maxRenameSearch bounds the files and folders among which a renamed file's other name is looked for.
	maxRenameSearch = 4096
)

// A scan reads many objects, and keeps none. Its merges and its traces have a draft's bounds.
type scan struct {
	*draft
	scannedBytes int64
	// differ serves all its excerpts, which so have one bound.
	differ *diff.Differ
}

// A trace is a folder or a file that a revert would change. A version in which it is found has all of the change.
// It is opened only once a version differs, so most of a large change is never read.
type trace struct {
	name string
	// These are its versions with the change, without it, and where it was last found. One that is absent is zero.
	with, without, last entry
	isOpen              bool
	// An open folder has children, and an open file has excerpts. If those are nil, only a merge can tell.
	children map[string]*trace
	excerpts []excerpt
}

func traceOf(revert treeChange) *trace {
	with := entry{git.ModeTree, revert[0]}
	return &trace{with: with, without: entry{git.ModeTree, revert[1]}, last: with}
}

func (t *trace) isFolder() bool {
	return !cmp.Or(t.with, t.without).as(git.TypeTree).IsZero()
}

type entry struct {
	mode git.Mode
	id   git.ID
}

func entryOf(e git.TreeEntry) entry { return entry{e.Mode, e.ID} }

// as returns the id, or zero if the entry is of another type.
func (e entry) as(kind git.Type) git.ID {
	if e.id.IsZero() || e.mode.Type() != kind {
		return git.ID{}
	}
	return e.id
}

// read returns nothing for the zero id.
func (s *scan) read(id git.ID) ([]byte, error) {
	if o, ok := s.inMemory(id); ok || id.IsZero() {
		return o.body, nil
	}
	o, err := s.all.Get(id)
	if err != nil {
		return nil, err
	} else if o.Size > maxDraftBytes {
		return nil, errTooLarge
	}
	if err := cmp.Or(cost.Of(s.ctx).Reserve(draftPurpose, 2*o.Size), cost.Check(s.ctx)); err != nil {
		return nil, err
	}
	body, err := s.all.Body(o)
	work := len(body)
	if o.Type != git.TypeBlob {
		work *= parsingFactor
	}
	return body, cmp.Or(err, s.spend(scanObjectBytes+work))
}

func (s *scan) spend(bytes int) error {
	s.scannedBytes += int64(bytes)
	if s.scannedBytes > maxScanBytes {
		return errTooLarge
	}
	return nil
}

func (s *scan) links(commit git.ID) (tree git.ID, parents []git.ID, _ error) {
	body, err := s.read(commit)
	if err != nil {
		return tree, nil, err
	}
	c, err := git.ParseCommit(body)
	return c.Tree, c.Parents, err
}

// finds reports whether a version has a trace, which is under a root.
func (s *scan) finds(root, t *trace, version entry) (found bool, err error) {
	switch {
	case version == t.last:
		return true, nil
	case t.isFolder() && (version == entry{} || version.mode == git.ModeTree):
		found, err = s.findsInFolder(root, t, version.id)
	case t.with.as(git.TypeBlob).IsZero() || version.as(git.TypeBlob).IsZero():
	case version.mode == t.with.mode || t.with.mode == t.without.mode:
		found, err = s.findsInFile(root, t, version.id)
	}
	if found {
		t.last = version
	}
	return found, err
}

func (s *scan) findsInFolder(root, t *trace, tree git.ID) (bool, error) {
	if err := s.openFolder(t); err != nil {
		return false, err
	}
	body, err := s.read(tree)
	if err := cmp.Or(err, s.spend(len(t.children)*git.MaxIDBytes*parsingFactor)); err != nil {
		return false, err
	}
	versions := make(map[*trace]entry, len(t.children))
	it := git.IterTree(s.hash, body)
	for len(versions) < len(t.children) && it.Next() {
		if child := t.children[string(it.Entry.Name)]; child != nil {
			versions[child] = entryOf(it.Entry)
		}
	}
	if err := it.Err(); err != nil {
		return false, err
	}
	for _, child := range t.children {
		if found, err := s.finds(root, child, versions[child]); !found {
			return false, err
		}
	}
	return true, nil
}

func (s *scan) openFolder(t *trace) error {
	if t.isOpen {
		return nil
	}
	with, errWith := s.read(t.with.as(git.TypeTree))
	without, err := s.read(t.without.as(git.TypeTree))
	if err := cmp.Or(errWith, err); err != nil {
		return err
	}
	t.children = map[string]*trace{}
	err = git.CompareTrees(s.hash, with, without, func(with, without git.TreeEntry) error {
		name := cmp.Or(string(with.Name), string(without.Name))
		child := cmp.Or(t.children[name], &trace{name: name}) // A file that becomes a folder is seen twice.
		child.with, child.without = cmp.Or(child.with, entryOf(with)), cmp.Or(child.without, entryOf(without))
		child.last, t.children[name] = child.with, child
		return s.use(int64(len(name)))
	})
	t.isOpen = err == nil
	return err
}

func (s *scan) findsInFile(root, t *trace, blob git.ID) (_ bool, err error) {
	if !t.isOpen {
		without := t.without.as(git.TypeBlob)
		if without.IsZero() {
			without, err = s.beforeRename(root, t.name)
		}
		if err == nil && !without.IsZero() {
			t.excerpts, err = s.excerptsOf(t.with.id, without)
		}
		t.isOpen = err == nil
	}
	if len(t.excerpts) == 0 || err != nil {
		return t.excerpts != nil && err == nil, err
	}
	content, err := s.read(blob)
	return err == nil && hasExcerpts(content, t.excerpts), err
}

// beforeRename guesses what a file that the change has added was before: the one that it removed, or one of the same name.
// A wrong guess makes all the file's lines count as changed, as none does.
func (s *scan) beforeRename(root *trace, name string) (git.ID, error) {
	var removed []git.ID
	next := []*trace{root}
	for i := 0; i < len(next); i++ {
		switch t := next[i]; {
		case t.isFolder() && !t.without.id.IsZero() && len(next) < maxRenameSearch:
			if err := s.openFolder(t); err != nil {
				return git.ID{}, err
			}
			for _, name := range slices.Sorted(maps.Keys(t.children)) {
				next = append(next, t.children[name])
			}
		case t.with != entry{} || t.without.as(git.TypeBlob).IsZero():
		case t.name == name:
			return t.without.id, nil
		default:
			removed = append(removed, t.without.id)
		}
	}
	if err := s.spend(len(next) * scanObjectBytes / 8); err != nil || len(removed) != 1 {
		return git.ID{}, err
	}
	return removed[0], nil
}
