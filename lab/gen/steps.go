package gen

import (
	"iter"

	"kedge.dev/kedge/lab/wire"
)

// A Step is what one commit of the default branch did to its files.
type Step struct {
	Message string
	Files   []FileChange
}

// A FileChange writes a file, or with no Mode deletes it.
type FileChange struct {
	Path, Mode string
	// Content reads what is written.
	Content func() []byte
}

// Steps yields the default branch as changes to files, oldest first. A merge is
// one step. Submodules are left out.
func (r *Repository) Steps() iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for _, c := range r.mainline {
			header, _ := wire.ParseHeader(r.body(c.ID)) // It was parsed for the index.
			step := Step{Message: string(header.Message)}
			r.diffFiles("", c.parentTree(), c.tree, func(path string, _, now wire.TreeEntry) {
				step.Files = append(step.Files, FileChange{path, string(now.Mode), func() []byte { return r.body(now.ID) }})
			})
			if !yield(step) {
				return
			}
		}
	}
}
