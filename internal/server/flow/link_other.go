//go:build !linux

package flow

import (
	"syscall"
	"time"
)

func (c *Conn) queueDelay() time.Duration { return -1 }

func (c *Conn) setCork(int) {}

func ignoreNewConnections(syscall.RawConn) {}
