package pack

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
)

// Read returns an object's type and body. The body is on the heap, may be
// shared with other readers, and must not be changed.
func (s *Set) Read(id git.ID) (git.Type, []byte, error) {
	o, err := s.Get(id)
	if err != nil {
		return 0, nil, err
	}
	body, err := s.Body(o)
	return o.Type, body, err
}

// Body is Read for an object that was found in s.
func (s *Set) Body(o Object) (body []byte, err error) {
	s.noteBody(o)
	if body, ok := s.cache.get(o.ID); ok {
		return s.tally(body), nil
	}
	r := s.newReader()
	if r.cutsShort { // The shortcut's blocks may be missing where the object's own are not.
		if body, ok := s.BodyIfHere(o); ok {
			return body, nil
		}
	}
	body, ok, err := r.read(r.preferredForm(o))
	if !ok && err == nil {
		err = missing(r.lacks)
	}
	// A base is missing if it was looked up in the present packs and has been collected, or if o came from those.
	if s.movesOn(err) || (s.present != nil && errors.Is(err, ErrMissing)) {
		later, form, errLater := s.successor(o)
		if errLater == nil {
			return later.Body(form)
		}
		if !errors.Is(errLater, ErrGone) {
			err = errLater
		}
	}
	return body, err
}

// successor finds an object again, in the present Set.
func (s *Set) successor(o Object) (*Set, Object, error) {
	later, err := s.Later()
	if err != nil {
		return nil, o, err
	}
	form, found, err := later.Find(o.ID)
	if !found && err == nil {
		err = collected(o.ID)
	}
	return later, form, err
}

// A reader rebuilds one object. In a repository's list of packs it follows first forms
// and meets no dead end. In any other Set it searches, and tries no form twice.
type reader struct {
	*Set
	// tried has the deltas that have been followed, from the first ref delta on. Until
	// then the chain cannot lead in a circle, or to a missing base.
	tried map[place]bool
	// lacks is the first base that could not be had.
	lacks git.ID
	// cutsShort says that it asks the Set's shortcut first.
	cutsShort bool
}

type place struct {
	file *File
	row  uint32
}

// read rebuilds an object from the form o, or failing that from another.
func (r *reader) read(o Object) (body []byte, ok bool, err error) {
	if body, ok := r.known(o); ok {
		return body, true, nil
	}
	if r.borrowBody(o.ID) {
		if body, ok := r.known(o); ok {
			return body, true, nil
		}
	} else if r.prefersShortcut(o) {
		if body, ok, err := r.cutShort(o.ID); ok || err != nil {
			return body, ok, err
		}
	}
	var failed []*File
	for more := true; more; {
		if !r.tried[place{o.File, o.Row}] {
			body, ok, err = r.rebuild(o)
		}
		if ok {
			r.cache.Put(o.ID, body)
		}
		if ok || err != nil {
			return r.tally(body), ok, err
		}
		failed = append(failed, o.File)
		o, more, err = r.FindIf(o.ID, func(other Object) bool { return !slices.Contains(failed, other.File) })
	}
	return nil, false, err
}

// rebuild holds one base and one result at a time, however long the chain.
func (r *reader) rebuild(o Object) (body []byte, ok bool, err error) {
	if err := r.charge(o); err != nil {
		return nil, false, err
	}
	r.noteWait(o)
	e, err := o.entry(r.context())
	if err != nil {
		return nil, false, err
	}
	if !e.IsDelta() {
		body, err = r.inflate(o, e)
		return body, err == nil, err
	}
	if e.Kind == KindRefDelta && r.tried == nil {
		r.tried = map[place]bool{}
	}
	if r.tried != nil {
		r.tried[place{o.File, o.Row}] = true
	}
	if body, ok, err = r.baseBody(o, e); !ok {
		r.lacks = cmp.Or(r.lacks, e.BaseID)
		return nil, false, err
	}
	// The bases were charged on the way down the chain, but the work is done on the way up.
	if err = r.charge(o); err == nil {
		body, err = patch(o, e, body)
	}
	return body, err == nil, err
}

// baseBody returns the body on which e, the entry of o, rests.
func (r *reader) baseBody(o Object, e Entry) ([]byte, bool, error) {
	if e.Kind == KindRefDelta && !r.borrowBody(e.BaseID) { // Even to look it up can take two blocks.
		if body, ok, err := r.cutShort(e.BaseID); ok || err != nil {
			return body, ok, err
		}
	}
	base, ok, err := r.base(o, e)
	if !ok {
		return nil, false, err
	}
	return r.read(base)
}

// HeldBodies is the purpose under which a metered Set reserves memory: for the largest
// body so far, its base and its delta. A caller that has let go of them may release it.
const HeldBodies = "bodies"

// charge comes before the body of o is made.
func (r *reader) charge(o Object) error {
	if r.meter == nil {
		return nil
	}
	size, err := r.SizeOf(o)
	if err != nil {
		return err
	}
	return r.chargeBytes(size)
}

