package wal

import (
	"slices"
	"strings"
)

// Settings are a repository's options and policy. They live in the log, so a
// change binds exactly the pushes that are ordered after it.
type Settings struct {
	// Revision is the position at which the settings were last replaced.
	Revision Position `cbor:"1,keyasint,omitempty"`
	// DefaultBranch is a full ref name. If it is empty, the default branch stays as
	// it is, or is chosen by the first push that may.
	DefaultBranch string `cbor:"2,keyasint,omitempty"`
	PublicRead    bool   `cbor:"3,keyasint,omitempty"`
	// ListAllOnPush turns off the trimming of a huge repository's push listing.
	ListAllOnPush bool `cbor:"4,keyasint,omitempty"`
	// MaxPushBytes and MaxObjectBytes lower the server's limits, unless zero.
	MaxPushBytes   int64        `cbor:"5,keyasint,omitempty"`
	MaxObjectBytes int64        `cbor:"6,keyasint,omitempty"`
	Protections    []Protection `cbor:"7,keyasint,omitempty"`
	Expiries       []Expiry     `cbor:"8,keyasint,omitempty"`
	// ActiveByDefault gives the active view to clients that have chosen no view.
	ActiveByDefault bool `cbor:"9,keyasint,omitempty"`
	// Pinned is patterns, as in a [Protection], of refs that no shortened list leaves out.
	Pinned []string `cbor:"10,keyasint,omitempty"`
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
	LandingsOnly bool `cbor:"5,keyasint,omitempty"`
}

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
}

// ExpiryOf returns the rule with the longest prefix that covers a ref, if any does.
func (s Settings) ExpiryOf(name string) (rule Expiry) {
	for _, e := range s.Expiries {
		if strings.HasPrefix(name, e.Prefix) && len(e.Prefix) > len(rule.Prefix) {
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

// Permit returns what the protections say to an update.
func (s Settings) Permit(u Update, actor string) Code { return s.permit(u, actor, false) }

func (s Settings) permit(u Update, actor string, landing bool) Code {
	for _, p := range s.Protections {
		switch {
		case !Matches(p.Pattern, u.Name):
		case len(p.Writers) > 0 && !slices.Contains(p.Writers, actor):
			return ProtectedFromWriter
		case p.NoDelete && u.New.IsZero():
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
	s.configure(c.Settings)
	s.record(e, Event{Kind: EventConfigure})
	return verdict(Accepted)
}

func (s *State) configure(settings Settings) {
	settings.Revision = s.Position
	s.Settings = settings
	if settings.DefaultBranch != "" {
		s.setDefaultBranch(settings.DefaultBranch)
	}
}
