// Package attributes says what the .gitattributes files of a tree set for a path, as
// git check-attr does. Start at [New].
package attributes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// FileName is the name of the files that hold the rules.
	FileName = ".gitattributes"
	// Git ignores a file of ignoredFileBytes or more.
	ignoredFileBytes = 100 << 20
	// One Tree keeps at most maxMemoryBytes, and takes at most maxSteps, of a few nanoseconds each.
	maxMemoryBytes = 256 << 20
	maxSteps       = 1 << 31
	// The request's meter is told of each stride of steps, or of bytes.
	stride = 1 << 16
	// itemBytes is the memory of a folder or a rule, without its text.
	itemBytes = 160
)

// ErrTooLarge is fit to show to a client.
var ErrTooLarge = errors.New("the rules of .gitattributes take too much work to apply")

// A Value is the state of one attribute: one of the constants, or "=" and a text, as in "=lfs".
type Value string

// The states that have no text.
const (
	Unspecified Value = ""
	Set         Value = "+"
	Unset       Value = "-"
)

// Text returns what follows the equals sign, or nothing.
func (v Value) Text() string { return string(v[min(1, len(v)):]) }

// Objects is where trees and their rules are read.
type Objects interface {
	// Size returns the length of a blob.
	Size(id git.ID) (int64, error)
	Read(id git.ID) (git.Type, []byte, error)
}

// Packs makes Objects of a set of packs.
type Packs struct{ *pack.Set }

func (p Packs) Size(id git.ID) (int64, error) {
	o, err := p.Get(id)
	return o.Size, err
}

// A Tree looks up some attributes in one tree. It reads only the folders above the paths
// that it is asked about, and each once. It is not for concurrent use.
type Tree struct {
	ctx     context.Context
	objects Objects
	root    git.ID
	names   []string

	folders map[git.ID]*folder
	files   map[git.ID]*file
	macros  map[string][]state
	// decided is the attributes that the present path has been given, macros included.
	decided map[string]Value

	steps, memoryBytes int64
}

type folder struct {
	file     *file
	children map[string]git.ID
}

// New prepares to look up the named attributes under a root tree. The zero ID is an empty tree.
func New(ctx context.Context, objects Objects, root git.ID, names ...string) *Tree {
	return &Tree{
		ctx: ctx, objects: objects, root: root, names: names,
		folders: map[git.ID]*folder{{}: {}},
		files:   make(map[git.ID]*file),
		macros:  map[string][]state{"binary": {{"diff", Unset}, {"merge", Unset}, {"text", Unset}}},
		decided: make(map[string]Value),
	}
}

// Of returns a path's values, in the order of the names that [New] was given.
// The path need not exist. A folder's ends in a slash.
func (t *Tree) Of(path string) ([]Value, error) {
	clear(t.decided)
	path, isFolder := strings.CutSuffix(path, "/")
	if err := t.descend(t.root, path, isFolder); err != nil {
		return nil, err
	}
	values := make([]Value, len(t.names))
	for i, name := range t.names {
		values[i] = t.decided[name]
	}
	return values, nil
}

// descend applies the rules on the way from a folder to a path within it. The deepest come first, and so win.
func (t *Tree) descend(id git.ID, path string, isFolder bool) error {
	f, err := t.folder(id)
	if err != nil {
		return err
	}
	if name, rest, deeper := strings.Cut(path, "/"); deeper && len(f.children) > 0 {
		err = t.descend(f.children[name], rest, isFolder)
	}
	if err != nil || f.file == nil {
		return err
	}
	name := path[strings.LastIndexByte(path, '/')+1:]
	for r := range f.file.candidates(name) {
		matches, steps := r.pattern.match(path, name, isFolder)
		if matches {
			steps += t.decide(r.states)
		}
		if err := t.step(steps); err != nil {
			return err
		}
	}
	return nil
}

// decide takes states from last to first, and expands each macro that they set. It returns its steps.
func (t *Tree) decide(states []state) (steps int) {
	const stepsPerState = 16
	for todo := slices.Clone(states); len(todo) > 0; steps += stepsPerState {
		s := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if _, done := t.decided[s.name]; done {
			continue
		}
		t.decided[s.name] = s.value
		if s.value == Set {
			todo = append(todo, t.macros[s.name]...)
		}
	}
	return steps
}

func (t *Tree) folder(id git.ID) (*folder, error) {
	if f := t.folders[id]; f != nil {
		return f, nil
	}
	_, body, err := t.objects.Read(id)
	f, memoryBytes := &folder{children: make(map[string]git.ID)}, itemBytes
	it := git.IterTree(id.Hash(), body)
	for err == nil && it.Next() {
		switch e := it.Entry; e.Mode.Canonical() {
		case git.ModeTree:
			f.children[string(e.Name)] = e.ID
			memoryBytes += itemBytes/2 + len(e.Name)
		case git.ModeFile, git.ModeExecutable:
			if string(e.Name) == FileName {
				f.file, err = t.file(e.ID, id == t.root)
			}
		}
	}
	if err := cmp.Or(err, it.Err(), t.step(len(body)), t.keep(int64(memoryBytes))); err != nil {
		return nil, err
	}
	t.folders[id] = f
	return f, nil
}

func (t *Tree) file(id git.ID, isRoot bool) (*file, error) {
	if f := t.files[id]; f != nil {
		return f, nil
	}
	size, err := t.objects.Size(id)
	if err != nil || size >= ignoredFileBytes {
		return nil, err
	}
	if err := t.keep(2 * size); err != nil {
		return nil, err
	}
	_, content, err := t.objects.Read(id)
	if err != nil {
		return nil, err
	}
	t.files[id], err = t.parse(string(content), isRoot)
	return t.files[id], err
}

func (t *Tree) step(steps int) error {
	before := t.steps
	t.steps += int64(steps)
	switch {
	case t.steps > maxSteps:
		return ErrTooLarge
	case t.steps/stride != before/stride:
		return cost.Check(t.ctx)
	}
	return nil
}

func (t *Tree) keep(bytes int64) error {
	before := t.memoryBytes
	t.memoryBytes += bytes
	switch {
	case t.memoryBytes > maxMemoryBytes:
		return ErrTooLarge
	case t.memoryBytes/stride != before/stride:
		return cost.Of(t.ctx).Reserve("attributes", t.memoryBytes)
	}
	return nil
}
