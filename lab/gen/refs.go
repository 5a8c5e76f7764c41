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

const (
	// pushRefs is how many refs one push creates while loading.
	pushRefs = 10_000
	// Of the old tags, one in tagsPerAnnotated is annotated.
	tagsPerAnnotated = 10
)

// A Ref is one of the refs that a repository is loaded with.
type Ref struct {
	Name string
	ID   wire.ID
}

// oldRef returns one of the Spec.Refs old refs, and the objects that only it
// has. A quarter are branches, 70% lie under refs/pull, and the last 5% are tags.
// Each kind is spread over all of the history.
func (r *Repository) oldRef(i int) (Ref, []*object) {
	name, random, place := r.oldRefName(i)
	c := r.oldCommit(random, place)
	if tag := i - (r.Refs - r.oldTags()); tag < 0 || tag%tagsPerAnnotated != 0 {
		return Ref{name, c.ID}, c.made
	}
	tag := &object{kind: wire.Tag, whole: tagBody(c.ID, name, c.Time.Unix())}
	tag.id = wire.Hash(wire.Tag, tag.whole)
	return Ref{name, tag.id}, append(c.made, tag)
}

func (r *Repository) oldTags() int { return r.Refs / 20 }

// oldRefName also returns what oldCommit needs. The place in the history is from 0 to 1.
func (r *Repository) oldRefName(i int) (name string, random *rand.Rand, place float64) {
	branches, tags := r.Refs/4, r.oldTags()
	pulls := r.Refs - branches - tags
	random = rand.New(rand.NewPCG(r.Seed, 1<<32+uint64(i)))
	switch pull, tag := i-branches, i-branches-pulls; {
	case pull < 0:
		return fmt.Sprintf("refs/heads/users/u%06d/%02d-%s", i/50, i%50, word(random)), random, float64(i) / float64(branches)
	case tag < 0:
		return fmt.Sprintf("refs/pull/%08d/%s", pull/2, [2]string{"head", "merge"}[pull%2]), random, float64(pull) / float64(pulls)
	default:
		return fmt.Sprintf("refs/tags/build-%07d", tag), random, float64(tag) / float64(tags)
	}
}

func (r *Repository) oldCommit(random *rand.Rand, place float64) *Commit {
	if r.linear != nil {
		return r.mainline[random.IntN(len(r.mainline))]
	}
	return r.changeOneFile(random, r.mainline[int(place*float64(len(r.mainline)))])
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
