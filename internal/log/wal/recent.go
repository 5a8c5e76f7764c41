package wal

import (
	"iter"
	"math/bits"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"kedge.dev/kedge/internal/git"
)

const (
	// MaxOrdinaryRefs is the most refs that Git can be shown at every request with little delay.
	MaxOrdinaryRefs = 10_000
	// MaxRecentRefs bounds the refs that are remembered as recently used.
	MaxRecentRefs = 16384
	// MaxNotedUpdates keeps a bulk push from flushing out everyone else's refs.
	MaxNotedUpdates = 256

	// DefaultTips keeps the last denseTips values, so that a shallow clone of that age
	// finds its exact base. Of older ones it keeps tipsPerDoubling between any age and
	// twice that age, so a full clone finds a near ancestor.
	denseTips       = 512
	tipsPerDoubling = 32
)

// Recent is what the active view and a push's listing show of a repository that has too many
// refs to list. It is part of the state so that every server lists the same.
type Recent struct {
	// DefaultTips is earlier values of the default branch, oldest first. All are
	// ancestors of its present value, so all are stored.
	DefaultTips []git.ID
	// tipMoves counts the values that DefaultTips was thinned from.
	tipMoves uint64

	recentSet
	// bases is the commits of writers' shallow clones, under the names that [baseName] gives them.
	bases recentSet
	// listed is newest first. It is shared between states, and never edited.
	listed []listedPrefix
}

// IsBranchOrTag reports whether a ref counts toward [RefStats.BranchesAndTags].
func IsBranchOrTag(name string) bool {
	return strings.HasPrefix(name, "refs/heads/") || strings.HasPrefix(name, "refs/tags/")
}

// countRef adds n to the counts that a ref of that name belongs to.
func (f *Facts) countRef(name string, n int64) {
	f.RefStats.Count += n
	if IsBranchOrTag(name) {
		f.RefStats.BranchesAndTags += n
	}
}

// A RecentRef is a ref that was recently written, or fetched by name.
type RecentRef struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	ID    git.ID
	Actor string
	Used  Position
}

// A Touch adds to push listings. It changes no ref.
type Touch struct {
	// Names become recent refs, for everyone.
	Names []string `cbor:"1,keyasint"`
	// Prefixes are listed for the entry's actor alone.
	Prefixes []string `cbor:"2,keyasint,omitempty"`
	// Bases are commits that Writer has fetched without their history. They may not exist.
	Writer Writer   `cbor:"3,keyasint,omitzero"`
	Bases  []git.ID `cbor:"4,keyasint,omitempty"`
	// Shortened is only read: servers of format 8 set it when they gave out a list that left out branches or tags.
	Shortened bool `cbor:"410,keyasint,omitempty"`
	// Submodules, from format 9 on, is from upkeep.
	Submodules *SubmoduleScan `cbor:"961,keyasint,omitempty"`
}

func (n *Touch) apply(s *State, e *Entry) (Verdict, error) {
	for _, name := range n.Names[:min(len(n.Names), MaxNotedUpdates)] {
		ref, _, err := s.Refs.Get(name)
		if err != nil {
			return Verdict{}, err
		}
		s.Recent.note(&RecentRef{Name: name, ID: ref.ID, Actor: e.Actor, Used: s.Position})
	}
	if n.Submodules != nil {
		if err := n.Submodules.apply(s); err != nil {
			return Verdict{}, err
		}
	}
	if n.Shortened && s.Life == Alive {
		s.Listings = ListingsShortened
	}
	s.Recent.addPrefixes(e, n.Prefixes)
	for _, id := range n.Bases[:min(len(n.Bases), maxWriterBases)] {
		s.Recent.addBase(n.Writer, id, s.Position)
	}
	return verdict(Accepted)
}

func newRecent() Recent {
	return Recent{recentSet: newRecentSet(MaxRecentRefs), bases: newRecentSet(maxBases)}
}

func (r Recent) clone() Recent {
	r.recentSet = r.recentSet.clone()
	r.bases = r.bases.clone()
	return r
}

