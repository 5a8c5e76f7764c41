package packer

import (
	"fmt"

	"kedge.dev/kedge/internal/git"
)

// A treeAdder adds whole trees to a list.
type treeAdder struct {
	*job
	*idList
	// kept, unless nil, receives the objects that its snapshot pack has, and idList only
	// the others. It must have the filter that addTree is given.
	kept *selection
	// limit bounds the length of the list.
	limit int
}

// addTree adds a tree and whatever under it passes filter. A tree that is in the
// list already is taken to have been added in this way.
func (s *treeAdder) addTree(root git.ID, filter Filter) error {
	defer s.kept.expand()
	var unread []git.ID
	if !s.kept.choose(root, git.TypeTree) && s.add(root) && filter.needsTrees() {
		unread = append(unread, root)
	}
	entries := 0
	visit := func(id git.ID, t git.Type) (err error) {
		entries++
		if len(s.ids) > s.limit || entries > maxPlanEntries {
			return errTooLarge
		}
		if filter.omits(t) || s.kept.choose(id, t) {
			return nil
		}
		passes := true
		if t == git.TypeBlob {
			passes, err = s.passesBlob(id, filter)
		}
		if passes && s.add(id) && t == git.TypeTree {
			unread = append(unread, id)
		}
		return err
	}
	for i, gathered := 0, 0; ; i++ {
		if unread = append(unread, s.kept.takeUnlisted()...); i == len(unread) {
			return nil
		}
		if i == gathered && s.Objects.Borrows() { // One loan brings a level of the folders.
			gathered = min(len(unread), i+gatheredObjects)
			if err := s.Objects.GatherBodies(unread[i:gathered]); err != nil {
				return err
			}
		}
		if err := s.eachEntry(unread[i], visit); err != nil {
			return err
		}
	}
}

// eachEntry visits the trees and blobs that a tree names.
func (j *job) eachEntry(tree git.ID, visit func(git.ID, git.Type) error) error {
	body, err := j.readTree(tree)
	if err != nil {
		return err
	}
	it := git.IterTree(tree.Hash(), body)
	for it.Next() {
		if t := it.Entry.Mode.Type(); t != git.TypeCommit {
			if err := visit(it.Entry.ID, t); err != nil {
				return err
			}
		}
	}
	if it.Err() != nil {
		return fmt.Errorf("tree %s: %w", tree, it.Err())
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
