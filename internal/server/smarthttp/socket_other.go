//go:build !linux

package smarthttp

import (
	"io"
	"net"
)

func sendingFiles(a *answer, _ *net.TCPConn) io.Writer { return a }
