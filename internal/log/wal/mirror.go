package wal

import "slices"

// MirrorOption is the push option of a mirror's own pushes.
const MirrorOption = "kedge-mirror"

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
	Only   []string `cbor:"3,keyasint,omitempty"`
	Except []string `cbor:"4,keyasint,omitempty"`
}

// Covers reports whether the patterns select a ref.
func (m Mirror) Covers(name string) bool {
	matches := func(pattern string) bool { return Matches(pattern, name) }
	return (len(m.Only) == 0 || slices.ContainsFunc(m.Only, matches)) && !slices.ContainsFunc(m.Except, matches)
}

func (m *Mirror) reserves(name string) bool {
	return m != nil && m.State != MirrorFinished && m.Covers(name)
}

// guard returns false for a push that claims to be a mirror's, and is not. No protection binds one that is,
// since it only repeats what the refs' owner has accepted.
func (p *Push) guard(s *State, actor string) (Guard, bool) {
	if s.Settings.Mirror == nil || !slices.Contains(p.Options, MirrorOption) {
		return s.guardOfPush(actor, p.Rights), true
	}
	return Guard{}, s.Settings.Mirror.State == MirrorActive && p.Rights == MayChangeDefault
}