// A recentSet holds the names that were used last, up to a limit.
type recentSet struct {
	byName    *btree.Map[string, *RecentRef]
	byAge     *btree.BTreeG[*RecentRef]
	limit     int
	nameBytes int
}

func newRecentSet(limit int) recentSet {
	return recentSet{
		byName: btree.NewMap[string, *RecentRef](16),
		byAge:  newTree(func(a, b *RecentRef) bool { return a.Used < b.Used || (a.Used == b.Used && a.Name < b.Name) }),
		limit:  limit,
	}
}

func (r recentSet) clone() recentSet {
	return recentSet{r.byName.Copy(), r.byAge.Copy(), r.limit, r.nameBytes}
}

// Len returns the number of recent refs.
func (r recentSet) Len() int { return r.byName.Len() }

// Get returns the recent ref of that name.
func (r recentSet) Get(name string) (*RecentRef, bool) { return r.byName.Get(name) }

func (r recentSet) has(name string) bool {
	_, known := r.Get(name)
	return known
}

// From yields, in order of name, the recent refs that start with prefix and do not sort before first.
func (r recentSet) From(prefix, first string) iter.Seq[*RecentRef] {
	return func(yield func(*RecentRef) bool) {
		r.byName.Ascend(max(prefix, first), func(_ string, ref *RecentRef) bool {
			return strings.HasPrefix(ref.Name, prefix) && yield(ref)
		})
	}
}

// Newest yields the recent refs, the last used first.
func (r recentSet) Newest() iter.Seq[*RecentRef] { return r.byAge.Reverse }

// Since returns the position at or after which the n newest refs were used. It is zero if there are fewer.
func (r recentSet) Since(n int) Position {
	if ref, ok := r.byAge.GetAt(r.Len() - n); ok {
		return ref.Used
	}
	return 0
}

// note remembers a ref, or forgets it if it does not exist.
func (r *recentSet) note(ref *RecentRef) {
	if old, ok := r.byName.Set(ref.Name, ref); ok {
		r.byAge.Delete(old)
		r.nameBytes -= len(old.Name)
	}
	if ref.ID.IsZero() {
		r.byName.Delete(ref.Name)
		return
	}
	r.byAge.Load(ref)
	r.nameBytes += len(ref.Name)
	if r.Len() > r.limit {
		oldest, _ := r.byAge.PopMin()
		r.byName.Delete(oldest.Name)
		r.nameBytes -= len(oldest.Name)
	}
}

func (r *Recent) noteUpdates(s *State, actor string, updates []Update) {
	for _, u := range updates {
		if len(updates) <= MaxNotedUpdates || r.has(u.Name) {
			r.note(&RecentRef{Name: u.Name, ID: u.New, Actor: actor, Used: s.Position})
		}
		switch {
		case u.Name != s.DefaultBranch:
		case u.Forced || u.Old.IsZero() || u.New.IsZero():
			r.DefaultTips = nil
		default:
			r.addTip(u.Old)
		}
	}
}

// addTip adds an earlier value of the default branch, and drops those that [keepsTip] no
// longer selects. Values are not stored with their numbers, which follow from tipMoves.
func (r *Recent) addTip(id git.ID) {
	if len(r.DefaultTips) == 0 {
		r.tipMoves = 0
	}
	tips, number := append(make([]git.ID, 0, len(r.DefaultTips)+1), id), r.tipMoves
	for _, value := range slices.Backward(r.DefaultTips) {
		number--
		for !keepsTip(number, r.tipMoves) {
			number &= number - 1
		}
		if keepsTip(number, r.tipMoves+1) {
			tips = append(tips, value)
		}
	}
	slices.Reverse(tips)
	r.DefaultTips, r.tipMoves = tips, r.tipMoves+1
}

// keepsTip reports whether the value with this number, from zero, is kept of count.
// The older it is, the higher the power of two that must divide its number.
func keepsTip(number, count uint64) bool {
	age := count - number
	return age <= denseTips || bits.TrailingZeros64(number) >= bits.Len64(age/tipsPerDoubling)-1
}
