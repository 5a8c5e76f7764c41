package wal

// ActiveRefs is how many of the refs that were used last are in the active view. Up to so many branches and tags, it has them all.
const ActiveRefs = 4096

// Listings is what is known of the lists that the active view has given out. It is unknown before format 8.
type Listings uint8

// The values are stored.
const (
	ListingsUnknown Listings = iota
	// ListingsWhole says that the repository has never had over [ActiveRefs] branches and tags.
	ListingsWhole
	// ListingsShortened says that someone has been given a list that left some out.
	ListingsShortened
)

// noteListings follows each entry. A fork may be an undelete, of a repository that was once larger.
func (s *State) noteListings(e *Entry) {
	if e.Format >= Format8 && s.Life == Alive && s.Born == s.Position && e.Fork == nil {
		s.Listings = ListingsWhole
	}
	if s.Listings == ListingsWhole && s.RefStats.BranchesAndTags > ActiveRefs {
		s.Listings = ListingsUnknown
	}
}
