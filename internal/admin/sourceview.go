package admin

import (
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"kedge.dev/kedge/internal/auth"
)

// seesAll reports false if a source that is given by its URL is a Kedge, and the token that Git sends has a view which hides
// some of what --only selects. Git takes credentials from many places, so only its own trace can tell.
func (o *origin) seesAll(ctx context.Context, only []string) (bool, error) {
	if o.kedge != nil || o.folder != "" {
		return true, nil
	}
	traced := o.gitRemote
	trace, err := traced.trace("GIT_TRACE_CURL=3", "GIT_TRACE_CURL_NO_DATA=1", "GIT_TRACE_REDACT=0")
	if err != nil {
		return false, err
	}
	defer trace.Close()
	_, errList := traced.list(ctx, 0)
	text, err := io.ReadAll(io.NewSectionReader(trace, 0, math.MaxInt64))
	for line := range strings.Lines(string(text)) {
		_, header, _ := strings.Cut(strings.TrimSpace(line), "=> Send header: ")
		name, value, _ := strings.Cut(header, ": ")
		view := viewOfToken(auth.FromRequest(&http.Request{Header: http.Header{http.CanonicalHeaderKey(name): {value}}}))
		isHidden := func(pattern string) bool { return !view.Has(pattern) && pattern != o.head }
		if !view.IsZero() && (len(only) == 0 || slices.ContainsFunc(only, isHidden)) {
			return false, nil
		}
	}
	return true, cmp.Or(errList, err)
}

// viewOfToken returns no view for anything but a Kedge's token.
func viewOfToken(token string) auth.View {
	claims := make(jwt.MapClaims)
	if _, _, err := jwt.NewParser().ParseUnverified(token, claims); err != nil || claims["repos"] == nil {
		return auth.View{}
	}
	name, _ := claims["view"].(string)
	return (&auth.Grant{View: name}).Shown()
}
