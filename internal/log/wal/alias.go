package wal

import (
	"slices"
	"strings"

	"kedge.dev/kedge/internal/log/refs"
)

// An alias is a ref with a name by which a clone knows a branch, such as origin/main or HEAD. The log's rules for them are of format 7.

// KeepNamesakesOption is the push option with which an administrator makes a protected branch beside its alias. Before format 8 none was needed.
const KeepNamesakesOption = "keep-namesakes"

// headAliases stand for the default branch. Any protected branch can become that.
var headAliases = []string{
	"refs/HEAD", "refs/origin", "refs/origin/HEAD",
	"refs/heads/HEAD", "refs/heads/origin", "refs/heads/origin/HEAD", "refs/heads/remotes/origin/HEAD",
	"refs/tags/HEAD", "refs/tags/origin", "refs/tags/origin/HEAD", "refs/tags/remotes/origin/HEAD",
}

// aliasFolders have the branches that stand for another. Such tags are namesakes.
var aliasFolders = []string{branchPrefix + "origin/", branchPrefix + "remotes/origin/"}

// forbidAlias reports whether a new ref is an alias of a protected branch. An administrator may bring one, as an import does.
func (n Namesakes) forbidAlias(name string, present *refs.Map) (bool, error) {
	if n.admin {
		return false, nil
	}
	if slices.Contains(headAliases, name) {
		return slices.ContainsFunc(n.binding, Protection.guardsBranches), nil
	}
	for _, folder := range aliasFolders {
		if short, inside := strings.CutPrefix(name, folder); inside {
			branch := branchPrefix + short
			_, exists, err := present.Get(branch)
			forbids := func(p Protection) bool {
				return p.guardsValue() && Matches(p.Pattern, branch) && (exists || p.Pattern == branch || p.reservesFolder())
			}
			return slices.ContainsFunc(n.binding, forbids), err
		}
	}
	return false, nil
}

// forbidBehindAlias reports whether a new ref is a protected branch for which an alias has been planted.
func (n Namesakes) forbidBehindAlias(name string, before, after *refs.Map) (bool, error) {
	short, isBranch := strings.CutPrefix(name, branchPrefix)
	if !isBranch || !(Settings{Protections: n.all}).Guards(name) {
		return false, nil
	}
	for _, folder := range slices.Concat(aliasFolders, []string{tagPrefix + "origin/", tagPrefix + "remotes/origin/"}) {
		_, existed, err := before.Get(folder + short)
		if err != nil {
			return false, err
		}
		if _, stays, err := after.Get(folder + short); (existed && stays) || err != nil {
			return stays, err
		}
	}
	return false, nil
}

func (p Protection) guardsBranches() bool {
	_, _, guards := p.guardsIn(branchPrefix)
	return guards
}

func (s Settings) shadowsOfHead(present *refs.Map, limit int) (found []Shadow, _ error) {
	i := slices.IndexFunc(s.Protections, Protection.guardsBranches)
	if i < 0 {
		return nil, nil
	}
	for _, name := range headAliases {
		if _, exists, err := present.Get(name); err != nil {
			return nil, err
		} else if exists && len(found) < limit {
			found = append(found, Shadow{name, s.Protections[i].Pattern})
		}
	}
	return found, nil
}
