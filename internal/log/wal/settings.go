package wal

import (
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
)

// Settings are a repository's options and policy. They live in the log, so a
// change binds exactly the pushes that are ordered after it.
type Settings struct {
	// Revision is the position at which the settings were last replaced.
	Revision Position `cbor:"1,keyasint,omitempty"`
	// DefaultBranch is a full ref name. If it is empty, the default branch stays as
	// it is, or is chosen by the first push that may.
	DefaultBranch string `cbor:"2,keyasint,omitempty"`
	// PublicRead lets anyone read without a token. The gain was not measured. It is off so that nothing is published
	// by mistake. Turn it on for code that is meant for all who can reach the servers. No journal entry covers it.
	PublicRead bool `cbor:"3,keyasint,omitempty"`
	// ListAllOnPush turns off the trimming of a huge repository's push listing.
	// Only the active view trims it, so this makes git push --prune and --mirror see every ref in that view too. The
	// gain was not measured. It is off because each push is then sent every ref: for 2 million, 150 MB before
	// compression. Turn it on if clients with the active view need those options. See
	// journal/bugs/fixed/unlisted-refs-skipped.md.
	ListAllOnPush bool `cbor:"4,keyasint,omitempty"`
	// MaxPushBytes and MaxObjectBytes lower the server's limits, unless zero.
	// They bound what one push can store or cost. The gain was not measured. They are off because the server's limits
	// apply anyway, and lower ones may refuse honest pushes. Set them if untrusted writers need no large files. See
	// journal/decisions/object-checks.md.
	MaxPushBytes   int64 `cbor:"5,keyasint,omitempty"`
	MaxObjectBytes int64 `cbor:"6,keyasint,omitempty"`
	// Protections keep writers from forcing, deleting or changing some refs, as their fields say. That is a gain in
	// safety, and was not measured. There are none by default, since they bind administrators too, and only the owner
	// knows which refs matter. Set them for branches and tags that others rely on. No journal entry covers the choice;
	// journal/reviews/security-review.md looked for ways past them.
	Protections []Protection `cbor:"7,keyasint,omitempty"`
	// Expiries keep abandoned branches from piling up. The gain was not measured. There are none by default, since
	// they delete branches. Set one for a prefix under which agents leave branches behind. No journal entry covers the
	// choice; journal/bugs/fixed/expiry-never-due.md says how a quiet repository's are found.
	Expiries []Expiry `cbor:"8,keyasint,omitempty"`
	// ActiveByDefault gives the active view to clients that have chosen no view.
	// On an earlier build, with 2 million refs, Git 2.55 fetched a branch in 74 ms with it and 1,219 without, and made
	// a depth-1 clone in 261 ms and 4,974. It is off because a list that can leave out an acknowledged push must be
	// someone's choice. Turn it on beyond 10,000 branches and tags, if clients cannot be given views. See
	// journal/decisions/active-view.md.
	ActiveByDefault bool `cbor:"9,keyasint,omitempty"`
	// Pinned is patterns, as in a [Protection], of refs that no shortened list leaves out.
	// It keeps idle refs, such as releases, in the active view. The gain was not measured. It is empty because each
	// ref lengthens those lists. Set it for refs that clients must see without naming them. See
	// journal/decisions/active-view.md.
	Pinned []string `cbor:"10,keyasint,omitempty"`
	// ExternalLFS lets pushes point to LFS objects that the repository lacks. The gain was not measured. It is off
	// because Git LFS can skip its uploads without a word. Turn it on if clients keep the objects on another server,
	// and no .lfsconfig says so. See journal/bugs/fixed/lfs-after-set-url.md.
	ExternalLFS bool `cbor:"110,keyasint,omitempty"`
	// Mirror is set by kedge mirror. See journal/decisions/mirror.md.
	Mirror *Mirror `cbor:"170,keyasint,omitempty"`
}

// A Protection restricts updates to some refs.
type Protection struct {
	// Pattern is a full ref name, or a prefix followed by "*".
	Pattern  string `cbor:"1,keyasint"`
	NoForce  bool   `cbor:"2,keyasint,omitempty"`
	NoDelete bool   `cbor:"3,keyasint,omitempty"`
	// Writers, unless empty, are the only actors who may update the refs.
	Writers []string `cbor:"4,keyasint,omitempty"`
	// LandingsOnly refuses every change to a ref that exists, but a [Landing].
	// So no push can undo the work of a stack that is on its way. The gain of this setting was not measured. It is off
	// because it refuses pushes, deletions and restores. Turn it on for a branch on which many agents land. See
	// journal/decisions/landing.md for landings.
	LandingsOnly bool `cbor:"5,keyasint,omitempty"`
	// Checks must have passed on a ref's new value, or on the source of a [Landing]. So a branch waits for CI, with no
	// bot as its only writer. There are none by default, since only the owner knows what its CI reports. Set them for
	// a branch that must take only tested changes. See journal/decisions/checks.md.
	Checks []RequiredCheck `cbor:"6,keyasint,omitempty"`
	// MayDelete, from format 9, keeps NoForce from bringing NoDelete. Without that rule a writer can delete a ref, and
	// make it again at an older commit. Turn it on for branches that must only grow while they last.
	MayDelete bool `cbor:"950,keyasint,omitempty"`
	// Queue, from format 9, lets a branch that exists take only the candidates of its [Queue]. So two changes that each
	// pass cannot break it together. It is off because CI must then test candidates too, and a landing takes two runs.
	// Turn it on for a branch that must always pass. See journal/decisions/merge-queue.md.
	Queue bool `cbor:"1100,keyasint,omitempty"`
}

