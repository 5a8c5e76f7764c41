package admin

import (
	"cmp"
	"context"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"kedge.dev/kedge/internal/auth"
)

// A digest is shown to a repository's readers. So it is slow to compute, and too short to confirm a guess of a password.
const (
	digestRounds = 200_000
	digestBytes  = 3
)

// credentials tell whether a source is read as the same user as before. Git's protocol shows no difference
// between a ref that has been deleted and one that is hidden from another user.
type credentials struct {
	digest string
	// areToken says that the source was sent a Kedge's token, and view is its view, if that hides refs.
	// One that is only configured may be for another host.
	areToken bool
	view     string
	// raw is what digest was computed from.
	raw string
}

// seeAll reports whether the view has all that the patterns of --only select.
func (c credentials) seeAll(only []string, defaultBranch string) bool {
	view := auth.ParseView(c.view)
	return view.IsZero() || (len(only) > 0 && !slices.ContainsFunc(only, func(pattern string) bool { return !view.Has(pattern) && pattern != defaultBranch }))
}

// tokenWithView stands for a Kedge's token.
const tokenWithView = "a token with the view " //nolint:gosec // It is no credential.

var kedgeToken = regexp.MustCompile(`eyJ[\w-]+\.[\w-]+\.[\w-]+`)

// listAndIdentify notes with which credentials it got the listing. It cannot see which key SSH chooses by itself.
func (o *origin) listAndIdentify(ctx context.Context) (listing, error) {
	if o.kedge != nil {
		return o.gitRemote.list(ctx, 0)
	}
	address, err := o.cache.output(ctx, nil, "ls-remote", "--get-url", "--", o.name)
	if err != nil {
		return listing{}, err
	}
	if u := httpURL(address); u != nil {
		return o.listOverHTTP(ctx, u)
	}
	var raw string
	if o.folder == "" {
		command, _ := o.cache.output(ctx, nil, "config", "core.sshCommand") // It fails if there is none.
		raw = address + "\n" + cmp.Or(os.Getenv("GIT_SSH_COMMAND"), command, os.Getenv("GIT_SSH"))
	}
	listed, err := o.gitRemote.list(ctx, 0)
	return listed, cmp.Or(err, o.identify(raw))
}

// listOverHTTP goes by what is configured, since not all of that shows in a header, and by whatever else Git has sent.
func (o *origin) listOverHTTP(ctx context.Context, u *url.URL) (listing, error) {
	listed, sent, err := o.listTraced(ctx)
	if err != nil {
		return listed, err
	}
	lacksARef := slices.ContainsFunc(difference(o.refs, listed.refs), func(name string) bool { return listed.refs[name].IsZero() })
	if o.credentials.digest != "" && !lacksARef && slices.Equal(sent, o.lastSent) {
		return listed, nil
	}
	all := sent
	configured := o.configured(ctx, u)
	password, _ := u.User.Password()
	known := strings.Join([]string{configured, u.User.Username(), password}, "\n")
	others := slices.DeleteFunc(slices.Clone(sent), func(value string) bool { return strings.Contains(known, value) })
	if len(others) > 0 {
		if listed, sent, err = o.listTraced(ctx); err != nil {
			return listed, err
		}
		// What is new each time, as a password that a helper makes, does not tell one user from another.
		others = slices.DeleteFunc(others, func(value string) bool {
			isOnlyToken := kedgeToken.MatchString(value) && !kedgeToken.MatchString(configured)
			return !slices.Contains(sent, value) && !isOnlyToken
		})
	}
	o.lastSent = all
	o.credentials.noteTokens(all)
	return listed, cmp.Or(ctx.Err(), o.identify(strings.Join(append([]string{configured}, others...), "\n")))
}

func (c *credentials) noteTokens(sent []string) {
	c.areToken, c.view = false, ""
	for _, token := range kedgeToken.FindAllString(strings.Join(sent, "\n"), -1) {
		view, isKedges := viewOfToken(token)
		c.areToken, c.view = c.areToken || isKedges, cmp.Or(view, c.view)
	}
}

// viewOfToken returns only one that hides refs.
func viewOfToken(token string) (view string, isKedges bool) {
	claims := make(jwt.MapClaims)
	if _, _, err := jwt.NewParser().ParseUnverified(token, claims); err != nil || claims["repos"] == nil {
		return "", false
	}
	if name, _ := claims["view"].(string); !(&auth.Grant{View: name}).Shown().IsZero() {
		view = name
	}
	return view, true
}

func (o *origin) identify(raw string) error {
	// Kedge's tokens are replaced often, and only their views hide anything.
	view := ""
	raw = kedgeToken.ReplaceAllStringFunc(raw, func(token string) string {
		own, isKedges := viewOfToken(token)
		if !isKedges {
			return token
		}
		view = cmp.Or(own, view)
		return tokenWithView + view
	})
	if raw == o.credentials.raw && o.credentials.digest != "" {
		return nil
	}
	digest, err := pbkdf2.Key(sha256.New, raw, []byte(o.shown), digestRounds, digestBytes)
	o.credentials.digest, o.credentials.raw = hex.EncodeToString(digest), raw
	return err
}

// configured ignores failures, which say that a place has none.
func (o *origin) configured(ctx context.Context, u *url.URL) string {
	public := *u
	public.User = nil
	setting := func(key string, flags ...string) string {
		value, _ := o.cache.output(ctx, nil, slices.Concat([]string{"config"}, flags, []string{"--get-urlmatch", key, public.String()})...)
		return value
	}
	certificate := os.Getenv("GIT_SSL_CERT")
	all := []string{u.User.String(), certificate, setting("http.extraHeader"), setting("http.sslCert"), setting("http.cookieFile")}
	all = append(all, holderOf(cmp.Or(certificate, setting("http.sslCert", "--path")))...)
	if setting("http.saveCookies", "--bool") != "true" { // Or the file has a balancer's too.
		all = append(all, cookiesFor(u.Hostname(), setting("http.cookieFile", "--path"))...)
	}
	if _, given := u.User.Password(); given {
		return strings.Join(all, "\n")
	}
	if netrc, _ := os.ReadFile(filepath.Join(os.Getenv("HOME"), ".netrc")); strings.Contains(string(netrc), u.Hostname()) {
		all = append(all, string(netrc))
	}
	user, password := o.askHelper(ctx, u)
	// A helper that makes a new password each time has only the user to go by.
	if password != "" && !kedgeToken.MatchString(password) {
		if _, again := o.askHelper(ctx, u); again != password {
			password = ""
		}
	}
	return strings.Join(append(all, user, password, os.Getenv("GIT_ASKPASS")), "\n")
}
