package flow

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyALongAnswerHasAWindow(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		if client, err := net.Dial("tcp", l.Addr().String()); err == nil {
			_, _ = io.Copy(io.Discard, client)
			_ = client.Close()
		}
	}()
	accepted, err := New(Config{MemoryBytes: 1 << 30}).Listener(l).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	c := accepted.(*Conn)
	option := func(name int) (value int) {
		_ = c.raw.Control(func(socket uintptr) { value, err = unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, name) })
		return value
	}
	option(unix.SO_BUF_LOCK)
	if err != nil {
		t.Skip("this kernel cannot take a size back:", err)
	}
	// isBound sends some bytes, and then a few after each of two periods so long that the client seems slow. It feigns a queue.
	isBound := func(bytes int) bool {
		for _, length := range []int{bytes, 1, 1} {
			if _, err := c.Write(make([]byte, length)); err != nil {
				t.Fatal(err)
			}
			if c.window.began != 0 {
				c.window.began -= 1000 * windowPeriod
				c.window.until = now() + forever
			}
		}
		return option(unix.SO_BUF_LOCK) != 0
	}
	if isBound(2 * unboundBytes) {
		t.Error("an answer over loopback has a window")
	}
	c.loopback = false
	for range 2 {
		c.renew(t.Context(), c.byAddress(newcomers), true)
		if isBound(3 * mib) {
			t.Error("the fetch of a large push has a window")
		}
		if !isBound(2*mib) || option(unix.SO_SNDBUF) > leastSegments<<16 {
			t.Errorf("a long answer to a slow client may have %d bytes on its way", option(unix.SO_SNDBUF))
		}
	}
}
