package pack

import (
	"errors"
	"io"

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
func (s *Set) Body(o Object) ([]byte, error) {
	if body, ok := s.cache.get(o.ID); ok {
		return body, nil
	}
	if s.meter != nil {
		if err := s.meter.Spend(o.Size); err != nil {
			return nil, err
		}
	}
	e, err := o.Entry()
	if err != nil {
		return nil, err
	}
	var body []byte
	if e.IsDelta() {
		body, err = s.resolve(o, e)
	} else {
		body, err = inflateEntry(o, e)
	}
	if errors.Is(err, ErrMissing) {
		body, err = s.reread(o.ID, err)
	}
	if err != nil {
		return nil, err
	}
	s.cache.Put(o.ID, body)
	return body, nil
}

// reread handles a delta whose base is missing. The base may have been collected
// meanwhile, in which case newer packs hold the object in a form that does not
// need it.
func (s *Set) reread(id git.ID, failure error) (body []byte, err error) {
	if collected, ok := errors.AsType[*CollectedError](failure); ok {
		return collected.Reread(id)
	}
	err = failure
	for part := s; part != nil && errors.Is(err, ErrMissing); part = part.fallback {
		if part.pending != nil && part.pending.fuller.Load() != nil {
			_, body, err = part.pending.fuller.Load().Read(id)
		}
	}
	return body, err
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

// resolve holds one base and one result at a time, however long the chain.
func (s *Set) resolve(o Object, e Entry) ([]byte, error) {
	base, err := s.Base(o, e)
	if err != nil {
		return nil, err
	}
	baseBody, err := s.Body(base)
	if err != nil {
		return nil, err
	}
	delta, err := inflateEntry(o, e)
	if err != nil {
		return nil, err
	}
	_, size, err := DeltaSizes(delta)
	if err != nil || size > MaxDeltaBytes {
		return nil, o.corrupt()
	}
	body := make([]byte, size)
	if ApplyDelta(body, baseBody, delta) != nil {
		return nil, o.corrupt()
	}
	return body, nil
}

// Base returns a shallower form of the base of o, a delta whose entry is e.
func (s *Set) Base(o Object, e Entry) (Object, error) {
	if e.Kind == KindRefDelta {
		return s.GetBelow(e.BaseID, o.Depth)
	}
	base, err := o.File.At(int(e.BaseRow))
	if err == nil && base.Depth >= o.Depth {
		err = o.corrupt()
	}
	return base, err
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
	e, err := o.Entry()
	if err != nil {
		return err
	}
	out := sink{w: w}
	if _, err := InflateTo(&out, e.Size, e.Data); err != nil && out.err == nil {
		return o.corrupt()
	}
	return out.err
}
