package cluster

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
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

	relayHeader = "Kedge-Relayed"
)

// newTransport speaks HTTP/1.1 only. Calls then have a connection each, so a
// pack on its way to a peer never holds up a commit behind it.
func newTransport(config *tls.Config) *http.Transport {
	dialer := &net.Dialer{
		Timeout:         dialTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: keepAliveIdle, Interval: time.Second, Count: keepAliveProbes},
	}
	config = config.Clone()
	if config != nil {
		config.NextProtos = nil
	}
	return &http.Transport{
		DialContext:         dialer.DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: handshakeTimeout,
		MaxIdleConns:        maxIdleConns,
		MaxIdleConnsPerHost: maxIdleConnsPerPeer,
		IdleConnTimeout:     maxIdleTime,
		WriteBufferSize:     writeBufferBytes,
		DisableCompression:  true,
	}
}

// Forward returns a transport that sends a client's requests to a peer, whatever
// host they name, for use in a reverse proxy. It adds no authority: the peer
// checks the client's own token. It never sends a POST twice.
func (c *Cluster) Forward(member Member) http.RoundTripper { return relay{c, member} }

// Relayed reports whether a request came through Forward, and so must not be
// forwarded again. A client can claim so, and gains nothing by it.
func Relayed(r *http.Request) bool { return r.Header.Get(relayHeader) != "" }

type relay struct {
	cluster *Cluster
	member  Member
}

func (r relay) RoundTrip(request *http.Request) (*http.Response, error) {
	peer, err := url.Parse(r.member.URL)
	if err != nil {
		return nil, fmt.Errorf("relay: %w", err)
	}
	request = request.Clone(request.Context())
	request.URL.Scheme, request.URL.Host, request.RequestURI = peer.Scheme, peer.Host, ""
	request.Header.Set(relayHeader, "1")
	request.GetBody = nil
	response, err := r.cluster.transport.RoundTrip(request)
	if err != nil {
		return nil, r.cluster.failed(request.Context(), r.member, err)
	}
	return response, nil
}
