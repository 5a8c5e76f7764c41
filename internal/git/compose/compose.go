// Package compose makes objects, and a pack of them, without a working tree. It
// does not validate names and modes: the receiver of the pack does. Start with Pack.
package compose

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// maxPathDepth bounds the folders in a path, and maxPackBytes the objects that
	// are read or written for one pack, before compression.
	maxPathDepth = 256
	maxPackBytes = 64 << 20
)

// ErrEdit means that edits cannot be made. Errors that wrap it are fit for a person.
var ErrEdit = errors.New("cannot make the commit")

// A Pack collects new objects.
type Pack struct {
	Hash git.Hash

	entries bytes.Buffer
	added   map[git.ID]bool
	size    int
}

// Add puts an object in the pack, once.
func (p *Pack) Add(t git.Type, body []byte) (git.ID, error) {
	id := p.Hash.Sum(t, body)
	return id, p.AddEntry(id, pack.Header{Kind: pack.Kind(t)}, body)
}

// AddEntry is Add for an object whose id is known, and whose content may be a delta. It sets the header's size.
func (p *Pack) AddEntry(id git.ID, header pack.Header, content []byte) error {
	if p.added[id] {
		return nil
	}
	if err := p.charge(len(content)); err != nil {
		return err
	}
	if p.added == nil {
		p.added = make(map[git.ID]bool)
	}
	p.added[id] = true
	header.Size = int64(len(content))
	p.entries.Write(header.Append(nil))
	return pack.Deflate(&p.entries, content)
}

func (p *Pack) charge(bytes int) error {
	p.size += bytes
	if p.size > maxPackBytes {
		return fmt.Errorf("%w: it touches over %d bytes of files and folders", ErrEdit, maxPackBytes)
	}
	return nil
}

// Bytes returns the pack as a client would send it.
func (p *Pack) Bytes() []byte {
	data := append(pack.AppendPackHeader(nil, len(p.added)), p.entries.Bytes()...)
	sum := p.Hash.New()
	sum.Write(data)
	return sum.Sum(data)
}

// An Edit writes one file, or deletes a file or a folder.
type Edit struct {
	Path    string
	Delete  bool
	Content []byte
	// Mode, if zero, is that of the file that is replaced, or else a plain file's.
	Mode git.Mode
}

// A Reader has objects.
type Reader interface {
	Read(id git.ID) (git.Type, []byte, error)
}

// Objects is where edits find their trees, and put what they make.
type Objects interface {
	Reader
	Add(t git.Type, body []byte) (git.ID, error)
}

// Tree is the function [Tree], with the new objects in the pack.
func (p *Pack) Tree(objects Reader, base git.ID, edits []Edit) (git.ID, error) {
	return p.tree(struct {
		Reader
		*Pack
	}{objects, p}, base, edits)
}

// Tree applies edits to the tree base, or to an empty one if base is zero, and
// returns the result. The order of the edits does not matter: deletions come first,
// so a file can replace a folder. Folders that are left empty are removed.
func Tree(h git.Hash, objects Objects, base git.ID, edits []Edit) (git.ID, error) {
	return (&Pack{Hash: h}).tree(objects, base, edits)
}

// tree and the methods under it use p only to bound the trees that are read.
func (p *Pack) tree(objects Objects, base git.ID, edits []Edit) (git.ID, error) {
	for _, e := range edits {
		names := strings.Split(e.Path, "/")
		if len(names) > maxPathDepth || slices.ContainsFunc(names, isNoName) {
			return git.ID{}, fmt.Errorf("%w: %.200q is not a path from the repository's root, such as src/main.go", ErrEdit, e.Path)
		}
	}
	id, err := p.edit(objects, base, 0, edits)
	if err == nil && id.IsZero() {
		return objects.Add(git.TypeTree, nil)
	}
	return id, err
}

func isNoName(name string) bool {
	return name == "" || name == "." || name == ".." || strings.Contains(name, "\x00")
}

