// Package walk peels tags, and walks commits in order of level.
package walk

import (
	"fmt"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// maxTagChain bounds the tags of tags that are followed, since each ref of a push
// could otherwise go down one chain of millions.
const maxTagChain = 64

// ErrTagChain is fit to show to a client.
var ErrTagChain = fmt.Errorf("tags are nested more than %d deep", maxTagChain)

// Peel follows annotated tags from id to the first object that is not one.
func Peel(set *pack.Set, id git.ID) (git.ID, git.Type, error) {
	for range maxTagChain + 1 {
		o, err := set.Get(id)
		if err != nil || o.Type != git.TypeTag {
			return id, o.Type, err
		}
		body, err := set.Body(o)
		if err != nil {
			return id, 0, err
		}
		tag, err := git.ParseTag(body)
		if err != nil {
			return id, 0, fmt.Errorf("tag %v: %w", id, err)
		}
		id = tag.Object
	}
	return id, 0, ErrTagChain
}

// IsAncestor reports whether ancestor is tip or in its history. It is false
// unless both are commits. Only commits whose level is above the ancestor's are
// read, so the cost does not grow with the history that they share.
func IsAncestor(set *pack.Set, ancestor, tip git.ID) (bool, error) {
	goal, err := set.Get(ancestor)
	if err != nil || goal.Type != git.TypeCommit {
		return false, err
	}
	seen := map[git.ID]bool{tip: true}
	for stack := []git.ID{tip}; len(stack) > 0 && !seen[ancestor]; {
		id := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		parents, err := parentsAbove(set, id, goal.Level)
		if err != nil {
			return false, err
		}
		for _, parent := range parents {
			if !seen[parent] {
				seen[parent] = true
				stack = append(stack, parent)
			}
		}
	}
	return seen[ancestor], nil
}

// parentsAbove returns the parents of id if it is a commit above level.
func parentsAbove(set *pack.Set, id git.ID, level uint32) ([]git.ID, error) {
	o, err := set.Get(id)
	if err != nil || o.Level <= level {
		return nil, err
	}
	body, err := set.Body(o)
	if err != nil {
		return nil, err
	}
	commit, err := git.ParseCommit(body)
	if err != nil {
		return nil, fmt.Errorf("commit %v: %w", id, err)
	}
	return commit.Parents, nil
}
