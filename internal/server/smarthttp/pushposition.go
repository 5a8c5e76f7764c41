package smarthttp

import (
	"crypto/rand"
	"crypto/sha256"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/reply"
)

// A push's POST can lie unread in a paused server or a proxy while Git posts it again, or its user moves
// on. It then looks like a new push, unless it says when it was listed. Git repeats nothing of a listing
// in its POST, so that position comes in one of three ways:
//
//   - on the connection, if that is the client's own;
//   - in the URL, to which the listing is otherwise redirected (pushredirect.go);
//   - in a push option, which the user is told to give if those have failed and it matters.
//
// Every POST that has none is doubted, whoever sent it, unless its URL ends in "/~". If the only doubt is
// whether its client still waits, an HTTP library is asked that by a redirect of the POST itself.

// sinceOption and an origin make that option.
const sinceOption = "kedge-since="

var originPattern = regexp.MustCompile(`^(\d{1,19})(?:-([0-9a-f]{12}))?$`)

// parseOrigin reads POSITION or POSITION-LABEL, or returns zero.
func parseOrigin(text string) access.Origin {
	parts := originPattern.FindStringSubmatch(text)
	if parts == nil {
		return access.Origin{}
	}
	position, _ := strconv.ParseUint(parts[1], 10, 64) // Nineteen digits fit.
	return listedAt(wal.Position(position), parts[2])
}

func listedAt(position wal.Position, label string) access.Origin {
	return access.Origin{Kind: access.Listed, Since: position, Label: label}
}

// How a client can be given a position depends on what it is. One that is mistaken for an unknown one is only doubted more.
var (
	stockGit = regexp.MustCompile(`^git/[2-9]\.\d+\.\w`)
	// otherClients follow no URL that is relative to the path.
	otherClients = regexp.MustCompile(`^(JGit/|go-git/|git/dulwich/|git/[\d.]+ \(libgit2 )`)
)

// isStockGit reports whether a request is from Git itself. Its User-Agent is a setting, but the headers that it and libcurl add are not.
func isStockGit(r *http.Request) bool {
	return stockGit.MatchString(r.UserAgent()) || hasGitsHeaders(r)
}

func hasGitsHeaders(r *http.Request) bool {
	asksAsGit := r.Method == http.MethodPost || r.Header.Get("Pragma") == "no-cache"
	return asksAsGit && strings.HasPrefix(r.Header.Get("Accept-Encoding"), "deflate, gzip") && !otherClients.MatchString(r.UserAgent())
}

// keepsConnection reports whether a client is known to post on the connection of its listing. JGit opens a new one, and go-git shares a pool.
func keepsConnection(r *http.Request) bool {
	agent := r.UserAgent()
	changes := strings.HasPrefix(agent, "JGit/") || strings.HasPrefix(agent, "go-git/")
	return isStockGit(r) || (otherClients.MatchString(agent) && !changes)
}

// followsRedirect reports whether a client is known to post to where its listing can be redirected.
// A proxy that does not tell the scheme may not tell its prefix either.
func followsRedirect(r *http.Request) bool {
	return isStockGit(r) || (followsPath(r) && !isProxied(r)) || (otherClients.MatchString(r.UserAgent()) && knowsOwnURL(r))
}

// followsPath reports whether one of the other clients can do without a redirect's scheme and host.
func followsPath(r *http.Request) bool {
	return strings.Contains(r.UserAgent(), "(libgit2 ") || strings.HasPrefix(r.UserAgent(), "go-git/")
}

// listedNoLog reports whether a POST seems to follow a listing at position zero.
func (x *exchange) listedNoLog() bool {
	if c := x.connection(); c != nil && !x.origin.IsListed() {
		last := c.last.Load()
		return last != nil && last.origin.Since == 0
	}
	return x.origin.IsListed() && x.origin.Since == 0
}

// originOfPost returns the origin of a push, and takes any position out of its options.
func (x *exchange) originOfPost(c *commands) (_ access.Origin, err error) {
	origin, lost := x.origin, access.Origin{Kind: access.Lost}
	if listed := x.connection().take(x.lister()); listed != nil {
		lost.Since = listed.origin.Since
		if listed.isOfNextPost {
			origin = listed.origin
		}
	}
	c.options = slices.DeleteFunc(c.options, func(option string) bool {
		text, found := strings.CutPrefix(option, sinceOption)
		if given := parseOrigin(text); found && !given.IsListed() {
			err = &push.Refusal{Update: push.AllUpdates, Reason: "-o " + sinceOption + " needs a position, as a refusal has printed it"}
		} else if found && (!origin.IsListed() || given.Since > origin.Since) {
			origin = given
		}
		return found
	})
	if origin.IsListed() || x.direct {
		return origin, err
	}
	if keepsConnection(x.r) || followsRedirect(x.r) {
		lost.Kind = access.LostWithLabel
	}
	return lost, err
}

// A connection remembers its last listing, for one POST.
type connection struct {
	last         atomic.Pointer[listing]
	forFetch     atomic.Pointer[fetchListing]
	listedForGit atomic.Bool
	pools        *Pools
	host         string
}

// A lister is what a POST must share with its listing. Another token shows that the connection is not one client's after all.
type lister struct {
	repo  string
	token [sha256.Size]byte
}

func (x *exchange) lister() lister {
	return lister{x.repo, sha256.Sum256([]byte(reply.RequestOf(x.r).Token))}
}

type listing struct {
	by     lister
	origin access.Origin
	// isOfNextPost is false if the client may share the connection among its pushes. The next POST was then only sent after this listing.
	isOfNextPost bool
}

type connectionKey struct{}

// connection returns nil unless the request's is its client's own. A proxy's header shows
// that the operator is mistaken about that. The lack of one shows nothing.
func (x *exchange) connection() *connection {
	c, _ := x.r.Context().Value(connectionKey{}).(*connection)
	// No POST will follow a listing on a connection that is closing, as each is in a drain.
	closing := x.listing && (x.r.Close || x.w.Header().Get("Connection") == "close")
	if c == nil || closing || isProxied(x.r) || c.pools.has(c.host) {
		return nil
	}
	return c
}

func isProxied(r *http.Request) bool {
	for name := range r.Header {
		if name == "Forwarded" || name == "Via" || name == "X-Real-Ip" || strings.HasPrefix(name, "X-Forwarded-") {
			return true
		}
	}
	return !r.ProtoAtLeast(1, 1)
}

func (c *connection) remember(by lister, position wal.Position, isOfNextPost bool) {
	c.last.Store(&listing{by, listedAt(position, rand.Text()), isOfNextPost})
}

// take returns nil unless there is a connection, and its last listing was that lister's.
func (c *connection) take(by lister) *listing {
	if c == nil {
		return nil
	}
	if last := c.last.Swap(nil); last != nil && last.by == by {
		return last
	}
	return nil
}
