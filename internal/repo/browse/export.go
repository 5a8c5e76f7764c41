package browse

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
)

// As in Git, a file of over maxConvertedBytes is archived as it is stored. None may grow to over twice that.
const maxConvertedBytes = 512 << 20

var errTreeTooLarge = fmt.Errorf("the tree is %w: clone it", ErrTooLarge)

// An export is the files of a commit as git archive gives them.
type export struct {
	*Repository
	folder string
	root   git.ID
	rules  rules
	format *formatter
	// waiting is the folders above the walk that have not been visited, since nothing has been found in them yet.
	waiting []member
	// grownBytes is what conversions have added.
	grownBytes int64
	// large has no reader if pointers are to stay.
	large lfsQueue
}

// A member is one entry of an archive. A folder's name ends in a slash, and a submodule is an empty folder.
type member struct {
	Entry
	checkout    attributes.Checkout
	substitutes bool
	// pointer, unless nil, names the content, which is not converted.
	pointer *pointer
}

func (m member) isConverted() bool {
	return m.substitutes || (m.checkout != attributes.Checkout{} && m.Size <= maxConvertedBytes)
}

func newExport(r *Repository, c Commit, folder string) *export {
	names := append([]string{"export-ignore", "export-subst", "filter"}, attributes.CheckoutNames...)
	return &export{Repository: r, folder: folder + "/", root: c.Tree, rules: rulesOf(r, c.Tree, names...), format: newFormatter(r, c)}
}

// each visits the members in order.
func (x *export) each(visit func(member) error) error {
	x.format.described = false
	if err := visit(member{Entry: Entry{Name: x.folder, Mode: git.ModeTree, ID: x.root}}); err != nil {
		return err
	}
	return x.within("", x.root, visit)
}

func (x *export) within(prefix string, tree git.ID, visit func(member) error) error {
	it, err := x.iterate(tree)
	for err == nil && it.Next() {
		var e Entry
		if e, err = x.entryOf(it.Entry); err == nil {
			err = x.entry(prefix+e.Name, e, visit)
		}
	}
	return cmp.Or(err, it.Err())
}

func (x *export) entry(path string, e Entry, visit func(member) error) error {
	if e.Mode.Type() != git.TypeBlob {
		path += "/"
	}
	m := member{Entry: e}
	m.Name = x.folder + path
	if len(m.Name) > maxPathBytes {
		return errTreeTooLarge
	}
	values, err := x.rules.of(path)
	if err := cmp.Or(err, cost.Check(x.ctx)); err != nil {
		return err
	}
	ignored := values[0] == attributes.Set
	if e.Mode == git.ModeTree {
		if !ignored {
			x.waiting = append(x.waiting, m)
			err = x.within(path, e.ID, visit)
			x.waiting = x.waiting[:max(len(x.waiting)-1, 0)]
		}
		return err
	}
	for ; len(x.waiting) > 0 && err == nil; x.waiting = x.waiting[1:] {
		err = visit(x.waiting[0])
	}
	if err != nil || ignored {
		return err
	}
	if x.large.lfs != nil {
		if m.pointer, err = pointerAt(x.Repository, path, e, values[2]); err != nil {
			return err
		}
	}
	if isRegular(e.Mode) && m.pointer == nil {
		m.substitutes = values[1] == attributes.Set
		m.checkout = attributes.CheckoutOf(values[3:])
	}
	return visit(m)
}

// open returns the length of a file or link, and a function that writes it.
func (x *export) open(m member) (size int64, write func(io.Writer) error, err error) {
	if m.pointer != nil {
		return m.pointer.size, func(w io.Writer) error { return x.large.writeNext(x.ctx, cost.Writer(x.ctx, w)) }, nil
	}
	if !m.isConverted() {
		o, err := x.blob(m.Entry)
		return m.Size, func(w io.Writer) error { return x.Objects().Stream(cost.Writer(x.ctx, w), o) }, err
	}
	content, err := x.convert(m)
	return int64(len(content)), func(w io.Writer) error {
		_, err := cost.Writer(x.ctx, w).Write(content)
		return err
	}, err
}

func (x *export) convert(m member) ([]byte, error) {
	if err := x.makeRoom(m.Size); err != nil {
		return nil, err
	}
	content, err := x.Content(m.Entry, maxConvertedBytes)
	if err := cmp.Or(err, x.makeRoom(m.checkout.MaxBytes(content)), cost.Of(x.ctx).Work(m.Size)); err != nil {
		return nil, err
	}
	if content = m.checkout.Apply(m.ID, content); m.substitutes {
		content, err = x.substitute(content)
	}
	x.grownBytes += int64(len(content)) - m.Size
	return content, err
}

// makeRoom reserves memory for a file and for the copies that converting makes.
func (x *export) makeRoom(size int64) error {
	if size > 2*maxConvertedBytes || x.grownBytes > maxArchiveBytes {
		return errTreeTooLarge
	}
	return cost.Of(x.ctx).Reserve("converted file", 4*size)
}

// substitute expands each "$Format:…$".
func (x *export) substitute(content []byte) (out []byte, _ error) {
	for {
		before, rest, _ := bytes.Cut(content, []byte("$Format:"))
		inside, after, found := bytes.Cut(rest, []byte("$"))
		if !found {
			return append(out, content...), nil
		}
		out = append(out, before...)
		start := len(out)
		for format := string(inside); format != ""; {
			text, left, joins, err := x.format.next(format)
			if err := cmp.Or(err, x.makeRoom(int64(len(out)+len(text))), cost.Check(x.ctx)); err != nil {
				return nil, err
			}
			if joins {
				out = out[:start+len(bytes.TrimRight(out[start:], "\n"))]
			}
			out = append(out, text...)
			format = left
		}
		content = after
	}
}
