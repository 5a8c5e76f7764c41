package smarthttp

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"

	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/server/reply"
)

// A push's POST can lie unread in a paused server or a proxy while Git posts it again, or its user moves
// on. It then looks like a new push, unless it says when it was listed. Git repeats nothing of a listing in its
// POST but the URL at which it found it. So the listing is redirected to a URL that ends in "/~POSITION-LABEL".
// The label is random, and tells a copy of that POST from a rival's with the same body.
// No ref has a tilde in it, so that is never part of a view. A URL that ends in "/~" is not redirected.

// These match the User-Agents of the clients that are known to follow the redirect. Any other gets none.
var (
	stockGit = regexp.MustCompile(`^git/[2-9]\.\d+\.\w`)
	// otherClients follow no URL that is relative to the path.
	otherClients = regexp.MustCompile(`^(JGit/|go-git/|git/dulwich/|git/[\d.]+ \(libgit2 )`)
)

// redirectListing sends a push's listing to a URL with the present position, unless this one has a usable one.
func (x *exchange) redirectListing(s *replica.Snapshot) bool {
	if x.listed != nil {
		// Someone may have kept the URL from Git's warning.
		kept := *x.listed > s.Position || *x.listed < max(s.Deleted, history.Oldest(s.State), s.Position-min(s.Position, maxListedLag))
		if !kept {
			_, kept = s.Labelled(x.label, *x.listed)
		}
		if !kept {
			return false
		}
	}
	return x.redirectTo(s.Position, wal.NewLabel())
}

// up returns the relative URL from a listing to its repository or view.
func (x *exchange) up() string {
	if x.listed == nil && x.seal == nil {
		return "../"
	}
	return strings.Repeat("../", 2+x.sealDepth)
}

// redirectTo reports whether the client could be sent to the URL with that position and label.
func (x *exchange) redirectTo(position wal.Position, label wal.Label) bool {
	mark := fmt.Sprintf("%d-%s", position, label)
	if x.Route.view != "" {
		mark = fmt.Sprintf("%s%d", asZeros(label), position)
	}
	to := &url.URL{RawPath: x.up() + "~" + mark + "/info/refs", RawQuery: "service=" + receivePack}
	to.Path = strings.ReplaceAll(to.RawPath, escapedZero, "0")
	switch agent := x.r.UserAgent(); {
	case x.direct:
		return false
	case stockGit.MatchString(agent):
		// A relative URL holds behind any proxy, and keeps the credentials in Git's own.
	case otherClients.MatchString(agent) && knowsOwnURL(x.r) && x.seal == nil:
		to = ownURL(x.r).ResolveReference(to)
		// JGit makes one slash of two, which would widen a view that ends in one. With a star after it, that view is the same.
		starred := strings.NewReplacer("//~", "/*/~")
		to.RawPath = starred.Replace(to.EscapedPath())
		to.Path = starred.Replace(to.Path)
	default:
		return false
	}
	x.redirect(to.String())
	return true
}

func (x *exchange) redirect(location string) {
	x.w.Header().Set("Location", location)
	x.w.Header().Set("Cache-Control", "no-store")
	x.w.ResponseWriter.WriteHeader(http.StatusFound)
}

// An earlier build would take "-LABEL" for the end of a view, and apply the push without that view's checks or a position.
// So under a view the label is spelled as zeros before the position, one for each bit, of which those that are set are escaped.
// Such a build sees only the position. So does this one, if a client or a proxy has undone the escapes.
const escapedZero = "%30"

var zeros = spelling{"0", escapedZero}

func asZeros(label wal.Label) string { return zeros.spell(label[:]) }

// labelInZeros returns the label that [asZeros] put in a path, or none.
func labelInZeros(escapedPath string) (label wal.Label) {
	_, rest, _ := strings.Cut(escapedPath, "/~")
	zeros.read(label[:], rest)
	return label
}

// A spelling is two ways to write one character in a URL: for a bit that is clear, and for one that is set.
type spelling [2]string

func (s spelling) spell(data []byte) string {
	var text strings.Builder
	for i := range 8 * len(data) {
		text.WriteString(s[data[i/8]>>(i%8)&1])
	}
	return text.String()
}

// read fills data, which is clear, from the start of the text. It stays clear if the text spells too little.
func (s spelling) read(data []byte, text string) {
	for i := range 8 * len(data) {
		var found bool
		if text, found = strings.CutPrefix(text, s[1]); found {
			data[i/8] |= 1 << (i % 8)
		} else if text, found = strings.CutPrefix(text, s[0]); !found {
			clear(data)
			return
		}
	}
}

// ownURL returns as much of the URL that a request's client used as that client needs in a redirect.
func ownURL(r *http.Request) *url.URL {
	// The request's own path is not cleaned, since a view that ends in a slash would lose it.
	own := &url.URL{Path: strings.TrimSuffix(path.Join("/", r.Header.Get("X-Forwarded-Prefix")), "/") + r.URL.Path}
	// A proxy may have dropped the port from Host. Only libgit2 is known to do without one.
	if r.Header.Get("X-Forwarded-Proto") == "" || !strings.Contains(r.UserAgent(), "(libgit2 ") {
		own.Scheme, own.Host = reply.Scheme(r), r.Host
	}
	return own
}

// knowsOwnURL reports whether a request shows the URL that its client used. Behind a proxy
// that says nothing, a guess could send the client, and its token, from HTTPS to HTTP.
func knowsOwnURL(r *http.Request) bool {
	if r.Header.Get("X-Forwarded-Proto") != "" {
		return true
	}
	local, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	unproxied := r.ProtoAtLeast(1, 1) && r.Header.Get("X-Forwarded-For") == ""
	return unproxied && (r.TLS != nil || (local != nil && local.String() == r.Host))
}

// maxListedLag is more than any log gains while a client follows a redirect.
const maxListedLag wal.Position = 16 * wal.Window
