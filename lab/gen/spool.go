package gen

import (
	"fmt"
	"os"

	"kedge.dev/kedge/lab/wire"
)

// spoolBufferBytes are gathered before they are written.
const spoolBufferBytes = 4 << 20

// A spool keeps a generated history's objects in a file without a name, most as
// deltas, so that memory holds only a few words for each. Of noise it keeps
// just the seed. Once nothing more is added, it may be read concurrently.
type spool struct {
	file    *os.File
	written int64
	pending []byte
	err     error // of the first write that failed

	numbers map[wire.ID]int32 // places in entries
	entries []spooled
	noise   map[wire.ID]*object
	chains  wire.Chains // by number
}

type spooled struct {
	end   int64 // in the file
	base  int32
	kind  wire.Type // zero for a delta
	depth uint8
}

func newSpool(dir string) (*spool, error) {
	file, err := os.CreateTemp(dir, "history")
	if err != nil {
		return nil, err
	}
	return &spool{file: file, numbers: map[wire.ID]int32{}, noise: map[wire.ID]*object{}}, os.Remove(file.Name())
}

// add takes over the body of an object, which may resemble the one it replaces.
func (s *spool) add(kind wire.Type, body []byte, replaces wire.ID) wire.ID {
	id := wire.Hash(kind, body)
	if _, ok := s.numbers[id]; ok {
		return id
	}
	entry := spooled{kind: kind}
	if base, ok := s.numbers[replaces]; ok && s.entries[base].depth < maxDeltaDepth {
		entry = spooled{base: base, depth: s.entries[base].depth + 1}
		s.pending = wire.SearchDelta(s.pending, s.body(replaces), body)
	} else {
		s.pending = append(s.pending, body...)
	}
	entry.end = s.written + int64(len(s.pending))
	s.chains.Keep(int64(len(s.entries)), wire.Stored{Type: kind, Data: body})
	s.numbers[id], s.entries = int32(len(s.entries)), append(s.entries, entry)
	if len(s.pending) >= spoolBufferBytes && s.err == nil {
		if _, s.err = s.file.Write(s.pending); s.err == nil {
			s.written, s.pending = entry.end, s.pending[:0]
		}
	}
	return id
}

// body is Read while objects are being added. An error is kept in s.err.
func (s *spool) body(id wire.ID) []byte {
	_, body, err := s.Read(id)
	if s.err == nil {
		s.err = err
	}
	return body
}

func (s *spool) Read(id wire.ID) (wire.Type, []byte, error) {
	if number, ok := s.numbers[id]; ok {
		o, err := s.chains.Resolve(int64(number), s.readEntry)
		return o.Type, o.Data, err
	}
	if o := s.noise[id]; o != nil {
		return wire.Blob, o.body(nil), nil
	}
	return 0, nil, fmt.Errorf("no object %s", id)
}

func (s *spool) readEntry(number int64) (stored wire.Stored, err error) {
	entry, start := s.entries[number], int64(0)
	if number > 0 {
		start = s.entries[number-1].end
	}
	stored = wire.Stored{Type: entry.kind, Base: int64(entry.base), Data: make([]byte, entry.end-start)}
	if start >= s.written {
		copy(stored.Data, s.pending[start-s.written:])
	} else {
		_, err = s.file.ReadAt(stored.Data, start)
	}
	return stored, err
}
