package wal

import (
	"cmp"
	"strings"

	"kedge.dev/kedge/internal/log/refs"
)

// People and scripts ask for refs by short names. For "main" Git takes refs/main, then refs/tags/main, and only
// then the branch; for "origin/main" it takes a tag of that name before the remote's branch. But git clone --branch
// and the API take a branch before a tag. So whoever may write such a name decides what others get for a protected one.

const (
	branchPrefix = "refs/heads/"
	tagPrefix    = "refs/tags/"
)

// Shadows reports whether an update writes a ref that would be taken for a protected one, by the
// refs both before and after its change. The settings must be those [Settings.For] its actor.
func (s Settings) Shadows(u Update, before, after *refs.Map) (bool, error) {
	if shadows, err := s.shadowsIn(u, before); !shadows {
		return false, err
	}
	return s.shadowsIn(u, after)
}

func (s Settings) shadowsIn(u Update, present *refs.Map) (bool, error) {
	if len(s.Protections) == 0 || u.New.IsZero() || u.Old == u.New {
		return false, nil
	}
	for _, name := range shadowedBy(u) {
		for _, p := range s.Protections {
			if !Matches(p.Pattern, name) {
				continue
			}
			if forbidden, err := p.forbidsShadow(u, name, present); forbidden || err != nil {
				return forbidden, err
			}
		}
	}
	return false, nil
}

// shadowedBy returns the names that an update's ref can be taken for.
func shadowedBy(u Update) []string {
	if short, isBranch := strings.CutPrefix(u.Name, branchPrefix); isBranch {
		if !u.Old.IsZero() {
			return nil // Work goes on in a branch that was there before its tag.
		}
		return []string{tagPrefix + short}
	}
	short, isTag := strings.CutPrefix(u.Name, tagPrefix)
	var names []string
	if !isTag {
		short = strings.TrimPrefix(u.Name, "refs/")
		names = append(names, tagPrefix+short)
	}
	names = append(names, branchPrefix+short)
	if branch, tracks := strings.CutPrefix(strings.TrimPrefix(short, "remotes/"), "origin/"); tracks {
		names = append(names, branchPrefix+branch)
	}
	return names
}

// forbidsShadow judges an update of a ref that would be taken for one that the protection covers.
func (p Protection) forbidsShadow(u Update, name string, present *refs.Map) (bool, error) {
	excluded := len(p.Writers) > 0
	if !excluded && !p.NoForce && !p.LandingsOnly {
		return false, nil // The actor could give the ref itself any value.
	}
	ref, exists, err := present.Get(name)
	exact := p.Pattern == name
	switch {
	case err != nil:
		return false, err
	case exists:
		// One who may write a release's branch may tag it with its own name, or branch from its tag.
		sameCommit := cmp.Or(u.Peeled, u.New) == cmp.Or(ref.Peeled, ref.ID)
		return excluded || exact || !sameCommit, nil
	case exact:
		return true, nil
	}
	// A shadow could be planted before its ref is made. But only a folder of names, such as release/*,
	// is kept free of that: to protect every branch or tag, or v*, must not forbid all of the other kind.
	folder := strings.HasSuffix(p.Pattern, "/*") && strings.Count(p.Pattern, "/") > strings.Count(branchPrefix, "/")
	return excluded && folder && !strings.HasPrefix(u.Name, branchPrefix), nil
}
