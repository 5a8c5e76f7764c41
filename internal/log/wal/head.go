package wal

import (
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
)

// HeadRights says what a push may do to the default branch, which Git calls HEAD.
// The zero value, of a token that is limited to some refs, allows nothing.
type HeadRights uint8

// The rights are stored, so their values are fixed. Each includes those before it.
const (
	// MayChooseHead lets a push choose the default branch if there has never been one.
	MayChooseHead HeadRights = iota + 1
	// MayChangeHead lets it delete or rename the default branch.
	MayChangeHead
)

func (s *State) deletesHead(u Update) bool {
	return u.Name == s.Head && u.New.IsZero() && !u.Old.IsZero()
}

// updateHead follows an accepted push. A default branch that is deleted keeps its
// place, so nobody else can take it, unless the same push gives it a new name.
func (s *State) updateHead(p *Push) {
	if s.Head == "" && p.Rights >= MayChooseHead {
		s.setHead(chooseHead(p.Updates))
		return
	}
	deleted := slices.IndexFunc(p.Updates, s.deletesHead)
	if deleted < 0 {
		return
	}
	renames := slices.DeleteFunc(slices.Clone(p.Updates), func(u Update) bool {
		return !u.Old.IsZero() || u.New != p.Updates[deleted].Old
	})
	if name := chooseHead(renames); name != "" {
		settings := s.Settings
		settings.DefaultBranch = name
		s.configure(settings)
	}
}

// chooseHead returns main if it is written, or else master, or else the first branch
// that is, if any.
func chooseHead(updates []Update) (head string) {
	for _, u := range updates {
		switch {
		case u.New.IsZero() || !strings.HasPrefix(u.Name, "refs/heads/"):
		case u.Name == git.DefaultBranch:
			return u.Name
		case head == "" || u.Name == "refs/heads/master":
			head = u.Name
		}
	}
	return head
}

func (s *State) setHead(name string) {
	if name != s.Head {
		s.Head, s.Recent.Trunk = name, nil
	}
}
