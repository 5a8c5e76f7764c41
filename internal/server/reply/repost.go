package reply

import (
	"net/http"
	"regexp"
)

// reposters are the HTTP libraries that follow a 307 unless they are told not to. Others may take one for a success, as curl --fail does,
// or be unable to send the body again, as Node 20 is.
var reposters = regexp.MustCompile(`^(Go-http-client/|python-requests/)`)

// Reposts reports whether a request's client will send it again to where it is redirected. Only a client that
// has not given the request up does so. A body of unknown length is a stream, which it cannot send twice.
func Reposts(r *http.Request) bool {
	return r.ContentLength > 0 && reposters.MatchString(r.UserAgent())
}
