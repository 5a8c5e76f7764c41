//go:build !linux

package smarthttp

import (
	"io"
	"net"

	"kedge.dev/kedge/internal/server/admit"
)

func sendingFiles(a *answer, _ *net.TCPConn, _ *admit.Client) io.Writer { return a }
