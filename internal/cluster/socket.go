package cluster

import (
	"bytes"
	"cmp"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"time"

	"github.com/hashicorp/memberlist"
)

// maxBindAttempts bounds the search for a port that is free for TCP and UDP.
const maxBindAttempts = 20

// listenGossip opens the gossip sockets, and returns the address to advertise.
func listenGossip(config GossipConfig, serverURL string, logger *log.Logger) (*faultySocket, netip.AddrPort, error) {
	if config.Sockets != nil {
		ip, port, err := config.Sockets.FinalAdvertiseAddr("", 0)
		return &faultySocket{Transport: config.Sockets, faults: config}, (&net.UDPAddr{IP: ip, Port: port}).AddrPort(), err
	}
	server, err := url.Parse(serverURL)
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	besideServer := net.JoinHostPort(server.Hostname(), "0")
	listen, err := resolve(cmp.Or(config.Listen, besideServer))
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	advertise := listen
	if config.Advertise != "" || listen.Addr().IsUnspecified() {
		advertise, err = resolve(cmp.Or(config.Advertise, besideServer))
		if err != nil {
			return nil, netip.AddrPort{}, err
		}
	}
	sockets, err := bind(listen, logger)
	if err != nil {
		return nil, netip.AddrPort{}, err
	}
	port := cmp.Or(advertise.Port(), uint16(sockets.GetAutoBindPort()))
	return &faultySocket{Transport: newScreen(sockets), faults: config}, netip.AddrPortFrom(advertise.Addr(), port), nil
}

func resolve(hostPort string) (netip.AddrPort, error) {
	addr, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("gossip address: %w", err)
	}
	ip := cmp.Or(addr.AddrPort().Addr().Unmap(), netip.IPv4Unspecified())
	return netip.AddrPortFrom(ip, addr.AddrPort().Port()), nil
}

func bind(addr netip.AddrPort, logger *log.Logger) (*memberlist.NetTransport, error) {
	config := &memberlist.NetTransportConfig{BindAddrs: []string{addr.Addr().String()}, BindPort: int(addr.Port()), Logger: logger}
	for attempt := 1; ; attempt++ {
		sockets, err := memberlist.NewNetTransport(config)
		if err == nil {
			return sockets, nil
		}
		if addr.Port() != 0 || attempt == maxBindAttempts {
			return nil, fmt.Errorf("listen for gossip: %w", err)
		}
	}
}

// A faultySocket loses, repeats and delays the packets that it sends. It leaves
// streams alone, as TCP would hide such faults from them.
type faultySocket struct {
	memberlist.Transport
	faults GossipConfig
}

func (s *faultySocket) WriteTo(packet []byte, addr string) (time.Time, error) {
	if rand.Float64() < s.faults.Loss {
		return time.Now(), nil
	}
	if rand.Float64() < s.faults.Duplicate {
		if sent, err := s.send(packet, addr); err != nil {
			return sent, err
		}
	}
	return s.send(packet, addr)
}

func (s *faultySocket) send(packet []byte, addr string) (time.Time, error) {
	if s.faults.Delay <= 0 {
		return s.Transport.WriteTo(packet, addr)
	}
	packet = bytes.Clone(packet)
	time.AfterFunc(rand.N(s.faults.Delay), func() {
		_, _ = s.Transport.WriteTo(packet, addr) // a failure is one more lost packet
	})
	return time.Now(), nil
}
