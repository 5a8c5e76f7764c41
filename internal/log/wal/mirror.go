package wal

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

const (
	// mirrorOption starts each [Mirror.Option].
	mirrorOption = "kedge-mirror="
	// SlicePrefix starts the names of the refs under which an import or a mirror sends a long history.
	SlicePrefix = "refs/kedge"
	// maxEndedMirrors bounds those that a name remembers.
	maxEndedMirrors = 64
)

// The states of a [Mirror]. They are stored.
const (
	// MirrorChecking refuses every push to the other host's refs, while the mirror looks for work that it would overwrite.
	MirrorChecking = "checking"
	// MirrorActive refuses all but the mirror's. So whatever those refs have came from the other host.
	MirrorActive = "active"
	// MirrorFinished refuses only the mirror's, so that one which was left running undoes nothing.
	MirrorFinished = "finished"
)

// A Mirror says which refs belong to another host.
type Mirror struct {
	// Of is that host's URL, with no credentials. No server uses it.
	Of    string `cbor:"1,keyasint"`
	State string `cbor:"2,keyasint"`
	// Only and Except are patterns, as in a [Protection]. An empty Only is every ref.
	Only   []string     `cbor:"3,keyasint,omitempty"`
	Except []string     `cbor:"4,keyasint,omitempty"`
	Source MirrorSource `cbor:"220,keyasint,omitzero"`
}

// A MirrorSource is what a mirror knows of the repository that it has copied. A URL alone may come to name another.
type MirrorSource struct {
	// ID is the one that another Kedge tells. Of a release that tells none, Position is one at which the repository existed.
	ID       string   `cbor:"1,keyasint,omitempty"`
	Position Position `cbor:"2,keyasint,omitempty"`
	// Credentials is only read: earlier releases recorded a digest of those with which the source was listed.
	Credentials string `cbor:"3,keyasint,omitempty"`
	// LifetimeSeconds is that of a fork. The copy gets it too, from the entry that records it.
	LifetimeSeconds int64 `cbor:"4,keyasint,omitempty"`
}

// An EndedMirror is one that has left the settings: it was replaced, or its repository was deleted.
type EndedMirror struct {
	Option string `cbor:"1,keyasint"`
	// Finished says that it had been, and that no mirror has begun since.
	Finished bool `cbor:"2,keyasint,omitempty"`
	// SourceID is that of its [MirrorSource].
	SourceID string `cbor:"3,keyasint,omitempty"`
}

// Covers reports whether the patterns select a ref.
func (m Mirror) Covers(name string) bool {
	matches := func(pattern string) bool { return Matches(pattern, name) }
	return (len(m.Only) == 0 || slices.ContainsFunc(m.Only, matches)) && !slices.ContainsFunc(m.Except, matches)
}

// Within reports whether the patterns plainly select no ref that another mirror's leave out.
func (m Mirror) Within(other Mirror) bool {
	hasAll := func(patterns, some []string) bool {
		return !slices.ContainsFunc(some, func(pattern string) bool { return !slices.Contains(patterns, pattern) })
	}
	return hasAll(m.Except, other.Except) && (len(other.Only) == 0 || (len(m.Only) > 0 && hasAll(other.Only, m.Only)))
}

// Option returns the push option of the mirror's own pushes. It depends on the URL and the
// patterns, so that a mirror which has been replaced, and was left running, changes nothing.
func (m Mirror) Option() string {
	return fmt.Sprintf("%s%.8x", mirrorOption, sha256.Sum256(fmt.Appendf(nil, "%x %x %x", m.Of, m.Only, m.Except)))
}

func (m *Mirror) reserves(name string) bool {
	return m != nil && m.State != MirrorFinished && m.Covers(name)
}

func (m *Mirror) source() MirrorSource {
	if m == nil {
		return MirrorSource{}
	}
	return m.Source
}

