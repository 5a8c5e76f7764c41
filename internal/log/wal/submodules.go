package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kedge.dev/kedge/internal/git"
)

const (
	// MaxBranchSubmodules bounds the names that are recorded of one branch, and maxSubmodules those of a repository.
	MaxBranchSubmodules = 128
	maxSubmodules       = 512
	// maxSubmoduleBranches bounds the branches that are known to have one name.
	maxSubmoduleBranches = 8
)

// Submodules records, from format 9 on, the names of the relative submodules at the tips of the
// branches. No verdict depends on it. The zero value knows nothing, as of an older repository.
type Submodules struct {
	// Never says that no .gitmodules with a relative URL has ever come in, so no push need look for one.
	Never bool `cbor:"1,keyasint,omitempty"`
	// Complete says that every branch has been looked at.
	Complete bool `cbor:"2,keyasint,omitempty"`
	// Lapsed is the position of the last change that did not bring its names.
	Lapsed Position       `cbor:"3,keyasint,omitempty"`
	Names  SubmoduleNames `cbor:"4,keyasint,omitempty"`
}

// SubmoduleNames are shared between states, so a state's are cloned before they are changed.
type SubmoduleNames []Submodule

// A Submodule is a name, and the branches with which it expires. It has only hashes, so that its size is fixed.
type Submodule struct {
	_        struct{} `cbor:",toarray"`
	Name     uint64
	Branches []uint64
	// More says that there was no room for some branch. The name then outlasts those that are known, until a [SubmoduleScan].
	More bool
	// Writer has brought the name, unless it is [administrators]. When there are too many, the one who has brought most loses one.
	Writer uint64
}

// administrators, from format 10 on, is the writer of each name that one of them has pushed, whoever had brought it.
const administrators = 1

func submoduleWriter(actor, agent string) uint64 { return shortHash(actor + "\x00" + agent) }

// IsFrom reports whether a name is known to be an agent's own or an administrator's, and so was not chosen by another agent.
func (s Submodules) IsFrom(name, actor, agent string) bool {
	i := s.Names.index(shortHash(name))
	return i >= 0 && (s.Names[i].Writer == administrators || s.Names[i].Writer == submoduleWriter(actor, agent))
}

// A SubmoduleScan is what a [Touch] reports of all the branches, as they were at a position.
type SubmoduleScan struct {
	At    Position       `cbor:"1,keyasint"`
	Names SubmoduleNames `cbor:"2,keyasint,omitempty"`
	// Tips has the values of the branches that Names lists.
	Tips map[string]git.ID `cbor:"3,keyasint,omitempty"`
}

func shortHash(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}

func (n SubmoduleNames) index(name uint64) int {
	return slices.IndexFunc(n, func(m Submodule) bool { return m.Name == name })
}

// Add notes a branch's names, as far as there is room, and reports whether any now lists the branch.
func (n *SubmoduleNames) Add(branch string, names []string) (listed bool) {
	for _, name := range names {
		hash := shortHash(name)
		if i := n.index(hash); i >= 0 {
			listed = (*n)[i].addBranch(shortHash(branch)) || listed
		} else if len(*n) < maxSubmodules {
			*n = append(*n, Submodule{Name: hash, Branches: []uint64{shortHash(branch)}})
			listed = true
		}
	}
	return listed
}

func (m *Submodule) addBranch(branch uint64) (listed bool) {
	switch {
	case slices.Contains(m.Branches, branch):
	case len(m.Branches) < maxSubmoduleBranches:
		m.Branches = append(slices.Clip(m.Branches), branch)
	default:
		m.More = true
		return false
	}
	return true
}

// without returns a copy that lacks some branches.
func (n SubmoduleNames) without(branches map[uint64]bool) (kept SubmoduleNames) {
	for _, m := range n[:min(len(n), maxSubmodules)] {
		all := m.Branches
		m.Branches = nil
		for _, branch := range all {
			if !branches[branch] {
				m.addBranch(branch)
			}
		}
		if len(m.Branches) > 0 || m.More {
			kept = append(kept, m)
		}
	}
	return kept
}

