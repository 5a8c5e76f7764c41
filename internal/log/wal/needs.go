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
	// Derived is the derived files among the optional ones.
	Derived []Derived
	// Parts has what each repository of the name needs of the shareable files, by the position of its deletion, or under [Living].
	Parts map[Position]Part
}

// Living stands in [Needs.Parts] for the repository that has not been deleted.
const Living Position = 0

// A Part is the files without which one repository, or its past, cannot be read. Any of them may be another's.
type Part struct {
	Packs []*Pack
	// Tables leaves out those of a deleted repository until a checkpoint has stored them. No pin of the name is narrowed before that.
	Tables []bucket.Link
	Past   Past
	// Lineage leads to its LFS objects.
	Lineage []Ancestor
}

// Keys returns, sorted, what has to be pinned for it.
func (p Part) Keys() []string {
	return SharedKeys(p.Packs, slices.Concat(p.Tables, p.Past.Links()), p.Lineage)
}

// Part returns what a fork begins with.
func (f *Fork) Part() Part {
	return Part{Packs: f.Packs, Tables: f.Tables, Past: f.Past, Lineage: f.Ancestors}
}

// parts is given the manifest of the state's checkpoint.
func (s *State) parts(m *Manifest) map[Position]Part {
	parts := map[Position]Part{}
	for _, d := range s.Log.Recoverable {
		d.Fork.Tables = m.TablesOf(d.Position)
		parts[d.Position] = d.Fork.Part()
	}
	if s.Life == Alive {
		parts[Living] = Part{Packs: s.PacksWithWithheld(), Tables: s.firstTables(m), Past: s.Past, Lineage: s.Lineage()}
	}
	return parts
}

// firstTables returns the ref tables that a cold start builds on: the checkpoint's, or those of a later fork.
func (s *State) firstTables(m *Manifest) []bucket.Link {
	if m.Position < s.Log.Forked {
		return s.Tables
	}
	return m.Tables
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
	n := Needs{Shareable: c.Links(m), Parts: s.parts(m)}
	for _, link := range slices.Concat(s.firstTables(m), s.KeptPast()) { // The checkpoint has those of the forks and undeletes before it.
		if !slices.ContainsFunc(n.Shareable, func(l bucket.Link) bool { return l.Key == link.Key }) {
			n.Shareable = append(n.Shareable, link)
		}
	}
	n.Shareable = append(n.Shareable, s.PackLinks()...)
	for _, t := range s.KeptCatalog().Tables {
		n.Optional = append(n.Optional, t.Link)
	}
	seen := map[string]bool{} // An undeleted repository shares them with the deleted one.
	for _, d := range s.KeptDerived() {
		if !seen[d.Link.Key] {
			seen[d.Link.Key] = true
			n.Derived = append(n.Derived, d)
			n.Optional = append(n.Optional, d.Link)
		}
	}
	return n, nil
}

// Required returns all but the optional files and the LFS objects.
func (n Needs) Required() []bucket.Link { return slices.Concat(n.Replay, n.Shareable) }
