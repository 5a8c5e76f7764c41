package admin

import (
	"cmp"
	"context"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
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

// tokenWithView stands for a Kedge's token.
const tokenWithView = "a token with the view " //nolint:gosec // It is no credential.

var kedgeToken = regexp.MustCompile(`eyJ[\w-]+\.[\w-]+\.[\w-]+`)

// identify looks at all that Git takes credentials from. It cannot see which key SSH chooses by itself.
func (o *origin) identify(ctx context.Context) error {
	address, err := o.cache.output(ctx, nil, "ls-remote", "--get-url", "--", o.name)
	if err != nil {
		return err
	}
	var raw string
	if u := httpURL(address); u != nil {
		raw = o.httpCredentials(ctx, u)
	} else if o.folder == "" {
		command, _ := o.cache.output(ctx, nil, "config", "core.sshCommand") // It fails if there is none.
		raw = address + "\n" + cmp.Or(os.Getenv("GIT_SSH_COMMAND"), command, os.Getenv("GIT_SSH"))
	}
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
		return ctx.Err()
	}
	digest, err := pbkdf2.Key(sha256.New, raw, []byte(o.shown), digestRounds, digestBytes)
	o.credentials = credentials{digest: hex.EncodeToString(digest), view: view, raw: raw}
	return cmp.Or(ctx.Err(), err)
}

// httpCredentials ignores failures, which say that a place has none.
func (o *origin) httpCredentials(ctx context.Context, u *url.URL) string {
	public := *u
	public.User = nil
	all := []string{u.User.String(), os.Getenv("GIT_SSL_CERT")}
	for _, key := range []string{"http.extraHeader", "http.sslCert", "http.cookieFile"} {
		value, _ := o.cache.output(ctx, nil, "config", "--get-urlmatch", key, public.String())
		all = append(all, value)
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

// askHelper asks no person, since the source may need no credentials.
func (o *origin) askHelper(ctx context.Context, u *url.URL) (user, password string) {
	ctx, cancel := context.WithTimeout(ctx, o.watchdog.limit())
	defer cancel()
	cmd := o.cache.command(ctx, "-c", "credential.interactive=false", "credential", "fill")
	cmd.Env = append(cmd.Env, "GIT_TERMINAL_PROMPT=0", "GIT_ASKPASS=")
	cmd.Stdin = strings.NewReader(fmt.Sprintf("url=%s\n", u))
	cmd.WaitDelay = exitDelay
	out, _ := cmd.Output()
	told := make(map[string]string)
	for line := range strings.Lines(string(out)) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "=")
		told[name] = value
	}
	return told["username"], told["password"]
}
