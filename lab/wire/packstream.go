package wire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
)

const (
	streamBufferBytes = 256 << 10
	// maxEntryHeaderBytes is a size and an id. A trailer follows every entry, so that much can always be read.
	maxEntryHeaderBytes = minEntryBytes + idBytes
	// Of a stream, only objects of up to maxRecentBytes are kept for a while.
	maxRecentBytes = 512 << 10
)

// A trailing reader hashes all that passes, but for the last bytes, which should be that hash.
type trailing struct {
	io.Reader
	sum   hash.Hash
	last  []byte
	total int64
}

func (t *trailing) Read(p []byte) (int, error) {
	n, err := t.Reader.Read(p)
	t.total += int64(n)
	t.last = append(t.last, p[:n]...)
	if over := len(t.last) - idBytes; over > 0 {
		t.sum.Write(t.last[:over])
		t.last = append(t.last[:0], t.last[over:]...)
	}
	return n, err
}

type packStream struct {
	source *trailing
	in     *bufio.Reader
	known  Held
	// These have each entry's offset, its id, and the id of its base if it is a delta.
	offsets    []int64
	ids, bases []ID
	places     map[ID]int32
	recent     Chains // by place
	workspace
}

// IndexStream is IndexPack for a pack that is too large to keep. It keeps the ids and the latest objects, and takes any
// other base from known. That only spares memory: each base must still be in the pack, or be held. No object may be there twice.
func IndexStream(pack io.Reader, known Held, held func(ID) bool) ([]ID, error) {
	s := &packStream{source: &trailing{Reader: pack, sum: newSum()}, known: known, places: map[ID]int32{}}
	s.in = bufio.NewReaderSize(s.source, streamBufferBytes)
	header := make([]byte, packHeaderBytes)
	if _, err := io.ReadFull(s.in, header); err != nil || !bytes.HasPrefix(header, []byte(packSignature)) {
		return nil, errors.Join(errors.New("not a pack"), err)
	}
	for range binary.BigEndian.Uint32(header[len(packSignature):]) {
		offset := s.source.total - int64(s.in.Buffered())
		if err := s.readEntry(offset); err != nil {
			return nil, fmt.Errorf("entry at offset %d: %w", offset, err)
		}
	}
	rest, err := io.ReadAll(io.LimitReader(s.in, idBytes+1))
	if err != nil || !bytes.Equal(rest, s.source.sum.Sum(nil)) {
		return nil, errors.Join(errors.New("wrong pack checksum"), err)
	}
	if err := s.checkBases(held); err != nil {
		return nil, err
	}
	return s.ids, nil
}

func (s *packStream) readEntry(offset int64) error {
	kind, size, base, err := s.readHeader(offset)
	if err != nil {
		return err
	}
	s.scratch = slices.Grow(s.scratch[:0], size)[:size]
	if err := s.inflateFrom(s.scratch, s.in); err != nil {
		return err
	}
	o := Stored{Type: kind, Data: s.scratch}
	if kind == refDelta || kind == ofsDelta {
		if o, err = s.apply(base, o.Data); err != nil {
			return err
		}
	} else if size <= maxRecentBytes {
		o.Data = bytes.Clone(o.Data)
	}
	id, place := Hash(o.Type, o.Data), len(s.ids)
	s.places[id] = int32(place)
	if len(s.places) == place {
		return fmt.Errorf("object %s is in the pack twice", id)
	}
	if len(o.Data) <= maxRecentBytes {
		s.recent.Keep(int64(place), o)
	}
	s.offsets = append(s.offsets, offset)
	s.ids = append(s.ids, id)
	s.bases = append(s.bases, base)
	return nil
}

func (s *packStream) readHeader(offset int64) (kind Type, size int, base ID, err error) {
	header, err := s.in.Peek(maxEntryHeaderBytes)
	if err != nil {
		return 0, 0, base, err
	}
	kind, size, n := readTypeAndSize(header)
	switch {
	case kind == refDelta:
		n += copy(base[:], header[n:])
	case kind == ofsDelta:
		distance, length := readDistance(header[n:])
		place, ok := slices.BinarySearch(s.offsets, offset-int64(distance))
		if !ok {
			return 0, 0, base, errBadEntry
		}
		base = s.ids[place]
		n += length
	case typeNames[kind] == "":
		return 0, 0, base, errBadEntry
	}
	_, err = s.in.Discard(n)
	return kind, size, base, err
}

func (s *packStream) apply(base ID, delta []byte) (o Stored, err error) {
	place, ok := s.places[base]
	if ok {
		o, ok = s.recent.find(int64(place))
	}
	if !ok {
		o.Type, o.Data, ok = s.known(base)
	}
	if !ok {
		return o, fmt.Errorf("its base %s is unknown", base)
	}
	o.Data, err = ApplyDelta(o.Data, delta)
	return o, err
}

// checkBases follows each chain of deltas to its end, and clears the bases of those that it finds sound.
func (s *packStream) checkBases(held func(ID) bool) error {
	var chain []int32
	for start := range s.ids {
		chain = chain[:0]
		for place, inPack := int32(start), true; inPack && s.bases[place] != (ID{}); {
			base := s.bases[place]
			chain = append(chain, place)
			place, inPack = s.places[base]
			if missing := !inPack && !held(base); missing || len(chain) > len(s.ids) {
				return fmt.Errorf("the delta at offset %d has no base", s.offsets[start])
			}
		}
		for _, place := range chain {
			s.bases[place] = ID{}
		}
	}
	return nil
}
