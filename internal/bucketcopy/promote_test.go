package bucketcopy_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/log/wal"
)

func TestCopiersSwapThatLandsAfterThePromotionIsNoRollback(t *testing.T) {
	const repo wal.Repo = "acme/web"
	source, to := newSource(t), buckettest.NewMemory()
	source.commit(string(repo), "one")
	pass(t, open(t, source.bucket, to))
	source.commit(string(repo), "two")

	sent, release, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	slow := to.Client()
	slow.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Swap && call.Key == repo.IndexKey() {
			close(sent)
			<-release
		}
		return apply()
	})
	copier := open(t, source.bucket, slow)
	go func() {
		defer close(ended)
		_, _ = copier.Pass(t.Context()) // The promotion ends it.
	}()
	<-sent
	promoted := serve(t, to)
	defer promoted.Close()
	promoted.do("GET", "acme/web/files/one", "")
	close(release)
	<-ended

	promoted.do("GET", "acme/web/files/two", "")
	promoted.commit(string(repo), "three")
	promoted.verified()
}

func TestNameThatAPassLeftWithoutAnIndexIsLostInNoLaterCopy(t *testing.T) {
	const repo wal.Repo = "acme/new"
	for name, promotes := range map[string]bool{"a rehearsal": false, "a copy of the promoted one": true} {
		t.Run(name, func(t *testing.T) {
			source, first, second := newSource(t), buckettest.NewMemory(), buckettest.NewMemory()
			source.commit("acme/web", "one")
			pass(t, open(t, source.bucket, first))
			source.commit(string(repo), "one")
			ctx, kill := context.WithCancel(t.Context())
			defer kill()
			dying := first.Client()
			dying.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Op == buckettest.Swap && call.Key == repo.IndexKey() {
					kill()
					return ctx.Err()
				}
				return apply()
			})
			if _, err := open(t, source.bucket, dying).Pass(ctx); err == nil || len(keysOf(first, repo.NameKey())) == 0 {
				t.Fatalf("the pass gives %v, want it to end between the name and the index", err)
			}
			if promotes {
				must(bucketcopy.Promote(t.Context(), first))
			}
			pass(t, open(t, first, second))

			s := serve(t, second)
			defer s.Close()
			if list := s.do("GET", "/api/v1/repos", ""); strings.Contains(list, string(repo)) {
				t.Errorf("the list is %s", list)
			}
			if status, answer := s.try("PUT", string(repo), ""); status != http.StatusCreated {
				t.Errorf("creating it gives %d %s", status, answer)
			}
			if len(keysOf(second, "names/acme/web")) == 0 {
				t.Error("the name of a repository that has an index was not copied")
			}
		})
	}
}
