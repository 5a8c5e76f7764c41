package packer

import "kedge.dev/kedge/internal/git"

// A treeAdder adds whole trees to a list, from their remembered entries.
type treeAdder struct {
	*job
	*idList
	// kept, unless nil, receives the objects that its object list has, and idList only
	// the others. Its list must have been made with the filter that addTree is given.
	kept *selection

	opened             []*treeEntries // of the trees that were just added, in order
	blobCount, entries int            // of the same trees
}

// addTree adds a tree and whatever under it passes filter: first the trees and
// then the blobs, so that clones with and without blobs begin alike. A tree that
// is in the list already is taken to have been added in this way.
func (s *treeAdder) addTree(tree git.ID, filter Filter) error {
	if !filter.needsTrees() {
		s.add(tree)
		return nil
	}
	s.opened, s.blobCount, s.entries = s.opened[:0], 0, 0
	if err := s.descend(tree, 0); err != nil || filter.omits(git.TypeBlob) {
		return err
	}
	if len(s.ids)+s.blobCount > maxPlanObjects {
		return errTooLarge
	}
	if s.kept == nil {
		s.reserve(s.blobCount)
	}
	for _, l := range s.opened {
		for _, id := range l.blobs {
			if s.kept.choose(id) {
				continue
			}
			if passes, err := s.passesBlob(id, filter); err != nil {
				return err
			} else if passes {
				s.add(id)
			}
		}
	}
	return nil
}

func (s *treeAdder) descend(tree git.ID, depth int) error {
	if s.kept.choose(tree) || !s.add(tree) {
		return nil
	}
	if len(s.ids) > maxPlanObjects || depth > maxPlanDepth {
		return errTooLarge
	}
	l, err := s.treeEntries(tree)
	if err != nil {
		return err
	}
	s.entries += len(l.trees) + len(l.blobs)
	if s.entries > maxPlanEntries {
		return errTooLarge
	}
	s.opened, s.blobCount = append(s.opened, l), s.blobCount+len(l.blobs)
	for _, id := range l.trees {
		if err := s.descend(id, depth+1); err != nil {
			return err
		}
	}
	return nil
}

// passesBlob applies filter, looking the blob up only if its size matters.
func (j *job) passesBlob(id git.ID, filter Filter) (bool, error) {
	if filter.blobBytes == 0 || filter.omits(git.TypeBlob) {
		return !filter.omits(git.TypeBlob), nil
	}
	object, err := j.Objects.Get(id)
	return object.Size < filter.blobBytes, err
}
