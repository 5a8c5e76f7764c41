package wal

import (
	"cmp"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

// A Guard is all that the protections say to one actor. Every entry that writes a ref asks one:
// a push, each landing of a stack, and a restore. A new rule belongs in [Guard.Judge]. These are the exceptions:
//
//   - a mirror's push gets the zero Guard, since the other host has judged it;
//   - a landing passes LandingsOnly, and its checks are those of its source;
//   - a [QueueStep] is judged by its queue, whose landings have each been judged, and so are the refs that servers keep;
//   - an administrator, and so an import or a restore, may bring namesakes and stand-ins: see [Namesakes].
type Guard struct {
	settings  Settings
	namesakes Namesakes
	checks    Checks
	actor     string
	lands     bool
	// source is the landing's. If that is of edits it is zero, which has no checks.
	source git.ID
	// format chooses the rules for the refs that Git uses in place of a protected one. It is set only for a push.
	format Format
}

func (s *State) guardOfPush(actor string, rights DefaultBranchRights) Guard {
	return Guard{settings: s.Settings.For(actor), namesakes: s.Settings.NamesakesOfPush(actor, rights), checks: s.Checks(), actor: actor}
}

func (s *State) guardOfLanding(l *Landing) Guard {
	g := s.guardOfPush(l.Actor, 0)
	g.namesakes.admin, g.lands = l.Administers, true
	g.source = l.Source
	return g
}

// GuardOfRestore is for a restore, which an administrator makes, and which leaves no ref that it has not chosen.
func (s *State) GuardOfRestore(actor string) Guard {
	g := s.guardOfPush(actor, MayChangeDefault)
	g.namesakes.intended = true
	return g
}

// Judge returns what the protections say to an update, given the refs before and after its entry.
func (g Guard) Judge(u Update, before, after *refs.Map) (Code, error) {
	if code := g.settings.permit(u, g.actor, g.lands); code != Accepted {
		return code, nil
	}
	if shadows, err := g.namesakes.Forbid(u, before, after); shadows || err != nil {
		return ProtectedFromShadow, err
	}
	if g.format != 0 && !g.format.Legacy().AnyAliases {
		if !u.New.IsZero() && u.New != u.Old && g.namesakes.forbidReplacement(u.Name) {
			return ProtectedFromReplacement, nil
		}
		if forbidden, err := g.forbidsAlias(u, before, after); forbidden || err != nil {
			return ProtectedFromShadow, err
		}
	}
	checked, isQueues := cmp.Or(u.Peeled, u.New), g.leavesToQueue(u)
	switch {
	case g.lands:
		checked = g.source
	case isQueues:
		return Queued, nil
	case u.New.IsZero() || u.New == u.Old:
		return Accepted, nil
	}
	code, _, err := g.checks.judgeBy(g.settings, u.Name, checked)
	if isQueues && code != ChecksFailed {
		code = Queued
	}
	return code, err
}

// leavesToQueue reports whether only a [QueueStep] may make an update. A push may delete a candidate's ref, which is then made again.
func (g Guard) leavesToQueue(u Update) bool {
	if u.Old == u.New || !g.settings.HasQueues() {
		return false
	}
	if strings.HasPrefix(u.Name+"/", CandidatePrefix) {
		return g.format != 0 && !u.New.IsZero()
	}
	return !u.Old.IsZero() && g.settings.HasQueue(u.Name)
}

func (g Guard) forbidsAlias(u Update, before, after *refs.Map) (bool, error) {
	switch {
	case !g.format.Legacy().FewerAliases:
		if alias, err := g.namesakes.forbidAlias(u, after); alias || err != nil {
			return alias, err
		}
		return g.namesakes.forbidBehindAlias(u, before, after)
	case u.Old.IsZero() && !u.New.IsZero():
		if alias, err := g.namesakes.forbidAliasInFormat7(u.Name, after); alias || err != nil {
			return alias, err
		}
		return g.namesakes.forbidBehindAliasInFormat7(u.Name, before, after)
	}
	return false, nil
}
