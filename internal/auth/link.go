package auth

import (
	"net/http"
	"strings"
)

// LinkHeader carries the credential of a request that follows an LFS link. Git LFS adds a link's headers to those that
// are configured, which may have an Authorization, and proxies refuse a request that has two of those.
// Git LFS also passes it on to any host that it is redirected to, so it is made by [Keys.SealLink].
const LinkHeader = "Kedge-Authorization"

const (
	linkPurpose = "link"
	linkScheme  = "Link "
)

// SealLink returns a value for [LinkHeader] that stands for a token, but only in requests with one method and path.
func (k *Keys) SealLink(token, method, path string) string {
	return linkScheme + k.links.Seal(method+" "+path+"\n"+token)
}

// OpenLink returns the token for which a request's [LinkHeader] stands, unless that was sealed for another request.
func (k *Keys) OpenLink(r *http.Request) (token string, ok bool) {
	sealed, ok := strings.CutPrefix(r.Header.Get(LinkHeader), linkScheme)
	if !ok {
		return "", false
	}
	method := r.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	plain, _ := k.links.Open(sealed) // Then it is for no request.
	return strings.CutPrefix(plain, method+" "+r.URL.Path+"\n")
}
