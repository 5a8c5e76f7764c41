package api

import (
	"errors"
	"net/http"

	"kedge.dev/kedge/internal/repo/usage"
)

func listUsage(x *exchange) error {
	page, err := usage.Read(x.ctx, x.Bucket, x.grant, usage.Query{
		Repos: x.query.Get("repos"), ByOwner: x.flag("by_owner"), After: x.query.Get("after"), Limit: x.limitUpTo(maxPageRefs),
	})
	switch {
	case errors.Is(err, usage.ErrInvalid):
		return invalid("%v", err)
	case errors.Is(err, usage.ErrForbidden):
		return problem(http.StatusForbidden, "%v", err)
	case err != nil:
		return err
	}
	return x.reply(http.StatusOK, page)
}
