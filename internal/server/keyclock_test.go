package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cluster"
)

// A slowStore dates all that is read by a clock that is behind.
type slowStore struct {
	bucket.Bucket
	behind time.Duration
}

func (s slowStore) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	data, info, err := s.Bucket.Get(ctx, key, known, opts...)
	info.Modified = info.Modified.Add(-s.behind)
	return data, info, err
}

// keysAfterAJump takes some keys while the store's clock is behind by two hours, and the server's by as much as is given.
// Both are then put right. It returns an error for each key that is forgotten.
func keysAfterAJump(t *testing.T, serverBehind time.Duration) (forgotten error) {
	store, keys := buckettest.NewMemory(), must(auth.ParseKeys(auth.NewSecret()))
	token := must(keys.Mint(auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Admin, Expires: time.Now().AddDate(1, 0, 0)}))
	var url string
	ask := func(method, path, key, body string) *http.Response {
		request := must(http.NewRequestWithContext(t.Context(), method, url+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+token)
		if key != "" {
			request.Header.Set("Idempotency-Key", key)
		}
		request.Close = true
		response := must(http.DefaultClient.Do(request))
		defer response.Body.Close()
		must(io.ReadAll(response.Body))
		return response
	}
	// Each server is new, so that it reads the index's date.
	serve := func(storeBehind, serverBehind time.Duration, requests func()) {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		url = "http://" + listener.Addr().String()
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		config := Config{
			Listener: listener, Self: cluster.Member{Name: "a", URL: url}, Keys: keys, Bucket: slowStore{store, storeBehind}, CacheDir: t.TempDir(),
			Retain: 24 * time.Hour, Now: func() time.Time { return time.Now().Add(-serverBehind) }, Log: slog.New(slog.DiscardHandler),
		}
		go func() { ended <- Run(ctx, config) }()
		defer func() { stop(); <-ended }()
		for ask(http.MethodGet, "/readyz", "", "").StatusCode != http.StatusOK {
			time.Sleep(10 * time.Millisecond)
		}
		requests()
	}
	const repo = "/api/v1/repos/acme/web"
	files := 0
	commit := func(branch string) {
		files++
		body := fmt.Sprintf(`{"branch": %q, "message": "m", "files": [{"path": "f%d", "content": "x"}]}`, branch, files)
		if status := ask(http.MethodPost, repo+"/commits", "", body).StatusCode; status >= http.StatusBadRequest {
			t.Fatalf("a commit is answered with %d", status)
		}
	}
	keyed := func(key string) *http.Response {
		c := map[string]struct{ route, body string }{
			"commit":  {"/commits", `{"branch": "main", "message": "m", "files": [{"path": "keyed", "content": "x"}]}`},
			"landing": {"/merges", `{"source": "topic", "target": "main"}`},
			"refusal": {"/merges", `{"source": "missing", "target": "main"}`},
		}[key]
		return ask(http.MethodPost, repo+c.route, key, c.body)
	}
	names := []string{"commit", "landing", "refusal"}
	serve(2*time.Hour, serverBehind, func() {
		ask(http.MethodPut, repo, "", "")
		commit("main")
		commit("topic")
		for _, key := range names {
			if status := keyed(key).StatusCode; (status >= http.StatusBadRequest) != (key == "refusal") {
				t.Fatalf("the %s is answered with %d", key, status)
			}
		}
	})
	serve(2*time.Hour, serverBehind, func() { commit("main") })
	serve(0, 0, func() {
		commit("main")
		for _, key := range names {
			if keyed(key).Header.Get("Idempotent-Replayed") == "" {
				forgotten = errors.Join(forgotten, fmt.Errorf("the key of the %s is forgotten", key))
			}
		}
	})
	return forgotten
}

func TestKeysOutlastAJumpOfTheStoresClock(t *testing.T) {
	t.Parallel()
	if err := keysAfterAJump(t, 0); err != nil {
		t.Error(err)
	}
}

func TestKeysOutlastAJumpOfEveryClock(t *testing.T) {
	t.Parallel()
	if err := keysAfterAJump(t, 2*time.Hour); err != nil {
		t.Error(err)
	}
}
