package gen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"kedge.dev/kedge/lab/wire"
)

// knownValues is about how many of the old refs have their values worked out for
// CheckListing. Each costs a commit, so all would take minutes.
const knownValues = 10_000

// An annotation is a tag object that a ref names, and what it leads to in the end.
type annotation struct{ tag, peeled wire.ID }

// CheckListing checks that a listing of the prefixes, or without any of all refs,
// has every ref that was loaded, Main aside. It compares the values of the history's
// own refs, and of old refs that are drawn anew in each process.
func (r *Repository) CheckListing(prefixes []string, listed map[string]wire.ID) error {
	for _, ref := range r.loadedRefs() {
		if !Lists(prefixes, ref.Name) {
			continue
		}
		id, ok := listed[ref.Name]
		if !ok {
			return fmt.Errorf("%s is left out", ref.Name)
		}
		if ref.ID != id && ref.ID != (wire.ID{}) {
			return fmt.Errorf("%s is %s, not %s", ref.Name, id, ref.ID)
		}
	}
	return nil
}

// Lists reports whether a listing of the prefixes covers a ref. No prefixes cover all.
func Lists(prefixes []string, ref string) bool {
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(ref, prefix) })
}

// listLoadedRefs leaves most values zero.
func (r *Repository) listLoadedRefs() []Ref {
	var refs []Ref
	for _, own := range r.refs {
		refs = append(refs, own.Ref)
	}
	for batch := range inOrder((r.Refs+pushRefs-1)/pushRefs, func(number int) (batch []Ref) {
		for i := number * pushRefs; i < min(r.Refs, (number+1)*pushRefs); i++ {
			var ref Ref
			if rand.IntN(r.Refs) < knownValues {
				ref, _ = r.oldRef(i)
			} else {
				ref.Name, _, _ = r.oldRefName(i)
			}
			batch = append(batch, ref)
		}
		return batch
	}) {
		refs = append(refs, batch...)
	}
	return refs
}

func (r *Repository) listAnnotations() (all []annotation) {
	for _, own := range r.refs {
		peeled := own.ID
		for r.objects[r.numbers[peeled]].kind == wire.Tag {
			peeled = targetOf(r.body(peeled))
		}
		if peeled != own.ID {
			all = append(all, annotation{own.ID, peeled})
		}
	}
	tags := r.oldTags()
	return slices.AppendSeq(all, inOrder((tags+tagsPerAnnotated-1)/tagsPerAnnotated, func(i int) annotation {
		ref, objects := r.oldRef(r.Refs - tags + i*tagsPerAnnotated)
		return annotation{ref.ID, targetOf(objects[len(objects)-1].whole)}
	}))
}

func targetOf(tag []byte) wire.ID {
	header, _ := wire.ParseHeader(tag) // It was parsed for the index, or made here.
	return header.Target
}

// Tagged returns a commit that an annotated tag names, or nil if there is none.
func (r *Repository) Tagged() *Commit {
	if r.oldTags() > 0 {
		_, random, place := r.oldRefName(r.Refs - r.oldTags())
		return r.oldCommit(random, place)
	}
	for _, a := range r.annotations() {
		if c := r.commits[a.peeled]; c != nil {
			return c
		}
	}
	return nil
}
