package wal

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// MaxHooks bounds a repository's webhooks.
const MaxHooks = 16

// HookPrefix is where a marker stands for each hook, under its repository's name
// and its id, so that hooks can be found without reading every log.
const HookPrefix = "hooks/"

// HookKey returns the key of a hook's marker.
func (r Repo) HookKey(id string) string { return HookPrefix + string(r) + "/" + id }

// HasOutlivedMarker reports whether a key is the marker of a hook that is not in the log, and no longer can be.
func (s *State) HasOutlivedMarker(key string) bool {
	id, ours := strings.CutPrefix(key, s.Repo.HookKey(""))
	_, exists := s.Hook(id)
	digits, _, _ := strings.Cut(id, "-")
	generation, _ := strconv.ParseUint(digits, 10, 64) // One that is too large is the largest.
	return ours && IsHookKey(key) && !exists && id != s.Gate.WaitCounts.Marker && Generation(generation) < s.Generation
}

// Webhooks is a repository's hooks.
type Webhooks struct {
	Hooks []Hook `cbor:"23,keyasint,omitempty"`
	// HooksChanged is the position at which a hook was last added or removed.
	HooksChanged Position `cbor:"43,keyasint,omitempty"`
	// KeptForHooks is how many of the last expired positions keep their events, though not their objects, for a hook that is behind.
	KeptForHooks Position `cbor:"100,keyasint,omitempty"`
	// Shared is empty but in the one log that defines them.
	Shared []SharedHook `cbor:"171,keyasint,omitempty"`
	// SharedChanges has the last change of each of the patterns whose shared hooks changed last, oldest first.
	SharedChanges []SharedChange `cbor:"201,keyasint,omitempty"`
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
	// Until is zero but in [LogFacts.Parting]. There it is the position of the repository's
	// deletion, and the events after Oldest are kept.
	Until  Position `cbor:"7,keyasint,omitempty"`
	Oldest Position `cbor:"8,keyasint,omitempty"`
	// Missed says that an undeleted repository's hook has yet to tell that its earlier self was given up.
	Missed bool `cbor:"9,keyasint,omitempty"`
	// Shared, unless empty, is the id of the [SharedHook] that has the URL, the secret and the pattern.
	// Born and Parent are then the repository's, which may be gone by the time that its first event is sent.
	Shared string   `cbor:"10,keyasint,omitempty"`
	Born   Position `cbor:"11,keyasint,omitempty"`
	Parent Repo     `cbor:"12,keyasint,omitempty"`
}

// maxParting bounds [LogFacts.Parting], which is in every manifest. Beyond it the oldest are given up.
const maxParting = 65 * MaxHooks

// RoomForPartingHooks reports whether a [Delete] may be proposed without costing an earlier repository's hook
// its events. It leaves room for hooks that are added meanwhile.
func (f *Facts) RoomForPartingHooks() bool {
	return len(f.Hooks) == 0 || len(f.Log.Parting)+len(f.Hooks) <= maxParting-MaxHooks
}

// continues reports whether a hook is a later self of a parting one, whose secret it then has.
func (h Hook) continues(earlier Hook) bool {
	return earlier.Until != 0 && earlier.Until <= h.Cursor && earlier.Secret == h.Secret && earlier.Shared == h.Shared
}

// markMissed follows the removal of a hook that had events to deliver. Its next self tells the receiver.
func (f *Facts) markMissed(gone Hook) {
	for _, hooks := range []*[]Hook{&f.Log.Parting, &f.Hooks} {
		if i := slices.IndexFunc(*hooks, func(h Hook) bool { return h.continues(gone) }); i >= 0 {
			*hooks = slices.Clone(*hooks)
			(*hooks)[i].Missed = true
			return
		}
	}
}

// keepPartingHooks lets the hooks of a deleted repository finish once its name is used again.
func (s *State) keepPartingHooks() {
	for _, h := range s.Hooks {
		if h.Cursor < s.Log.Deleted {
			h.Until, h.Oldest = s.Log.Deleted, s.OldestFor(h)
			s.Log.Parting = append(slices.Clip(s.Log.Parting), h)
		}
	}
	s.Log.Parting = s.Log.Parting[max(0, len(s.Log.Parting)-maxParting):]
}

// OldestFor returns the position after which a hook's events are kept.
func (f *Facts) OldestFor(h Hook) Position {
	if h.Until != 0 {
		return h.Oldest
	}
	return max(f.Expired-f.KeptForHooks, max(f.Born, 1)-1)
}

// expire ends the retention of the positions up to one. The last few keep their events, unless they have lost them already.
func (f *Facts) expire(through, keepForHooks Position) {
	givenUp := max(f.Expired-f.KeptForHooks, through-min(through, keepForHooks))
	f.Expired = max(f.Expired, through)
	f.KeptForHooks = f.Expired - givenUp
}

// Retains reports whether any event from first to last must be kept, for readers, for an undelete or for a hook.
func (f *Facts) Retains(first, last Position) bool {
	return (last > f.Expired-f.KeptForHooks && last >= f.Born) || f.Log.keepsDeletedEvents(first, last) ||
		slices.ContainsFunc(f.Log.Parting, func(h Hook) bool { return last > max(h.Done(), h.Oldest) && first <= h.Until })
}

// Behind returns the hooks that have events to deliver now. An undeleted repository's hook
// waits for its earlier self, so that its receiver gets all events in order.
func (f *Facts) Behind() (behind []Hook) {
	for _, h := range slices.Concat(f.Log.Parting, f.Hooks) {
		if h.Cursor < cmp.Or(h.Until, f.Changed) && !slices.ContainsFunc(behind, h.continues) {
			behind = append(behind, h)
		}
	}
	return behind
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

// Hook returns the hook with an id, even a parting one.
func (f *Facts) Hook(id string) (Hook, bool) {
	if hooks, i := f.findHook(id); i >= 0 {
		return (*hooks)[i], true
	}
	return Hook{}, false
}

// findHook returns the list that has a hook and its index there, or else -1.
func (f *Facts) findHook(id string) (hooks *[]Hook, i int) {
	named := func(h Hook) bool { return h.ID == id }
	if i := slices.IndexFunc(f.Hooks, named); i >= 0 {
		return &f.Hooks, i
	}
	return &f.Log.Parting, slices.IndexFunc(f.Log.Parting, named)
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
	case len(s.OwnHooks()) >= MaxHooks:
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
	hooks, i := s.findHook(u.ID)
	if i < 0 {
		return verdict(Outdated)
	}
	gone := (*hooks)[i]
	*hooks, s.HooksChanged = slices.Concat((*hooks)[:i], (*hooks)[i+1:]), s.Position
	s.markMissed(gone)
	return verdict(Accepted)
}

// Acknowledge moves a hook's cursor on, and ends a parting hook that has finished.
// It is no event, so it is never sent.
type Acknowledge struct {
	ID      string   `cbor:"1,keyasint"`
	Through Position `cbor:"2,keyasint"`
}

func (a *Acknowledge) apply(s *State, _ *Entry) (Verdict, error) {
	hooks, i := s.findHook(a.ID)
	if i < 0 {
		return verdict(Outdated)
	}
	*hooks = slices.Clone(*hooks)
	h := &(*hooks)[i]
	h.Cursor, h.Missed = max(h.Cursor, min(a.Through, s.Position)), false
	if h.Until != 0 && h.Cursor >= h.Until {
		*hooks = slices.Delete(*hooks, i, i+1)
	}
	return verdict(Accepted)
}
