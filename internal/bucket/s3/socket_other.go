//go:build !linux

package s3

import (
	"net"
	"time"
)

func takenFrom(net.Conn) (bytes uint64, quiet time.Duration) { return 0, 0 }
