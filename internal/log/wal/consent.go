package wal

import "time"

// A restore that undoes whatever it finds would also undo the pushes that come after its client has given it up.
// So one with a ticket undoes only what its client has seen:
//
//  1. Its receiver checks and stores the backup, and then logs an [Ask].
//  2. Its client, through any server, logs a [Consent] that names a position.
//  3. The receiver logs a [Restore] that any change after that position makes stale.
//
// A busy repository has always changed by then. So a consent begins a pause, during which receivers hold their pushes
// back, and the client consents again. No verdict rests on a pause: a push that ignores it lands, and the restore does not.

// The first pause of a restore lasts firstPause at most. Each of the others may last twice as long as the one before.
const (
	firstPause = 2 * time.Second
	maxPauses  = 4
)

// A WaitingRestore is the last that has asked for consent, until a [Restore] is logged.
type WaitingRestore struct {
	Ticket string `cbor:"1,keyasint,omitempty"`
	// Seen is the latest position to which its client has consented, or zero.
	Seen Position `cbor:"2,keyasint,omitempty"`
	// Paused is the position at which the present pause began, or zero. Pauses counts them.
	Paused Position `cbor:"3,keyasint,omitempty"`
	Pauses int      `cbor:"4,keyasint,omitempty"`
}

// PauseLimit returns how long a receiver holds pushes back for the present pause.
func (w WaitingRestore) PauseLimit() time.Duration { return firstPause << w.Pauses / 2 }

// HasConsent reports whether the client of the restore with a ticket has seen every change.
func (f *Facts) HasConsent(ticket string) bool {
	return f.Restores.Waiting.Ticket == ticket && f.Restores.Waiting.Seen >= f.Changed
}

// NeedsConsent reports whether the restore with a ticket waits for its client, and can still have a pause.
func (f *Facts) NeedsConsent(ticket string) bool {
	w := f.Restores.Waiting
	return w.Ticket == ticket && w.Seen < f.Changed && (w.Paused > 0 || w.Pauses < maxPauses)
}

// Ask says that a restore is ready, and waits for its client.
type Ask struct {
	Ticket string `cbor:"1,keyasint"`
}

func (a *Ask) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	if s.Restores.Waiting.Ticket != a.Ticket {
		s.Restores.Waiting = WaitingRestore{Ticket: a.Ticket}
	}
	return verdict(Accepted)
}

// Consent lets the restore with a ticket undo the changes up to a position.
type Consent struct {
	Ticket string   `cbor:"1,keyasint"`
	Seen   Position `cbor:"2,keyasint"`
}

func (c *Consent) apply(s *State, e *Entry) (Verdict, error) {
	w := &s.Restores.Waiting
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	if w.Ticket != c.Ticket || c.Seen >= s.Position {
		return verdict(Outdated)
	}
	w.Seen = max(w.Seen, c.Seen)
	if w.Paused == 0 && w.Pauses < maxPauses {
		w.Paused = s.Position
		w.Pauses++
	}
	return verdict(Accepted)
}
