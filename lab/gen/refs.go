package gen

import (
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"kedge.dev/kedge/lab/wire"
)

// pushRefs is how many refs one push creates while loading.
const pushRefs = 10_000

// A Ref is one of the refs that a repository is loaded with.
type Ref struct {
	Name string
	ID   wire.ID
}

// oldRef returns one of the Spec.Refs old refs, and the objects that only it
// has. A quarter are branches, 70% lie under refs/pull, and 5% are tags, of
// which one in ten is annotated. Each kind is spread over all of the history.
func (r *Repository) oldRef(i int) (Ref, []*object) {
	branches, tags := r.Refs/4, r.Refs/20
	pulls := r.Refs - branches - tags
	random := rand.New(rand.NewPCG(r.Seed, 1<<32+uint64(i)))
	var (
		name  string
		place float64 // in the history, from 0 to 1
	)
	pull, tag := i-branches, i-branches-pulls
	switch {
	case pull < 0:
		name, place = fmt.Sprintf("refs/heads/users/u%06d/%02d-%s", i/50, i%50, word(random)), float64(i)/float64(branches)
	case tag < 0:
		name, place = fmt.Sprintf("refs/pull/%08d/%s", pull/2, [2]string{"head", "merge"}[pull%2]), float64(pull)/float64(pulls)
	default:
		name, place = fmt.Sprintf("refs/tags/build-%07d", tag), float64(tag)/float64(tags)
	}
	var c *Commit
	if r.linear != nil {
		c = r.mainline[random.IntN(len(r.mainline))]
	} else {
		c = r.changeOneFile(random, r.mainline[int(place*float64(len(r.mainline)))])
	}
	if tag < 0 || tag%10 != 0 {
		return Ref{name, c.ID}, c.made
	}
	annotation := &object{kind: wire.Tag, whole: tagBody(c.ID, name, c.Time.Unix())}
	annotation.id = wire.Hash(wire.Tag, annotation.whole)
	return Ref{name, annotation.id}, append(c.made, annotation)
}

// changeOneFile is a smaller Edit, which always gives the same commit.
func (r *Repository) changeOneFile(random *rand.Rand, parent *Commit) *Commit {
	const mostBytes = 1 << 10
	p, e := r.drawPattern(random), r.newEditor(random, parent)
	c := p.changes[0]
	e.apply(change{path: c.path, text: c.text[:min(len(c.text), mostBytes)], places: 1})
	return e.commit(p.message, parent.Time.Add(time.Hour))
}

// oldRefBatch is some of the old refs, each with the objects that only it has.
type oldRefBatch struct {
	refs    []Ref
	objects [][]*object
}

func (r *Repository) oldRefBatches() iter.Seq[oldRefBatch] {
	return inOrder((r.Refs+pushRefs-1)/pushRefs, func(number int) (b oldRefBatch) {
		for i := number * pushRefs; i < min(r.Refs, (number+1)*pushRefs); i++ {
			ref, objects := r.oldRef(i)
			b.refs, b.objects = append(b.refs, ref), append(b.objects, objects)
		}
		return b
	})
}

func (b oldRefBatch) push() push {
	return push{refs: b.refs, writePack: func(w io.Writer) error { return writeObjects(w, slices.Concat(b.objects...)) }}
}
