package child

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
)

// Ports are taken in turn from below those that the system gives to outgoing
// connections, so that none of those takes the port of a child that is down.
const firstPort, ports = 20_000, 10_000

var (
	portOffset = rand.IntN(ports)
	portsTaken atomic.Int64
	// claims keeps the sockets of [claim] from being collected.
	claims sync.Map
)

// FreePorts returns the first of count loopback ports in a row on which nobody listens.
// Later calls, in any process, return other ports, even if the children have not started yet.
func FreePorts(count int) int {
	for {
		first := firstPort + (portOffset+int(portsTaken.Add(int64(count)))-count)%ports
		free := 0
		for free < count && Reserve(first+free) {
			free++
		}
		if free == count {
			return first
		}
	}
}

// FreeAddress is [FreePorts] for one address.
func FreeAddress() string { return loopback(FreePorts(1)) }

// Reserve reports whether nobody listens on a loopback port or has reserved it. If so, it is the caller's from now on.
func Reserve(port int) bool { return claim(port) && !isListenedOn(port) }

// claim holds the UDP port of the same number until this process ends. Tests of several
// packages run at once, and would otherwise choose a port whose child is starting or down.
func claim(port int) bool {
	socket, err := net.ListenPacket("udp", loopback(port))
	if err == nil {
		claims.Store(port, socket)
	}
	return err == nil
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// isListenedOn dials, because a listener would linger in any child that is being forked just then.
func isListenedOn(port int) bool {
	conn, err := net.Dial("tcp", loopback(port))
	return err == nil && conn.Close() == nil
}
