package gen

import (
	"fmt"
	"io"
	"iter"
	"math/rand/v2"

	"kedge.dev/kedge/lab/wire"
)

// A Ref is one of the refs that a repository is loaded with.
type Ref struct {
	Name string
	ID   wire.ID
	// Peeled is the commit of an annotated tag, and otherwise zero.
	Peeled  wire.ID
	tagBody []byte
}

// oldRefs yields Spec.Refs refs in sorted order: 25% branches, 70% under
// refs/pull, and 5% tags, of which one in ten is annotated. Each points at some
// commit of the history. All sort after Main and Bulk.
func (r *Repository) oldRefs() iter.Seq[Ref] {
	branches, tags := r.Refs/4, r.Refs/20
	pulls := r.Refs - branches - tags
	return func(yield func(Ref) bool) {
		random := rand.New(rand.NewPCG(r.Seed, 1))
		for i := range r.Refs {
			ref := Ref{ID: r.history[random.IntN(len(r.history))].ID}
			switch tag := i - branches - pulls; {
			case i < branches:
				ref.Name = fmt.Sprintf("refs/heads/users/u%06d/%02d-%s", i/50, i%50, vocabulary[random.IntN(vocabularySize)])
			case tag < 0:
				ref.Name = fmt.Sprintf("refs/pull/%08d/%s", (i-branches)/2, [2]string{"head", "merge"}[(i-branches)%2])
			default:
				ref.Name = fmt.Sprintf("refs/tags/build-%07d", tag)
				if tag%10 == 0 {
					ref.annotate()
				}
			}
			if !yield(ref) {
				return
			}
		}
	}
}

func (r *Ref) annotate() {
	r.tagBody = fmt.Appendf(nil, "object %s\ntype commit\ntag %s\ntagger Release <release@example.com> %d +0000\n\nRelease\n",
		r.ID, r.Name[len("refs/tags/"):], firstCommitUnix)
	r.Peeled, r.ID = r.ID, wire.Hash(wire.Tag, r.tagBody)
}

// writeTagPack writes the objects of the annotated tags among refs.
func writeTagPack(out io.Writer, refs iter.Seq[Ref]) error {
	var bodies [][]byte
	for ref := range refs {
		if ref.tagBody != nil {
			bodies = append(bodies, ref.tagBody)
		}
	}
	w := wire.NewPackWriter(out, len(bodies))
	for _, body := range bodies {
		w.Whole(wire.Tag, body)
	}
	return w.Close()
}
