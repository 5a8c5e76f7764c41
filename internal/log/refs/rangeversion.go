package refs

import "encoding/binary"

// AppendRangeVersion appends a version of the refs whose names run from first up to, but
// not including, end. Any two Maps in this process that give the same version for a
// range have the same refs in it. It costs a seek in each table, however long the
// range is. There is no version for a range that has changed since the last flush.
func (m *Map) AppendRangeVersion(dst []byte, first, end string) (version []byte, ok bool, err error) {
	first = max(first, firstRef)
	if changes := m.overlay.Iter(); changes.Seek(first) && changes.Key() < end {
		return dst, false, nil
	}
	for _, t := range m.tables {
		c := t.newCursor()
		e, err := c.seek(first)
		if e != nil && string(e.name) < end {
			dst = binary.BigEndian.AppendUint64(dst, t.serial)
		}
		c.close()
		if err != nil {
			return dst, false, err
		}
	}
	return dst, true, nil
}
