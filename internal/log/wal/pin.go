package wal

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/bucket"
)

// A FileSet is some of one repository's files.
type FileSet struct {
	// Keys is sorted. One that ends in a slash is a folder of LFS objects.
	Keys []string `cbor:"1,keyasint,omitempty"`
	// LFSBefore bounds the stamps of the objects that it has in those folders.
	LFSBefore Position `cbor:"2,keyasint,omitempty"`
	// Earlier, from format 10 on, has a lower bound for some of those folders. It is never changed in place.
	Earlier map[string]Position `cbor:"4,keyasint,omitempty"`
	// Generation, unless empty, is a [Repo.GenerationPrefix], or for all generations the [Repo.DataPrefix].
	// The set has every file under it that a fork can begin with, even those that are yet to be written.
	Generation string `cbor:"3,keyasint,omitempty"`
}

// Has reports whether the set has a key, or some objects of a folder.
func (f FileSet) Has(key string) bool {
	if f.Generation != "" && strings.HasPrefix(key, f.Generation) && !slices.Contains(privateKinds, KindOf(key)) {
		return true
	}
	_, found := slices.BinarySearch(f.Keys, key)
	return found
}

// Before bounds the stamps of the objects that it has in one of its folders.
func (f FileSet) Before(folder string) Position {
	if earlier, has := f.Earlier[folder]; has {
		return min(earlier, f.LFSBefore)
	}
	return f.LFSBefore
}

// BoundedBy returns the set with a new bound for each of its folders.
func (f FileSet) BoundedBy(before func(folder string) Position) FileSet {
	bounds := map[string]Position{}
	f.LFSBefore, f.Earlier = 0, nil
	for _, key := range f.Keys {
		if IsFolder(key) {
			bounds[key] = before(key)
			f.LFSBefore = max(f.LFSBefore, bounds[key])
		}
	}
	maps.DeleteFunc(bounds, func(_ string, bound Position) bool { return bound == f.LFSBefore })
	if len(bounds) > 0 {
		f.Earlier = bounds
	}
	return f
}

// AsForkedFrom bounds each folder by what a fork with some ancestors has of it.
func (f FileSet) AsForkedFrom(ancestors []Ancestor) FileSet {
	return f.BoundedBy(func(folder string) (bound Position) {
		for _, a := range ancestors {
			if slices.Contains(a.LFSPrefixes(), folder) {
				bound = max(bound, a.Through+1)
			}
		}
		return bound
	})
}

// In returns the least set that has f, and that a format can store.
func (f FileSet) In(format Format) FileSet {
	if format < Format10 {
		f.Earlier = nil
	}
	return f
}

// With returns f and what another set lists.
func (f FileSet) With(other FileSet) FileSet {
	both := f
	both.Keys = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.Keys, other.Keys))))
	return both.BoundedBy(func(folder string) (bound Position) {
		for _, set := range []FileSet{f, other} {
			if set.Has(folder) {
				bound = max(bound, set.Before(folder))
			}
		}
		return bound
	})
}

// privateKinds are those that only their own log uses, while its repository lives.
var privateKinds = []Kind{KindPage, KindManifest, KindMemory, KindHistory, KindReceipts, KindRollup}

// Without returns what f lists, and another set lacks.
func (f FileSet) Without(other FileSet) FileSet {
	f.Keys = slices.DeleteFunc(slices.Clone(f.Keys), func(key string) bool {
		return other.Has(key) && (!IsFolder(key) || f.Before(key) <= other.Before(key))
	})
	return f
}

// Within returns what f lists, and another set has some of.
func (f FileSet) Within(other FileSet) FileSet {
	f.Keys = slices.DeleteFunc(slices.Clone(f.Keys), func(key string) bool { return !other.Has(key) })
	return f
}

// IsFolder reports whether a key of a [FileSet] stands for LFS objects.
func IsFolder(key string) bool { return strings.HasSuffix(key, "/") }

// A Pin is an object in the bucket that keeps a repository's sweeps from files which its forks use.
// Its set can shrink, and never grows. Package fork has the protocol.
type Pin struct {
	Files FileSet  `cbor:"1,keyasint"`
	State PinState `cbor:"2,keyasint"`
	// Nonce keeps equal bytes, and so equal ETags, from recurring.
	Nonce Nonce `cbor:"3,keyasint"`
}

// A PinState says whether a fork may rely on a pin. A sweep spares the files in every state.
type PinState uint8

// The states are stored, so their values are fixed.
const (
	// PinUnchecked means that an earlier sweep may be on its way to the files.
	PinUnchecked PinState = iota
	// PinLive means that none is.
	PinLive
	// PinClosing is a live pin that is about to shrink, unless someone makes it live again.
	PinClosing
)

