package compose

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/bluekeyes/go-gitdiff/gitdiff"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

const (
	// MaxPatchBytes bounds a patch, which takes up to patchMemoryFactor times as much once it is parsed.
	MaxPatchBytes     = 4 << 20
	patchMemoryFactor = 32
)

// ErrPatch means that a patch was made against other files. Errors that wrap it are fit for a person.
var ErrPatch = errors.New("the patch does not apply")

// A Patch is the output of git diff or git format-patch, for one commit.
type Patch []*gitdiff.File

// ParsePatch reads a patch. Its errors wrap [ErrEdit], unless the request must end.
func ParsePatch(ctx context.Context, text string) (Patch, error) {
	switch {
	case len(text) > MaxPatchBytes:
		return nil, fmt.Errorf("%w: the patch is over %d bytes", ErrEdit, MaxPatchBytes)
	case strings.Contains(text, "\nGIT binary patch"):
		// The parser would inflate it without a bound.
		return nil, fmt.Errorf("%w: send binary files beside the patch, not in it", ErrEdit)
	}
	meter, memoryBytes := cost.Of(ctx), patchMemoryFactor*int64(len(text))
	if err := cmp.Or(meter.Reserve("patch", memoryBytes), meter.Work(memoryBytes)); err != nil {
		return nil, err
	}
	files, err := parsePatch(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %.300s", ErrEdit, err.Error())
	}
	changed := make(map[string]bool)
	for _, f := range files {
		if f.IsNew || f.IsCopy {
			continue
		}
		if !f.IsDelete && !f.IsRename && f.OldName != f.NewName {
			return nil, fmt.Errorf("%w: the patch compares %.200q with another path, and neither renames nor copies it", ErrEdit, f.OldName)
		}
		if changed[f.OldName] {
			return nil, fmt.Errorf("%w: the patch changes %.200q twice; send one commit's at a time", ErrEdit, f.OldName)
		}
		changed[f.OldName] = true
	}
	return files, nil
}

// Copied returns, as edits with only a path, the files that the patch reads and does not change.
func (p Patch) Copied() (sources []Edit) {
	for _, f := range p {
		if f.IsCopy {
			sources = append(sources, Edit{Path: f.OldName})
		}
	}
	return sources
}

// Files is where a patch reads those that it changes.
type Files interface {
	Reader
	Size(id git.ID) (int64, error)
}

// Edits returns what the patch makes of the files of a tree. Each hunk must match at exactly its line.
func (p Patch) Edits(ctx context.Context, objects Files, tree git.ID) (edits []Edit, err error) {
	s := source{ctx: ctx, objects: objects, root: tree, folders: make(map[git.ID]map[string]git.TreeEntry)}
	vacated := make(map[string]bool)
	for _, f := range p {
		if f.IsDelete || f.IsRename {
			vacated[f.OldName] = true
			edits = append(edits, Edit{Path: f.OldName, Delete: true})
		}
	}
	for _, f := range p {
		edit, err := s.apply(f)
		if err != nil {
			return nil, err
		}
		if (f.IsNew || f.IsRename || f.IsCopy) && !vacated[f.NewName] {
			if taken, err := s.find(f.NewName); err != nil || !isFolderOrAbsent(taken) {
				return nil, cmp.Or(err, fmt.Errorf("%w: %.200q already exists", ErrPatch, f.NewName))
			}
		}
		if !f.IsDelete {
			edits = append(edits, edit)
		}
	}
	return edits, nil
}

// A source is the tree that a patch is applied to.
type source struct {
	ctx     context.Context
	objects Files
	root    git.ID
	folders map[git.ID]map[string]git.TreeEntry
	// reader only bounds the bytes that are read.
	reader Pack
}

func (s *source) find(path string) (at git.TreeEntry, err error) {
	at = git.TreeEntry{Mode: git.ModeTree, ID: s.root}
	for name := range strings.SplitSeq(path, "/") {
		if at.Mode.Type() != git.TypeTree {
			return git.TreeEntry{}, nil
		}
		if s.folders[at.ID] == nil {
			if s.folders[at.ID], err = s.reader.readTree(s.objects, at.ID); err != nil {
				return at, err
			}
		}
		at = s.folders[at.ID][name]
	}
	return at, cmp.Or(cost.Of(s.ctx).Reserve("patched", 8*int64(s.reader.size)), cost.Check(s.ctx))
}

func (s *source) read(path string) (git.Mode, []byte, error) {
	entry, err := s.find(path)
	if err != nil || entry.ID.IsZero() || entry.Mode.Type() != git.TypeBlob {
		return 0, nil, cmp.Or(err, fmt.Errorf("%w: there is no file %.200q", ErrPatch, path))
	}
	size, err := s.objects.Size(entry.ID)
	if err == nil {
		err = s.reader.charge(int(size))
	}
	if err != nil {
		return 0, nil, err
	}
	_, content, err := s.objects.Read(entry.ID)
	return entry.Mode.Canonical(), content, err
}

func (s *source) apply(f *gitdiff.File) (edit Edit, err error) {
	name := cmp.Or(f.OldName, f.NewName)
	edit = Edit{Path: f.NewName, Mode: git.ModeFile}
	var old []byte
	if !f.IsNew {
		if edit.Mode, old, err = s.read(f.OldName); err != nil {
			return edit, err
		}
		if isLink := edit.Mode == git.ModeSymlink; f.OldMode != 0 && isLink != (git.Mode(f.OldMode).Canonical() == git.ModeSymlink) {
			return edit, fmt.Errorf("%w: %.200q has the mode %o, and not %o", ErrPatch, name, edit.Mode, git.Mode(f.OldMode))
		}
	}
	if f.NewMode != 0 {
		edit.Mode = git.Mode(f.NewMode).Canonical()
	}
	if f.IsBinary || edit.Mode.Type() != git.TypeBlob {
		return edit, fmt.Errorf("%w: %.200q is binary or a submodule, which a patch cannot change", ErrEdit, name)
	}
	edit.Content, err = applyHunks(old, f.TextFragments)
	if err == nil && f.IsDelete && len(edit.Content) > 0 {
		err = errors.New("it has more than the patch deletes")
	}
	if err != nil {
		return edit, fmt.Errorf("%w to %.200q: %w", ErrPatch, name, err)
	}
	return edit, nil
}

func applyHunks(old []byte, hunks []*gitdiff.TextFragment) (content []byte, err error) {
	line := int64(1)
	next := func() []byte {
		end := bytes.IndexByte(old, '\n') + 1
		taken := old[:cmp.Or(end, len(old))]
		old = old[len(taken):]
		line++
		return taken
	}
	// Only the last line may lack its newline. Any other would be joined to the next.
	joins := false
	add := func(text []byte) {
		joins = joins || (len(text) > 0 && len(content) > 0 && content[len(content)-1] != '\n')
		content = append(content, text...)
	}
	for _, hunk := range hunks {
		start := hunk.OldPosition
		if hunk.OldLines == 0 {
			start++ // Such a hunk names the line before it.
		}
		for line < start && len(old) > 0 {
			add(next())
		}
		if line != start {
			return nil, fmt.Errorf("no hunk can start at line %d", hunk.OldPosition)
		}
		for _, l := range hunk.Lines {
			if l.Old() && string(next()) != l.Line {
				return nil, fmt.Errorf("line %d differs", line-1)
			}
			if l.New() {
				add([]byte(l.Line))
			}
		}
	}
	add(old)
	if joins {
		return nil, errors.New("the file does not end where the patch takes it to")
	}
	return content, nil
}
