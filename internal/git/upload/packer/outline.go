package packer

import (
	"cmp"
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/pack"
)

// A delta whose base is not sent must be made again, from blocks that lie elsewhere. So a tree of over
// maxUnpartedWeight is divided into parts, and a base is in the same part. That is the largest
// folder of up to maxPartWeight around a file, or else the files of its own folder.
const (
	maxUnpartedWeight git.Weight = 32 << 10
	maxPartWeight     git.Weight = 1 << 10
)

// An outline is the objects of a layer, in order. Going depth first, each tree adds all the trees that it names, and
// all the blobs. So whatever is under a folder is one run of each, and so is what lies beside it.
type outline struct {
	trees, blobs idList
	// children has the numbers of what each tree names.
	children [][]int32
	// parts has the index among the blobs at which each begins.
	parts []int
}

func (o *outline) count() int { return len(o.trees.ids) + len(o.blobs.ids) }

func (o *outline) id(i int) git.ID {
	if i < len(o.trees.ids) {
		return o.trees.ids[i]
	}
	return o.blobs.ids[i-len(o.trees.ids)]
}

// index returns that of an object, or -1.
func (o *outline) index(id git.ID) int {
	if i := o.blobs.index(id); i >= 0 {
		return len(o.trees.ids) + i
	}
	return o.trees.index(id)
}

// firstBase returns the least index that the i'th object may have as its base.
func (o *outline) firstBase(i int) int {
	if i < len(o.trees.ids) {
		return i
	}
	after, _ := slices.BinarySearch(o.parts, i-len(o.trees.ids)+1)
	return len(o.trees.ids) + o.parts[after-1]
}

// An outliner makes the outline of what some layers lack of a tree.
type outliner struct {
	outline
	*job
	LayerSpec
	below   snapshot
	pending []pendingTree
	// entries counts the children, and bytes the bodies.
	entries          int
	bytes, fileBytes int64
}

type pendingTree struct {
	index    int
	isInPart bool
}

func newOutline(ctx context.Context, spec LayerSpec, below snapshot) (*outline, error) {
	root, err := spec.Objects.Get(spec.Tree)
	if err != nil || root.Extent.Depth > maxPlanDepth {
		return nil, cmp.Or(err, errTooLarge)
	}
	o := &outliner{job: &job{Spec: Spec{Objects: spec.Objects}, ctx: ctx}, LayerSpec: spec, below: below}
	if below.number(spec.Tree) < 0 {
		o.trees.add(spec.Tree)
		o.parts, o.children = []int{0}, make([][]int32, 1)
		o.pending = []pendingTree{{0, spec.Format8 || root.Weight <= maxUnpartedWeight}}
	}
	for len(o.pending) > 0 && err == nil {
		err = o.visitNext()
	}
	if err == nil && below.isDamaged() {
		err = checked.ErrDamaged
	}
	firstBlob := int32(below.count() + len(o.trees.ids))
	for _, children := range o.children {
		for i, child := range children {
			if child < 0 {
				children[i] = firstBlob + ^child
			}
		}
	}
	return &o.outline, err
}

// visitNext gives a new blob the complement of its index among the blobs, since its number is not yet known.
func (o *outliner) visitNext() error {
	next := o.takePending()
	tree, err := o.weigh(o.trees.ids[next.index])
	if err != nil {
		return err
	}
	if !next.isInPart {
		o.parts = append(o.parts, len(o.blobs.ids))
	}
	isInPart, earlier := next.isInPart || tree.Weight <= maxPartWeight, len(o.pending)
	var children []int32
	err = o.eachEntry(tree.ID, func(id git.ID, t git.Type) (err error) {
		if t == git.TypeBlob && o.Blobless {
			return nil
		}
		number := o.below.number(id)
		switch {
		case number >= 0:
		case t == git.TypeTree:
			if o.trees.add(id) {
				o.pending = append(o.pending, pendingTree{len(o.children), isInPart})
				o.children = append(o.children, nil)
			}
			number = o.below.count() + o.trees.index(id)
		default:
			if o.blobs.add(id) {
				_, err = o.weigh(id)
			}
			number = ^o.blobs.index(id)
		}
		children = append(children, int32(number))
		o.entries++
		if o.count() > o.MaxObjects || o.entries > entriesPerObject*o.MaxObjects {
			return errTooLarge
		}
		return err
	})
	o.children[next.index] = children
	if !o.Format8 {
		slices.Reverse(o.pending[earlier:])
	}
	return err
}

// takePending goes breadth first for format 8, whose check expects that.
func (o *outliner) takePending() (next pendingTree) {
	if o.Format8 {
		next, o.pending = o.pending[0], o.pending[1:]
	} else {
		next, o.pending = o.pending[len(o.pending)-1], o.pending[:len(o.pending)-1]
	}
	return next
}

// weigh counts an object towards MaxBytes and MaxFileBytes.
func (o *outliner) weigh(id git.ID) (pack.Object, error) {
	object, err := o.job.Objects.Get(id)
	if !isLeftOut(object) {
		o.bytes += object.Size
		o.fileBytes += likelyEntryBytes(object)
	}
	outgrowsDisk := o.MaxFileBytes > 0 && o.fileBytes > o.MaxFileBytes
	if err == nil && (o.bytes > o.MaxBytes || outgrowsDisk) {
		err = errTooLarge
	}
	return object, err
}

func likelyEntryBytes(o pack.Object) int64 {
	const usualCompression = 4
	if o.Depth > 0 {
		return o.Size / usualCompression
	}
	return o.Length
}

// isLeftOut spares each new snapshot pack the bulk that is as cheap to copy from where it is.
func isLeftOut(o pack.Object) bool {
	return o.IsLargeBlob() && (o.Size > maxDerivedDeltaBytes || isIncompressible(o))
}
