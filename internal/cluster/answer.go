package cluster

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// An answer reads the frames that a peer sends back.
type answer struct {
	ctx     context.Context
	cluster *Cluster
	member  Member
	// own is this server's password when it called.
	own  *password
	sent time.Time
	body io.ReadCloser
	seal *seal

	buffer []byte
	unread []byte // the rest of the latest frame, in buffer
	ended  bool
	err    error
	// closed is set by Close, which may interrupt a Read.
	closed atomic.Bool
}

// next reads a frame into a.unread.
func (a *answer) next(maxBytes int64) error {
	kind, payload, err := a.seal.readFrame(a.body, a.buffer, maxBytes)
	if err != nil {
		if a.closed.Load() {
			return http.ErrBodyReadAfterClose
		}
		return a.cluster.failed(a.ctx, a.member, err)
	}
	if own := a.cluster.directory.password.Load(); a.seal.frames > 1 && own != a.own {
		// A stream outlasts a challenge only if its peer passes.
		if err := a.cluster.Ping(a.ctx, a.member); err != nil {
			return err
		}
		a.own = own
	}
	if a.seal.frames == 1 {
		a.cluster.roster.answered(a.member.Name, a.sent)
	}
	if kind != frameMore {
		a.ended = true
		// A connection is reused only if its body was read to the end.
		_, _ = a.body.Read(a.seal.header[:])
	}
	if kind == frameFailed {
		return &RemoteError{Member: a.member, Message: string(payload)}
	}
	a.buffer, a.unread = payload, payload
	return nil
}

func (a *answer) Read(p []byte) (int, error) {
	for len(a.unread) == 0 {
		switch {
		case a.err != nil:
			return 0, a.err
		case a.ended:
			freeFrameBuffer(a.buffer)
			a.buffer = nil
			return 0, io.EOF
		}
		a.err = a.next(maxStreamFrameBytes)
	}
	n := copy(p, a.unread)
	a.unread = a.unread[n:]
	return n, nil
}

// WriteTo saves [io.Copy] a buffer.
func (a *answer) WriteTo(w io.Writer) (written int64, err error) {
	for {
		if _, err := a.Read(nil); err == io.EOF { //nolint:errorlint // A broken connection may wrap one.
			return written, nil
		} else if err != nil {
			return written, err
		}
		n, err := w.Write(a.unread)
		written, a.unread = written+int64(n), a.unread[n:]
		if err != nil {
			return written, err
		}
	}
}

func (a *answer) Close() error {
	a.closed.Store(true)
	return a.body.Close()
}
