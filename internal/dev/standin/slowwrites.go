package standin

import (
	"io"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
)

// maxSlowWrites covers a day of writing.
const maxSlowWrites = 24 * 60 * 60

// slowWrites keeps the slowest write that ended in each second.
type slowWrites struct {
	mu     sync.Mutex
	second int64           // in which the last of writes ended
	writes []control.Write // oldest first
}

func (s *slowWrites) add(w control.Write) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now().Unix(); now != s.second {
		s.second = now
		s.writes = append(s.writes[max(0, len(s.writes)+1-maxSlowWrites):], w)
	} else if last := &s.writes[len(s.writes)-1]; w.Took > last.Took {
		*last = w
	}
}

func (s *slowWrites) since(t time.Time) []control.Write {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(append([]control.Write{}, s.writes...), func(w control.Write) bool { return w.Began.Before(t) })
}

// A timedReader adds up how long its reads took.
type timedReader struct {
	io.Reader
	took time.Duration
}

func (r *timedReader) Read(p []byte) (int, error) {
	began := time.Now()
	n, err := r.Reader.Read(p)
	r.took += time.Since(began)
	return n, err
}
