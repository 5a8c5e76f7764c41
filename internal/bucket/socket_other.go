//go:build !linux

package bucket

import (
	"net"
	"time"
)

func takenFrom(net.Conn) (bytes uint64, quiet time.Duration) { return 0, 0 }
