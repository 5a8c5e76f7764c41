package gen

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/lab/wire"
)

// assetsFile is the file that large pushes replace.
const assetsFile = "ASSETS.bin"

// Edit returns a new commit on parent, which changes files as one of the
// history's own commits did. If assetBytes is not zero, it also adds that much
// data that does not compress.
func (r *Repository) Edit(random *rand.Rand, parent *Commit, assetBytes int) *Commit {
	return r.edit(random, r.drawPattern(random), parent, assetBytes)
}

// EditOne is Edit of a single file: the one that does not compress, unless assetBytes is zero.
func (r *Repository) EditOne(random *rand.Rand, parent *Commit, assetBytes int) *Commit {
	p := r.drawPattern(random)
	if p.changes = p.changes[:min(1, len(p.changes))]; assetBytes > 0 {
		p.changes = nil
	}
	return r.edit(random, p, parent, assetBytes)
}

func (r *Repository) edit(random *rand.Rand, p pattern, parent *Commit, assetBytes int) *Commit {
	e := r.newEditor(random, parent)
	for _, c := range p.changes {
		e.apply(c)
	}
	if assetBytes > 0 {
		asset := &object{kind: wire.Blob, noise: hunk(random.Uint64()), noiseBytes: assetBytes}
		asset.id = wire.Hash(wire.Blob, asset.body(nil))
		e.draft.Put(assetsFile, wire.FileMode, e.keep(asset))
	}
	return e.commit(p.message, time.Now())
}

func (r *Repository) drawPattern(random *rand.Rand) pattern {
	if r.linear != nil {
		return r.linear.drawPattern(random)
	}
	patterns := r.patterns()
	return patterns[random.IntN(len(patterns))]
}

// An editor makes one commit.
type editor struct {
	reader
	random  *rand.Rand
	parent  *Commit
	draft   *wire.Draft
	objects []*object
	// touched has the paths that were changed. None is changed twice, so that
	// every object that is made ends up in the commit.
	touched map[string]bool
	puts    []written
}

func (r *Repository) newEditor(random *rand.Rand, parent *Commit) *editor {
	in := r.newReader(parent)
	return &editor{reader: in, random: random, parent: parent, draft: wire.NewDraft(parent.tree, in.body), touched: map[string]bool{}}
}

// apply makes a change to the file at its path or, if there is none, to a file
// nearby. Text is disguised and names get a suffix, so that all of it is new.
func (e *editor) apply(c change) {
	unique := fmt.Sprintf("%012x", e.random.Uint64()>>16)
	text := append(disguise(e.random, c.text), unique...)
	path, found := e.findFile(e.draft, "", c.path)
	mode, id := e.draft.File(path)
	newPath := folderOf(path) + unique + c.path[len(folderOf(c.path)):]
	switch {
	case c.action == create || !found:
		e.put(newPath, wire.FileMode, e.store(wire.Blob, text, wire.ID{}, nil))
	case c.action == remove:
		e.put(path, "", wire.ID{})
	case c.action == rename:
		e.put(newPath, mode, id)
		e.put(path, "", wire.ID{})
	default:
		body := e.body(id)
		removed := min(max(0, len(text)-c.growth), len(body)/2)
		e.put(path, mode, e.store(wire.Blob, splice(e.random, body, text, removed, c.places), id, body))
	}
}

func (e *editor) put(path, mode string, id wire.ID) {
	e.touched[path] = true
	e.puts = append(e.puts, written{path, mode, id})
	e.draft.Put(path, mode, id)
}

// folderOf returns the folder of a path, with its slash.
func folderOf(path string) string { return path[:strings.LastIndexByte(path, '/')+1] }

// findFile follows a path as far as it exists, and from there takes any
// ordinary file that was not touched. It leaves alone the files that Git reads
// itself, which a server may check, and those of large pushes.
func (e *editor) findFile(d *wire.Draft, folder, path string) (string, bool) {
	try := func(entry wire.TreeEntry, rest string) (string, bool) {
		name := string(entry.Name)
		if entry.Type() == wire.Tree {
			return e.findFile(d.Folder(name), folder+name+"/", rest)
		}
		ordinary := strings.HasPrefix(string(entry.Mode), "100") && !strings.HasPrefix(name, ".git") && !strings.HasSuffix(name, ".bin")
		return folder + name, ordinary && !e.touched[folder+name]
	}
	name, rest, _ := strings.Cut(path, "/")
	for entry := range d.Entries() {
		if string(entry.Name) == name {
			if found, ok := try(entry, rest); ok {
				return found, true
			}
		}
	}
	for _, entry := range rotated(e.random, d.Entries()) {
		if found, ok := try(entry, ""); ok {
			return found, true
		}
	}
	return "", false
}

// rotated returns entries from a random one on, and then those before it.
func rotated(random *rand.Rand, entries iter.Seq[wire.TreeEntry]) []wire.TreeEntry {
	all := slices.Collect(entries)
	first := random.IntN(max(1, len(all)))
	return slices.Concat(all[first:], all[:first])
}

// disguise returns text with other letters. It compresses as well as before,
// but a delta cannot copy it from where the history has it.
func disguise(random *rand.Rand, text []byte) []byte {
	const letters = 26
	shift, other := byte(1+random.IntN(letters-1)), slices.Clone(text)
	for i, c := range other {
		if lower := c | ' '; 'a' <= lower && lower <= 'z' {
			other[i] = c - (lower - 'a') + (lower-'a'+shift)%letters
		}
	}
	return other
}

func (e *editor) keep(o *object) wire.ID {
	e.made[o.id], e.objects = o, append(e.objects, o)
	return o.id
}

// store makes an object, as a delta against base if that pays.
func (e *editor) store(kind wire.Type, body []byte, base wire.ID, baseBody []byte) wire.ID {
	o := &object{id: wire.Hash(kind, body), kind: kind, whole: body}
	if baseBody != nil {
		if delta := wire.SearchDelta(nil, baseBody, body); worthwhile(delta, body) {
			o.delta, o.base, o.madeBase, o.depth = delta, base, e.made[base], 1
		}
	}
	if o.madeBase != nil {
		o.depth = (o.madeBase.depth + 1) % maxMadeDepth
	}
	if o.depth > 0 {
		o.whole = nil
	}
	if kind == wire.Tree {
		for entry := range wire.TreeEntries(body) {
			if kid := e.made[entry.ID]; kid != nil {
				o.kids = append(o.kids, kid)
			}
		}
	}
	return e.keep(o)
}

func (e *editor) commit(message []byte, now time.Time) *Commit {
	tree := e.draft.Write(func(body []byte, replaces wire.ID) wire.ID {
		return e.store(wire.Tree, body, replaces, e.body(replaces))
	})
	body := commitBody(e.random, tree, []wire.ID{e.parent.ID}, word(e.random), now.Unix(), disguise(e.random, message))
	id := e.store(wire.Commit, body, wire.ID{}, nil)
	return &Commit{
		ID: id, Parent: e.parent, Time: time.Unix(now.Unix(), 0), tree: tree, made: e.objects,
		height: e.parent.height + 1, commits: e.parent.commits, objects: e.parent.objects,
	}
}
