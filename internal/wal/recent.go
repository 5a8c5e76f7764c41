package wal

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"kedge.dev/kedge/internal/git"
)

const (
	// MaxRecentRefs bounds the refs that are remembered as lately used.
	MaxRecentRefs = 16384
	// maxNotedUpdates keeps a bulk push from flushing out everyone else's refs.
	maxNotedUpdates = 256

	// The trunk keeps its last denseTrunkValues values, so that a shallow clone
	// of that age finds its exact base. Older ones thin out geometrically.
	denseTrunkValues = 512
	maxTrunkValues   = denseTrunkValues + 64
)

// Recent is what a push needs to be told of a repository whose refs are too
// many to list. It is part of the state so that every server tells the same.
type Recent struct {
	// Trunk is earlier values of the default branch, oldest first. All are
	// ancestors of its present value, so all are stored.
	Trunk []git.ID

	byName, byAge *btree.BTreeG[*RecentRef]
}

// A RecentRef is a ref that was lately written, or fetched by name.
type RecentRef struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	ID    git.ID
	Actor string
	Used  Position
}

// A Notice adds refs to the recent ones. It changes no ref.
type Notice struct {
	Names []string `cbor:"1,keyasint"`
}

func (n *Notice) apply(s *State, e *Entry) (Verdict, error) {
	for _, name := range n.Names[:min(len(n.Names), maxNotedUpdates)] {
		ref, _, err := s.Refs.Get(name)
		if err != nil {
			return Verdict{}, err
		}
		s.Recent.note(&RecentRef{Name: name, ID: ref.ID, Actor: e.Actor, Used: s.Position})
	}
	return verdict(Accepted)
}

func newRecent() Recent {
	return Recent{
		byName: newTree(func(a, b *RecentRef) bool { return a.Name < b.Name }),
		byAge: newTree(func(a, b *RecentRef) bool {
			return cmp.Or(cmp.Compare(a.Used, b.Used), cmp.Compare(a.Name, b.Name)) < 0
		}),
	}
}

func (r Recent) clone() Recent {
	return Recent{Trunk: slices.Clip(r.Trunk), byName: r.byName.Copy(), byAge: r.byAge.Copy()}
}

// Len returns the number of recent refs.
func (r Recent) Len() int { return r.byName.Len() }

// Get returns the recent ref of that name.
func (r Recent) Get(name string) (*RecentRef, bool) { return r.byName.Get(&RecentRef{Name: name}) }

// ByName yields the recent refs in order of name.
func (r Recent) ByName() iter.Seq[*RecentRef] { return r.byName.Scan }

// Newest yields the recent refs, the last used first.
func (r Recent) Newest() iter.Seq[*RecentRef] { return r.byAge.Reverse }

// note remembers a ref, or forgets it if it does not exist.
func (r Recent) note(ref *RecentRef) {
	if old, ok := r.byName.Delete(ref); ok {
		r.byAge.Delete(old)
	}
	if ref.ID.IsZero() {
		return
	}
	r.byName.Set(ref)
	r.byAge.Set(ref)
	if r.byAge.Len() > MaxRecentRefs {
		oldest, _ := r.byAge.PopMin()
		r.byName.Delete(oldest)
	}
}

func (r *Recent) notePush(s *State, e *Entry) {
	for _, u := range e.Push.Updates {
		if _, known := r.Get(u.Name); known || len(e.Push.Updates) <= maxNotedUpdates {
			r.note(&RecentRef{Name: u.Name, ID: u.New, Actor: e.Actor, Used: s.Position})
		}
		switch {
		case u.Name != s.Head:
		case u.Forced || u.Old.IsZero() || u.New.IsZero():
			r.Trunk = nil
		default:
			r.Trunk = thin(append(r.Trunk, u.Old))
		}
	}
}

// thin drops every second of the old values once there are too many. The longer
// a value has been there, the more of its neighbours have gone.
func thin(trunk []git.ID) []git.ID {
	if len(trunk) <= maxTrunkValues {
		return trunk
	}
	old := len(trunk) - denseTrunkValues
	thinned := make([]git.ID, 0, len(trunk))
	for i := 0; i < old; i += 2 {
		thinned = append(thinned, trunk[i])
	}
	return append(thinned, trunk[old:]...)
}