// ForbidsDeletion reports whether the refs must stay.
func (p Protection) ForbidsDeletion() bool { return p.NoDelete || (p.NoForce && !p.MayDelete) }

// Matches reports whether a pattern covers a ref.
func Matches(pattern, name string) bool {
	if prefix, ok := strings.CutSuffix(pattern, "*"); ok {
		return strings.HasPrefix(name, prefix)
	}
	return name == pattern
}

// An Expiry deletes the branches under a prefix once they have had no push for a time.
type Expiry struct {
	Prefix  string `cbor:"1,keyasint"`
	Seconds int64  `cbor:"2,keyasint"`
	// Whole, from format 9 on, says that Prefix is a name and a folder, as in a view, and not the start of any name.
	Whole bool `cbor:"960,keyasint,omitempty"`
}

// ExpiryOf returns the rule with the longest prefix that covers a ref, if any does.
func (s Settings) ExpiryOf(name string) (rule Expiry) {
	for _, e := range s.Expiries {
		covers := strings.HasPrefix(name, e.Prefix) && (!e.Whole || auth.ParseView(e.Prefix).Has(name))
		if covers && len(e.Prefix) > len(rule.Prefix) {
			rule = e
		}
	}
	return rule
}

// For returns the settings as they bind one actor. Permit then searches no list of writers,
// which every replica would otherwise do for each of millions of updates.
func (s Settings) For(actor string) Settings {
	s.Protections = slices.Clone(s.Protections)
	for i, p := range s.Protections {
		if slices.Contains(p.Writers, actor) {
			s.Protections[i].Writers = nil
		}
	}
	return s
}

// under returns the settings as they judge an entry of a format. Before format 9, NoForce let a ref be deleted.
func (s Settings) under(format Format) Settings {
	if format < Format9 {
		s.Protections = slices.Clone(s.Protections)
		for i := range s.Protections {
			s.Protections[i].MayDelete = true
		}
	}
	return s
}

// FirstOverlooked returns the first of a push's updates that the protections forbid, but an entry of its format would make, or -1.
// Its receiver must refuse that one.
func (s Settings) FirstOverlooked(p *Push, actor string, format Format) int {
	if format >= Format9 || claimsMirror(p.Options) {
		return -1
	}
	logged := s.under(format)
	return slices.IndexFunc(p.Updates, func(u Update) bool {
		return u.New.IsZero() && s.Permit(u, actor) == ProtectedFromDelete && logged.Permit(u, actor) == Accepted
	})
}

// Permit returns what the protections say to an update.
func (s Settings) Permit(u Update, actor string) Code { return s.permit(u, actor, false) }

func (s Settings) permit(u Update, actor string, landing bool) Code {
	if s.Mirror.reserves(u.Name) {
		return Mirrored
	}
	for _, p := range s.Protections {
		switch {
		case !Matches(p.Pattern, u.Name):
		case len(p.Writers) > 0 && !slices.Contains(p.Writers, actor):
			return ProtectedFromWriter
		case p.ForbidsDeletion() && u.New.IsZero():
			return ProtectedFromDelete
		case p.NoForce && u.Forced:
			return ProtectedFromForce
		case p.LandingsOnly && !landing && !u.Old.IsZero():
			return ProtectedFromPush
		}
	}
	return Accepted
}

// Configure replaces the settings, if they are still at Settings.Revision.
type Configure struct {
	Settings Settings `cbor:"1,keyasint"`
}

func (c *Configure) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	if c.Settings.Revision != s.Settings.Revision {
		return verdict(Outdated)
	}
	s.changeMirror(e, c.Settings.Mirror)
	s.configure(c.Settings)
	return s.accept(e, Event{Kind: EventConfigure})
}

func (s *State) configure(settings Settings) {
	settings.Revision = s.Position
	s.Settings = settings
	if settings.DefaultBranch != "" {
		s.setDefaultBranch(settings.DefaultBranch)
	}
}
