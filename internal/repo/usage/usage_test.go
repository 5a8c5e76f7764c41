package usage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func adminOf(patterns ...string) *auth.Grant { return &auth.Grant{Access: auth.Admin, Repos: patterns} }

// store gives each name a pack of 10 bytes and an LFS object of 1. The names sort on both sides of a slash.
func store(t *testing.T) *buckettest.Memory {
	b := buckettest.NewMemory()
	files := map[string]int{"data/notes.txt": 5, "data/a/x/~backup": 5, "data/stranger/files/1": 5}
	for _, repo := range []wal.Repo{"a/x", "a/x-y", "a/x0", "a-b/x", "a0/x", wal.ReservedOwner + "/revoked"} {
		files[repo.NewKey(1, wal.KindPack)] = 10
		files[wal.LFSKey{Incarnation: wal.Incarnation{Repo: repo}, OID: strings.Repeat("0", 64)}.String()] = 1
	}
	for key, size := range files {
		if _, err := bucket.Write(t.Context(), b, key, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
	}
	b.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op != buckettest.List {
			t.Errorf("%v; want only listings", call)
		}
		return apply()
	})
	return b
}

func TestEachFileCountsOnceOnPagesOfAnySize(t *testing.T) {
	b := store(t)
	for _, c := range []struct {
		grant *auth.Grant
		query Query
		want  string
	}{
		{adminOf("*"), Query{}, "[{a-b/x 11 1} {a/x-y 11 1} {a/x 11 1} {a/x0 11 1} {a0/x 11 1}]"},
		{adminOf("*"), Query{Repos: "*", ByOwner: true}, "[{a-b 11 1} {a 33 3} {a0 11 1}]"},
		{adminOf("*"), Query{Repos: "a/*", ByOwner: true}, "[{a 33 3}]"},
		{adminOf("a*"), Query{Repos: "a/x"}, "[{a/x 11 1}]"},
		{adminOf("a*"), Query{Repos: "a/none"}, "[]"},
		{adminOf("a0/x", "a/x", "a/x*", "a/x-*"), Query{}, "[{a/x-y 11 1} {a/x 11 1} {a/x0 11 1} {a0/x 11 1}]"},
		{adminOf("a/x0", "a/x"), Query{ByOwner: true}, "[{a 22 2}]"},
	} {
		for limit := 1; limit <= 6; limit++ {
			var rows []Row
			for q, more := c.query, true; more; more = q.After != "" {
				q.Limit = limit
				page, err := Read(t.Context(), b, c.grant, q)
				if err != nil || len(page.Usage) > limit {
					t.Fatalf("%+v: %v, %v", q, page, err)
				}
				rows = append(rows, page.Usage...)
				q.After = page.Next
			}
			if got := fmt.Sprint(rows); got != c.want {
				t.Errorf("%v asks for %+v by %d:\n got %s\nwant %s", c.grant.Repos, c.query, limit, got, c.want)
			}
		}
	}
}

func TestRefusals(t *testing.T) {
	b := store(t)
	refused := func(want error, grant *auth.Grant, q Query) {
		t.Helper()
		if page, err := Read(t.Context(), b, grant, q); !errors.Is(err, want) {
			t.Errorf("%+v: got %v, %v; want %v", q, page, err, want)
		}
	}
	refused(ErrForbidden, &auth.Grant{Access: auth.Write, Repos: []string{"*"}}, Query{})
	refused(ErrForbidden, &auth.Grant{Access: auth.Admin, Repos: []string{"*"}, RefPrefixes: []string{"refs/heads/a/"}}, Query{})
	for _, repos := range []string{"*", "a*", "a0/x"} {
		refused(ErrForbidden, adminOf("a/*"), Query{Repos: repos})
	}
	for _, repos := range []string{"a", "a/", "a/x/1*", "a/../*", "*/x", "a/**"} {
		refused(ErrInvalid, adminOf("*"), Query{Repos: repos})
	}
	refused(ErrInvalid, adminOf("*"), Query{After: "a"})
	refused(ErrInvalid, adminOf("*"), Query{After: "a/x", ByOwner: true}) // It would give part of an owner.
	b.Intercept(func(context.Context, buckettest.Call, func() error) error { return bucket.ErrUnavailable })
	refused(bucket.ErrUnavailable, adminOf("*"), Query{})
}

// A listed bucket has only the keys, in order.
type listed struct {
	bucket.Bucket
	keys []bucket.Info
}

func (l listed) List(_ context.Context, _, after string, limit int) ([]bucket.Info, error) {
	i, _ := slices.BinarySearchFunc(l.keys, after+"\x00", func(o bucket.Info, key string) int { return strings.Compare(o.Key, key) })
	return l.keys[i:min(i+limit, len(l.keys))], nil
}

func TestALongPageEndsWithAWholeRow(t *testing.T) {
	var b listed
	for i := range pageKeys + 10 {
		b.keys = append(b.keys, bucket.Info{Key: fmt.Sprintf("data/a/large/0/%024d.pack", i), Size: 1})
	}
	b.keys = append(b.keys, bucket.Info{Key: wal.Repo("a/small").NewKey(0, wal.KindRecord), Size: 1})
	page, err := Read(t.Context(), b, adminOf("*"), Query{Limit: 100})
	if want := []Row{{Name: "a/large", Bytes: pageKeys + 10}}; err != nil || !slices.Equal(page.Usage, want) || page.Next != "a/large" {
		t.Errorf("got %v, %v; want %v and a next page", page, err, want)
	}
}

func TestNameThatNeverHadARepositoryIsNotListedWhateverItsLogTakes(t *testing.T) {
	b := buckettest.NewMemory()
	if _, err := bucket.Write(t.Context(), b, wal.Repo("a/x").NewKey(0, wal.KindRecord), make([]byte, 1<<20)); err != nil {
		t.Fatal(err)
	}
	if page, err := Read(t.Context(), b, adminOf("*"), Query{Limit: 10}); err != nil || len(page.Usage) > 0 {
		t.Errorf("got %v, %v; want no row", page, err)
	}
}

func TestPanicInTheReadOfALogIsAnError(t *testing.T) {
	b := buckettest.NewMemory()
	b.Intercept(func(context.Context, buckettest.Call, func() error) error { panic("planted") })
	if _, err := dropUnused(t.Context(), b, []stored{{repo: "a/x"}}); err == nil {
		t.Error("the read succeeds")
	}
}
