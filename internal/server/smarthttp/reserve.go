package smarthttp

import "io"

// The lines of a request are kept in memory, and a few kilobytes of gzip can inflate to
// a million. A request that exceeds the first two reserves enough for the longest allowed.
const (
	maxShortFetchBytes    = 256 << 10
	maxShortCommandsBytes = 2 << 20
	longRequestBytes      = 80 << 20
)

// A reservingReader reads the part of a request that is parsed, and waits to reserve
// memory once it has read freeBytes.
type reservingReader struct {
	x         *exchange
	source    io.Reader
	freeBytes int
}

func (l *reservingReader) Read(p []byte) (n int, err error) {
	if l.freeBytes < 0 {
		if err := l.x.seat.Reserve(l.x.ctx, longRequestBytes); err != nil {
			return 0, err
		}
	}
	n, err = l.source.Read(p)
	l.freeBytes -= n
	return n, err
}
