package cluster

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"
)

// memberlist does not authenticate the byte that says how a message is encrypted. If a
// stranger changes it in a real message, the library strips padding that is not there, and panics.
const (
	// encryptionVersion is the only one that servers send. It begins a packet.
	encryptionVersion = 1
	// A stream has one message each way: this type, four bytes of length, and the version.
	encryptedStream   = 10
	streamHeaderBytes = 6
)

// A stream is buffered whole before it is authenticated. These bound what all the
// streams that others have opened can take together. A server's entry has under 1 KiB.
const (
	maxGossipStreams = 256
	maxGossipBytes   = 16 << 20
)

var errGossipFull = errors.New("too much gossip at once")

// A screen keeps from memberlist what no server would send.
type screen struct {
	memberlist.Transport
	packets chan *memberlist.Packet
	streams chan net.Conn
	closed  chan struct{}
	closing sync.Once

	openStreams, heldBytes atomic.Int64
}

func newScreen(sockets memberlist.Transport) *screen {
	s := &screen{Transport: sockets, packets: make(chan *memberlist.Packet), streams: make(chan net.Conn), closed: make(chan struct{})}
	go s.passPackets()
	go s.passStreams()
	return s
}

func (s *screen) PacketCh() <-chan *memberlist.Packet { return s.packets }
func (s *screen) StreamCh() <-chan net.Conn           { return s.streams }

// Shutdown closes the sockets first, since they wait for what they hold to be taken.
func (s *screen) Shutdown() error {
	defer s.closing.Do(func() { close(s.closed) })
	return s.Transport.Shutdown()
}

// DialTimeout screens the answer too, since a stranger may have a dead server's address.
func (s *screen) DialTimeout(addr string, timeout time.Duration) (net.Conn, error) {
	conn, err := s.Transport.DialTimeout(addr, timeout)
	if err != nil {
		return nil, err
	}
	return s.admit(conn), nil
}

func (s *screen) passPackets() {
	for {
		select {
		case <-s.closed:
			return
		case packet := <-s.Transport.PacketCh():
			if !bytes.HasPrefix(packet.Buf, []byte{encryptionVersion}) {
				continue
			}
			select {
			case s.packets <- packet:
			case <-s.closed:
			}
		}
	}
}

func (s *screen) passStreams() {
	for {
		select {
		case <-s.closed:
			return
		case conn := <-s.Transport.StreamCh():
			if s.openStreams.Load() >= maxGossipStreams {
				_ = conn.Close()
				continue
			}
			select {
			case s.streams <- s.admit(conn):
			case <-s.closed:
				_ = conn.Close()
			}
		}
	}
}

func (s *screen) admit(conn net.Conn) net.Conn {
	s.openStreams.Add(1)
	return &screenedStream{Conn: conn, screen: s}
}

// A screenedStream is read and closed by one goroutine.
type screenedStream struct {
	net.Conn
	screen *screen
	// rest is nil until the header has been checked.
	rest      io.Reader
	heldBytes int64
	release   sync.Once
}

func (c *screenedStream) Read(p []byte) (int, error) {
	if c.rest == nil {
		header := make([]byte, streamHeaderBytes)
		_, err := io.ReadFull(c.Conn, header)
		c.rest = io.MultiReader(bytes.NewReader(header), c.Conn)
		if err != nil || header[0] != encryptedStream || header[streamHeaderBytes-1] != encryptionVersion {
			c.rest = bytes.NewReader(nil) // The library does not answer a stream that is empty.
		}
	}
	n, err := c.rest.Read(p)
	c.heldBytes += int64(n)
	if c.screen.heldBytes.Add(int64(n)) > maxGossipBytes {
		return 0, errGossipFull
	}
	return n, err
}

func (c *screenedStream) Close() error {
	c.release.Do(func() {
		c.screen.openStreams.Add(-1)
		c.screen.heldBytes.Add(-c.heldBytes)
	})
	return c.Conn.Close()
}
