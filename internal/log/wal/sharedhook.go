package wal

import (
	"fmt"
	"slices"
)

// A shared hook covers every repository of an owner, or of the cluster. It is defined once, in a log that all servers follow.
// Its cursors are in the repositories' own logs: the entry of a repository's next event names it, and so gives it a [Hook] there.

// MaxSharedHooks bounds those of a cluster, and MaxHooksOfScope those of one pattern.
const (
	MaxSharedHooks  = 4096
	MaxHooksOfScope = 4
)

// A SharedHook is the definition of one.
type SharedHook struct {
	// Repos is "OWNER/*", or "*".
	Repos string `cbor:"1,keyasint"`
	// Hook has no cursor.
	Hook Hook `cbor:"2,keyasint"`
}

// ShareHook adds a shared hook, or else removes one.
type ShareHook struct {
	Add    *SharedHook `cbor:"1,keyasint,omitempty"`
	Remove string      `cbor:"2,keyasint,omitempty"`
}

func (h *ShareHook) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	if h.Add == nil {
		if i := slices.IndexFunc(s.Shared, func(other SharedHook) bool { return other.Hook.ID == h.Remove }); i >= 0 {
			s.noteSharedChange(e, s.Shared[i].Repos)
			s.Shared = slices.Delete(slices.Clone(s.Shared), i, i+1)
		}
		return verdict(Accepted)
	}
	if !e.Format.Legacy().LateSharedHooks && s.sharedChanged(h.Add.Repos) > e.decidedAt() {
		return verdict(Superseded)
	}
	alike := slices.DeleteFunc(slices.Clone(s.Shared), func(other SharedHook) bool { return other.Repos != h.Add.Repos })
	if len(s.Shared) >= MaxSharedHooks || len(alike) >= MaxHooksOfScope {
		return verdict(Full)
	}
	s.Shared = append(slices.Clip(s.Shared), *h.Add)
	s.noteSharedChange(e, h.Add.Repos)
	return verdict(Accepted)
}

// A SharedChange is where a pattern last gained or lost a shared hook.
type SharedChange struct {
	_        struct{} `cbor:",toarray"`
	Repos    string
	Position Position
}

// maxSharedChanges is how many other patterns may change before a request is taken to be late.
const maxSharedChanges = 256

func (s *State) noteSharedChange(e *Entry, repos string) {
	if !e.Format.Legacy().LateSharedHooks {
		others := slices.DeleteFunc(slices.Clone(s.SharedChanges), func(c SharedChange) bool { return c.Repos == repos })
		s.SharedChanges = append(others[max(0, len(others)+1-maxSharedChanges):], SharedChange{Repos: repos, Position: s.Position})
	}
}

// sharedChanged returns a position after which a pattern's shared hooks have not changed.
func (w *Webhooks) sharedChanged(repos string) Position {
	if i := slices.IndexFunc(w.SharedChanges, func(c SharedChange) bool { return c.Repos == repos }); i >= 0 {
		return w.SharedChanges[i].Position
	}
	if len(w.SharedChanges) < maxSharedChanges {
		return 0
	}
	return w.SharedChanges[0].Position
}

// MakesEvent reports whether the entry is of a kind that can be one.
func (e *Entry) MakesEvent() bool {
	return e.Check != nil || e.BeginWait != nil || e.DropWait != nil ||
		e.ChangesRefs() || e.Create != nil || e.Configure != nil || e.Delete != nil || e.Fork != nil
}

// Unattached returns [Entry.Attach] for an entry that is prepared against the state.
func (s *State) Unattached(all []SharedHook) (ids []string) {
	for _, shared := range all {
		if !Matches(shared.Repos, string(s.Repo)) {
			continue
		}
		if s.Life != Alive || !s.isAttached(shared.Hook.ID) {
			ids = append(ids, shared.Hook.ID)
		}
	}
	return ids
}

func (w *Webhooks) isAttached(id string) bool {
	return slices.ContainsFunc(w.Hooks, func(h Hook) bool { return h.Shared == id })
}

// attach gives shared hooks cursors just before the event that is being recorded.
func (s *State) attach(ids []string) {
	for _, id := range ids {
		if s.isAttached(id) {
			continue
		}
		hook := Hook{ID: fmt.Sprint(id, "@", s.Position), Shared: id, Cursor: s.Position - 1, Born: s.Born}
		if s.Born == s.Position {
			hook.Parent, _ = s.Parent()
		}
		s.Hooks = append(slices.Clip(s.Hooks), hook)
	}
}

// OwnHooks returns those that are not shared.
func (w *Webhooks) OwnHooks() []Hook {
	return slices.DeleteFunc(slices.Clone(w.Hooks), func(h Hook) bool { return h.Shared != "" })
}
