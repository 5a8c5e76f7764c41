package wal

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// mirrorOption starts each [Mirror.Option].
const mirrorOption = "kedge-mirror="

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

// Option returns the push option of the mirror's own pushes. It depends on the URL and the
// patterns, so that a mirror which has been replaced, and was left running, changes nothing.
func (m Mirror) Option() string {
	return fmt.Sprintf("%s%.8x", mirrorOption, sha256.Sum256(fmt.Appendf(nil, "%x %x %x", m.Of, m.Only, m.Except)))
}

func (m *Mirror) reserves(name string) bool {
	return m != nil && m.State != MirrorFinished && m.Covers(name)
}

// guard returns false for a push that claims to be a mirror's, and is not. No protection binds one that is,
// since it only repeats what the refs' owner has accepted.
func (p *Push) guard(s *State, actor string) (Guard, bool) {
	m := s.Settings.Mirror
	if m == nil || !slices.ContainsFunc(p.Options, func(o string) bool { return strings.HasPrefix(o, mirrorOption) }) {
		return s.guardOfPush(actor, p.Rights), true
	}
	return Guard{}, m.State == MirrorActive && p.Rights == MayChangeDefault && slices.Contains(p.Options, m.Option())
}