// merge changes n, which must not be shared.
func (n SubmoduleNames) merge(others SubmoduleNames, writer uint64) SubmoduleNames {
	for _, m := range others {
		i := n.index(m.Name)
		if i < 0 {
			m.Writer = writer
			n = append(n, m).withinBound()
			continue
		}
		if writer == administrators {
			n[i].Writer = writer
		}
		n[i].More = n[i].More || m.More
		for _, branch := range m.Branches {
			n[i].addBranch(branch)
		}
	}
	return n
}

func (n SubmoduleNames) withinBound() SubmoduleNames {
	if len(n) <= maxSubmodules {
		return n
	}
	counts, most, victim := map[uint64]int{}, 0, 0
	for i, m := range n {
		counts[m.Writer]++
		if counts[m.Writer] >= most {
			most = counts[m.Writer]
			victim = i
		}
	}
	return slices.Delete(n, victim, victim+1)
}

// Has reports whether some branch has a name. Unless that is certain, it is the last that was known.
func (s Submodules) Has(name string) (has, certain bool) {
	if i := s.Names.index(shortHash(name)); i >= 0 {
		return true, len(s.Names[i].Branches) > 0
	}
	return false, s.Complete
}

// IsCertain reports whether it is of every name.
func (s Submodules) IsCertain() bool {
	return s.Complete && !slices.ContainsFunc(s.Names, func(m Submodule) bool { return len(m.Branches) == 0 })
}

// noteSubmodules follows each accepted entry. An older entry begins no record, but can make one lapse.
func (s *State) noteSubmodules(e *Entry) {
	record := &s.Submodules
	isBegun := record.Complete || record.Lapsed > 0 || len(record.Names) > 0
	if s.Life != Alive || (e.Format < Format9 && !isBegun) {
		return
	}
	if s.Born == s.Position && e.Fork != nil {
		*record = e.Fork.Submodules
		record.Lapsed = 0 // That was a position of another log.
		record.Names = record.Names.without(nil)
	} else if s.Born == s.Position {
		*record = Submodules{Never: true, Complete: true}
	}
	switch {
	case e.Restore != nil && e.Restore.Submodules != nil:
		given := e.Restore.Submodules
		*record = Submodules{Never: record.Never && given.Never, Complete: true, Names: given.Names.without(nil)}
		if e.Format >= Format10 {
			record.Names = SubmoduleNames{}.merge(record.Names, administrators)
		}
	case e.Restore != nil, e.Push != nil && (e.Format < Format9 || e.Push.LacksSubmodules):
		record.Never = false
		record.Complete = false
		record.Lapsed = s.Position
		// Any branch may have lost its names, so they last only until the scan.
		record.Names = slices.Clone(record.Names)
		for i := range record.Names {
			record.Names[i].Branches = nil
			record.Names[i].More = true
		}
	case e.Push != nil:
		record.Never = record.Never && !e.Push.BringsSubmodules && len(e.Push.Submodules) == 0
		writer := submoduleWriter(e.Actor, e.Agent)
		if e.Format >= Format10 && e.Push.Rights == MayChangeDefault && e.Push.Stack == nil {
			writer = administrators
		}
		record.update(e.Push, writer)
	}
}

func (s *Submodules) update(p *Push, writer uint64) {
	if len(s.Names)+len(p.Submodules) == 0 {
		return
	}
	changed := make(map[uint64]bool, len(p.Updates))
	for _, u := range p.Updates {
		changed[shortHash(u.Name)] = true
	}
	s.Names = s.Names.without(changed).merge(p.Submodules.without(nil), writer)
}

// apply takes in the branches that are still as the scan found them. Each of the others has brought its own names since.
func (scan *SubmoduleScan) apply(s *State) error {
	if !s.aliveSince(scan.At) || s.Submodules.Lapsed > scan.At {
		return nil
	}
	moved := map[uint64]bool{}
	for name, id := range scan.Tips {
		ref, _, err := s.Refs.Get(name)
		if err != nil {
			return err
		}
		moved[shortHash(name)] = ref.ID != id
	}
	known := slices.DeleteFunc(slices.Clone(s.Submodules.Names), func(m Submodule) bool { return len(m.Branches) == 0 })
	s.Submodules.Names = known.without(nil).merge(scan.Names.without(moved), 0)
	s.Submodules.Complete = true
	return nil
}
