package admin

import (
	"cmp"
	"context"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"os"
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
	// view is that of a Kedge's token among them, if it hides refs.
	view string
	// raw is what digest was computed from.
	raw string
}

// seeAll reports whether the view has all that the patterns of --only select.
func (c credentials) seeAll(only []string) bool {
	view := auth.ParseView(c.view)
	return view.IsZero() || (len(only) > 0 && !slices.ContainsFunc(only, func(pattern string) bool { return !view.Has(pattern) }))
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

func (o *origin) listOverHTTP(ctx context.Context, u *url.URL) (listing, error) {
	listed, sent, err := o.listTraced(ctx)
	if err != nil {
		return listed, err
	}
	parts := o.httpCredentials(ctx, u, sent)
	if slices.Equal(parts, o.steadyParts) {
		return listed, nil
	}
	// What is new each time, as a password that a helper makes, does not tell one user from another.
	if _, isGiven := u.User.Password(); !isGiven && len(sent) > 0 {
		if listed, sent, err = o.listTraced(ctx); err != nil {
			return listed, err
		}
		for i, again := range o.httpCredentials(ctx, u, sent) {
			if again != parts[i] && !kedgeToken.MatchString(again) {
				again = ""
			}
			parts[i] = again
		}
	}
	o.steadyParts = parts
	return listed, o.identify(strings.Join(parts, "\n"))
}

func (o *origin) identify(raw string) error {
	// Kedge's tokens are replaced often, and only their views hide anything.
	view := ""
	raw = kedgeToken.ReplaceAllStringFunc(raw, func(token string) string {
		claims := make(jwt.MapClaims)
		if _, _, err := jwt.NewParser().ParseUnverified(token, claims); err != nil || claims["repos"] == nil {
			return token
		}
		if name, _ := claims["view"].(string); !(&auth.Grant{View: name}).Shown().IsZero() {
			view = name
		}
		return tokenWithView + view
	})
	if raw == o.credentials.raw && o.credentials.digest != "" {
		return nil
	}
	digest, err := pbkdf2.Key(sha256.New, raw, []byte(o.shown), digestRounds, digestBytes)
	o.credentials = credentials{digest: hex.EncodeToString(digest), view: view, raw: raw}
	return err
}

// httpCredentials returns as many parts each time.
func (o *origin) httpCredentials(ctx context.Context, u *url.URL, sent http.Header) []string {
	public := *u
	public.User = nil
	certificate, _ := o.cache.output(ctx, nil, "config", "--get-urlmatch", "http.sslCert", public.String()) // It fails if there is none.
	user, password, isBasic := (&http.Request{Header: sent}).BasicAuth()
	var others strings.Builder
	_ = sent.WriteSubset(&others, map[string]bool{"Cookie": true, "Authorization": isBasic && len(sent["Authorization"]) == 1}) // It cannot fail.
	parts := []string{u.User.String(), os.Getenv("GIT_SSL_CERT"), strings.TrimSpace(others.String()), certificate}
	if _, isGiven := u.User.Password(); isGiven {
		return append(parts, "")
	}
	return append(parts, sent.Get("Cookie"), user, password, "") // The digests in logs are of this layout.
}
