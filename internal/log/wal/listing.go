package wal

// ActiveRefs is how many of the refs that were used last are in the active view. Up to so many branches and tags, it has them all.
const ActiveRefs = 4096

// Listings is what is known of the lists that the active view can have given out. It is unknown before format 8.
type Listings uint8

// The values are stored.
const (
	ListingsUnknown Listings = iota
	// ListingsWhole says that the repository has never had over [ActiveRefs] branches and tags.
	ListingsWhole
	// ListingsShortened is only read, and counts as unknown. Servers of format 8 noted so that a list had left some out.
	ListingsShortened
)

// MayHaveOutgrown reports whether the active view can ever have left out a branch or a tag. That goes for the
// source of a fork too, whose clones may push here, and it holds of a repository whose past is not known.
func (f *Facts) MayHaveOutgrown() bool { return f.Listings != ListingsWhole }

// noteListings follows each entry.
func (s *State) noteListings(e *Entry) {
	if !e.Format.Legacy().NoListings && s.Life == Alive && s.Born == s.Position && (e.Fork == nil || e.Fork.AlwaysSmall) {
		s.Listings = ListingsWhole
	}
	if s.Listings == ListingsWhole && s.RefStats.BranchesAndTags > ActiveRefs {
		s.Listings = ListingsUnknown
	}
}
