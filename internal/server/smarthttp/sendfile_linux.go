package smarthttp

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"syscall"

	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/memo"
	"kedge.dev/kedge/internal/server/admit"
)

// A fileSender is an answer that is also an [upload.PartWriter].
//
// Package http uses sendfile only if the length of the whole body is known, and
// only at a file's own offset, which concurrent answers cannot share. But in
// HTTP/1.1 a body of unknown length is a series of chunks that each stand alone,
// so once package http has flushed its own, another can be put on the socket.
type fileSender struct {
	*answer
	socket *net.TCPConn
	raw    syscall.RawConn
	client *admit.Client
}

func sendingFiles(a *answer, socket *net.TCPConn, client *admit.Client) io.Writer {
	raw, err := socket.SyscallConn()
	if err != nil {
		return a
	}
	return fileSender{a, socket, raw, client}
}

// WriteParts sends parts, which must not all be empty, as one chunk.
func (s fileSender) WriteParts(parts []upload.Part) error {
	s.cork(1)
	defer s.cork(0)
	if err := s.flush(); err != nil {
		return err
	}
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
	return s.send(upload.Part{Bytes: []byte("\r\n")})
}

// cork makes the kernel fill its segments, or stop waiting to. That fails only
// on a closed socket, which a write will report.
func (s fileSender) cork(on int) {
	_ = s.raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, on) })
}

// send moves one part, in steps that are short enough to show the client's rate.
func (s fileSender) send(part upload.Part) (err error) {
	for err == nil && len(part.Bytes)+part.Value.Len() > 0 {
		var value memo.Value
		data := part.Bytes[:min(len(part.Bytes), admit.StepBytes)]
		part.Bytes = part.Bytes[len(data):]
		value, part.Value = part.Value.Cut(admit.StepBytes - len(data))
		_, err = s.client.Send(func() (_ int, err error) {
			if len(data) > 0 {
				_, err = s.socket.Write(data)
			}
			if err == nil && value.Len() > 0 {
				err = s.sendFile(value)
			}
			return len(data) + value.Len(), err
		})
	}
	return err
}

func (s fileSender) sendFile(v memo.Value) (err error) {
	defer runtime.KeepAlive(v)
	file, offset := v.Place()
	end := offset + int64(v.Len())
	errWait := s.raw.Write(func(socket uintptr) (done bool) {
		for offset < end && err == nil {
			switch n, errSend := syscall.Sendfile(int(socket), int(file.Fd()), &offset, int(end-offset)); {
			case errors.Is(errSend, syscall.EAGAIN):
				return false
			case n <= 0 && !errors.Is(errSend, syscall.EINTR):
				err = fmt.Errorf("sendfile: %w", cmp.Or(errSend, io.ErrUnexpectedEOF))
			}
		}
		return true
	})
	return cmp.Or(errWait, err)
}
