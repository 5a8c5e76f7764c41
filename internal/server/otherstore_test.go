package server

import (
	"context"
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

func TestServerWhoseStoreHasChangedRefuses(t *testing.T) {
	t.Parallel()
	store, keys := buckettest.NewMemory(), must(auth.ParseKeys(auth.NewSecret()))
	token := must(keys.Mint(auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Admin, Expires: time.Now().AddDate(1, 0, 0)}))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	url := "http://" + listener.Addr().String()
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	config := Config{
		Listener: listener, Self: cluster.Member{Name: "a", URL: url}, Keys: keys, Bucket: store, CacheDir: t.TempDir(),
		Retain: time.Hour, Now: time.Now, Log: slog.New(slog.DiscardHandler),
	}
	go func() { ended <- Run(ctx, config) }()
	defer func() { stop(); <-ended }()
	ask := func(method, path string) (int, string) {
		request := must(http.NewRequestWithContext(ctx, method, url+path, nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response := must(http.DefaultClient.Do(request))
		defer response.Body.Close()
		return response.StatusCode, string(must(io.ReadAll(response.Body)))
	}
	await := func(method, path string, want int) {
		t.Helper()
		for range 100 {
			if status, _ := ask(method, path); status == want {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
		t.Fatalf("%s %s is never answered with %d", method, path, want)
	}
	const repo = "/api/v1/repos/acme/web"
	await(http.MethodGet, "/readyz", http.StatusOK) // A slow start would refuse the PUT.
	ask(http.MethodPut, repo)
	await(http.MethodGet, repo, http.StatusOK)

	backup := store.Copy()
	objects := must(bucket.ListAll(ctx, backup, ""))
	for _, o := range objects { // The id is among the first.
		must(0, store.Delete(ctx, o.Key))
	}
	for _, path := range []string{repo, "/api/v1/repos"} {
		if status, body := ask(http.MethodGet, path); status != http.StatusServiceUnavailable {
			t.Errorf("%s: %d %s", path, status, body)
		}
	}
	if status, body := ask(http.MethodGet, "/readyz"); status != http.StatusServiceUnavailable || !strings.Contains(body, cluster.IDKey) {
		t.Errorf("/readyz: %d %s", status, body)
	}

	for _, o := range objects {
		data, _, err := backup.Get(ctx, o.Key, bucket.Absent)
		must(bucket.Write(ctx, store, o.Key, must(data, err)))
	}
	await(http.MethodGet, "/readyz", http.StatusOK)
	await(http.MethodGet, repo, http.StatusOK)
}
