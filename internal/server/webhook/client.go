package webhook

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	postTimeout    = 15 * time.Second
	idleTimeout    = 30 * time.Second
	maxHeaderBytes = 32 << 10
)

var errPrivate = errors.New("the address is private; see --webhook-private")

// special lists the networks that look global but are not, or that can lead to
// ones that are not.
var special = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),    // shared by a provider's customers
	netip.MustParsePrefix("168.63.129.16/32"), // Azure's host agent
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("::/8"),      // embedded IPv4, NAT64 included
	netip.MustParsePrefix("2001::/32"), // Teredo
	netip.MustParsePrefix("2002::/16"), // 6to4
	netip.MustParsePrefix("fec0::/10"),
}

func public(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	return address.IsGlobalUnicast() && !address.IsPrivate() &&
		!slices.ContainsFunc(special, func(p netip.Prefix) bool { return p.Contains(address) })
}

// IsPlainlyPrivate reports whether a URL's host is private whatever a name server says.
func IsPlainlyPrivate(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return !public(address)
	}
	return strings.HasSuffix("."+strings.ToLower(strings.TrimSuffix(host, ".")), ".localhost")
}

// HasNoPublicAddress reports whether it is certain that nothing would be posted to a host. It does not tell a private
// name from one that does not exist, so a tenant learns nothing of the operator's names.
func HasNoPublicAddress(ctx context.Context, host string) bool {
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if failure, ok := errors.AsType[*net.DNSError](err); ok {
		return failure.IsNotFound
	}
	return err == nil && !slices.ContainsFunc(addresses, public)
}

// newClient judges the address that is about to be dialled, since a name can
// resolve differently each time. A proxy or a redirect would get around that, so
// it uses neither.
func newClient(allowPrivate bool) *http.Client {
	dialer := &net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		if target, err := netip.ParseAddrPort(address); !allowPrivate && (err != nil || !public(target.Addr())) {
			return errPrivate
		}
		return nil
	}}
	return &http.Client{
		Timeout:       postTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: dialer.DialContext, TLSHandshakeTimeout: postTimeout, DisableCompression: true,
			MaxIdleConns: maxPosts, IdleConnTimeout: idleTimeout, MaxResponseHeaderBytes: maxHeaderBytes,
		},
	}
}
