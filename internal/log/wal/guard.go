package wal

import "kedge.dev/kedge/internal/log/refs"

// A Guard is all that the protections say to one actor. Every entry that writes a ref asks one:
// a push, each landing of a stack, and a restore. A new rule belongs in [Guard.Judge].
type Guard struct {
	settings  Settings
	namesakes Namesakes
	actor     string
	lands     bool
}

func (s Settings) guardOfPush(actor string, rights DefaultBranchRights) Guard {
	return Guard{settings: s.For(actor), namesakes: s.NamesakesOfPush(actor, rights), actor: actor}
}

func (s Settings) guardOfLanding(l *Landing) Guard {
	g := s.guardOfPush(l.Actor, 0)
	g.namesakes.admin, g.lands = l.Administers, true
	return g
}

// GuardOfRestore is for a restore, which an administrator makes, and which leaves no ref that it has not chosen.
func (s Settings) GuardOfRestore(actor string) Guard {
	g := s.guardOfPush(actor, MayChangeDefault)
	g.namesakes.restores = true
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
	return Accepted, nil
}
