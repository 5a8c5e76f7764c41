package confirm

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/commit"
)

// A moment is too short for a client to make a change: a push waits for two reads and a write, and no write is faster than a read.
const momentReads = 3

// MaxMoment bounds the moment of every server, however far it is from the store.
const MaxMoment = 50 * time.Millisecond

// noteReadTime counts the reads of all repositories, since the only read of a quiet one may have been slow.
func (s *Service) noteReadTime(took time.Duration) {
	for {
		fastest := s.fastest.Load()
		if fastest != 0 && fastest <= int64(took) {
			return
		}
		if s.fastest.CompareAndSwap(fastest, int64(took)) {
			return
		}
	}
}

// AMomentAgo returns a head that has every change that is older than a moment, or an empty one if the
// repository seems to have no log. A server that is in demand has one at once. No answer may rest on it.
func (r *Reader) AMomentAgo(ctx context.Context) (commit.Head, error) {
	read, isConfirmed := r.readOfAMomentAgo()
	if isConfirmed {
		return r.follower.Latest(), nil
	}
	if read == nil {
		read = r.NextPresuming()
	}
	return read.Head(ctx)
}

// readOfAMomentAgo reports whether a read that was sent within a moment has succeeded, or else returns the first that is in flight.
func (r *Reader) readOfAMomentAgo() (_ *Read, isConfirmed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fastest := time.Duration(r.service.fastest.Load())
	began := time.Now().Add(-min(momentReads*fastest, MaxMoment))
	if r.confirmedAt.After(began) {
		return nil, true
	}
	if i := slices.IndexFunc(r.sent, func(read *Read) bool { return read.sentAt.After(began) }); i >= 0 {
		return r.sent[i], false
	}
	return nil, false
}
