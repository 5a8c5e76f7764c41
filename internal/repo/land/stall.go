package land

import (
	"context"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/wal"
)

// A server that is paused while it reads a large landing gets the rest when it resumes, so the socket shows no silence.
// And the landing's age shows nothing, since its client may be slow. So the server notes when it has stood still.

const beatGap = time.Second

// stalls is what a Lander knows of the times at which its process did not run.
type stalls struct {
	mu sync.Mutex
	// beat is when it was last seen to run, and resumed is the end of the last long stall.
	beat, resumed time.Time
}

func (s *stalls) watch(ctx context.Context) {
	for clock.Sleep(ctx, beatGap) {
		s.lastEnded()
	}
}

// lastEnded returns the end of the last stall that outlasted a landing, which may be now.
func (s *stalls) lastEnded() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.beat) >= wal.LandingLifetime {
		s.resumed = now
	}
	s.beat = now
	return s.resumed
}
