package smarthttp

import (
	"encoding/hex"
	"net/http"
	"net/url"
	"strings"

	"kedge.dev/kedge/internal/server/reply"
)

// In following the relative redirect to a seal, curl puts any entry of .netrc in the URL, and Git takes that for its user's choice.
// If it is stale, Git asks no helper, and before 2.42 erases the helper's good token for that login.
//
// curl offers that entry during Git's first request, whose redirects Git keeps. A helper's token comes in a later one, whose redirects
// it forgets. So a token that is refused at a seal is redirected once, to the same seal in capitals:
//
//   - If the server is sure of its URL, the redirect names that, with the login and no password. Git then asks its helper.
//   - Otherwise an old Git is refused there with a challenge that it cannot meet. If the token was a helper's, it drops that and ends.
//     If it was in .netrc, Git comes again with none, and is told why with a status that erases nothing.

// lastGitToEraseByLogin is the latest whose helpers erase a login's token whatever password was refused.
var lastGitToEraseByLogin = []int{2, 41}

const staleNetrc = "the token that .netrc has for this host was refused; correct or remove that entry"

// refuseAtSeal reports whether it has answered a request that would otherwise get a plain 401.
func (x sealer) refuseAtSeal(message string) bool {
	if x.seal == nil || !x.listing || x.service != receivePack || !isStockGit(x.r) {
		return false
	}
	base, known := reply.Base(x.r)
	// A proxy may have changed Host, or dropped its port. Git would then never see the 401, and would keep a helper's stale token.
	isSure := known && base.Host == x.r.Host && (reply.HasPublicURL(x.r) || !isProxied(x.r))
	if !isSure && !isGitBetween(x.r, nil, lastGitToEraseByLogin) {
		return false
	}
	login, password, _ := x.r.BasicAuth()
	small := "~" + hex.EncodeToString(x.seal[:]) + "/"
	capitals := strings.ToUpper(small)
	switch isRedirected := strings.Contains(x.r.URL.Path, capitals); {
	case !isRedirected && password != "" && password == reply.RequestOf(x.r).Token:
		to := &url.URL{Path: "../../" + capitals + "info/refs", RawQuery: "service=" + receivePack}
		if isSure {
			base.Path, base.User = base.Path+x.r.URL.Path, url.User(login)
			to = base.ResolveReference(to)
		}
		x.redirect(to.String())
	case !isRedirected || isSure || small == capitals:
		return false
	case x.r.Header.Get("Authorization") == "":
		http.Error(x.w.ResponseWriter, staleNetrc, http.StatusForbidden)
	default:
		x.w.Header().Set("WWW-Authenticate", `Bearer realm="Kedge"`)
		http.Error(x.w.ResponseWriter, message, http.StatusUnauthorized)
	}
	return true
}
