// Package usage adds up the bytes that repositories have in the bucket, for billing.
//
// It only lists keys. Each file counts for the name that it is stored under, so one that forks share counts once,
// and goes on counting for as long as a pin keeps it.
package usage

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// pageKeys is how many keys a page lists before it ends, with the row that it has begun.
const pageKeys = 50_000

// These are the caller's mistakes.
var (
	ErrInvalid   = errors.New("bad request for usage")
	ErrForbidden = errors.New("usage needs admin access to all the repositories that are asked for, and to all refs")
)

// A Row is the usage of a repository or an owner.
type Row struct {
	Name string `json:"name"`
	// Bytes includes LFSBytes.
	Bytes    int64 `json:"bytes"`
	LFSBytes int64 `json:"lfs_bytes"`
}

// A Page has whole rows, in the order of their names with a slash after each.
type Page struct {
	Usage []Row `json:"usage"`
	// Next, unless empty, is the "after" of the next page.
	Next string `json:"next,omitempty"`
}

// A Query asks for a page.
type Query struct {
	// Repos is a name, or a prefix and a star. Empty means all that the grant covers.
	Repos string
	// ByOwner adds up those of each owner.
	ByOwner bool
	After   string
	Limit   int
}

// Read returns a page. A name that stores nothing has no row.
func Read(ctx context.Context, b bucket.Bucket, grant *auth.Grant, q Query) (Page, error) {
	patterns, err := q.patterns(grant)
	if err != nil {
		return Page{}, err
	}
	after := ""
	if q.After != "" {
		after = wal.DataPrefix + q.After + string('/'+1)
	}
	rows, keys, last := []Row{}, 0, ""
	for _, prefix := range keyPrefixes(patterns) {
		for o, err := range bucket.Objects(ctx, b, prefix, after) {
			if err != nil {
				return Page{}, err
			}
			keys++
			repo := wal.OwnerOf(o.Key)
			if repo.Reserved() || !wal.IsDataKey(o.Key) {
				continue
			}
			if name := q.rowOf(repo); name != last {
				if last != "" && (len(rows) >= q.Limit || keys > pageKeys) {
					return Page{rows, last}, nil
				}
				rows = append(rows, Row{Name: name})
				last = name
			}
			rows[len(rows)-1].add(repo, o)
		}
	}
	return Page{Usage: rows}, nil
}

func (r *Row) add(repo wal.Repo, o bucket.Info) {
	r.Bytes += o.Size
	if _, isLFS := repo.ParseLFSKey(o.Key); isLFS {
		r.LFSBytes += o.Size
	}
}

func (q Query) rowOf(repo wal.Repo) string {
	if q.ByOwner {
		return path.Dir(string(repo))
	}
	return string(repo)
}

// patterns checks the query, and returns what it is for.
func (q Query) patterns(grant *auth.Grant) ([]string, error) {
	cursor := q.After
	if q.ByOwner {
		cursor += "/x"
	}
	switch {
	case grant.Access != auth.Admin || !grant.CoversAllRefs():
		return nil, ErrForbidden
	case q.After != "" && !isName(cursor):
		return nil, fmt.Errorf(`%w: after must be the "next" of an earlier page`, ErrInvalid)
	case q.Repos == "":
		return grant.Repos, nil
	case !isPattern(q.Repos):
		return nil, fmt.Errorf("%w: repos must be OWNER/NAME, or the start of that and a star, such as OWNER/*", ErrInvalid)
	case !grant.Administers(q.Repos):
		return nil, ErrForbidden
	}
	return []string{q.Repos}, nil
}

func isName(text string) bool {
	_, err := wal.ParseRepo(text)
	return err == nil
}

func isPattern(text string) bool {
	start, wild := strings.CutSuffix(text, "*")
	beginsName := isName(start+"x") || isName(start+"/x") || start == ""
	return isName(start) || (wild && beginsName)
}

// keyPrefixes returns those of some patterns, in order. None starts with another, so no key is counted twice.
func keyPrefixes(patterns []string) (prefixes []string) {
	var all []string
	for _, pattern := range patterns {
		if isPattern(pattern) {
			all = append(all, wal.DataPrefix+strings.TrimSuffix(pattern+"/", "*/"))
		}
	}
	slices.Sort(all)
	for _, prefix := range all {
		if len(prefixes) == 0 || !strings.HasPrefix(prefix, prefixes[len(prefixes)-1]) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}
