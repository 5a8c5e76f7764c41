package browse

import (
	"context"
	"strings"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/limit"
)

const usagePage = 999

// Usage counts an owner's repositories, and all its bytes in the bucket, even those that await collection.
// But anyone who can read a repository can fork it, and must not use up its owner's room. So
// keptForOthers is asked about each that has forks, and those bytes are lent to the forks' owners.
func Usage(ctx context.Context, b bucket.Bucket, owner string, keptForOthers func(context.Context, wal.Repo) map[string]int64) (limit.Usage, error) {
	used, lent := limit.Amounts{}, map[string]int64{}
	for after, more := "", true; more; more = after != "" {
		page, next, err := Repos(ctx, b, &auth.Grant{Repos: []string{"*"}}, owner+"/", after, usagePage)
		if err != nil {
			return limit.Usage{}, err
		}
		used[limit.Repositories] += int64(len(page))
		after = next
	}
	var forked wal.Repo
	for after := ""; ; {
		page, err := b.List(ctx, wal.DataPrefix+owner+"/", after, usagePage)
		for _, o := range page {
			after = o.Key
			repo := wal.OwnerOf(o.Key)
			if !strings.HasPrefix(o.Key, repo.PinPrefix()) && !strings.HasPrefix(o.Key, repo.HoldPrefix()) {
				used[limit.Bytes] += o.Size
			} else if repo != forked {
				forked = repo
				for other, bytes := range keptForOthers(ctx, repo) {
					used[limit.Bytes] -= bytes
					lent[other] += bytes
				}
			}
		}
		if len(page) < usagePage {
			return limit.Usage{Own: used, Lent: lent}, err
		}
	}
}
