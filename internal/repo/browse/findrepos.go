package browse

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
)

// A search makes at most maxSearchRounds. Each reads up to roundReads indexes, and lists roundNames if it has none left.
const (
	maxSearchRounds = 16
	roundNames      = 1000
	roundReads      = 64
)

// A RepoQuery selects a page of repositories.
type RepoQuery struct {
	Prefix string
	Wants  func(name string) bool
	// After is where the page before ended.
	After string
	Limit int
}

// FindRepos is like [Repos], but goes on past deleted and unwanted names. If its page is short
// and there is a next one, it has used up its rounds.
func FindRepos(ctx context.Context, b bucket.Bucket, grant *auth.Grant, q RepoQuery) (page []Listed, next string, err error) {
	var unread []listedName
	listed, more := q.After, true
	for range maxSearchRounds {
		if len(unread) == 0 {
			names, err := coveredNames(ctx, b, grant, q.Prefix, listed, roundNames)
			if err != nil || len(names) == 0 {
				return page, "", err
			}
			listed, more = names[len(names)-1].text, len(names) == roundNames
			unread = slices.DeleteFunc(names, func(name listedName) bool { return !q.Wants(name.text) })
		}
		n := min(len(unread), roundReads)
		found, err := readAllListed(ctx, b, grant, slices.Values(unread[:n]))
		if err != nil {
			return nil, "", err
		}
		page = append(page, found...)
		switch {
		case len(page) > q.Limit:
			return page[:q.Limit], string(page[q.Limit-1].Name), nil
		case n < len(unread):
			next = unread[n-1].text
		case more:
			next = listed
		default:
			return page, "", nil
		}
		unread = unread[n:]
	}
	return page, next, nil
}
