package rewrite

import (
	"cmp"
	"fmt"
	"hash/crc32"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// A change is an object at a path, and the one that it replaced there, or zero.
type change struct {
	id, previous git.ID
	suffix, path uint32
}

// walk compares each commit with its first parent, oldest first and the default branch's
// before the others, so that an object is met where it first appeared. It reads no tree that
// is not in the job, except to compare it with one that is.
func (p *plan) walk() error {
	p.sort(func(n *node) [2]uint64 { return [2]uint64{uint64(n.typ), uint64(n.born)} })
	commits := p.order
	for len(commits) > 0 && p.node(commits[len(commits)-1]).typ != git.TypeCommit {
		commits = commits[:len(commits)-1]
	}
	tip, err := p.findTip()
	if err != nil {
		return err
	}
	if err := p.mark(tip, onDefaultBranch); err != nil {
		return err
	}
	w, done := walker{plan: p}, cost.Tally(p.ctx, "commits walked", len(commits))
	for _, c := range []class{onDefaultBranch, elsewhere} {
		for _, n := range commits {
			if p.node(n).class != c {
				continue
			}
			done.Add(1)
			if err := w.visitCommit(n); err != nil {
				return err
			}
		}
	}
	if tip == 0 || !p.Reverse {
		return nil
	}
	commit, err := p.commit(p.id(tip))
	if err != nil {
		return err
	}
	return p.mark(p.find(commit.Tree), inNewestTree)
}

// findTip returns the newest commit of the job that is a first parent on the default branch.
func (p *plan) findTip() (number, error) {
	for id := p.Tip; !id.IsZero(); {
		if o, stored, err := p.Source.Find(id); !stored || o.Type != git.TypeCommit {
			return 0, err
		}
		if _, earlier, err := p.Before.Find(id); p.find(id) != 0 || earlier || err != nil {
			return p.find(id), err
		}
		commit, err := p.commit(id)
		if err != nil || len(commit.Parents) == 0 {
			return 0, err
		}
		id = commit.Parents[0]
	}
	return 0, nil
}

// body is the walk's only way to read an object.
func (p *plan) body(id git.ID) ([]byte, error) {
	if p.hasReadEnough() {
		return nil, errSpent
	}
	if n := p.find(id); n != 0 { // The source would try the filters of hundreds of packs.
		o, err := p.form(n)
		if err != nil {
			return nil, err
		}
		return p.Source.Body(o)
	}
	_, body, err := p.Source.Read(id)
	return body, cmp.Or(err, cost.Check(p.ctx))
}

func (p *plan) commit(id git.ID) (git.Commit, error) {
	body, err := p.body(id)
	if err != nil {
		return git.Commit{}, err
	}
	commit, err := git.ParseCommit(body)
	if err != nil {
		return commit, fmt.Errorf("commit %v: %w", id, err)
	}
	return commit, nil
}

// mark gives a class to a commit and its ancestors, or to a tree and all that is under it.
func (p *plan) mark(root number, c class) error {
	var todo []number
	add := func(n number) {
		if n != 0 && p.node(n).class != c {
			p.node(n).class = c
			if p.node(n).typ != git.TypeBlob {
				todo = append(todo, n)
			}
		}
	}
	for add(root); len(todo) > 0; {
		n := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if p.node(n).typ == git.TypeCommit {
			commit, err := p.commit(p.id(n))
			if err != nil {
				return err
			}
			for _, parent := range commit.Parents {
				add(p.find(parent))
			}
			continue
		}
		body, err := p.body(p.id(n))
		if err != nil {
			return err
		}
		for it := git.IterTree(p.id(n).Hash(), body); it.Next(); {
			if it.Entry.Mode.Type() != git.TypeCommit {
				add(p.find(it.Entry.ID))
			}
		}
	}
	return nil
}

type walker struct {
	*plan
	clock uint32
	// unread is the trees that have been met and not yet compared.
	unread []number
}

func (w *walker) visitCommit(n number) error {
	commit, err := w.commit(w.id(n))
	var parent git.Commit
	if err == nil && len(commit.Parents) > 0 {
		parent, err = w.commit(commit.Parents[0])
	}
	c := w.node(n).class
	w.meet(change{id: commit.Tree, previous: parent.Tree}, c)
	for err == nil && len(w.unread) > 0 {
		tree := w.unread[len(w.unread)-1]
		w.unread = w.unread[:len(w.unread)-1]
		err = w.compare(tree, c)
	}
	return err
}

func (w *walker) meet(ch change, c class) {
	n := w.find(ch.id)
	if n == 0 || w.node(n).born != 0 {
		return
	}
	w.clock++
	at := w.node(n)
	at.class, at.born = c, w.clock
	at.suffix, at.path, at.previous = ch.suffix, ch.path, ch.previous
	if previous := w.find(ch.previous); previous != 0 && c == onDefaultBranch && w.Reverse {
		w.node(previous).next = n
	}
	if at.typ == git.TypeTree {
		w.unread = append(w.unread, n)
	}
}

// compare meets the entries in which a tree differs from its previous version.
func (w *walker) compare(tree number, c class) error {
	at := w.node(tree)
	var old []byte
	if !at.previous.IsZero() {
		var err error
		if old, err = w.body(at.previous); err != nil {
			return err
		}
	}
	body, err := w.body(w.id(tree))
	if err != nil {
		return err
	}
	return git.CompareTrees(w.id(tree).Hash(), old, body, func(replaced, e git.TreeEntry) error {
		if e.Name == nil || e.Mode.Type() == git.TypeCommit {
			return nil
		}
		ch := change{id: e.ID, suffix: suffixOf(e.Name), path: crc32.Update(at.path+1, crc32.IEEETable, e.Name)}
		if replaced.Mode.Type() == e.Mode.Type() {
			ch.previous = replaced.ID
		}
		w.meet(ch, c)
		return nil
	})
}

// suffixOf weighs a name's last bytes most, so that files of one kind sort together.
func suffixOf(name []byte) (suffix uint32) {
	for _, c := range name {
		suffix = suffix>>2 + uint32(c)<<24
	}
	return suffix
}
