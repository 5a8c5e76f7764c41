package cluster

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/hashicorp/memberlist"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// recorded returns a message as one of the cluster's servers would encrypt it, but for its version.
func recorded(t *testing.T, n *node, version byte, plain, header []byte) []byte {
	t.Helper()
	keys, _ := auth.ParseKeys(testSecret)
	block, err := aes.NewCipher(keys.Derive("gossip of " + n.ID())[0])
	if err != nil {
		t.Fatal(err)
	}
	aead, _ := cipher.NewGCM(block)
	nonce := make([]byte, aead.NonceSize())
	return slices.Concat(header, []byte{version}, nonce, aead.Seal(nil, nonce, plain, header))
}

func streamHeader(size int) []byte {
	return binary.BigEndian.AppendUint32([]byte{encryptedStream}, uint32(size))
}

func dialGossip(t *testing.T, network string, n *node) net.Conn {
	t.Helper()
	conn, err := net.Dial(network, n.roster.ownStatus().GossipAddr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// Taken for padding, the last byte of this is longer than the message.
var badlyPadded = slices.Repeat([]byte{200}, 32)

const encryptionOverheadBytes = 29

func TestChangedGossipDoesNotEndTheProcess(t *testing.T) {
	hinted := make(chan struct{}, 1)
	n := startNode(t, buckettest.NewMemory(), "a", func(c *Config, _ *httptest.Server) {
		c.OnHint = func(string, uint64) { signal(hinted).raise() }
	})
	onStream := recorded(t, n, 0, badlyPadded, streamHeader(len(badlyPadded)+encryptionOverheadBytes))

	t.Run("packet", func(t *testing.T) {
		const userMessage = 8
		conn := dialGossip(t, "udp", n)
		eventually(t, "a packet that follows it is taken", func() bool {
			_, _ = conn.Write(recorded(t, n, 0, badlyPadded, nil))
			_, _ = conn.Write(recorded(t, n, encryptionVersion, append([]byte{userMessage}, encode(hint{Repo: testRepo})...), nil))
			return len(hinted) > 0
		})
	})
	t.Run("stream", func(t *testing.T) {
		conn := dialGossip(t, "tcp", n)
		_, _ = conn.Write(onStream)
		if answer, _ := io.ReadAll(conn); len(answer) > 0 {
			t.Errorf("it is answered with %d bytes", len(answer))
		}
	})
	t.Run("answer", func(t *testing.T) {
		stranger, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer stranger.Close()
		go func() {
			if conn, err := stranger.Accept(); err == nil {
				_, _ = conn.Write(onStream)
				_, _ = io.Copy(io.Discard, conn)
				_ = conn.Close()
			}
		}()
		if n.gossip.join(status{GossipAddr: stranger.Addr().String()}) == nil {
			t.Error("the stranger was joined")
		}
	})
}

// pipes is a transport whose streams come from a test.
type pipes struct {
	memberlist.Transport
	streams chan net.Conn
}

func (pipes) PacketCh() <-chan *memberlist.Packet { return nil }
func (p pipes) StreamCh() <-chan net.Conn         { return p.streams }
func (pipes) Shutdown() error                     { return nil }

func TestStrangersStreamsTakeLittle(t *testing.T) {
	sockets := pipes{streams: make(chan net.Conn)}
	s := newScreen(sockets)
	defer s.Shutdown()
	open := func() net.Conn {
		near, far := net.Pipe()
		t.Cleanup(func() { _ = far.Close() })
		sockets.streams <- near
		return far
	}
	const size = maxGossipBytes / 4
	message := slices.Concat(streamHeader(size), []byte{encryptionVersion}, make([]byte, size-1))
	take := func() (net.Conn, int64) {
		go open().Write(message)
		conn := <-s.StreamCh()
		n, _ := io.CopyN(io.Discard, conn, int64(len(message)))
		return conn, n
	}
	var held []net.Conn
	var heldBytes int64
	for range maxGossipStreams {
		conn, n := take()
		held, heldBytes = append(held, conn), heldBytes+n
	}
	if heldBytes > maxGossipBytes {
		t.Errorf("the streams hold %d bytes", heldBytes)
	}
	if _, err := open().Write(message); err == nil {
		t.Error("one stream too many is read")
	}
	for _, conn := range held {
		_ = conn.Close()
	}
	if _, n := take(); n != int64(len(message)) {
		t.Errorf("afterwards, %d bytes of a message are read", n)
	}
}
