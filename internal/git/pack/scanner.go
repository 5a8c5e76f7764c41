package pack

// A Scanner reads small entries that mostly lie side by side, a page at a time. It is for one goroutine.
type Scanner struct {
	set *Set
	// read is the part of file from start on.
	file  *File
	start int64
	read  []byte
}

// ScannerBytes is the memory of a Scanner.
const ScannerBytes = 16 << 10

// Scan returns a Scanner for objects of s.
func (s *Set) Scan() *Scanner { return &Scanner{set: s, read: make([]byte, 0, ScannerBytes)} }

// Raw returns the checked bytes of an entry, which are valid until the next call. It is quicker than Entry, since
// it does not look for the base. But it neither repairs nor reads large entries: if it returns nil, call Entry.
func (s *Scanner) Raw(o Object) []byte {
	const pageBytes = 4 << 10
	if o.IsEmptyDelta() {
		return nil
	}
	end := o.Offset + o.Length
	if o.File != s.file || o.Offset < s.start || end > s.start+int64(len(s.read)) {
		limit := o.File.tailStart()
		if o.Offset >= limit {
			limit = o.File.size
		}
		size := max(min((end+pageBytes-1)&^(pageBytes-1), limit), end) - o.Offset
		s.file = nil
		if size > ScannerBytes || o.File.readAt(s.set.context(), s.read[:size], o.Offset) != nil {
			return nil
		}
		s.file = o.File
		s.start = o.Offset
		s.read = s.read[:size]
	}
	if raw := s.read[o.Offset-s.start : end-s.start]; checksum(0, raw) == o.crc {
		return raw
	}
	return nil
}

// Body is Raw for the body of an object that is no delta. If it reports false, call [Set.Body].
func (s *Scanner) Body(o Object) ([]byte, bool) {
	raw := s.Raw(o)
	h, n, err := ParseHeader(o.ID.Hash(), raw)
	if raw == nil || err != nil || h.IsDelta() {
		return nil, false
	}
	body, err := inflateEntry(o, Entry{Header: h, Data: raw[n:]})
	return body, err == nil
}
