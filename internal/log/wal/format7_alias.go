package wal

import (
	"slices"

	"kedge.dev/kedge/internal/log/legacy"
	"kedge.dev/kedge/internal/log/refs"
)

// Entries of format 7 keep their verdicts, so they are judged by these rules, which know fewer aliases than alias.go.

// forbidAliasInFormat7 reports whether a new ref is an alias of a protected branch. An administrator may bring one, as an import does.
func (n Namesakes) forbidAliasInFormat7(name string, present *refs.Map) (bool, error) {
	if n.admin {
		return false, nil
	}
	if slices.Contains(legacy.HeadAliases, name) {
		return slices.ContainsFunc(n.binding, Protection.guardsBranches), nil
	}
	branch, isAlias := legacy.AliasedBranch(name)
	if !isAlias {
		return false, nil
	}
	_, exists, err := present.Get(branch)
	forbids := func(p Protection) bool {
		return p.guardsValue() && Matches(p.Pattern, branch) && (exists || p.Pattern == branch || p.reservesFolder())
	}
	return slices.ContainsFunc(n.binding, forbids), err
}

// forbidBehindAliasInFormat7 reports whether a new ref is a protected branch for which an alias has been planted.
// An administrator may make one, as an import or a restore does.
func (n Namesakes) forbidBehindAliasInFormat7(name string, before, after *refs.Map) (bool, error) {
	aliases := legacy.AliasesOf(name)
	if n.admin || len(aliases) == 0 || !(Settings{Protections: n.all}).Guards(name) {
		return false, nil
	}
	return anyStays(aliases, before, after)
}
