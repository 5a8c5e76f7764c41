package maintain

import (
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// checkHash refuses a purge that could match nothing, and would yet be reported as done. The usual cause is the id of an LFS object.
// It cannot tell if the name has no repository left, or if a fork could not be read.
func (f *family) checkHash() error {
	own := f.members[0].hashes
	mayMatch := func(m *relative) bool {
		return m.err != nil || slices.ContainsFunc(f.request.Objects, func(id git.ID) bool { return slices.Contains(m.hashes, id.Hash()) })
	}
	if f.request.AnyHash || len(own) == 0 || len(f.request.Objects) == 0 || slices.ContainsFunc(f.members, mayMatch) {
		return nil
	}
	return fmt.Errorf("%w, since %w; for a file in Git LFS, name its pointer", ErrOtherHash, own[0].Admit(f.request.Objects...))
}
