package packer

import (
	"math"

	"kedge.dev/kedge/internal/git"
)

// A bitmapPlan is the objects to send, as a bitmap over the stored packs.
type bitmapPlan struct {
	*job
	packs     *packList
	send      bitmap
	clientHas bitmap // trees and blobs that the client has; disjoint from send
}

func (j *job) bitmapPlan() (*bitmapPlan, error) {
	var err error
	if j.Objects, err = j.Objects.Complete(); err != nil {
		return nil, err
	}
	packs := newPackList(j.Objects)
	s := &bitmapPlan{job: j, packs: packs, send: packs.newBitmap(), clientHas: packs.newBitmap()}
	edges, err := s.markWanted()
	if err != nil {
		return nil, err
	}
	if err := s.markClientTrees(edges); err != nil {
		return nil, err
	}
	s.send.subtract(s.clientHas)
	if err := s.applyFilter(); err != nil {
		return nil, err
	}
	return s, s.addNamed()
}

func (s *bitmapPlan) marker(into bitmap) *marker {
	return &marker{job: s.job, packs: s.packs, bitmap: into, skipTrees: !s.Filter.needsTrees()}
}

func (s *bitmapPlan) markWanted() (edges []git.ID, err error) {
	m := s.marker(s.send)
	if s.Filter.depth > 0 {
		m.depthLimit, m.depths = int(min(s.Filter.depth, math.MaxInt32)), map[git.ID]int{}
	}
	if s.isFullClone() && m.depthLimit == 0 && !m.skipTrees {
		if err := s.BitmapCache.markHistory(m); err != nil {
			return nil, err
		}
	}
	if edges, err = m.markSpan(s.Span); err != nil {
		return nil, err
	}
	for _, object := range s.Named {
		if object.Type != git.TypeTree || m.skipTrees {
			continue
		}
		// As in Git, depth is counted from the entries of a named tree.
		if err := m.descend(comparison{tree: object.ID}, -1); err != nil {
			return nil, err
		}
	}
	return edges, nil
}

// markClientTrees marks the trees of the client's commits that are next to the span.
// Where the span is cut off from them, the haves' trees are used too.
func (s *bitmapPlan) markClientTrees(edges []git.ID) error {
	if len(s.Span.Shallow)+len(s.Span.Cut) > 0 {
		for _, id := range s.Span.Haves {
			commit, err := s.Graph.Commit(id)
			if err != nil {
				return err
			}
			edges = append(edges, commit.Tree)
		}
	}
	m := s.marker(s.clientHas)
	var last git.ID
	for _, tree := range edges {
		if err := m.markTree(tree, last); err != nil {
			return err
		}
		last = tree
	}
	return nil
}

// applyFilter unmarks what the filter leaves out, wanted commits aside.
func (s *bitmapPlan) applyFilter() error {
	if s.Filter.omitted == 0 && s.Filter.blobBytes == 0 {
		return nil
	}
	var wants idList
	for _, id := range s.Span.Wants {
		wants.add(id)
	}
	for at := range s.send.all() {
		object, err := s.packs.at(at)
		if err != nil {
			return err
		}
		if !s.Filter.passes(object.Type, object.Size) && (object.Type != git.TypeCommit || !wants.has(object.ID)) {
			s.send.clear(at)
		}
	}
	return nil
}

// addNamed adds what is sent whatever the filter says: the objects wanted by id,
// and the tags that point into the pack.
func (s *bitmapPlan) addNamed() error {
	add := func(id git.ID) error {
		at, err := s.packs.find(id)
		if err == nil {
			s.send.set(at)
			s.clientHas.clear(at)
		}
		return err
	}
	for _, object := range s.Named {
		if err := add(object.ID); err != nil {
			return err
		}
	}
	for _, tag := range s.Tags {
		at, err := s.packs.find(tag.Target)
		if err == nil && s.send.has(at) {
			err = s.followTag(tag.ID, add)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
