package sim

import (
	"bytes"
	"context"
	"crypto/sha256"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
)

// The simulated repositories are too small for the servers to derive anything. So a client
// publishes files of a kind of its own, as a primary that may be slow or have a rival.
const kindOfSim wal.Kind = "sim"

func init() { wal.Kinds = append(wal.Kinds, kindOfSim) }

// describePacks is both the note and the content of a file about some packs.
func describePacks(packs []*wal.Pack) (names []string, sum []byte) {
	hash := sha256.New()
	for _, p := range packs {
		names = append(names, p.Link.Name())
		hash.Write([]byte(p.Link.Name()))
	}
	return names, hash.Sum(nil)
}

func (c *client) deriveAround(ctx context.Context) {
	for sleep(ctx, c.think(c.d, c.storm/10, burstTime/2)) == nil {
		s := c.anyServer(c.d)
		_ = c.request(s, func(ctx context.Context, r *propose.Proposer) error { return c.derive(ctx, s, r) }) // The referee judges it.
	}
}

func (c *client) derive(ctx context.Context, s *server, r *propose.Proposer) error {
	snap, err := r.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	had := snap.DerivedOf(kindOfSim)
	for _, d := range had {
		if file, err := snap.ReadDerived(ctx, d); err == nil && !bytes.Equal(file.Bytes, d.Note) {
			c.violation("%s has other bytes than were published", d.Link.Key)
		}
	}
	add := wal.Derived{Kind: kindOfSim, Packs: pick(c.d, 0, min(1, len(snap.Packs)), len(snap.Packs))}
	derive := &wal.Derive{Kind: kindOfSim, Had: wal.DerivedKeys(had), Drop: wal.DerivedKeys(had), Add: &add}
	derive.Packs, add.Note = describePacks(snap.Packs[:add.Packs])
	if add.Link, err = bucket.Write(ctx, s.store, repo.NewKey(snap.Generation, kindOfSim), add.Note); err != nil {
		return err
	}
	c.dawdle()
	verdict, err := r.Propose(ctx, snap.State, wal.Entry{Actor: c.name, Derive: derive})
	if err == nil {
		c.count("derived file: "+verdict.Code.String(), 1)
	}
	return err
}

// derivedLinksLocked checks the derived files against the packs, and returns their links.
func (r *referee) derivedLinksLocked() (links []bucket.Link) {
	s := r.now.state
	files := s.DerivedOf(kindOfSim)
	if len(files) > 1 {
		r.w.violation("two rivals have both published: %v", wal.DerivedKeys(files))
	}
	for _, d := range files {
		if _, sum := describePacks(s.Packs[:min(d.Packs, len(s.Packs))]); !bytes.Equal(sum, d.Note) {
			r.w.violation("%s describes packs that have been replaced", d.Link.Key)
		}
	}
	for _, d := range s.KeptDerived() {
		if !r.stored[d.Link.Key] && !r.named[d.Link.Key] && len(s.Descent.Ancestors) > 0 {
			continue // A fork does not wait to see that its hold on one came in time.
		}
		links = append(links, d.Link)
	}
	return links
}
