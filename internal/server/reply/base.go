package reply

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
)

// A Site is what the operator has said of a server's URLs. Either may be nil.
type Site struct {
	// Public is the URL by which clients know the cluster, and Own the one at which peers reach this server.
	Public, Own *url.URL
}

type siteKey struct{}

// Context returns the one from which a server's requests must descend.
func (s Site) Context(net.Listener) context.Context {
	return context.WithValue(context.Background(), siteKey{}, s)
}

// ParsePublicURL checks a [Site.Public], and takes any slash from its end.
func ParsePublicURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || (u.Scheme != "http" && u.Scheme != "https") || u.User != nil || strings.ContainsAny(text, "?#") {
		return nil, errors.New("want a URL such as https://git.example.com, with no password or query")
	}
	return &url.URL{Scheme: u.Scheme, Host: u.Host, Path: cleanPrefix(u.Path)}, nil
}

// Base returns the URL at which a request's client has found the cluster, with no slash at its end. Every link that
// names a host is made from it. It trusts a proxy's headers, since false ones mislead only their sender.
//
// A balancer that ends TLS may add no header. So if nothing shows the scheme, known is false and the
// scheme is HTTPS: that guess can only fail, where the other would send a token in clear text.
func Base(r *http.Request) (base url.URL, known bool) {
	site, _ := r.Context().Value(siteKey{}).(Site)
	if site.Public != nil {
		return *site.Public, true
	}
	base = url.URL{Scheme: "https", Host: r.Host, Path: cleanPrefix(r.Header.Get("X-Forwarded-Prefix"))}
	// Each proxy of a chain may add to the list, and the first has met the client.
	told, _, _ := strings.Cut(r.Header.Get("X-Forwarded-Proto"), ",")
	told = strings.ToLower(strings.TrimSpace(told))
	isDirect := told == "" && (r.TLS != nil || site.isNamedBy(r))
	if r.TLS == nil && (told == "http" || isDirect) {
		base.Scheme = "http"
	}
	// A proxy that does not tell the scheme may have changed Host too.
	return base, told != "" || (isDirect && r.ProtoAtLeast(1, 1) && r.Header.Get("X-Forwarded-For") == "")
}

// HasPublicURL reports whether [Base] is what the operator has said.
func HasPublicURL(r *http.Request) bool {
	site, _ := r.Context().Value(siteKey{}).(Site)
	return site.Public != nil
}

// isNamedBy reports whether Host is an address at which this server itself speaks plain HTTP. One with no port could be a balancer's 443.
func (s Site) isNamedBy(r *http.Request) bool {
	if s.Own != nil && s.Own.Scheme == "http" && s.Own.Port() != "" && r.Host == s.Own.Host {
		return true
	}
	local, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return ok && (r.Host == local.String() || (local.IP.IsLoopback() && r.Host == "localhost:"+strconv.Itoa(local.Port)))
}

func cleanPrefix(prefix string) string { return strings.TrimSuffix(path.Join("/", prefix), "/") }
