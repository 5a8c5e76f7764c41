package cluster

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	dialTimeout      = time.Second
	handshakeTimeout = 2 * time.Second

	// A connection to a machine that has vanished breaks after this long idle
	// and as many probes a second apart, even under a stream that is waiting.
	keepAliveIdle   = 10 * time.Second
	keepAliveProbes = 5

	maxIdleConns        = 1024
	maxIdleConnsPerPeer = 256
	maxIdleTime         = 45 * time.Second

	// writeBufferBytes lets a typical call leave in one system call.
	writeBufferBytes = 16 << 10
)

// A Dialer makes connections.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

func (d Dialer) dialInTime(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return d(ctx, network, address)
}

// newTransport speaks HTTP/1.1 only. Calls then have a connection each, so a
// pack on its way to a peer never holds up a commit behind it.
func newTransport(config *tls.Config, dial Dialer) *http.Transport {
	if dial == nil {
		keepAlive := net.KeepAliveConfig{Enable: true, Idle: keepAliveIdle, Interval: time.Second, Count: keepAliveProbes}
		dial = (&net.Dialer{KeepAliveConfig: keepAlive}).DialContext
	}
	config = config.Clone()
	if config != nil {
		config.NextProtos = nil
	}
	return &http.Transport{
		DialContext:         dial.dialInTime,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: handshakeTimeout,
		MaxIdleConns:        maxIdleConns,
		MaxIdleConnsPerHost: maxIdleConnsPerPeer,
		IdleConnTimeout:     maxIdleTime,
		WriteBufferSize:     writeBufferBytes,
		DisableCompression:  true,
	}
}
