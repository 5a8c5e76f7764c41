package smarthttp

import "io"

// The lines of a request are kept in memory, and a few kilobytes of gzip can hold
// a million. A request with more than these needs a place in the long lane.
const (
	maxShortFetchBytes    = 256 << 10
	maxShortCommandsBytes = 2 << 20
)

// lines reads the part of a request that is parsed, and pauses for a place in the
// long lane when that part proves long.
type lines struct {
	x         *exchange
	source    io.Reader
	freeBytes int
	leave     func()
}

func (l *lines) Read(p []byte) (n int, err error) {
	if l.freeBytes < 0 && l.leave == nil {
		if l.leave, err = l.x.Lanes.Long.Enter(l.x.ctx, l.x.caller.Account()); err != nil {
			return 0, err
		}
	}
	n, err = l.source.Read(p)
	l.freeBytes -= n
	return n, err
}

// close is called once what was parsed is no longer needed.
func (l *lines) close() {
	if l.leave != nil {
		l.leave()
	}
}
