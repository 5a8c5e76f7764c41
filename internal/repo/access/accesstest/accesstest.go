// Package accesstest admits callers for tests that have no server.
package accesstest

import (
	"cmp"
	"context"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/repo/access"
)

// Admin returns an administrator's caller of a repository, who must be closed. No limit, revocation or suspension binds it,
// and it is bound to the repository by its first snapshot.
func Admin(replicas *propose.Set, repo wal.Repo, actor string) *access.Caller {
	keys := must(auth.ParseKeys("the secret of this package"))
	grant := auth.Grant{ID: "test", Subject: cmp.Or(actor, "admin"), Repos: []string{"*"}, Access: auth.Admin, Expires: time.Now().AddDate(10, 0, 0)}
	gate := &access.Gate{Keys: keys, Replicas: replicas}
	return must(gate.Authorize(context.Background(), access.Request{Token: must(keys.Mint(grant)), OnlyReads: true}, repo, auth.Admin))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
