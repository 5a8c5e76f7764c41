package wal

import "slices"

// MaxHooks bounds a repository's webhooks.
const MaxHooks = 16

// HookPrefix is where a marker stands for each hook, under its repository's name
// and its id, so that hooks can be found without reading every log.
const HookPrefix = "hooks/"

// HookKey returns the key of a hook's marker.
func (r Repo) HookKey(id string) string { return HookPrefix + string(r) + "/" + id }

// Webhooks is a repository's hooks.
type Webhooks struct {
	Hooks []Hook `cbor:"23,keyasint,omitempty"`
	// HooksChanged is the position at which a hook was last added or removed.
	HooksChanged Position `cbor:"43,keyasint,omitempty"`
}

// A Hook asks for events to be sent to a URL.
type Hook struct {
	ID  string `cbor:"1,keyasint"`
	URL string `cbor:"2,keyasint"`
	// Secret is sealed with the cluster's data key.
	Secret string `cbor:"3,keyasint"`
	// Pattern, unless empty, selects refs as a [Protection]'s does.
	Pattern string `cbor:"4,keyasint,omitempty"`
	// Cursor is the position up to which the receiver has acknowledged.
	Cursor Position `cbor:"5,keyasint,omitempty"`
	// Quiet, if it is after Cursor, says that no event lies between the two. Those
	// positions may expire, and the receiver has missed nothing.
	Quiet Position `cbor:"6,keyasint,omitempty"`
}

// Done returns the position up to which no event awaits delivery.
func (h Hook) Done() Position { return max(h.Cursor, h.Quiet) }

// markHooksQuiet sets Quiet for each hook that has caught up, just before an event is
// recorded.
func (w *Webhooks) markHooksQuiet(lastEvent, now Position) {
	caughtUp := func(h Hook) bool { return h.Cursor >= lastEvent }
	if !slices.ContainsFunc(w.Hooks, caughtUp) {
		return
	}
	w.Hooks = slices.Clone(w.Hooks)
	for i, h := range w.Hooks {
		if caughtUp(h) {
			w.Hooks[i].Quiet = now - 1
		}
	}
}

// Hook returns the hook with an id.
func (w *Webhooks) Hook(id string) (Hook, bool) {
	if i := w.findHook(id); i >= 0 {
		return w.Hooks[i], true
	}
	return Hook{}, false
}

func (w *Webhooks) findHook(id string) int {
	return slices.IndexFunc(w.Hooks, func(h Hook) bool { return h.ID == id })
}

// Subscribe adds a hook for the events after it. It is tied to a generation, so
// that a marker whose hook has not landed by the end of that can be deleted.
type Subscribe struct {
	Hook Hook `cbor:"1,keyasint"`
}

func (u *Subscribe) apply(s *State, e *Entry) (Verdict, error) {
	switch {
	case !s.aliveSince(e.Since):
		return verdict(NoRepository)
	case e.Generation != s.Generation:
		return verdict(Stale)
	case s.HooksChanged > e.Since:
		return verdict(Outdated)
	case len(s.Hooks) >= MaxHooks:
		return verdict(Full)
	}
	hook := u.Hook
	hook.Cursor = s.Position
	s.Hooks, s.HooksChanged = append(slices.Clip(s.Hooks), hook), s.Position
	return verdict(Accepted)
}

// Unsubscribe removes a hook.
type Unsubscribe struct {
	ID string `cbor:"1,keyasint"`
}

func (u *Unsubscribe) apply(s *State, _ *Entry) (Verdict, error) {
	i := s.findHook(u.ID)
	if i < 0 {
		return verdict(Outdated)
	}
	s.Hooks, s.HooksChanged = slices.Concat(s.Hooks[:i], s.Hooks[i+1:]), s.Position
	return verdict(Accepted)
}

// Acknowledge moves a hook's cursor on. It is no event, so it is never sent.
type Acknowledge struct {
	ID      string   `cbor:"1,keyasint"`
	Through Position `cbor:"2,keyasint"`
}

func (a *Acknowledge) apply(s *State, _ *Entry) (Verdict, error) {
	i := s.findHook(a.ID)
	if i < 0 {
		return verdict(Outdated)
	}
	s.Hooks = slices.Clone(s.Hooks)
	s.Hooks[i].Cursor = max(s.Hooks[i].Cursor, min(a.Through, s.Position))
	return verdict(Accepted)
}
