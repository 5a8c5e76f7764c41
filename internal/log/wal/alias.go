package wal

import (
	"slices"
	"strings"

	"kedge.dev/kedge/internal/log/legacy"
	"kedge.dev/kedge/internal/log/refs"
)

// An alias is a ref that Git can find under a name by which another ref is known. Git puts each folder of
// gitRules before a name, even before a full one. So the aliases of a ref are those rules applied to each of its names.

// KeepNamesakesOption is the push option by which an administrator makes a protected ref that already has an alias.
const KeepNamesakesOption = "keep-namesakes"

const remotePrefix = "refs/remotes/"

// gitRules are those of gitrevisions(7), after the name itself. Fetch, pull and push use them too.
var gitRules = []struct{ folder, suffix string }{
	{"refs/", ""}, {tagPrefix, ""}, {branchPrefix, ""}, {remotePrefix, ""}, {remotePrefix, "/HEAD"},
}

// An aliasForm says that prefix+NAME+suffix is an alias of of+NAME.
type aliasForm struct {
	prefix, suffix, of string
	// full forms match a full name. No more exact name avoids them, and a push that would create the ref moves its alias.
	full bool
	// weak forms lose to the ref in every command, so they matter only while it is absent.
	weak bool
}

// aliasForms leaves out namesakes, which a release may have: see [Namesakes.Forbid].
var aliasForms = func() (forms []aliasForm) {
	for _, rule := range gitRules {
		weak := rule.folder == remotePrefix
		add := func(spelled, of string) {
			if prefix := rule.folder + spelled; prefix != of {
				forms = append(forms, aliasForm{prefix, rule.suffix, of, strings.HasPrefix(spelled, "refs/"), weak})
			}
		}
		add("refs/", "refs/")
		add("", "refs/")
		switch rule.folder {
		case remotePrefix:
			add("", branchPrefix)
			add("", tagPrefix)
		case tagPrefix, branchPrefix: // A clone fetches no others.
			add("origin/", branchPrefix)
			add("remotes/origin/", branchPrefix)
			add("refs/remotes/origin/", branchPrefix)
		}
	}
	return forms
}()

// headAliases stand for the default branch. Any protected branch can become that.
var headAliases = append([]string{"refs/heads/refs/remotes/origin/HEAD", "refs/tags/refs/remotes/origin/HEAD"}, legacy.HeadAliases...)

// original returns the ref of which a name is this form of alias.
func (f aliasForm) original(alias string) (string, bool) {
	rest, begins := strings.CutPrefix(alias, f.prefix)
	if !begins {
		return "", false
	}
	rest, ends := strings.CutSuffix(rest, f.suffix)
	return f.of + rest, ends
}

// aliasesOf returns the names that would be aliases of a ref that exists.
func aliasesOf(name string) (aliases []string) {
	for _, f := range aliasForms {
		if rest, inside := strings.CutPrefix(name, f.of); inside && !f.weak {
			aliases = append(aliases, f.prefix+rest)
		}
	}
	return aliases
}

// NamesTakenFor returns the namesakes and aliases that [KeepNamesakesOption] accepts beside a ref.
func NamesTakenFor(name string) []string { return append(shadowsOf(name), aliasesOf(name)...) }

// forbidAlias reports whether an update writes an alias of a protected ref. An administrator may, as an import does.
func (n Namesakes) forbidAlias(u Update, present *refs.Map) (bool, error) {
	if n.admin || len(n.all) == 0 || u.New.IsZero() || u.New == u.Old {
		return false, nil
	}
	if (Settings{Protections: n.all}).IsFullAlias(u.Name) {
		return true, nil
	}
	// Work may go on in a branch such as origin/main that an administrator has kept. Git prefers only a tag to a clone's own refs.
	if !u.Old.IsZero() && !strings.HasPrefix(u.Name, tagPrefix) {
		return false, nil
	}
	if slices.Contains(headAliases, u.Name) && slices.ContainsFunc(n.binding, Protection.guardsBranches) {
		return true, nil
	}
	for _, f := range aliasForms {
		name, isAlias := f.original(u.Name)
		if !isAlias || !(Settings{Protections: n.all}).Guards(name) {
			continue
		}
		_, exists, err := present.Get(name)
		if err != nil {
			return false, err
		}
		forbids := func(p Protection) bool {
			return p.guardsValue() && Matches(p.Pattern, name) && (exists || p.Pattern == name || p.reservesFolder())
		}
		loses := exists && f.weak
		if !loses && slices.ContainsFunc(n.binding, forbids) {
			return true, nil
		}
	}
	return false, nil
}

// forbidBehindAlias reports whether an update makes a protected ref for which an alias may have been planted.
func (n Namesakes) forbidBehindAlias(u Update, before, after *refs.Map) (bool, error) {
	if n.intended || !u.Old.IsZero() || u.New.IsZero() || !(Settings{Protections: n.all}).Guards(u.Name) {
		return false, nil
	}
	return anyStays(aliasesOf(u.Name), before, after)
}

func anyStays(names []string, before, after *refs.Map) (bool, error) {
	for _, name := range names {
		if _, existed, err := before.Get(name); err != nil {
			return false, err
		} else if !existed {
			continue
		}
		if _, stays, err := after.Get(name); stays || err != nil {
			return stays, err
		}
	}
	return false, nil
}

// IsFullAlias reports whether Git would find a ref under the full name of a protected one.
// Receivers ask it where the log does not: for landings, and below format level 8.
func (s Settings) IsFullAlias(ref string) bool {
	return slices.ContainsFunc(aliasForms, func(f aliasForm) bool {
		name, isAlias := f.original(ref)
		return f.full && isAlias && s.Guards(name)
	})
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
