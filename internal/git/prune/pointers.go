package prune

import (
	"context"

	"kedge.dev/kedge/internal/git"
)

// markPointers marks the LFS pointers that the list keeps. It follows finish, so that it reads only garbage.
func (m *marker) markPointers(ctx context.Context) error {
	for n, p := range m.packs {
		if p == nil || m.KeepsPointer == nil {
			continue
		}
		err := m.inParts(ctx, m.files[n].Len(), func(w walker, row int) error {
			if p.marked.has(uint32(row)) {
				return nil
			}
			o, err := w.source.At(w.files[n], row)
			if err != nil || o.Type != git.TypeBlob || o.Size > git.LFSPointerBytes {
				return err
			}
			body, err := w.source.Body(o)
			if oid, size, ok := git.ParseLFSPointer(body); err != nil || !ok || !m.KeepsPointer(o.ID, oid, size) {
				return err
			}
			return w.need(o.ID)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
