package smarthttp

import "io"

// The lines of a request are kept in memory, and a few kilobytes of gzip can hold
// a million. A request with more than these reserves room for the longest.
const (
	maxShortFetchBytes    = 256 << 10
	maxShortCommandsBytes = 2 << 20
	longRequestBytes      = 80 << 20
)

// lines reads the part of a request that is parsed, and pauses to reserve memory
// when that part proves long.
type lines struct {
	x         *exchange
	source    io.Reader
	freeBytes int
}

func (l *lines) Read(p []byte) (n int, err error) {
	if l.freeBytes < 0 {
		if err := l.x.seat.Reserve(l.x.ctx, longRequestBytes); err != nil {
			return 0, err
		}
	}
	n, err = l.source.Read(p)
	l.freeBytes -= n
	return n, err
}
