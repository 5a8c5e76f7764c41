package wal

import (
	"slices"
	"strings"

	"kedge.dev/kedge/internal/log/refs"
)

// Entries of format 7 keep their verdicts, so they are judged by these rules, which know fewer aliases than alias.go.

var format7HeadAliases = []string{
	"refs/HEAD", "refs/origin", "refs/origin/HEAD",
	"refs/heads/HEAD", "refs/heads/origin", "refs/heads/origin/HEAD", "refs/heads/remotes/origin/HEAD",
	"refs/tags/HEAD", "refs/tags/origin", "refs/tags/origin/HEAD", "refs/tags/remotes/origin/HEAD",
}

// aliasFolders have the branches that stand for another. Such tags are namesakes.
var aliasFolders = []string{branchPrefix + "origin/", branchPrefix + "remotes/origin/"}

// forbidAliasInFormat7 reports whether a new ref is an alias of a protected branch. An administrator may bring one, as an import does.
func (n Namesakes) forbidAliasInFormat7(name string, present *refs.Map) (bool, error) {
	if n.admin {
		return false, nil
	}
	if slices.Contains(format7HeadAliases, name) {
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

// forbidBehindAliasInFormat7 reports whether a new ref is a protected branch for which an alias has been planted.
// An administrator may make one, as an import or a restore does.
func (n Namesakes) forbidBehindAliasInFormat7(name string, before, after *refs.Map) (bool, error) {
	short, isBranch := strings.CutPrefix(name, branchPrefix)
	if n.admin || !isBranch || !(Settings{Protections: n.all}).Guards(name) {
		return false, nil
	}
	aliases := []string{aliasFolders[0] + short, aliasFolders[1] + short, tagPrefix + "origin/" + short, tagPrefix + "remotes/origin/" + short}
	return anyStays(aliases, before, after)
}
