package paths

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/pack"
)

// A commit counts as changing every path if it changes more than maxPaths, or if finding
// them would read more than maxComparedBytes of trees, or once its file has maxChangeBytes
// or maxFilePaths, or has spent its [pack.Rereads].
const (
	maxChangeBytes   = 64 << 20
	maxFilePaths     = 1 << 20
	maxPaths         = 512
	maxComparedBytes = 4 << 20
)

// A change is a path at which a commit differs from its first parent.
type change struct {
	path         Hash
	sameAsSecond bool
}

var (
	errEveryPath = errors.New("too many changes to list")
	everyChange  = []change{{}}
)

// A Commit is a commit and its first parent, which is zero if it has none.
type Commit struct{ ID, Parent git.ID }

// Lacking returns up to limit of the commits behind tip that the files lack, in the order
// of rows. It does not look behind a commit that they have.
func (files Filters) Lacking(ctx context.Context, objects *pack.Set, tip git.ID, limit int) (commits []Commit, err error) {
	seen := map[git.ID]bool{}
	for stack := []git.ID{tip}; len(stack) > 0 && len(commits) < limit; {
		id := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if f, _ := files.find(id); f != nil || seen[id] {
			continue
		}
		c, err := readCommit(objects, id, nil)
		if err = cmp.Or(err, cost.Check(ctx)); err != nil {
			return nil, err
		}
		seen[id] = true
		commits = append(commits, Commit{id, parentOf(c, 0)})
		for _, parent := range slices.Backward(c.Parents[:min(len(c.Parents), limit-len(stack))]) {
			stack = append(stack, parent)
		}
	}
	return commits, nil
}

func readCommit(objects *pack.Set, id git.ID, rereads *pack.Rereads) (git.Commit, error) {
	if id.IsZero() {
		return git.Commit{}, nil
	}
	_, body, err := objects.Read(id)
	if err != nil {
		return git.Commit{}, err
	}
	rereads.Note(id, len(body))
	return git.ParseCommit(body)
}

func parentOf(c git.Commit, n int) git.ID {
	if n >= len(c.Parents) {
		return git.ID{}
	}
	return c.Parents[n]
}

// Lanes says how many runs of commits are compared side by side, and by what. Its zero value is one.
type Lanes struct {
	Count      int
	InParallel func(ctx context.Context, n int, work func(ctx context.Context, i int) error) error
}

// A lane takes runCommits in a row, whose trees rest on each other. The changes of maxLanes runs wait in memory.
const (
	runCommits = 512
	maxLanes   = 8
)

// Write writes the file of some distinct commits. It compares trees only for those that known lacks.
func Write(ctx context.Context, out io.Writer, objects *pack.Set, commits []Commit, known Filters, lanes Lanes) error {
	rereads := make([]*pack.Rereads, min(max(lanes.Count, 1), maxLanes))
	for i := range rereads {
		rereads[i] = pack.NewRereads(objects)
	}
	batch := make([][]change, min(len(rereads)*runCommits, len(commits)))
	compare := func(first int) error {
		some := commits[first:min(first+len(batch), len(commits))]
		for i, c := range some {
			batch[i] = nil
			if f, at := known.find(c.ID); f != nil {
				if changes := f.decode(at); f.r.Err == nil {
					batch[i] = append([]change{}, changes...) // It is not nil.
				}
			}
		}
		run := func(ctx context.Context, objects *pack.Set, lane int) (err error) {
			for i := lane * runCommits; i < min((lane+1)*runCommits, len(some)) && err == nil; i++ {
				if batch[i] == nil {
					batch[i], err = changesOf(objects, some[i].ID, rereads[lane])
				}
				err = cmp.Or(err, cost.Check(ctx))
			}
			return err
		}
		if len(some) <= runCommits {
			return run(ctx, objects, 0)
		}
		return lanes.InParallel(ctx, (len(some)+runCommits-1)/runCommits, func(ctx context.Context, lane int) error {
			return run(ctx, objects.Metered(cost.Of(ctx)), lane)
		})
	}
	return write(ctx, out, commits, func(row int) (_ []change, err error) {
		if row%len(batch) == 0 {
			err = compare(row)
		}
		return batch[row%len(batch)], err
	})
}

func (f *File) decode(row int) (changes []change) {
	for rest := f.changes(row); len(rest) > 0; rest = rest[4:] {
		number := int(le.Uint32(rest))
		changes = append(changes, change{Hash(f.item(sectionPaths, number/2).Bytes()), number%2 == 1})
	}
	return changes
}

// A table numbers distinct items in the order in which they are met.
type table struct {
	items   []git.ID
	numbers map[git.ID]uint32
}

func (t *table) add(item git.ID) uint32 {
	number, ok := t.numbers[item]
	if !ok {
		number = uint32(len(t.items))
		t.numbers[item] = number
		t.items = append(t.items, item)
	}
	return number
}

func (t *table) write(w *checked.Writer) {
	var items, index []byte
	for _, item := range t.items {
		items = append(items, item.Bytes()...)
	}
	slices.SortFunc(t.items, git.ID.Compare)
	for _, item := range t.items {
		index = le.AppendUint32(le.AppendUint32(index, prefixOf(item)), t.numbers[item])
	}
	w.EndSection(items)
	w.EndSection(index)
}

