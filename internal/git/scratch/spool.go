package scratch

// fileBufferBytes is all that a Spool holds once it has a file.
const fileBufferBytes = 128 << 10

// A Spool collects bytes whose total is not known beforehand.
type Spool struct {
	space *Space
	// buffer holds everything until there is a file, then what is not yet in it.
	buffer []byte
	file   *file
	size   int64
}

// Spool returns an empty Spool that spills into s.
func (s *Space) Spool() *Spool { return &Spool{space: s} }

// Len returns the number of bytes written.
func (s *Spool) Len() int64 { return s.size }

// Grow prepares for about n more bytes.
func (s *Spool) Grow(n int) {
	if n = min(len(s.buffer)+n, HeapBytes); n > cap(s.buffer) {
		s.buffer = append(make([]byte, 0, n), s.buffer...)
	}
}

func (s *Spool) Write(p []byte) (int, error) {
	s.size += int64(len(p))
	if held := len(s.buffer) + len(p); held > HeapBytes || s.file != nil && held > fileBufferBytes {
		if err := s.flush(); err != nil {
			return 0, err
		}
		if len(p) > fileBufferBytes {
			return s.file.Write(p)
		}
	}
	s.buffer = append(s.buffer, p...)
	return len(p), nil
}

func (s *Spool) flush() (err error) {
	if s.file == nil {
		if s.file, err = s.space.create(); err != nil {
			return err
		}
	}
	_, err = s.file.Write(s.buffer)
	if s.buffer = s.buffer[:0]; cap(s.buffer) > fileBufferBytes {
		s.buffer = make([]byte, 0, fileBufferBytes)
	}
	return err
}

// Finish ends the Spool and returns its bytes, which last until the Space is
// closed. Up to HeapBytes of them are ordinary memory, and outlast it.
func (s *Spool) Finish() ([]byte, error) {
	if s.file == nil {
		return s.buffer, nil
	}
	if err := s.flush(); err != nil {
		return nil, err
	}
	s.buffer = nil
	err := s.file.mmap()
	return s.file.data, err
}
