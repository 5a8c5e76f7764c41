package wal

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/bucket"
)

// Needs is the files that a state needs: for its refs, its retained positions, and the undeletes of its name.
// A sweep spares them, pins keep those of other repositories, a copy of the bucket takes them, and verify and repair read them.
// LFS objects are too many to list here. The catalogs of the kept lineages name them.
type Needs struct {
	// Shareable is the packs, the checkpoint, and the tables and history that a fork or an undelete began with.
	Shareable []bucket.Link
	// Replay is what else a cold start reads: pages, records, and the tables of restores and erased forks. Only [State.Needs] fills it in.
	Replay []bucket.Link
	// Optional is the files without which refs and Git objects can still be read: tables of LFS objects, and derived files.
	Optional []bucket.Link
}

// Needs returns all that the state needs, given its index.
func (s *State) Needs(ctx context.Context, ix *Index, fetch ReadFile) (Needs, error) {
	n, err := s.ShareableNeeds(ctx, ix.Checkpoint, fetch)
	if err != nil {
		return n, err
	}
	n.Replay, err = ix.linksSinceCheckpoint(ctx, s.Repo, fetch)
	n.Replay = append(n.Replay, s.TablesToReplay(ix.Checkpoint.Position)...)
	return n, err
}

// ShareableNeeds leaves out [Needs.Replay], and so reads only the manifest. Of those, another repository can
// own only an erased fork's tables, and that fork keeps all its pins until a checkpoint.
func (s *State) ShareableNeeds(ctx context.Context, c Checkpoint, fetch ReadFile) (Needs, error) {
	m, err := c.Manifest(ctx, fetch)
	if err != nil {
		return Needs{}, err
	}
	n := Needs{Shareable: c.Links(m)}
	if c.Position < s.Log.Forked {
		n.Shareable = append(n.Shareable, s.Tables...)
	}
	for _, link := range s.KeptPast() { // The checkpoint has those of the undeletes before it.
		if !slices.ContainsFunc(n.Shareable, func(l bucket.Link) bool { return l.Key == link.Key }) {
			n.Shareable = append(n.Shareable, link)
		}
	}
	n.Shareable = append(n.Shareable, s.PackLinks()...)
	for _, t := range s.KeptCatalog().Tables {
		n.Optional = append(n.Optional, t.Link)
	}
	for _, d := range s.KeptDerived() {
		n.Optional = append(n.Optional, d.Link)
	}
	return n, nil
}

// Required returns all but the optional files and the LFS objects.
func (n Needs) Required() []bucket.Link { return slices.Concat(n.Replay, n.Shareable) }
