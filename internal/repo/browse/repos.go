package browse

import (
	"cmp"
	"context"
	"errors"
	"iter"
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
	listReads = 400
	// Only the operator's pages can have over maxTenantNames. They are listed batchNames at a time,
	// which with the name that shows whether more follow is one page of S3's.
	maxTenantNames = 1000
	batchNames     = 999
	// maxLifeAttempts bounds the sweeps that may overtake the read of one log.
	maxLifeAttempts = 3
)

// A Listed repository is what its index says of it.
type Listed struct {
	Name     wal.Repo     `json:"name"`
	Position wal.Position `json:"position"`
	// Updated is when the log last moved, by the bucket's clock.
	Updated time.Time `json:"updated"`
	// Unreadable says that its index or a file of its log is lost or damaged, or that it is held. It may have been deleted, and only its name is known.
	Unreadable bool `json:"unreadable,omitempty"`
}

// Repos returns the repositories that a grant covers among the next limit names
// with a prefix, and the name after which the next page starts, if there is one.
// Deleted ones are left out, so a page may be short, or empty. It builds no replica.
func Repos(ctx context.Context, b bucket.Bucket, grant *auth.Grant, prefix, after string, limit int) (page []Listed, next string, err error) {
	if !isOperator(grant) || limit <= maxTenantNames {
		names, next, err := nextNames(ctx, b, grant, prefix, after, min(limit, maxTenantNames))
		if err != nil {
			return nil, "", err
		}
		page, err = readAllListed(ctx, b, grant, slices.Values(names))
		return page, next, err
	}
	// The listing runs ahead of the reads, so that those never pause.
	group, ctx := errgroup.WithContext(withoutTurns(ctx))
	listed := make(chan listedName, limit)
	group.Go(guard.Func(func() (err error) {
		defer close(listed)
		var names []listedName
		for next = after; limit > 0; limit -= len(names) {
			names, next, err = nextNames(ctx, b, grant, prefix, next, min(limit, batchNames))
			for _, name := range names {
				listed <- name
			}
			if err != nil || next == "" {
				break
			}
		}
		return err
	}))
	group.Go(guard.Func(func() (err error) {
		page, err = readAllListed(ctx, b, grant, func(yield func(listedName) bool) {
			for name := range listed {
				if !yield(name) {
					return
				}
			}
		})
		return err
	}))
	err = group.Wait()
	return page, next, err
}

// Purged is [Repos] for the names that a purge has covered, whether or not they have a repository.
func Purged(ctx context.Context, b bucket.Bucket, prefix, after string, limit int) (page []Listed, next string, _ error) {
	if after != "" {
		after += "/~" // That passes all its notes.
	}
	limit = min(limit, maxTenantNames)
	notes, err := b.List(ctx, wal.PurgedPrefix+prefix, wal.PurgedPrefix+after, limit)
	for _, note := range notes {
		if repo, ok := wal.ParsePurgeNote(note.Key); ok && string(repo) != next {
			page = append(page, Listed{Name: repo})
			next = string(repo)
		}
	}
	if len(notes) < limit {
		next = ""
	}
	return page, next, err
}

func nextNames(ctx context.Context, b bucket.Bucket, grant *auth.Grant, prefix, after string, limit int) (names []listedName, next string, err error) {
	names, err = coveredNames(ctx, b, grant, prefix, after, limit+1)
	if len(names) > limit {
		return names[:limit], names[limit-1].text, err
	}
	return names, "", err
}

func isOperator(grant *auth.Grant) bool { return grant.Allows("*", auth.Admin) }

// withoutTurns is for the operator. Tenants take turns at the bucket, which allows a server only a few thousand reads a second.
func withoutTurns(ctx context.Context) context.Context {
	cost.Of(ctx).Pause()
	return cost.With(ctx, cost.Free{})
}

// A listedName may be that of a repository. Version is its index's, if a listing has shown that.
type listedName struct {
	text    string
	version bucket.Version
}

// readAllListed returns those of the named repositories that exist.
func readAllListed(ctx context.Context, b bucket.Bucket, grant *auth.Grant, names iter.Seq[listedName]) (page []Listed, _ error) {
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(listReads)
	if isOperator(grant) {
		reading = withoutTurns(reading)
	}
	var all []*Listed
	for name := range names {
		one := new(Listed)
		all = append(all, one)
		group.Go(guard.Func(func() (err error) {
			*one, err = readNamed(reading, b, name)
			return err
		}))
	}
	err := group.Wait()
	for _, one := range all {
		if one.Name != "" {
			page = append(page, *one)
		}
	}
	return page, err
}

// readNamed returns the zero Listed unless the name has a repository.
func readNamed(ctx context.Context, b bucket.Bucket, name listedName) (listed Listed, err error) {
	repo, errName := wal.ParseRepo(name.text)
	if isRepo := errName == nil && !repo.Reserved(); !isRepo {
		return Listed{}, nil
	}
	guard.GrowStack()
	for range maxLifeAttempts {
		listed, err = readListed(ctx, b, repo, name.version)
		if !errors.Is(err, bucket.ErrNotFound) {
			break
		}
	}
	// One repository's loss must not hide the others, which a backup finds by this list.
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) || errors.Is(err, wal.ErrFormat) || errors.Is(err, wal.ErrLostIndex) {
		return Listed{Name: repo, Unreadable: true}, nil
	}
	return listed, err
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
		listed, err := listNames(ctx, b, max(start, prefix), after, limit)
		if err != nil {
			return nil, err
		}
		names = append(names, listed...)
	}
	// Of a name's two keys, the one with a version comes first, and stays.
	slices.SortFunc(names, func(a, b listedName) int {
		return cmp.Or(cmp.Compare(a.text, b.text), cmp.Compare(b.version, a.version))
	})
	names = slices.CompactFunc(names, func(a, b listedName) bool { return a.text == b.text })
	return names[:min(len(names), limit)], nil
}

// listNames returns the first names that have an index, and the first that have a [wal.Repo.NameKey]. Only that shows a lost index.
func listNames(ctx context.Context, b bucket.Bucket, prefix, after string, limit int) (names []listedName, _ error) {
	var (
		marks []bucket.Info
		group errgroup.Group
	)
	group.Go(guard.Func(func() (err error) {
		marks, err = b.List(ctx, wal.NamePrefix+prefix, wal.NamePrefix+after, limit)
		return err
	}))
	indexes, err := b.List(ctx, wal.IndexPrefix+prefix, wal.IndexPrefix+after, limit)
	err = cmp.Or(err, group.Wait())
	for _, o := range indexes {
		names = append(names, listedName{strings.TrimPrefix(o.Key, wal.IndexPrefix), o.Version})
	}
	for _, o := range marks {
		names = append(names, listedName{text: strings.TrimPrefix(o.Key, wal.NamePrefix)})
	}
	return names, err
}

// readListed returns the zero Listed unless the repository exists.
func readListed(ctx context.Context, b bucket.Bucket, repo wal.Repo, listed bucket.Version) (Listed, error) {
	head, err := commit.ReadHead(ctx, b, repo, commit.Head{}, bucket.Listed(listed))
	if err == nil && head.Index.Unused() {
		err = commit.CheckNamedLog(ctx, b, repo)
	}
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
