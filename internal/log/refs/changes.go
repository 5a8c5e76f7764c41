package refs

import (
	"encoding/binary"
	"iter"
	"slices"
)

// EncodeChanges returns the overlay's refs, deletions included, and the rows that it sets and does not drop, for
// [Map.SetChanges]. Each change is how much of its name it shares with the one before, the lengths of the rest and of
// its value, and then those two.
func (m *Map) EncodeChanges() (data []byte) {
	var (
		last  string
		value []byte
	)
	m.overlay.Scan(func(name string, c *change) bool {
		if isRow(name) && (c.deleted || m.dropsRow(&entry{name: []byte(name), value: c.row})) {
			return true
		}
		shared := 0
		for shared < min(len(name), len(last)) && name[shared] == last[shared] {
			shared++
		}
		value = c.appendValue(value[:0])
		for _, n := range [...]int{shared, len(name) - shared, len(value)} {
			data = binary.AppendUvarint(data, uint64(n))
		}
		data = append(append(data, name[shared:]...), value...)
		last = name
		return true
	})
	return data
}

// ValidChanges reports whether data can have come from [Map.EncodeChanges].
func ValidChanges(data []byte) bool {
	for c := range decodeChanges(data) {
		if c == nil {
			return false
		}
	}
	return true
}

// SetChanges makes the changes in data, which must be valid. Seq is as for Set.
func (m *Map) SetChanges(data []byte, seq uint64) {
	for c := range decodeChanges(data) {
		c.seq = seq
		m.overlay.Load(c.Name, c)
	}
}

// decodeChanges ends with nil if data is malformed.
func decodeChanges(data []byte) iter.Seq[*change] {
	return func(yield func(*change) bool) {
		for last := ""; len(data) > 0; {
			var c *change
			c, data = cutChange(data, last)
			if !yield(c) || c == nil {
				return
			}
			last = c.Name
		}
	}
}

func cutChange(data []byte, last string) (_ *change, rest []byte) {
	const maxLength = 1 << 16
	var lengths [3]int
	for i := range lengths {
		length, n := binary.Uvarint(data)
		if n <= 0 || length > maxLength {
			return nil, nil
		}
		lengths[i], data = int(length), data[n:]
	}
	shared, nameEnd, end := lengths[0], lengths[1], lengths[1]+lengths[2]
	if shared > len(last) || end > len(data) {
		return nil, nil
	}
	c := &change{deleted: end == nameEnd}
	c.Name = last[:shared] + string(data[:nameEnd])
	switch value := data[nameEnd:end]; {
	case c.Name <= last:
		return nil, nil
	case isRow(c.Name) && (c.deleted || len(c.Name) == len(rowPrefix) || shared+end > len(rowPrefix)+binary.MaxVarintLen64+MaxRowBytes):
		return nil, nil
	case isRow(c.Name):
		c.row = slices.Clone(value)
	case !c.deleted && !parseValue(&c.Ref, value):
		return nil, nil
	}
	return c, data[end:]
}
