//go:build !linux || race

package socket

import "syscall"

// Only these tell the race detector that a read follows the write whose bytes it gets.
var quietRead, quietWrite = syscall.Read, syscall.Write
