package browse_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
)

// The indexes are damaged, which is enough to be listed.
func TestASearchOfManyRepositoriesIsPagedAndMissesNone(t *testing.T) {
	b := buckettest.NewMemory()
	var names []string
	for i := range 17_000 {
		names = append(names, fmt.Sprintf("a/%05d", i))
		if _, err := b.Swap(t.Context(), wal.IndexPrefix+names[i], bucket.Absent, []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	for _, part := range []string{"absent", "16999", "999", "99"} {
		q := browse.RepoQuery{Limit: 20, Wants: func(name string) bool { return strings.Contains(name, part) }}
		var got []string
		pages := 0
		for ; pages == 0 || q.After != ""; pages++ {
			page, next, err := browse.FindRepos(t.Context(), b, &auth.Grant{Repos: []string{"*"}}, q)
			if err != nil {
				t.Fatal(err)
			}
			for _, repo := range page {
				got = append(got, string(repo.Name))
			}
			q.After = next
		}
		want := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !q.Wants(name) })
		if !slices.Equal(got, want) || pages < 2 {
			t.Errorf("%s: %d pages have %q, want several with %q", part, pages, got, want)
		}
	}
}

func TestOnlyTheOperatorsPagesAreLong(t *testing.T) {
	b := buckettest.NewMemory()
	var names []string
	for i := range 3000 {
		names = append(names, fmt.Sprintf("a/%05d", i))
		if _, err := b.Swap(t.Context(), wal.IndexPrefix+names[i], bucket.Absent, []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		access auth.Access
		limit  int
		want   []int
	}{{auth.Read, 2500, []int{1000, 1000, 1000}}, {auth.Admin, 2500, []int{2500, 500}}, {auth.Admin, 3000, []int{3000}}} {
		var (
			got   []string
			sizes []int
		)
		for after := ""; sizes == nil || after != ""; {
			page, next, err := browse.Repos(t.Context(), b, &auth.Grant{Repos: []string{"*"}, Access: c.access}, "", after, c.limit)
			if err != nil {
				t.Fatal(err)
			}
			for _, repo := range page {
				got = append(got, string(repo.Name))
			}
			sizes = append(sizes, len(page))
			after = next
		}
		if !slices.Equal(got, names) || !slices.Equal(sizes, c.want) {
			t.Errorf("%v, limit %d: got pages of %v, want every name once, in pages of %v", c.access, c.limit, sizes, c.want)
		}
	}
}

func TestPanicInTheReadOfAListedRepositoryIsAnError(t *testing.T) {
	b := buckettest.NewMemory()
	if _, err := b.Swap(t.Context(), wal.IndexPrefix+"a/x", bucket.Absent, []byte("x")); err != nil {
		t.Fatal(err)
	}
	b.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Get {
			panic("planted")
		}
		return apply()
	})
	if _, _, err := browse.Repos(t.Context(), b, &auth.Grant{Repos: []string{"*"}}, "", "", 10); err == nil {
		t.Error("the listing succeeds")
	}
}
