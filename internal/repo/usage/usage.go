// Package usage adds up the bytes that repositories have in the bucket, for billing.
//
// It lists keys, and reads only the logs that have no pack or LFS object, and so may be no repository's.
// Each file counts for the name that it is stored under, so one that forks share counts once,
// and goes on counting for as long as a pin keeps it.
package usage

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// pageKeys is how many keys a page lists before it ends, with the row that it has begun.
	pageKeys = 50_000
	// logReads is how many logs are read at once.
	logReads = 64
)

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

// Read returns a page. A name that stores nothing has no row, and nor has one that was only claimed. So a page may be short, or empty.
func Read(ctx context.Context, b bucket.Bucket, grant *auth.Grant, q Query) (Page, error) {
	patterns, err := q.patterns(grant)
	if err != nil {
		return Page{}, err
	}
	after := ""
	if q.After != "" {
		after = wal.DataPrefix + q.After + string('/'+1)
	}
	var (
		names      []stored
		rows, keys int
		last, next string
	)
listing:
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
				if last != "" && (rows >= q.Limit || keys > pageKeys) {
					next = last
					break listing
				}
				rows++
				last = name
			}
			if len(names) == 0 || names[len(names)-1].repo != repo {
				names = append(names, stored{repo: repo})
			}
			names[len(names)-1].add(o)
		}
	}
	if names, err = dropUnused(ctx, b, names); err != nil {
		return Page{}, err
	}
	return Page{q.rowsOf(names), next}, nil
}

// stored is what the bucket has under one name.
type stored struct {
	repo            wal.Repo
	bytes, lfsBytes int64
	// hasContent says that it has a pack or an LFS object.
	hasContent bool
}

func (s *stored) add(o bucket.Info) {
	s.bytes += o.Size
	_, isLFS := s.repo.ParseLFSKey(o.Key)
	if isLFS {
		s.lfsBytes += o.Size
	}
	s.hasContent = s.hasContent || isLFS || wal.KindOf(o.Key) == wal.KindPack
}

// dropUnused leaves out the names that have never had a repository, and store no content. The log of a name in
// lower case holds the claim of any other spelling, whose owner may be another.
func dropUnused(ctx context.Context, b bucket.Bucket, names []stored) ([]stored, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(logReads)
	for i, name := range names {
		if name.hasContent {
			continue
		}
		group.Go(guard.Func(func() error {
			unused, err := isUnused(ctx, b, name.repo)
			if unused {
				names[i].repo = ""
			}
			return err
		}))
	}
	err := group.Wait()
	return slices.DeleteFunc(names, func(s stored) bool { return s.repo == "" }), err
}

// isUnused is false for a log that is damaged, so that one stops no bill.
func isUnused(ctx context.Context, b bucket.Bucket, repo wal.Repo) (bool, error) {
	for attempt := 1; ; attempt++ {
		head, err := commit.ReadHead(ctx, b, repo, commit.Head{})
		used := true
		if err == nil {
			used, err = head.Index.EverAlive(ctx, repo, func(ctx context.Context, link bucket.Link) ([]byte, error) { return bucket.Read(ctx, b, link) })
		}
		switch {
		case errors.Is(err, bucket.ErrNotFound) && attempt == 1: // A sweep may have taken the file since the index was read.
		case errors.Is(err, bucket.ErrNotFound), errors.Is(err, bucket.ErrMismatch), errors.Is(err, wal.ErrFormat):
			return false, nil
		default:
			return err == nil && !used, err
		}
	}
}

func (q Query) rowsOf(names []stored) []Row {
	rows := []Row{}
	for _, s := range names {
		if name := q.rowOf(s.repo); len(rows) == 0 || rows[len(rows)-1].Name != name {
			rows = append(rows, Row{Name: name})
		}
		rows[len(rows)-1].Bytes += s.bytes
		rows[len(rows)-1].LFSBytes += s.lfsBytes
	}
	return rows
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
