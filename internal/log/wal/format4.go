package wal

import "github.com/fxamacker/cbor/v2"

// Format 4 is read in place, and a log moves on at its first write. Each type here is
// today's, with the fields that format 4 had besides, or had in another shape. An outer field
// hides an embedded one with the same key.

// unsealAny is [unseal] for an object that format 4 stored as an Old.
func unsealAny[T, Old any](magic string, data []byte, v *T, translate func(*Old) T) error {
	if len(data) < headerBytes || !formatOf(data).Legacy().OldEncoding {
		return unseal(magic, data, v)
	}
	old := new(Old)
	if err := unseal(magic, data, old); err != nil {
		return err
	}
	*v = translate(old)
	return nil
}

// namesFormat reports whether an encoded entry has an [Entry.Format], as none of format 4 has.
func namesFormat(entry []byte) bool {
	const formatKey = 9
	var fields map[int]cbor.RawMessage
	var format Format
	return decoding.Unmarshal(entry, &fields) == nil && decoding.Unmarshal(fields[formatKey], &format) == nil && format != 0
}

type index4 struct {
	Index
	ReachedUnix int64 `cbor:"19,keyasint"`
}

func (old *index4) translate() Index {
	return old.Index
}

type manifest4 struct {
	Manifest
	Facts fromFacts4 `cbor:"2,keyasint"`
	// DatedReceipts only kept earlier builds out.
	DatedReceipts bool `cbor:"8,keyasint"`
}

type facts4 struct {
	storedFacts
	InheritedUnix int64  `cbor:"98,keyasint"`
	Tally         tally4 `cbor:"97,keyasint,omitzero"`
}

// fromFacts4 is facts that are decoded from a [facts4].
type fromFacts4 Facts

// UnmarshalCBOR implements [cbor.Unmarshaler].
func (f *fromFacts4) UnmarshalCBOR(data []byte) error {
	return decoding.Unmarshal(data, &facts4{storedFacts: (*Facts)(f).stored()})
}

func (old *manifest4) translate() Manifest {
	m := old.Manifest
	m.Facts = Facts(old.Facts)
	m.Facts.translateLFS4()
	return m
}

type memory4 struct {
	memory
	Verdicts verdicts4 `cbor:"1,keyasint"`
	Landings receipts4 `cbor:"70,keyasint"`
}

func (old *memory4) translate() memory {
	old.memory.Verdicts = old.Verdicts.translate()
	old.memory.Landings = old.Landings.translate()
	return old.memory
}

type entry4 struct {
	Entry
	Push   *push4   `cbor:"10,keyasint"`
	Refuse *refuse4 `cbor:"39,keyasint"`
}

func decodeEntry4(body []byte) (*Entry, error) {
	var old entry4
	if err := decoding.Unmarshal(body, &old); err != nil {
		return nil, err
	}
	e := &old.Entry
	e.Format = Format4
	if old.Push != nil {
		old.Push.translateInto(e)
	}
	if old.Refuse != nil {
		old.Refuse.translateInto(e)
	}
	e.Fork.translateLFS4()
	return e, nil
}
