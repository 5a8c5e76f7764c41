package smarthttp

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"syscall"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/memo"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/server/flow"
)

// A fileSender is an answer that is also an [upload.PartWriter].
//
// Package http uses sendfile only if the length of the whole body is known, and
// only at a file's own offset, which concurrent answers cannot share. But in
// HTTP/1.1 a body of unknown length is a series of chunks that each stand alone,
// so once package http has flushed its own, another can be put on the socket.
type fileSender struct {
	*answer
	conn  *flow.Conn
	meter cost.Meter
	// maySend is asked before each write to the socket.
	maySend func(bytes int) error
}

func sendingFiles(ctx context.Context, a *answer) io.Writer {
	maySend := func(bytes int) error { return access.AnswerOf(ctx).MaySend(ctx, bytes) }
	return fileSender{a, flow.ConnOf(ctx), cost.Of(ctx), maySend}
}

// WriteParts sends parts, which must not all be empty, as one chunk.
func (s fileSender) WriteParts(parts []upload.Part) error {
	if err := s.flush(); err != nil {
		return err
	}
	s.conn.Cork()
	size := 0
	for _, part := range parts {
		size += len(part.Bytes) + part.Value.Len()
	}
	err := s.send(upload.Part{Bytes: fmt.Appendf(nil, "%x\r\n", size)})
	for i := 0; i < len(parts) && err == nil; i++ {
		err = s.send(parts[i])
	}
	if err != nil {
		return err
	}
	s.conn.Spliced.Add(int64(size))
	return s.send(upload.Part{Bytes: []byte("\r\n")})
}

// send moves one part, in steps.
func (s fileSender) send(part upload.Part) error {
	defer runtime.KeepAlive(part.Value)
	if err := s.maySend(len(part.Bytes)); err != nil {
		return err
	}
	_, err := s.conn.Write(part.Bytes)
	for rest := part.Value; err == nil && rest.Len() > 0; {
		var step memo.Value
		step, rest = rest.Cut(flow.StepBytes)
		if err := cmp.Or(s.maySend(step.Len()), s.meter.Work(0)); err != nil {
			return err
		}
		file, start := step.Place()
		_, err = s.conn.Send(step.Len(), func(socket uintptr, sent int) (int, error) {
			offset := start + int64(sent)
			return syscall.Sendfile(int(socket), int(file.Fd()), &offset, step.Len()-sent)
		})
	}
	return err
}