// edit makes edits whose paths agree in their first skip bytes. It returns zero
// for an empty tree.
func (p *Pack) edit(objects Objects, tree git.ID, skip int, edits []Edit) (git.ID, error) {
	entries, err := p.readTree(objects, tree)
	if err != nil {
		return git.ID{}, err
	}
	byName := make(map[string][]Edit)
	for _, e := range edits {
		name, _, _ := strings.Cut(e.Path[skip:], "/")
		byName[name] = append(byName[name], e)
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		entry, err := p.editEntry(objects, entries[name], skip+len(name), byName[name])
		if err != nil {
			return git.ID{}, err
		}
		entry.Name = []byte(name)
		entries[name] = entry
		if entry.ID.IsZero() {
			delete(entries, name)
		}
	}
	if len(entries) == 0 {
		return git.ID{}, nil
	}
	var body []byte
	for _, entry := range slices.SortedFunc(maps.Values(entries), git.TreeEntry.Compare) {
		body = entry.Append(p.Hash, body)
	}
	return objects.Add(git.TypeTree, body)
}

// editEntry makes the edits at and under one path, which is length bytes long.
func (p *Pack) editEntry(objects Objects, entry git.TreeEntry, length int, edits []Edit) (_ git.TreeEntry, err error) {
	refuse := func(why string) (git.TreeEntry, error) {
		return entry, fmt.Errorf("%w: %.200q %s", ErrEdit, edits[0].Path[:length], why)
	}
	var writes, under []Edit
	for _, e := range edits {
		switch {
		case len(e.Path) > length:
			under = append(under, e)
		case !e.Delete:
			writes = append(writes, e)
		case entry.ID.IsZero():
			return refuse("does not exist")
		default:
			entry = git.TreeEntry{}
		}
	}
	if len(under) > 0 {
		if !entry.ID.IsZero() && entry.Mode.Type() != git.TypeTree {
			return refuse("is not a folder")
		}
		entry.Mode = git.ModeTree
		if entry.ID, err = p.edit(objects, entry.ID, length+1, under); err != nil {
			return entry, err
		}
	}
	switch {
	case len(writes) == 0:
		return entry, nil
	case len(writes) > 1:
		return refuse("is written twice")
	case !entry.ID.IsZero() && entry.Mode.Type() != git.TypeBlob:
		return refuse("is not a file")
	case writes[0].Mode != 0:
		entry.Mode = writes[0].Mode
	case entry.ID.IsZero():
		entry.Mode = git.ModeFile
	}
	entry.ID, err = objects.Add(git.TypeBlob, writes[0].Content)
	return entry, err
}

func (p *Pack) readTree(objects Reader, tree git.ID) (map[string]git.TreeEntry, error) {
	entries := make(map[string]git.TreeEntry)
	if tree.IsZero() {
		return entries, nil
	}
	_, body, err := objects.Read(tree)
	if err == nil {
		err = p.charge(len(body))
	}
	if err != nil {
		return nil, err
	}
	it := git.IterTree(tree.Hash(), body)
	for it.Next() {
		entries[string(it.Entry.Name)] = it.Entry
	}
	return entries, it.Err()
}

// notInIdent has the characters that would end a name or an address.
const notInIdent = "<>\n\x00"

// DefaultName returns the name for a commit whose request gives none: a token's
// subject, less what Git too would drop from a name.
func DefaultName(subject string) string {
	for _, c := range notInIdent {
		subject = strings.ReplaceAll(subject, string(c), "")
	}
	return cmp.Or(strings.TrimSpace(subject), "Kedge")
}

// Ident returns who and when, as a commit has it.
func Ident(name, email string, when time.Time) (git.Ident, error) {
	if strings.ContainsAny(name+email, notInIdent) || when.Unix() < 0 {
		return nil, fmt.Errorf("%w: a name or address holds <, > or a control character, or a time is before 1970", ErrEdit)
	}
	return fmt.Appendf(nil, "%s <%s> %d %s", name, email, when.Unix(), when.Format("-0700")), nil
}

// CommitBody returns a commit. It ends the message with a newline if it has none.
func CommitBody(c git.Commit) []byte {
	body := fmt.Appendf(nil, "tree %s\n", c.Tree)
	for _, parent := range c.Parents {
		body = fmt.Appendf(body, "parent %s\n", parent)
	}
	message := bytes.TrimSuffix(c.Message, []byte("\n"))
	return fmt.Appendf(body, "author %s\ncommitter %s\n\n%s\n", c.Author, c.Committer, message)
}
