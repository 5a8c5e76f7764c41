package cluster

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/memberlist"
)

var gossipers = flag.Int("gossipers", 0, "simulate the gossip of so many servers; 400 take a minute")

// A fakeSocket is one server's end of a network that takes no time.
type fakeSocket struct {
	addr    netip.AddrPort
	all     map[string]*fakeSocket
	packets chan *memberlist.Packet
	streams chan net.Conn
}

func (s *fakeSocket) PacketCh() <-chan *memberlist.Packet { return s.packets }
func (s *fakeSocket) StreamCh() <-chan net.Conn           { return s.streams }
func (s *fakeSocket) Shutdown() error                     { return nil }

func (s *fakeSocket) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return s.addr.Addr().AsSlice(), int(s.addr.Port()), nil
}

func (s *fakeSocket) WriteTo(packet []byte, addr string) (time.Time, error) {
	select {
	case s.all[addr].packets <- &memberlist.Packet{Buf: bytes.Clone(packet), From: net.UDPAddrFromAddrPort(s.addr), Timestamp: time.Now()}:
	default:
	}
	return time.Now(), nil
}

func (s *fakeSocket) DialTimeout(addr string, _ time.Duration) (net.Conn, error) {
	near, far := net.Pipe()
	s.all[addr].streams <- far
	return near, nil
}

func startGossipers(ctx context.Context, t *testing.T, count int) (all []*gossip) {
	const bufferedPackets = 90 // Linux's default, of full ones
	log, sockets := slog.New(slog.DiscardHandler), map[string]*fakeSocket{}
	for i := range count {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1000+i))
		sockets[addr.String()] = &fakeSocket{addr, sockets, make(chan *memberlist.Packet, bufferedPackets), make(chan net.Conn, count)}
	}
	for addr, socket := range sockets {
		r := newRoster(Member{Name: "kedge-" + addr, URL: "https://" + addr}, "us-east-1a", log)
		g, err := startGossip(GossipConfig{Sockets: socket, Loss: 0.01}, [][]byte{make([]byte, 32)}, r, nil, log)
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(ctx, func() { _ = g.close() })
		go g.publish(ctx)
		all = append(all, g)
	}
	for range 2 {
		for _, g := range all[1:] {
			if err := g.join(all[0].roster.ownStatus()); err != nil {
				t.Fatal(err)
			}
		}
	}
	return all
}

func TestFleetSoonLearnsOfAChangeByEach(t *testing.T) {
	if *gossipers == 0 {
		t.Skip("needs -gossipers")
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(5 * time.Minute)
		defer cancel()
		all := startGossipers(ctx, t, *gossipers)
		time.Sleep(100 * time.Second)
		for _, changing := range [][]*gossip{all, all[:1]} {
			repo, began := fmt.Sprint("acme/", len(changing)), time.Now()
			for _, g := range changing {
				g.roster.setWarm(repo, true)
			}
			for known := 0; known < len(all)*len(changing)*99/100; {
				time.Sleep(100 * time.Millisecond)
				known = 0
				for _, g := range all {
					known += len(g.roster.ranking().order(repo).warm)
				}
			}
			t.Logf("99%% of a change by %d of %d servers was known after %v", len(changing), len(all), time.Since(began))
			if time.Since(began) > 2*time.Second {
				t.Error("want it known in 2 s")
			}
			time.Sleep(10 * time.Second)
		}
	})
}

// Now and then gossip loses a few statuses until the next exchange of whole lists, so this asks for only three in four.
func TestBurstOfChangesDoesNotQueueUp(t *testing.T) {
	if testing.Short() {
		t.Skip("starts dozens of gossipers")
	}
	synctest.Test(t, func(t *testing.T) {
		const servers = 64
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(5 * time.Minute)
		defer cancel()
		all := startGossipers(ctx, t, servers)
		time.Sleep(20 * time.Second)
		for _, g := range all {
			g.roster.setWarm(testRepo, true)
		}
		time.Sleep(time.Second)
		known := 0
		for _, g := range all {
			known += len(g.roster.ranking().order(testRepo).warm)
		}
		if known < servers*servers*3/4 {
			t.Errorf("the servers know of %d changes in all, want nearly %d", known, servers*servers)
		}
	})
}
