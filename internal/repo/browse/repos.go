package browse

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// listReads bounds the indexes that one listing reads at once.
	listReads = 256
	// maxLifeAttempts bounds the sweeps that may overtake the read of one log.
	maxLifeAttempts = 3
)

// A Listed repository is what its index says of it.
type Listed struct {
	Name     wal.Repo     `json:"name"`
	Position wal.Position `json:"position"`
	// Updated is when the log last moved, by the bucket's clock.
	Updated time.Time `json:"updated"`
	// Unreadable says that a file of its log is lost or damaged. It may have been deleted, and only its name is known.
	Unreadable bool `json:"unreadable,omitempty"`
}

// Repos returns the repositories that a grant covers among the next limit names
// with a prefix, and the name after which the next page starts, if there is one.
// Deleted ones are left out, so a page may be short, or empty. It builds no replica.
func Repos(ctx context.Context, b bucket.Bucket, grant *auth.Grant, prefix, after string, limit int) (page []Listed, next string, err error) {
	names, err := coveredNames(ctx, b, grant, prefix, after, limit+1)
	if err != nil {
		return nil, "", err
	}
	if len(names) > limit {
		names, next = names[:limit], names[limit-1].text
	}
	page, err = readAllListed(ctx, b, grant, names)
	return page, next, err
}

// A listedName may be that of a repository. Version is its index's, if a listing has shown that.
type listedName struct {
	text    string
	version bucket.Version
}

// readAllListed returns those of the named repositories that exist.
func readAllListed(ctx context.Context, b bucket.Bucket, grant *auth.Grant, names []listedName) ([]Listed, error) {
	page := make([]Listed, len(names))
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(listReads)
	// Tenants take turns at the bucket, which allows a server only a few thousand reads a second. The operator is none of them.
	if grant.Allows("*", auth.Admin) {
		cost.Of(ctx).Pause()
		reading = cost.With(reading, cost.Free{})
	}
	for i, name := range names {
		repo, err := wal.ParseRepo(name.text)
		if err != nil || repo.Reserved() {
			continue
		}
		group.Go(func() (err error) {
			guard.GrowStack()
			for range maxLifeAttempts {
				page[i], err = readListed(reading, b, repo, name.version)
				if !errors.Is(err, bucket.ErrNotFound) {
					break
				}
			}
			// One repository's loss must not hide the others, which a backup finds by this list.
			if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) || errors.Is(err, wal.ErrFormat) {
				page[i] = Listed{Name: repo, Unreadable: true}
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(page, func(l Listed) bool { return l.Name == "" }), err
}

// coveredNames lists by the grant's own patterns, so that neither the time it
// takes nor the place where a page ends says anything of other repositories.
func coveredNames(ctx context.Context, b bucket.Bucket, grant *auth.Grant, prefix, after string, limit int) ([]listedName, error) {
	var names []listedName
	for _, pattern := range grant.Repos {
		start, wild := strings.CutSuffix(pattern, "*")
		if !wild {
			if pattern > after && strings.HasPrefix(pattern, prefix) {
				names = append(names, listedName{text: pattern})
			}
			continue
		}
		if !strings.HasPrefix(start, prefix) && !strings.HasPrefix(prefix, start) {
			continue
		}
		objects, err := b.List(ctx, wal.IndexPrefix+max(start, prefix), wal.IndexPrefix+after, limit)
		if err != nil {
			return nil, err
		}
		for _, o := range objects {
			names = append(names, listedName{strings.TrimPrefix(o.Key, wal.IndexPrefix), o.Version})
		}
	}
	slices.SortFunc(names, func(a, b listedName) int { return strings.Compare(a.text, b.text) })
	names = slices.CompactFunc(names, func(a, b listedName) bool { return a.text == b.text })
	return names[:min(len(names), limit)], nil
}

// readListed returns the zero Listed unless the repository exists.
func readListed(ctx context.Context, b bucket.Bucket, repo wal.Repo, listed bucket.Version) (Listed, error) {
	head, err := commit.ReadHead(ctx, b, repo, commit.Head{}, bucket.Listed(listed))
	if err != nil {
		return Listed{}, err
	}
	alive, err := head.Index.Alive(ctx, repo, func(ctx context.Context, link bucket.Link) ([]byte, error) {
		return bucket.Read(ctx, b, link)
	})
	if err != nil || !alive {
		return Listed{}, err
	}
	return Listed{Name: repo, Position: head.Index.Position, Updated: head.Modified.UTC()}, nil
}
