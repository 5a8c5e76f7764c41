package land

import (
	"cmp"
	"context"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/git/pack"
)

// maxDraftBytes bounds what one landing reads and makes, and so how long it can hold up a stack.
const maxDraftBytes = 64 << 20

// These name memory that a landing needs only while it is tried.
const draftPurpose, linePurpose, stackPurpose = "draft", "line", "stack"

var errTooLarge = unlandable("the change is too large to be landed by the server, which reads and writes up to %d MiB for one; "+
	"land it in parts, or merge it with Git and push the result to a branch of this repository first", maxDraftBytes>>20)

// An object is one that the repository lacks.
type object struct {
	id   git.ID
	kind git.Type
	body []byte
	// delta, unless nil, makes body from the object base, which is stored or comes earlier.
	base  git.ID
	delta []byte
}

func (o object) content() []byte {
	if o.delta != nil {
		return o.delta
	}
	return o.body
}

func packOf(h git.Hash, objects []object) ([]byte, error) {
	p := compose.Pack{Hash: h}
	for _, o := range objects {
		header := pack.Header{Kind: pack.Kind(o.kind)}
		if o.delta != nil {
			header = pack.Header{Kind: pack.KindRefDelta, BaseID: o.base}
		}
		if err := p.AddEntry(o.id, header, o.content()); err != nil {
			return nil, err
		}
	}
	return p.Bytes(), nil
}

// A draft is the objects of one landing while it is being merged. It is the [merge.Objects] of that.
type draft struct {
	ctx  context.Context
	hash git.Hash
	// stored is the repository's objects, and all is those with the ones that the landing brought.
	stored, all *pack.Set
	// uploaded, unless nil, is the landing's upload. It counts as stored.
	uploaded *pack.Set
	// stacked is what earlier landings have added, and made is what this one has.
	stacked, made map[git.ID]object
	usedBytes     int64
	merges        merge.Budget

	// objects is the result of collect.
	objects   []object
	collected map[git.ID]bool
}

// newDraft takes nil for what there is none of.
func newDraft(ctx context.Context, h git.Hash, stored, brought *pack.Set, stacked map[git.ID]object) *draft {
	d := &draft{ctx: ctx, hash: h, stored: stored, all: stored, stacked: stacked, made: make(map[git.ID]object), collected: make(map[git.ID]bool)}
	if brought != nil {
		d.all = brought.Or(stored)
	}
	return d
}

func (d *draft) use(bytes int64) error {
	const objectBytes, stepBytes = 256, 64 << 10
	before := d.usedBytes
	d.usedBytes += objectBytes + bytes
	switch {
	case d.usedBytes > maxDraftBytes:
		return errTooLarge
	case d.usedBytes/stepBytes == before/stepBytes:
		return nil
	}
	return cmp.Or(cost.Of(d.ctx).Reserve(draftPurpose, 2*d.usedBytes), cost.Check(d.ctx))
}

func (d *draft) inMemory(id git.ID) (object, bool) {
	o, ok := d.made[id]
	if !ok {
		o, ok = d.stacked[id]
	}
	return o, ok
}

func (d *draft) Size(id git.ID) (int64, error) {
	if o, ok := d.inMemory(id); ok {
		return int64(len(o.body)), nil
	}
	o, err := d.all.Get(id)
	return o.Size, err
}

func (d *draft) Read(id git.ID) (git.Type, []byte, error) {
	if o, ok := d.inMemory(id); ok {
		return o.kind, o.body, d.use(int64(len(o.body)))
	}
	o, err := d.all.Get(id)
	if err == nil {
		err = d.use(o.Size)
	}
	if err != nil {
		return 0, nil, err
	}
	kind, body, err := d.all.Read(id)
	if err == nil && kind == git.TypeCommit {
		err = d.use(int64(len(body))) // The index does not have a commit's size.
	}
	return kind, body, err
}

func (d *draft) Add(kind git.Type, body []byte) (git.ID, error) {
	id := d.hash.Sum(kind, body)
	d.made[id] = object{id: id, kind: kind, body: body}
	return id, d.use(int64(len(body)))
}

func (d *draft) merge(base, ours, theirs git.ID) (git.ID, error) {
	return d.merges.Trees(d.ctx, d, base, ours, theirs)
}

func (d *draft) commit(id git.ID) (commitAt, error) {
	kind, body, err := d.Read(id)
	if err != nil {
		return commitAt{}, err
	} else if kind != git.TypeCommit {
		return commitAt{}, unlandable("only a commit can be landed, and %s is a %s", id, kind)
	}
	c := commitAt{id: id}
	c.Commit, c.unread, err = charset.ParseCommit(body)
	return c, err
}

// addCommit returns c with its new id. Its author defaults to its committer.
func (d *draft) addCommit(c commitAt) (_ commitAt, err error) {
	if c.Author == nil {
		c.Author = c.Committer
	}
	c.id, err = d.Add(git.TypeCommit, bodyOf(c.Commit, c.marks))
	return c, err
}

// lacks reports whether an object has yet to be collected, and if so expects that it now will be.
func (d *draft) lacks(id git.ID) (bool, error) {
	if _, stacked := d.stacked[id]; stacked || d.collected[id] {
		return false, nil
	}
	d.collected[id] = true
	_, stored, err := d.stored.Find(id)
	return !stored && err == nil, err
}

// collect adds to d.objects all that the repository and the stack lack of a commit's history.
// Each file and folder is tried as a delta on the one that the first parent has at its path.
func (d *draft) collect(id git.ID) error {
	if lacks, err := d.lacks(id); !lacks {
		return err
	}
	c, err := d.commit(id)
	if err != nil {
		return err
	}
	var before commitAt
	for i, parent := range c.Parents {
		if err = d.collect(parent); err == nil && i == 0 {
			before, err = d.commit(parent)
		}
		if err != nil {
			return err
		}
	}
	if err := d.collectIfLacking(c.Tree, before.Tree); err != nil {
		return err
	}
	return d.collectEntry(id, git.ID{})
}

func (d *draft) collectEntry(id, base git.ID) error {
	o := object{id: id, base: base}
	var (
		before []byte
		err    error
	)
	if o.kind, o.body, err = d.Read(id); err == nil && !base.IsZero() {
		before, err = d.readBase(base)
	}
	if err == nil && o.kind == git.TypeTree {
		err = d.collectChildren(o.body, before)
	}
	if err == nil && len(before) > 0 && len(o.body) > 0 {
		o.delta = new(pack.Encoder).Delta(before, o.body, len(o.body)/2)
	}
	d.objects = append(d.objects, o)
	return err
}

// readBase returns nothing for an object that is too large to be worth reading for a delta. A landing
// can do without deltas, so none is read once it has used a quarter of what it may.
func (d *draft) readBase(id git.ID) (body []byte, _ error) {
	size, err := d.Size(id)
	if err == nil && size <= maxDraftBytes/16 && d.usedBytes <= maxDraftBytes/4 {
		_, body, err = d.Read(id)
	}
	return body, err
}

func (d *draft) collectChildren(tree, before []byte) error {
	return git.CompareTrees(d.hash, before, tree, func(old, e git.TreeEntry) error {
		if e.Name == nil || e.Mode.Type() == git.TypeCommit {
			return nil // A submodule's commit is in another repository.
		}
		var base git.ID
		if old.Mode.Type() == e.Mode.Type() {
			base = old.ID
		}
		return d.collectIfLacking(e.ID, base)
	})
}

func (d *draft) collectIfLacking(id, base git.ID) error {
	if lacks, err := d.lacks(id); !lacks {
		return err
	}
	return d.collectEntry(id, base)
}
