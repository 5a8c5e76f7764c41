package client

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/lab/wire"
)

func TestLinkIsAsSlowAsItsNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, roundTrip = 1 << 20, 40 * time.Millisecond
		near, far := net.Pipe()
		defer near.Close()
		go func() {
			io.CopyN(io.Discard, far, 2)
			far.Write(make([]byte, pipeBytes+perSecond))
			io.Copy(io.Discard, far)
		}()
		s := Remote{Network: Network{ReadRate: perSecond, RoundTrip: roundTrip}}.Open(t.Context())
		defer s.Close()
		last := time.Now()
		took := func(what string, want time.Duration) {
			t.Helper()
			if got := time.Since(last).Round(time.Millisecond); got != want {
				t.Errorf("%s took %v, want %v", what, got, want)
			}
			last = time.Now()
		}
		l := newLink(near, s)
		took("connecting", roundTrip)
		l.Write([]byte{1})
		l.Write([]byte{2})
		took("a request in two writes", roundTrip)
		io.CopyN(io.Discard, l, pipeBytes)
		took("filling git's pipes", 0)
		io.CopyN(io.Discard, l, perSecond)
		took("reading on", time.Second)
		l.Write([]byte{3})
		took("the next request", roundTrip)
	})
}

func TestEachListedRefIsCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := Remote{Network: Network{PerRef: 4 * time.Microsecond}}.Open(t.Context()), time.Now()
		defer s.Close()
		listing := packets(slices.Repeat([]string{wire.ID{}.String() + " refs/tags/a\n"}, 1000)...)
		err := s.charged(func(_, _ []byte) {}, func(visit Visitor) error { return readListing(reader(listing), visit) })
		if took := time.Since(began); err != nil || took != 4*time.Millisecond {
			t.Errorf("1,000 refs took %v, want 4 ms: %v", took, err)
		}
	})
}
