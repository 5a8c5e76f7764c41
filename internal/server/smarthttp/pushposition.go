package smarthttp

import (
	"fmt"
	"net/http"
	"regexp"

	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A push's POST can lie unread in a paused server or a proxy while Git posts it again, or its user moves
// on. It then looks like a new push, unless it says when it was listed. Git repeats nothing of a listing in its
// POST but the URL at which it found it. So the listing is redirected to a URL that ends in "/~POSITION".
// No ref has a tilde in it, so that is never part of a view. A URL that ends in "/~" is not redirected.

// stockGit matches the User-Agent of Git itself. JGit, libgit2 and Dulwich cannot follow this
// redirect, and nothing says whether an unknown client can, so the others get none.
var stockGit = regexp.MustCompile(`^git/[2-9]\.\d+\.\w`)

// redirectListing sends a push's listing to a URL with the present position, unless this one has a usable one.
func (x *exchange) redirectListing(s *replica.Snapshot) bool {
	if x.direct || !stockGit.MatchString(x.r.UserAgent()) {
		return false
	}
	// Relative, so that it holds behind any proxy, and keeps the credentials in Git's URL.
	up := "../"
	if x.listed != nil {
		// Someone may have kept the URL from Git's warning.
		kept := *x.listed > s.Position || *x.listed < max(s.Deleted, history.Oldest(s.State), s.Position-min(s.Position, maxListedLag))
		if !kept {
			return false
		}
		up = "../../"
	}
	x.w.Header().Set("Location", fmt.Sprintf("%s~%d/info/refs?service=%s", up, s.Position, receivePack))
	x.w.Header().Set("Cache-Control", "no-store")
	x.w.ResponseWriter.WriteHeader(http.StatusFound)
	return true
}

// maxListedLag is more than any log gains while a client follows a redirect.
const maxListedLag wal.Position = 16 * wal.Window