// guard returns false for a push that claims to be a mirror's, and is not. No protection but [Settings.permitDrop] binds one that is,
// since it only repeats what the refs' owner has accepted.
func (p *Push) guard(s *State, e *Entry) (Guard, bool) {
	m := s.Settings.Mirror
	claims := claimsMirror(p.Options)
	if !claims || (m == nil && e.Format.Legacy().UnboundMirrors) {
		g := s.guardOfPush(e.Actor, p.Rights)
		g.format, g.settings = e.Format, g.settings.under(e.Format)
		g.namesakes.intended = !e.Format.Legacy().NoKeepNamesakes && g.namesakes.admin && slices.Contains(p.Options, KeepNamesakesOption)
		return g, true
	}
	if m == nil || m.State != MirrorActive || p.Rights != MayChangeDefault || !slices.Contains(p.Options, m.Option()) {
		return Guard{}, false
	}
	isAnothers := func(u Update) bool { return !m.Covers(u.Name) && !strings.HasPrefix(u.Name, SlicePrefix) }
	return Guard{}, e.Format.Legacy().UnboundMirrors || !slices.ContainsFunc(p.Updates, isAnothers)
}

func claimsMirror(options []string) bool {
	return slices.ContainsFunc(options, func(o string) bool { return strings.HasPrefix(o, mirrorOption) })
}

// isSliceRef reports whether a ref only holds a part of a history that is on its way.
func isSliceRef(name string) bool {
	return strings.HasPrefix(name, SlicePrefix+"/import") || strings.HasPrefix(name, SlicePrefix+"-import-")
}

// permitDrop returns what the protections say to a mirror that deletes or rewinds a ref. The other host has judged
// who may write it, and after which checks, but cannot waive what may never be lost here.
func (s Settings) permitDrop(u Update) Code {
	for _, p := range s.Protections {
		switch {
		case !Matches(p.Pattern, u.Name):
		case p.ForbidsDeletion() && u.New.IsZero():
			return ProtectedFromDelete
		case p.NoForce && u.Forced:
			return ProtectedFromForce
		}
	}
	return Accepted
}

// changeMirror comes before an entry gives the name another mirror, or none.
func (s *State) changeMirror(e *Entry, next *Mirror) {
	if e.Format.Legacy().NoEndedMirrors {
		return
	}
	present := s.Settings.Mirror
	ended := slices.Clone(s.Log.EndedMirrors)
	forget := func(m *Mirror) {
		ended = slices.DeleteFunc(ended, func(one EndedMirror) bool { return one.Option == m.Option() })
	}
	if present != nil && present.State != MirrorChecking && (next == nil || next.Option() != present.Option()) {
		forget(present)
		ended = append(ended, present.ended())
	}
	if next != nil && next.State != MirrorFinished {
		forget(next)
		for i := range ended {
			ended[i].Finished = false
		}
		if lifetime := next.Source.LifetimeSeconds; lifetime != present.source().LifetimeSeconds {
			s.Descent.LifetimeSeconds = lifetime
			s.Descent.LifetimeFrom = s.Position
		}
	}
	s.Log.EndedMirrors = nil
	if len(ended) > 0 {
		s.Log.EndedMirrors = ended[max(0, len(ended)-maxEndedMirrors):]
	}
}

func (m *Mirror) ended() EndedMirror {
	return EndedMirror{Option: m.Option(), Finished: m.State == MirrorFinished, SourceID: m.Source.ID}
}

// EndedMirrors returns the name's. Of one that was deleted before format 7, it knows only while that can be undeleted.
func (f *Facts) EndedMirrors() []EndedMirror {
	if len(f.Log.EndedMirrors) > 0 {
		return f.Log.EndedMirrors
	}
	for _, d := range slices.Backward(f.Log.Recoverable) {
		if m := d.Fork.Settings.Mirror; m != nil && m.State != MirrorChecking {
			return []EndedMirror{m.ended()}
		}
	}
	return nil
}