func write(ctx context.Context, out io.Writer, commits []Commit, changesAt func(row int) ([]change, error)) error {
	rows, paths := table{numbers: map[git.ID]uint32{}}, table{numbers: map[git.ID]uint32{}}
	for _, c := range commits {
		rows.add(c.ID)
	}
	paths.add(git.ID{})
	var parents, changes []byte
	ends := make([]byte, 4)
	for row, c := range commits {
		own, err := changesAt(row)
		if err = cmp.Or(err, cost.Check(ctx)); err != nil {
			return err
		}
		if len(changes) > maxChangeBytes || len(paths.items) > maxFilePaths {
			own = everyChange
		}
		for _, change := range own {
			number := 2 * paths.add(change.path.id())
			if change.sameAsSecond {
				number++
			}
			changes = le.AppendUint32(changes, number)
		}
		parent, found := rows.numbers[c.Parent]
		if found {
			parent++
		}
		parents = le.AppendUint32(parents, parent)
		ends = le.AppendUint32(ends, uint32(len(changes)))
	}
	w := checked.NewWriter(out)
	for _, section := range [][]byte{parents, ends, changes} {
		w.EndSection(section)
	}
	rows.write(w)
	paths.write(w)
	return w.Close()
}

// versions is something as a commit has it, and then as its first and second parents do.
type versions[T any] [3]T

func changesOf(objects *pack.Set, id git.ID, rereads *pack.Rereads) ([]change, error) {
	if rereads.Spent() {
		return everyChange, nil
	}
	own, err := readCommit(objects, id, rereads)
	first, errFirst := readCommit(objects, parentOf(own, 0), rereads)
	second, errSecond := readCommit(objects, parentOf(own, 1), rereads)
	if err := cmp.Or(err, errFirst, errSecond); err != nil {
		return nil, err
	}
	d := differ{hash: id.Hash(), objects: objects, rereads: rereads, isMerge: len(own.Parents) > 1}
	if err = d.compare(Hash{}, versions[git.ID]{own.Tree, first.Tree, second.Tree}); errors.Is(err, errEveryPath) {
		return everyChange, nil
	}
	return d.changes, err
}

// A differ lists the paths that one commit changed.
type differ struct {
	hash      git.Hash
	objects   *pack.Set
	rereads   *pack.Rereads
	isMerge   bool
	changes   []change
	compared  int // paths
	readBytes int64
}

// compare adds the paths that differ under the versions of a folder. The zero id is an empty one.
func (d *differ) compare(folder Hash, trees versions[git.ID]) (err error) {
	if trees[0] == trees[1] {
		return nil
	}
	var bodies versions[[]byte]
	for i, id := range trees {
		if bodies[i], err = d.read(id); err != nil {
			return err
		}
	}
	names, entries, err := d.differingEntries(bodies)
	for i := 0; i < len(names) && err == nil; i++ {
		if e := entries[i]; !Same(e[0], e[1]) {
			path := folder.child(names[i])
			d.changes = append(d.changes, change{path, d.isMerge && Same(e[0], e[2])})
			err = d.compare(path, versions[git.ID]{asTree(e[0]), asTree(e[1]), asTree(e[2])})
		}
	}
	return err
}

// differingEntries returns at least the names at which the first two bodies differ, and what each body
// has there. As for any reader of a path, that is the first entry of the name, even in a tree that is out of order.
func (d *differ) differingEntries(bodies versions[[]byte]) (names []string, entries []versions[git.TreeEntry], err error) {
	numbers := map[string]int{}
	note := func(e git.TreeEntry) error {
		if _, ok := numbers[string(e.Name)]; ok {
			return nil
		}
		numbers[string(e.Name)] = len(names)
		names = append(names, string(e.Name))
		d.compared++
		if d.compared > maxPaths {
			return errEveryPath
		}
		return nil
	}
	if err := cmp.Or(git.ChangedEntries(d.hash, bodies[1], bodies[0], note), git.ChangedEntries(d.hash, bodies[0], bodies[1], note)); err != nil {
		return nil, nil, err
	}
	entries = make([]versions[git.TreeEntry], len(names))
	for version, body := range bodies {
		for it, left := git.IterTree(d.hash, body), len(names); left > 0 && it.Next(); {
			if i, ok := numbers[string(it.Entry.Name)]; ok && entries[i][version].Name == nil {
				entries[i][version] = it.Entry
				left--
			}
		}
	}
	return names, entries, nil
}

func asTree(e git.TreeEntry) git.ID {
	if e.Mode.Type() != git.TypeTree {
		return git.ID{}
	}
	return e.ID
}

func (d *differ) read(tree git.ID) ([]byte, error) {
	if tree.IsZero() {
		return nil, nil
	}
	o, err := d.objects.Get(tree)
	d.readBytes += o.Size
	if err != nil || d.readBytes > maxComparedBytes {
		return nil, cmp.Or(err, errEveryPath)
	}
	d.rereads.Note(tree, int(o.Size))
	return d.objects.Body(o)
}

// Check returns a [checked.ErrDamaged] unless a file says what the stored objects do.
func Check(ctx context.Context, objects *pack.Set, data []byte) error {
	f := Open(data, nil, nil)
	commits := make([]Commit, f.len(sectionCommits))
	for row := range commits {
		id := f.item(sectionCommits, row)
		c, err := readCommit(objects, id, nil)
		if errors.Is(err, pack.ErrMissing) {
			return fmt.Errorf("it names an unknown commit, so it is %w", checked.ErrDamaged)
		} else if err != nil {
			return err
		}
		commits[row] = Commit{id, parentOf(c, 0)}
	}
	var again bytes.Buffer
	err := write(ctx, &again, commits, func(row int) ([]change, error) {
		if slices.Equal(f.decode(row), everyChange) {
			return everyChange, nil // That is never wrong.
		}
		return changesOf(objects, commits[row].ID, nil)
	})
	if err != nil || bytes.Equal(again.Bytes(), data) {
		return err
	}
	return fmt.Errorf("its filters are %w", checked.ErrDamaged)
}
