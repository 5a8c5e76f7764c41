package wal

import (
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// DefaultBranchRights says what a push may do to the default branch, which Git calls HEAD.
// The zero value, of a token that is limited to some refs, allows nothing.
type DefaultBranchRights uint8

// The rights are stored, so their values are fixed. Each includes those before it.
const (
	// MayChooseDefault lets a push choose the default branch if there has never been one.
	MayChooseDefault DefaultBranchRights = iota + 1
	// MayChangeDefault lets it delete or rename the default branch.
	MayChangeDefault
)

func (s *State) deletesDefaultBranch(u Update) bool {
	return u.Name == s.DefaultBranch && u.New.IsZero() && !u.Old.IsZero()
}

// updateDefaultBranch follows an accepted push. A default branch that is deleted keeps its
// place, so nobody else can take it, unless the same push gives it a new name.
func (s *State) updateDefaultBranch(p *Push, actor string) {
	if s.DefaultBranch == "" {
		// Until there is one, clones are given main. So whoever writes main makes it the default,
		// and only someone who could have done that may choose another.
		mayWriteMain := p.Rights >= MayChooseDefault && s.Settings.Permit(Update{Name: git.DefaultBranch, New: someID}, actor) == Accepted
		if name := chooseDefaultBranch(p.Updates); name == git.DefaultBranch || mayWriteMain || p.Rights == MayChangeDefault {
			s.setDefaultBranch(name)
		}
		return
	}
	deleted := slices.IndexFunc(p.Updates, s.deletesDefaultBranch)
	if deleted < 0 {
		return
	}
	renames := slices.DeleteFunc(slices.Clone(p.Updates), func(u Update) bool {
		return !u.Old.IsZero() || u.New != p.Updates[deleted].Old
	})
	if name := chooseDefaultBranch(renames); name != "" {
		settings := s.Settings
		settings.DefaultBranch = name
		s.configure(settings)
	}
}

// chooseDefaultBranch returns main if it is written, or else master, or else the first branch
// that is, if any.
func chooseDefaultBranch(updates []Update) (branch string) {
	for _, u := range updates {
		switch {
		case u.New.IsZero() || !strings.HasPrefix(u.Name, "refs/heads/"):
		case u.Name == git.DefaultBranch:
			return u.Name
		case branch == "" || u.Name == "refs/heads/master":
			branch = u.Name
		}
	}
	return branch
}

func (s *State) setDefaultBranch(name string) {
	if name != s.DefaultBranch {
		s.DefaultBranch, s.Recent.DefaultTips = name, nil
	}
}

// maxFormerDefaults bounds the changes of the default branch that are remembered.
const maxFormerDefaults = 64

// A FormerDefault is the branch that was the default before a position. Its name is empty if that has been forgotten.
type FormerDefault struct {
	_      struct{} `cbor:",toarray"`
	Before Position
	Name   string
}

// noteFormerDefault follows an entry that has replaced a living repository's default branch.
func (s *State) noteFormerDefault(name string) {
	kept := slices.DeleteFunc(slices.Clone(s.FormerDefaults), func(f FormerDefault) bool { return f.Before <= s.Expired })
	if len(kept) == maxFormerDefaults {
		kept = kept[1:]
		kept[0].Name = ""
	}
	s.FormerDefaults = append(kept, FormerDefault{Before: s.Position, Name: name})
}

// DefaultBranchAt is DefaultBranch at a retained position. It reports false if that has been forgotten.
// The changes that formats before 7 logged are not seen.
func (f *Facts) DefaultBranchAt(at Position) (name string, known bool) {
	for _, former := range f.FormerDefaults {
		if at < former.Before {
			return former.Name, former.Name != ""
		}
	}
	return f.DefaultBranch, true
}
