package wal

import (
	"math"
	"slices"
)

// Names are deleted, used again and changed, so no name says which repository is meant. An [Identity] does.

// An Identity is a repository through all its undeletes, under any name: its selves, the latest first. It has at least
// the earliest, and the latest of each name.
type Identity []Incarnation

// Origin returns the earliest self, which no later undelete changes.
func (id Identity) Origin() Incarnation { return id[len(id)-1] }

// Is reports whether two are the same repository.
func (id Identity) Is(other Identity) bool {
	return slices.ContainsFunc(id, func(self Incarnation) bool { return slices.Contains(other, self) })
}

// Was reports whether a self of the same repository lies in its past. One deletion can be undone several times, and the results go their own ways.
func (id Identity) Was(self Incarnation) bool {
	return slices.ContainsFunc(id, func(own Incarnation) bool { return own.Repo == self.Repo && own.Born >= self.Born })
}

// Names returns those that the repository has had, the latest first.
func (id Identity) Names() (names []Repo) {
	for _, self := range id {
		if !slices.Contains(names, self.Repo) {
			names = append(names, self.Repo)
		}
	}
	return names
}

// A Line is a repository, and those that it was forked from.
type Line struct {
	// Repos has the repository first, and then its parent.
	Repos []Identity
	// Deleted is the position of the repository's deletion, if the line is that of a [DeletedRepo].
	Deleted Position
	// gap is the sum of the positions at which the selves that it lacks were deleted.
	gap uint64
	// isForgotten says that the repository was erased below format level 7. Only its last name is known, and where it ended.
	isForgotten bool
	endedAt     Position
	lineage     []Ancestor
	// forkedAt has, for each repository but the last, the position of its parent at which it was forked. No build has left those out.
	forkedAt []Position
	// lenders is the names that a gapped line lacks, though it uses their files.
	lenders []Repo
}

// Gapped reports whether a build from before format 7 has left earlier selves out.
func (l Line) Gapped() bool { return l.gap != 0 }

// Line returns that of the state's repository, living or deleted.
func (s *State) Line() Line {
	return newLine(s.Lineage(), s.Version(s.Position), s.Packs, s.Past)
}

// Line returns that of the deleted repository.
func (d DeletedRepo) Line() Line {
	l := newLine(d.Fork.Ancestors, d.Fork.Version, d.Fork.Packs, d.Fork.Past)
	l.Deleted = d.Position
	return l
}

// LastLine is Line for the last repository that the name has had, even an erased one.
func (s *State) LastLine() Line {
	if s.Life != Unborn {
		return s.Line()
	}
	if len(s.Log.Erased) == 0 {
		l := Line{Repos: []Identity{{{Repo: s.Repo, Born: math.MaxUint64}}}, isForgotten: true, endedAt: s.Log.Deleted}
		if s.Log.Forked != 0 { // It may have had other names.
			l.gap = math.MaxUint64
		}
		return l
	}
	version := s.Log.ErasedGap
	for _, a := range s.Log.Erased {
		version += uint64(a.Through)
	}
	l := newLine(s.Log.Erased, version, nil, nil)
	l.lenders = slices.Clip(s.Log.ErasedLenders)
	return l
}

// noteErased precedes the erasure of a deleted repository.
func (s *State) noteErased(e *Entry) {
	line := s.Line()
	s.Log.Erased, s.Log.ErasedGap, s.Log.ErasedLenders = nil, 0, nil
	if e.Format.Legacy().NoErasedLineage || (line.Gapped() && e.Format < Format10) {
		return
	}
	s.Log.ErasedGap, s.Log.ErasedLenders = line.gap, line.lenders
	for _, a := range s.Lineage() {
		kept := Ancestor{Incarnation: a.Incarnation, Through: a.Through, Undeleted: a.Undeleted}
		if line.Gapped() { // Whether it had LFS objects says whether it could have been left out.
			kept.Uploads, kept.Unfinished, kept.LFS.Folder = a.Uploads, a.Unfinished, a.LFS.Folder
		}
		s.Log.Erased = append(s.Log.Erased, kept)
	}
}

// Identity returns that of the state's repository.
func (s *State) Identity() Identity { return identities(s.Lineage())[0] }

func identities(lineage []Ancestor) (repos []Identity) {
	for i, a := range lineage {
		if i == 0 || !a.Undeleted {
			repos = append(repos, nil)
		}
		repos[len(repos)-1] = append(repos[len(repos)-1], a.Incarnation)
	}
	return repos
}

// newLine finds gaps by the version, which is the sum of the positions at which each ancestor was forked or deleted.
func newLine(lineage []Ancestor, version uint64, packs []*Pack, past Past) Line {
	for _, a := range lineage {
		version -= uint64(a.Through)
	}
	l := Line{Repos: identities(lineage), gap: version, lineage: lineage}
	for _, a := range lineage[1:] {
		if !a.Undeleted {
			l.forkedAt = append(l.forkedAt, a.Through)
		}
	}
	if !l.Gapped() {
		return l
	}
	keys := SharedKeys(packs, past.Links(), nil)
	for _, g := range past {
		keys = append(keys, g.origin().DataPrefix())
	}
	for _, key := range keys {
		owner := OwnerOf(key)
		if !slices.Contains(l.lenders, owner) && !slices.ContainsFunc(lineage, func(a Ancestor) bool { return a.Repo == owner }) {
			l.lenders = append(l.lenders, owner)
		}
	}
	return l
}

// Names returns those that the repository has had, or may have had.
func (l Line) Names() []Repo { return append(l.Repos[0].Names(), l.lenders...) }

// AllNames is Names with those of its ancestors.
func (l Line) AllNames() []Repo { return append(slices.Concat(l.Repos...).Names(), l.lenders...) }

