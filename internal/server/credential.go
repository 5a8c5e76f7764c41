package server

import (
	"net/http"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server/console"
)

// withOneToken puts the token of a console's session, or of an LFS link, where [auth.FromRequest] finds it.
// It comes before all else, so that the token that is served is the one that is logged, traced and charged.
func (s *server) withOneToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		token, ok := console.SessionOf(r)
		if !ok {
			token, ok = s.Keys.OpenLink(r)
		}
		if ok {
			r = r.Clone(r.Context())
			r.Header.Del(auth.LinkHeader)
			r.Header.Set("Authorization", "Bearer "+token)
		}
		next.ServeHTTP(w, r)
	})
}
