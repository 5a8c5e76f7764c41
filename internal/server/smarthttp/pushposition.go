package smarthttp

import (
	"context"
	"crypto/rand"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// A push's POST can lie unread in a paused server or a proxy while Git posts it again, or its user moves
// on. It then looks like a new push, unless it says when it was listed. Git repeats nothing of a listing
// in its POST, so that position comes in one of three ways:
//
//   - on the connection, if that is the client's own;
//   - in the URL, to which the listing is otherwise redirected (pushredirect.go);
//   - in a push option, which the user is told to give if those have failed and it matters.

// sinceOption and an origin make that option.
const sinceOption = "kedge-since="

// An origin is where a push began.
type origin struct {
	// position had been reached before the push's refs were listed.
	position wal.Position
	// label, unless empty, is random, and tells a copy of the POST from a rival's with the same body.
	label string
}

var originPattern = regexp.MustCompile(`^(\d{1,19})(?:-([0-9a-f]{12}))?$`)

// parseOrigin reads POSITION or POSITION-LABEL, or returns nil.
func parseOrigin(text string) *origin {
	parts := originPattern.FindStringSubmatch(text)
	if parts == nil {
		return nil
	}
	position, _ := strconv.ParseUint(parts[1], 10, 64) // Nineteen digits fit.
	return &origin{wal.Position(position), parts[2]}
}

// identity returns what the log is to know of a push. The origin may be nil.
func (o *origin) identity(actor string, first wal.Update) wal.Request {
	switch {
	case o == nil:
		return wal.Request{}
	case o.label == "":
		return wal.Request{Since: &o.position}
	}
	return wal.LabelledRequest(actor, o.label, o.position, first)
}

// These match the User-Agents of the clients that are known to keep a position. Any other is given none.
var (
	stockGit = regexp.MustCompile(`^git/[2-9]\.\d+\.\w`)
	// otherClients follow no URL that is relative to the path.
	otherClients = regexp.MustCompile(`^(JGit/|go-git/|git/dulwich/|git/[\d.]+ \(libgit2 )`)
)

// changesConnections reports whether a client may post on another than that of its listing: JGit opens a new one, and go-git shares a pool.
func changesConnections(agent string) bool {
	return strings.HasPrefix(agent, "JGit/") || strings.HasPrefix(agent, "go-git/")
}

// getsPosition reports whether the listing of such a request is given a position.
func (x *exchange) getsPosition() bool {
	switch agent := x.r.UserAgent(); {
	case x.direct:
		return false
	case otherClients.MatchString(agent):
		return x.connection() != nil || knowsOwnURL(x.r)
	default:
		return stockGit.MatchString(agent)
	}
}

// identify returns the identity of a POST, and takes any position out of its options.
func (x *exchange) identify(c *commands) (_ wal.Request, err error) {
	if remembered := x.connection().take(x.repo); remembered != nil {
		x.origin = remembered
	}
	c.options = slices.DeleteFunc(c.options, func(option string) bool {
		text, found := strings.CutPrefix(option, sinceOption)
		if given := parseOrigin(text); found && given == nil {
			err = &push.Refusal{Update: push.AllUpdates, Reason: "-o " + sinceOption + " needs a position, as a refusal has printed it"}
		} else if found && (x.origin == nil || given.position > x.origin.position) {
			x.origin = given
		}
		return found
	})
	if x.origin == nil && x.getsPosition() {
		x.caller.LosePosition()
	}
	return x.origin.identity(x.caller.Actor(), c.updates[0]), err
}

// A connection remembers its last listing, for one POST.
type connection struct {
	last atomic.Pointer[listing]
}

type listing struct {
	repo string
	origin
}

type connectionKey struct{}

// OwnConnection returns the context for a connection that no proxy shares between clients.
func OwnConnection(ctx context.Context) context.Context {
	return context.WithValue(ctx, connectionKey{}, new(connection))
}

// connection returns nil unless the request's is its client's own, and serves the whole push. A proxy's header shows
// that the operator is mistaken about that. The lack of one shows nothing.
func (x *exchange) connection() *connection {
	c, _ := x.r.Context().Value(connectionKey{}).(*connection)
	// No POST will follow a listing on a connection that is closing, as each is in a drain.
	closing := x.listing && (x.r.Close || x.w.Header().Get("Connection") == "close")
	if c == nil || closing || isProxied(x.r) || changesConnections(x.r.UserAgent()) {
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

func (c *connection) remember(repo string, position wal.Position) {
	c.last.Store(&listing{repo, origin{position, rand.Text()}})
}

// take returns nil unless there is a connection, and its last listing was of the repository.
func (c *connection) take(repo string) *origin {
	if c == nil {
		return nil
	}
	if last := c.last.Swap(nil); last != nil && last.repo == repo {
		return &last.origin
	}
	return nil
}
