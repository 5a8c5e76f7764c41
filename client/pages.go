package client

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"maps"
	"net/http"
	"net/url"
)

// pages yields the items in one field of each page of a listing. If the first is of a commit, so are the rest.
func pages[T any](ctx context.Context, c *Client, path, field string, parameters url.Values) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		query := url.Values{}
		maps.Copy(query, parameters)
		for after, more := "", true; more; {
			var items []T
			query.Set("after", after)
			page, err := Call[map[string]json.RawMessage](ctx, c, http.MethodGet, path, query, nil)
			more = page["next"] != nil
			if more {
				err = json.Unmarshal(page["next"], &after)
			}
			if err := cmp.Or(err, json.Unmarshal(page[field], &items)); err != nil {
				var none T
				yield(none, err)
				return
			}
			if commit := ""; json.Unmarshal(page["commit"], &commit) == nil {
				query.Set("ref", commit)
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}
