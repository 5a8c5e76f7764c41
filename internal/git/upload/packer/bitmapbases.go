package packer

import (
	"cmp"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

const (
	// maxVersions bounds the changes that one plan remembers, and maxVersionSteps how many
	// of them are followed from one object.
	maxVersions     = 1 << 21
	maxVersionSteps = 1024
	// commitsPerRebuild stored commits take as long to go through as one small entry does to make, and
	// one more as long as rebuiltBytesPerCommit of its chain of deltas.
	commitsPerRebuild     = 2048
	rebuiltBytesPerCommit = 512
	// Where history is cut, a stored delta of poorDeltaBytes, or of an eighth of its object, is
	// compared with one on the best of likeVersions.
	poorDeltaBytes    = 8 << 10
	minPoorDeltaBytes = 256
	likeVersions      = 8
)

// versions links each object to those that had its path before and after it.
type versions struct {
	// ends has the two objects of each link, side by side.
	ends []place
	// first and next are a hash table of ends, in which 0 is none and i is ends[i-1]. It is made when first needed.
	first, next []int32
	// reached is the objects of one search.
	reached []place
}

func (v *versions) heapBytes() int { return 8 * len(v.ends) }

func (v *versions) add(c history.Change) {
	if c.Previous != history.Nowhere && len(v.ends) < 2*maxVersions && v.first == nil {
		v.ends = append(v.ends, c.At, c.Previous)
	}
}

func (v *versions) slot(at place) *int32 { return &v.first[int(at)%len(v.first)] }

// nearest returns the nearest other version that suits, or [history.Nowhere].
func (v *versions) nearest(to place, suits func(place) bool) place {
	if v.first == nil {
		v.first = make([]int32, len(v.ends)/2+1)
		v.next = make([]int32, len(v.ends))
		for i, at := range v.ends {
			v.next[i] = *v.slot(at)
			*v.slot(at) = int32(i + 1)
		}
	}
	v.reached = append(v.reached[:0], to)
	for done, steps := 0, 0; done < len(v.reached); done++ {
		from := v.reached[done]
		for i := *v.slot(from) - 1; i >= 0 && steps < maxVersionSteps; i = v.next[i] - 1 {
			steps++
			if other := v.ends[i^1]; v.ends[i] == from && !slices.Contains(v.reached, other) {
				if suits(other) {
					return other
				}
				v.reached = append(v.reached, other)
			}
		}
	}
	return history.Nowhere
}

// likest returns, of the few nearest versions that suit, the one whose size is most like that of an object.
func (p *bitmapPlanner) likest(at place, size int64, suits func(place) bool) (best place, err error) {
	best, least, tried := history.Nowhere, int64(math.MaxInt64), 0
	p.versions.nearest(at, func(other place) bool {
		if suits(other) {
			var version pack.Object
			version, err = p.places.At(other)
			if gap := max(version.Size-size, size-version.Size); gap < least {
				best, least = other, gap
			}
			tried++
		}
		return tried == likeVersions || err != nil
	})
	return best, err
}

// chooseBases finds the objects that are better not sent as they are stored, and another
// version on which to base each. It keeps of clientHas only the bases, so that the plan is small.
func (p *bitmapPlanner) chooseBases(plan *bitmapPlan) error {
	plan.clientHas = roaring.New()
	if p.isFullClone() {
		return nil
	}
	// offsets has those of the objects so far that are sent from file.
	var file *pack.File
	var offsets []int64
	var gathered place
	for at := range p.send.All() {
		object, err := p.places.At(at)
		if err = cmp.Or(err, p.step(object.Length)); err != nil {
			return err
		}
		if err := plan.gatherEntries(object, at, &gathered, func(o pack.Object) bool { return o.Depth > 0 }); err != nil {
			return err
		}
		if object.File != file {
			file, offsets = object.File, offsets[:0]
		}
		if !p.restsOnOneOf(offsets, plan, object) {
			if err := p.chooseBase(plan, at, object); err != nil {
				return err
			}
		}
		if last := len(plan.rebased) - 1; last < 0 || plan.rebased[last].At != at {
			p.thrift.leastBytes += object.Length
		}
		offsets = append(offsets, object.Offset)
	}
	return nil
}

// restsOnOneOf is a quick test for the commonest case: a good delta on an entry that is sent.
func (p *bitmapPlanner) restsOnOneOf(offsets []int64, plan *bitmapPlan, object pack.Object) bool {
	if object.Depth == 0 || p.isPoorDelta(object) {
		return false
	}
	h, _, err := pack.ParseHeader(object.ID.Hash(), plan.scanner.Raw(object))
	_, found := slices.BinarySearch(offsets, object.Offset-h.BaseDistance)
	return err == nil && h.Kind == pack.KindOffsetDelta && found
}

func (p *bitmapPlanner) isPoorDelta(o pack.Object) bool {
	return len(p.Span.Cut) > 0 && o.Length >= min(poorDeltaBytes, max(minPoorDeltaBytes, o.Size/8))
}

func (p *bitmapPlanner) chooseBase(plan *bitmapPlan, at place, object pack.Object) error {
	onClient := func(base place) bool {
		return p.Thin && base != history.Nowhere && p.clientHas.Has(base) && !p.send.Has(base) && p.passesFilter(base)
	}
	usable := func(base place) bool { return onClient(base) || (base < at && p.send.Has(base)) }
	base := history.Nowhere
	if object.Depth > 0 {
		entry, err := p.Objects.Entry(object)
		if err == nil {
			base, err = plan.storedBase(at, object, entry)
		}
		if err == nil && base != history.Nowhere && p.held.has(entry.BaseID) {
			p.clientHas.Set(base)
		}
		if err == nil && p.Thin && base != history.Nowhere && !p.send.Has(base) {
			err = p.seek(base, object)
		}
		if err != nil {
			return err
		}
	}
	newBase, err := p.betterBase(at, object, base, usable)
	if newBase != history.Nowhere && newBase != base {
		plan.rebased = append(plan.rebased, history.Change{At: at, Previous: newBase})
	}
	for _, base := range []place{base, newBase} {
		if onClient(base) {
			plan.clientHas.Add(uint32(base))
		}
	}
	return err
}

// betterBase returns another base for an object than its stored one, or [history.Nowhere].
func (p *bitmapPlanner) betterBase(at place, object pack.Object, stored place, usable func(place) bool) (place, error) {
	switch {
	case object.Depth == 0 && p.Thin:
		return p.baseForWhole(at, object, usable)
	case object.Depth == 0:
	case p.isPoorDelta(object):
		return p.likest(at, object.Size, usable)
	case !usable(stored):
		return p.versions.nearest(at, usable), nil
	}
	return history.Nowhere, nil
}

// baseForWhole returns another version of an object that is stored whole, or [history.Nowhere]. It prefers one on which a delta is prepared.
func (p *bitmapPlanner) baseForWhole(at place, whole pack.Object, usable func(place) bool) (place, error) {
	if whole.Type == git.TypeCommit || whole.Length < minRedeltaBytes {
		return history.Nowhere, nil
	}
	if d, err := p.Graph.Delta(whole, usable); d.Base != history.Nowhere || err != nil {
		return d.Base, err
	}
	return p.versions.nearest(at, usable), nil
}

// passesFilter reports whether a partial client has been sent an object of its commits. One that cannot be looked up is not used.
func (p *bitmapPlanner) passesFilter(at place) bool {
	if p.Filter == (Filter{}) {
		return true
	}
	object, err := p.places.At(at)
	if p.nearTop != nil && p.nearTop.Has(at) {
		return err == nil && p.Filter.passes(object.Type, object.Size)
	}
	return err == nil && p.Filter.keeps(object.Type, object.Size)
}