func (s *Set) chargeBytes(size int64) error {
	if s.meter == nil {
		return nil
	}
	if size > chunkBytes {
		if err := s.meter.Reserve(HeldBodies, 3*size); err != nil {
			return err
		}
	}
	return s.meter.Work(size)
}

// SizeOf returns the length of a body. That of a commit is not in its row, but in its entry.
func (s *Set) SizeOf(o Object) (int64, error) {
	if o.Type != git.TypeCommit {
		return o.Size, nil
	}
	e, err := s.Entry(o)
	if err != nil || !e.IsDelta() {
		return e.Size, err
	}
	z := inflaters.Get().(*inflater)
	defer z.release()
	sizes := z.chunk[:min(e.Size, 2*maxSizeBytes)]
	if z.start(e.Data) != nil || z.fill(sizes) != nil {
		return 0, o.corrupt()
	}
	_, size, err := DeltaSizes(sizes)
	return size, err
}

// Entry is [Object.Entry], for an object of s. If it had to be found again it is whole,
// whatever o says, since a repack may have turned a delta round. So is an empty delta.
func (s *Set) Entry(o Object) (Entry, error) {
	if o.IsEmptyDelta() {
		return wholeEntry(o.Type, nil)
	}
	s.note(o.ID, PartEntry, min(o.Length, maxLentEntryBytes))
	e, err := o.entry(s.context())
	if !s.movesOn(err) {
		return e, err
	}
	later, form, err := s.successor(o)
	if err != nil {
		return Entry{}, err
	}
	if form.Depth > 0 {
		return later.deflated(form)
	}
	return later.Entry(form)
}

// inflate returns the body of a whole entry.
func (r *reader) inflate(o Object, e Entry) ([]byte, error) {
	e, err := r.Load(e)
	if err != nil {
		return nil, err
	}
	return inflateEntry(o, e)
}

func inflateEntry(o Object, e Entry) ([]byte, error) {
	if e.Size > int64(len(e.Data))*maxInflation {
		return nil, o.corrupt()
	}
	data := make([]byte, e.Size)
	if _, err := Inflate(data, e.Data); err != nil {
		return nil, o.corrupt()
	}
	return data, nil
}

// patch applies e, the entry of o, to the body of its base.
func patch(o Object, e Entry, base []byte) ([]byte, error) {
	delta, err := inflateEntry(o, e)
	if err != nil {
		return nil, err
	}
	_, size, err := DeltaSizes(delta)
	if err != nil || size > MaxDeltaBytes {
		return nil, o.corrupt()
	}
	body := make([]byte, size)
	if ApplyDelta(body, base, delta) != nil {
		return nil, o.corrupt()
	}
	return body, nil
}

// preferredForm returns the form from which to read an object's body.
func (r *reader) preferredForm(o Object) Object {
	for part := r.Set; part != nil && o.Offset < o.File.tailStart(); part = part.fallback {
		var form Object
		if !slices.Contains(part.finder.trunk, o.File) && part.finder.findInTrunk(part.context(), &o.ID, nil, &form) {
			return form
		}
	}
	return o
}

// base returns a preferred form of the base of o, a delta whose entry is e, or else the one on which it rests by the order rule.
func (r *reader) base(o Object, e Entry) (Object, bool, error) {
	if e.Kind == KindRefDelta {
		for part := r.Set; part != nil; part = part.fallback {
			var base Object
			if part.finder.findInTrunk(part.context(), &e.BaseID, nil, &base) {
				return base, true, nil
			}
		}
		return r.First(e.BaseID)
	}
	if e.lentBase != nil {
		return *e.lentBase, true, nil
	}
	var base Object
	err := o.File.load(r.context(), int(e.BaseRow), &base)
	return base, err == nil, err
}

// Stream writes the body of o, which was found in s, to w. Unlike Body it needs
// no memory in proportion to a large object.
func (s *Set) Stream(w io.Writer, o Object) error {
	if o.Depth > 0 || o.Size <= chunkBytes {
		body, err := s.Body(o)
		if err == nil {
			_, err = w.Write(body)
		}
		return err
	}
	e, err := s.Entry(o)
	if err != nil {
		return err
	}
	out := sink{w: w}
	if e.Raw == nil {
		if err := (largeEntry{s, e}).inflate(&out); !s.movesOn(err) {
			return err
		}
		later, form, err := s.successor(o)
		if err != nil {
			return err
		}
		return later.Stream(&skipper{w, out.size}, form)
	}
	if _, err := InflateTo(&out, e.Size, e.Data); err != nil && out.err == nil {
		return o.corrupt()
	}
	return out.err
}

// CheckChain fails unless a form and the first forms of all its bases are there and undamaged.
func (s *Set) CheckChain(o Object) error {
	r := reader{Set: s}
	for seen := map[place]bool{}; !seen[place{o.File, o.Row}]; {
		seen[place{o.File, o.Row}] = true
		e, err := o.Entry()
		if err != nil {
			return err
		}
		if !e.IsDelta() {
			return s.WriteEntry(io.Discard, e)
		}
		var ok bool
		if o, ok, err = r.base(o, e); !ok {
			return cmp.Or(err, missing(e.BaseID))
		}
	}
	return missing(o.ID)
}
