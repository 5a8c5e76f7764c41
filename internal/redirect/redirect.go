// Package redirect keeps a change from following a redirect.
package redirect

import (
	"cmp"
	"fmt"
	"net/http"
)

// Do sends a request with a client, which may be nil, and follows redirects only for a read. After a 301, 302 or 303,
// package http would send a GET, whose answer says nothing of a change. After the others it would send the body, which may have a secret, to any address.
func Do(client *http.Client, request *http.Request) (*http.Response, error) {
	sender := *cmp.Or(client, http.DefaultClient)
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		sender.CheckRedirect = func(*http.Request, []*http.Request) error {
			return fmt.Errorf("%s redirects there, which a change does not follow; give the server's final address", request.URL.Host)
		}
	}
	return sender.Do(request)
}
