package scratch

import "io"

// Draining returns a reader for the last use of a finished Spool, which one goroutine copies. What has been read in order
// from the start goes back to the disk, and is damaged if it is read again. So the Spool and its copy take the room of one.
func (s *Spool) Draining() io.ReaderAt { return &drain{spool: s} }

type drain struct {
	spool *Spool
	// All before next has been read, and all before freed is gone.
	next, freed int64
}

func (d *drain) ReadAt(p []byte, offset int64) (int, error) {
	n, err := d.spool.ReadAt(p, offset)
	if offset == d.next {
		d.next += int64(n)
	}
	if end := min(d.next, d.spool.fileBytes()) / HeapBytes * HeapBytes; end > d.freed {
		d.spool.free(d.freed, end)
		d.freed = end
	}
	return n, err
}

// Discard gives back the disk of a Spool that is no longer wanted, before its Space is closed.
func (s *Spool) Discard() {
	if s.file != nil {
		s.free(0, s.Len())
	}
}

func (s *Spool) free(start, end int64) {
	file, punched := s.file, false
	err := s.space.folder.Do(func() error {
		punched = PunchHole(file, start, end-start)
		return nil
	}, nil)
	if err == nil && punched {
		bytes := min(end-start, s.takenBytes)
		s.takenBytes -= bytes
		s.space.giveBack(bytes)
	}
}