// Encode returns the pin as it is stored, with a new nonce.
func (p Pin) Encode() []byte {
	p.Nonce = NewNonce()
	return seal(magicPin, p)
}

// DecodePin is the inverse of [Pin.Encode].
func DecodePin(data []byte) (p Pin, err error) {
	err = unseal(magicPin, data, &p)
	return p, err
}

// A pin's id is a digest by which it can be found, and a nonce.
var pinID = regexp.MustCompile(`^[0-9a-f]{16}-[0-9a-f]{24}$`)

// PinPrefix and an id make the key of a pin on the repository's files.
func (r Repo) PinPrefix() string { return r.DataPrefix() + "pins/" }

// GenerationPrefix is what the keys of a generation's files start with.
func (r Repo) GenerationPrefix(g Generation) string {
	return r.DataPrefix() + strconv.FormatUint(uint64(g), 10) + "/"
}

// MemberPrefix is where memberships are. They are not among a repository's data, which every sweep lists.
const MemberPrefix = "members/"

// A PinName says where a pin is.
type PinName struct {
	Owner Repo   `cbor:"1,keyasint"`
	ID    string `cbor:"2,keyasint"`
}

// Key is the pin's.
func (p PinName) Key() string { return p.Owner.PinPrefix() + p.ID }

// MemberPrefix is what the keys of the pin's memberships start with.
func (p PinName) MemberPrefix() string { return MemberPrefix + string(p.Owner) + "/" + p.ID + "/" }

// A Membership is a key by which whoever shrinks a pin finds a fork. It is empty until it is about to be deleted.
type Membership struct {
	Pin  PinName `cbor:"1,keyasint"`
	Fork Holder  `cbor:"2,keyasint"`
}

// Key is the membership's.
func (m Membership) Key() string {
	return fmt.Sprintf("%s%s/%d-%s", m.Pin.MemberPrefix(), m.Fork.Repo, m.Fork.Generation, m.Fork.Nonce)
}

// ParseMemberKey undoes [Membership.Key]. It reports false for any other key.
func ParseMemberKey(key string) (Membership, bool) {
	parts := strings.SplitN(strings.TrimPrefix(key, MemberPrefix), "/", 4)
	if len(parts) < 4 {
		return Membership{}, false
	}
	return PinName{Owner: Repo(parts[0] + "/" + parts[1]), ID: parts[2]}.ParseMemberKey(key)
}

// ParseMemberKey is [ParseMemberKey] for the memberships of one pin.
func (p PinName) ParseMemberKey(key string) (Membership, bool) {
	rest := strings.TrimPrefix(key, p.MemberPrefix())
	end := strings.LastIndexByte(rest, '/')
	repo, errRepo := ParseRepo(rest[:max(0, end)])
	m := Membership{Pin: p, Fork: Holder{Repo: repo}}
	var nonce []byte
	_, err := fmt.Sscanf(rest[end+1:], "%d-%x", &m.Fork.Generation, &nonce)
	copy(m.Fork.Nonce[:], nonce)
	return m, errRepo == nil && err == nil && m.Key() == key
}

// KeptPins returns the memberships of a repository, and of the recoverable ones of its name.
func (f *Facts) KeptPins() []Membership {
	pins := slices.Clone(f.Descent.Pins)
	for _, d := range f.Log.Recoverable {
		pins = append(pins, d.Fork.Pins...)
	}
	return pins
}

// Repin tells a fork where its memberships are. Nothing relies on that list without reading them, so a late entry does no harm.
type Repin struct {
	Pins []Membership `cbor:"1,keyasint,omitempty"`
	// Copies is of the files of its past that could not be pinned.
	Copies []FileCopy `cbor:"460,keyasint,omitempty"`
}

func (r *Repin) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(e.Since) {
		return verdict(NoRepository)
	}
	if len(r.Copies) > 0 && !e.Format.Legacy().NoCopiedPast {
		if e.Generation != s.Generation {
			return verdict(Stale)
		}
		s.Past = s.Past.Using(r.Copies)
	}
	s.Descent.Pins = r.Pins
	return verdict(Accepted)
}

// SharedKeys returns, sorted, what a fork with these parts has to pin.
func SharedKeys(packs []*Pack, tables []bucket.Link, ancestors []Ancestor) (keys []string) {
	for _, p := range packs {
		keys = append(keys, p.Link.Key)
	}
	for _, table := range tables {
		keys = append(keys, table.Key)
	}
	for _, a := range ancestors {
		keys = slices.Concat(keys, a.LFSPrefixes(), a.LFS.TableKeys())
	}
	keys = slices.Compact(keys) // Most packs follow another of the same record.
	slices.Sort(keys)
	return slices.Compact(keys)
}
