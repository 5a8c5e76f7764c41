package console

import (
	"cmp"
	"net/http"
	"net/url"
	"path"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/reply"
)

const (
	cookieName = "kedge-session"
	// maxSessionBytes is the longest token that browsers keep in a cookie.
	maxSessionBytes = 4000
	maxFormBytes    = 64 << 10
)

// SessionOf returns the token in the cookie of a request for a page. The server must make that the request's only token.
func SessionOf(r *http.Request) (token string, ok bool) {
	if !strings.HasPrefix(r.URL.Path, Prefix) {
		return "", false
	}
	cookie, err := r.Cookie(cookieName)
	if err != nil {
		return "", false
	}
	return cookie.Value, true
}

func (v *visit) allowAnyone() error {
	if v.origins.Check(v.r) != nil {
		return &reply.Refusal{Status: http.StatusForbidden, Reason: "a form from another site's page is refused"}
	}
	v.grant, _ = v.Gate.Identify(v.r.Context(), auth.FromRequest(v.r))
	return nil
}

func (v *visit) requireToken() (err error) {
	if v.grant, err = v.Gate.Identify(v.r.Context(), auth.FromRequest(v.r)); err != nil {
		return err
	}
	return v.Gate.CountRequest(v.grant)
}

func (v *visit) requireAdmin() error {
	if err := v.requireToken(); err != nil || isAdmin(v.grant) {
		return err
	}
	return &reply.Refusal{Status: http.StatusForbidden, Reason: "this page needs a token with admin access to all refs"}
}

// isAdmin reports whether a grant administers all the repositories that it covers.
func isAdmin(g *auth.Grant) bool { return g != nil && g.Access == auth.Admin && g.CoversAllRefs() }

func (v *visit) requireOperator() error {
	if err := v.requireToken(); err != nil || isOperator(v.grant) {
		return err
	}
	return &reply.Refusal{Status: http.StatusForbidden, Reason: "this page needs a token with admin access to all refs of all repositories"}
}

// isOperator reports whether a grant may see the cluster, and so every name in it.
func isOperator(g *auth.Grant) bool {
	return g != nil && g.Administers("*")
}

func (v *visit) requireReader() error {
	v.grant, _ = v.Gate.Identify(v.r.Context(), auth.FromRequest(v.r)) // Someone who is refused is still signed in.
	repo, err := wal.ParseRepo(v.r.PathValue("owner") + "/" + v.r.PathValue("name"))
	if err != nil || len(v.query.Get("path")) > maxPathBytes {
		return errNoPage
	}
	v.location = location{Repo: repo, Ref: v.query.Get("ref")}
	v.caller, err = v.Gate.Authorize(v.r.Context(), reply.RequestOf(v.r), repo, auth.Read)
	return err
}

type signInPage struct{ Problem, Next string }

func (v *visit) signInForm() error {
	return v.render(http.StatusOK, "sign-in", frame{Title: "Sign in"}, signInPage{Next: v.query.Get("next")})
}

// askForToken shows the sign-in form instead of a page. It clears a session that has
// ended, which would otherwise keep its holder out of public repositories too.
func (v *visit) askForToken(reason string) error {
	page := signInPage{Next: v.r.URL.RequestURI()}
	if auth.FromRequest(v.r) != "" {
		page.Problem = reason
		v.setSession("")
	}
	return v.render(http.StatusUnauthorized, "sign-in", frame{Title: "Sign in"}, page)
}

func (v *visit) signIn() error {
	v.r.Body = http.MaxBytesReader(v.w, v.r.Body, maxFormBytes)
	_ = v.r.ParseForm() // A broken form has no token.
	token, page := strings.TrimSpace(v.r.PostForm.Get("token")), signInPage{Next: v.r.PostForm.Get("next")}
	if _, err := v.Gate.Identify(v.r.Context(), token); err != nil {
		_, page.Problem = v.explain(err)
	} else if len(token) > maxSessionBytes {
		page.Problem = "the token is too long for a cookie: mint one that names fewer repositories"
	}
	if page.Problem != "" {
		return v.render(http.StatusUnauthorized, "sign-in", frame{Title: "Sign in"}, page)
	}
	v.setSession(token)
	http.Redirect(v.w, v.r, localURL(page.Next), http.StatusSeeOther)
	return nil
}

func (v *visit) signOut() error {
	v.setSession("")
	http.Redirect(v.w, v.r, Prefix+"sign-in", http.StatusSeeOther)
	return nil
}

// setSession ends the session if the token is empty.
func (v *visit) setSession(token string) {
	base, known := reply.Base(v.r)
	// A browser drops a secure cookie that comes over plain HTTP, and says in Origin whether its form did.
	isPlain := base.Scheme == "http" || (!known && strings.HasPrefix(v.r.Header.Get("Origin"), "http://"))
	// A link from another site must bring the cookie. No GET changes anything, and no other site may frame a page or read one.
	cookie := &http.Cookie{
		Name: cookieName, Value: token, Path: Prefix,
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: !isPlain,
	}
	if token == "" {
		cookie.MaxAge = -1
	}
	http.SetCookie(v.w, cookie)
}

// localURL returns the page of the console that a URL names, or else the home page.
func localURL(next string) string {
	u, _ := url.Parse(next)
	u = cmp.Or(u, &url.URL{})
	if !strings.HasPrefix(path.Clean(u.Path), Prefix) {
		return Prefix
	}
	return (&url.URL{Path: path.Clean(u.Path), RawQuery: u.Query().Encode()}).String()
}