// A Kinship says whether one repository is another, or descends from it.
type Kinship uint8

// The kinships.
const (
	Unrelated Kinship = iota
	// Doubtful means that only the selves which a gapped line lacks could tell.
	Doubtful
	Related
)

// From says how the line's repository descends from another line's, and by how many forks. With none, they are the same.
func (l Line) From(other Line) (_ Kinship, forks int) {
	wanted := other.Repos[0]
	for _, a := range l.lineage {
		// Another repository would have taken two positions between them: for this one's deletion, and its own creation.
		wasLast := a.Through == other.endedAt || (!a.Undeleted && a.Through < other.endedAt && other.endedAt <= a.Through+2)
		if other.isForgotten && a.Repo == wanted[0].Repo && wasLast {
			wanted = Identity{a.Incarnation}
		}
	}
	if forks = slices.IndexFunc(l.Repos, wanted.Is); forks >= 0 {
		return Related, forks
	}
	for forks, id := range l.Repos {
		hadName := other.isForgotten && slices.Contains(id.Names(), wanted[0].Repo)
		if hadName || (l.beganAs(forks, other) && (other.mayLack(wanted, id) || l.mayLack(id, wanted))) {
			return Doubtful, forks
		}
	}
	return Unrelated, 0
}

// MayHaveBeen is wider than From. It returns the origins of those of the line's repositories that would be another line's,
// if either had once had a name that it has forgotten.
func (l Line) MayHaveBeen(other Line) (origins []Incarnation) {
	wanted := other.Repos[0]
	for forks, id := range l.Repos {
		cameBefore := (forks > 0 || len(id) > 1) && other.hasRoomFor(id.Origin())
		cameAfter := len(id) > 1 && l.Gapped() && (other.isForgotten || other.Gapped() || l.hasRoomFor(wanted.Origin()))
		if (cameBefore || cameAfter) && (other.isForgotten || l.beganAs(forks, other)) {
			origins = append(origins, id.Origin())
		}
	}
	return origins
}

// MayHaveForgottenParentOf reports whether the self that a related line was forked from can be one that this line lacks.
// Otherwise, unless the line has it, it came of another undelete of the same deletion.
func (l Line) MayHaveForgottenParentOf(fork Line) bool {
	parent, _ := ParentIn(fork.lineage[1:])
	least := uint64(parent.Through)
	if len(fork.Repos[0]) == 1 { // All its gap was its parent's.
		least += fork.gap
	}
	// A build that dropped the parent would have dropped its earlier selves too, unless they had LFS objects.
	for _, earlier := range fork.lineage[len(fork.Repos[0]):][1:len(fork.Repos[1])] {
		i := slices.IndexFunc(l.lineage, func(a Ancestor) bool { return a.Incarnation == earlier.Incarnation })
		if i >= 0 && l.lineage[i].hadNoLFS() {
			return false
		} else if i < 0 && earlier.hadNoLFS() {
			least += uint64(earlier.Through)
		}
	}
	return l.gap > least
}

func (a Ancestor) hadNoLFS() bool {
	return a.Uploads == 0 && a.LFS.Folder == 0 && len(a.Unfinished) == 0
}

// hasRoomFor reports whether a self's deletion can be a part of the gap.
func (l Line) hasRoomFor(self Incarnation) bool { return uint64(self.Born) < l.gap }

// beganAs reports whether one of the line's repositories and another line's were forked from the same at the same position, or neither was forked.
func (l Line) beganAs(i int, other Line) bool {
	isSame := func(a, b Identity) bool { return a[0] == b[0] }
	return slices.Equal(l.forkedAt[i:], other.forkedAt) && slices.EqualFunc(l.Repos[i+1:], other.Repos[1:], isSame)
}

// mayLack reports whether one of the line's repositories may have had one of some selves.
func (l Line) mayLack(own, selves Identity) bool {
	return slices.ContainsFunc(selves, func(self Incarnation) bool {
		isLater := func(known Incarnation) bool { return known.Repo == self.Repo && known.Born > self.Born }
		return l.hasRoomFor(self) && (slices.ContainsFunc(own, isLater) || (slices.Contains(l.lenders, self.Repo) && len(own) > 1))
	})
}

// Shorten returns a lineage without the idle selves that no [Identity] needs. Otherwise each undelete would lengthen it for good.
// Idle says which ancestors are earlier selves with no LFS objects. The latest of a name stays, and takes in the others' Through.
func Shorten(lineage []Ancestor, idle []bool) (short []Ancestor) {
	stays := map[Repo]int{}
	for i, a := range lineage {
		if !a.Undeleted {
			clear(stays) // It is another repository.
		}
		at, found := stays[a.Repo]
		isOrigin := i == len(lineage)-1 || !lineage[i+1].Undeleted
		if idle[i] && found && !isOrigin {
			short[at].Through += a.Through
			continue
		}
		if idle[i] {
			a.Copied = true
			stays[a.Repo] = len(short)
		}
		short = append(short, a)
	}
	return short
}

// DatesOfAge returns the dates by which the age of the repository's events may be judged. A past that came from another log has
// positions that this one may have passed long before.
func (s *State) DatesOfAge(dates Dates) Dates {
	if first := s.FirstDatable(); first > 0 {
		return slices.DeleteFunc(slices.Clone(dates), func(d Date) bool { return d.Position < first })
	}
	return dates
}

// FirstDatable returns the first position whose age this log can tell, or zero if it can tell them all.
func (s *State) FirstDatable() Position {
	if slices.ContainsFunc(s.Past, func(g PastSegment) bool { return g.IsForeignTo(s.Repo) }) {
		return s.Born
	}
	return 0
}
