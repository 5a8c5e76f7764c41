package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestTokenThatMayNotCreateRepositories(t *testing.T) {
	t.Parallel()
	const refusal = "may not create"
	c := testcluster.Start(t, testcluster.Config{})
	s, owner, work, export := c.Servers[0], viaServer(t, c), c.Init(t), t.TempDir()
	with := func(token string) way { return way{t, c, []string{"--server", s.URL, "--token", token}} }
	first := result[api.Token](owner, "token", "--access", "admin", "--no-create")
	status, answer := s.Do(http.MethodPost, "/api/v1/tokens", first.Token, strings.NewReader(`{"no_create": false}`))
	if status != http.StatusCreated || !strings.Contains(answer, `"no_create":true`) {
		t.Errorf("asking for the right back gives %d %s; want a token without it", status, answer)
	}
	token := result[api.Token](with(first.Token), "token", "--access", "admin").Token
	w := with(token)
	remote := func(repo string) string { return strings.Replace(s.Remote(repo), c.Token, token, 1) }

	owner.run("repo", "create", "acme/web")
	work.Commit(map[string]string{"a": noise(1, 300<<10)})
	work.Git("push", remote("acme/web"), "main")
	w.run("export", "acme/web", export)
	w.run("import", "--replace", "acme/web", export)

	work.Fails(refusal, "push", remote("typo/web"), "main")
	w.fails(refusal, "repo", "create", "typo/web")
	w.fails(refusal, "repo", "fork", "acme/web", "typo/web")
	w.fails(refusal, "import", "typo/web", export)
	command := hashtest.None + " " + work.Git("rev-parse", "main") + " refs/heads/main\x00report-status object-format=" + hashtest.Hash.String() + "\n"
	unlisted := fmt.Sprintf("%04x%s0000%s", 4+len(command), command, work.Pipe(nil, "pack-objects", "--all", "--stdout"))
	for _, request := range [][4]string{
		{http.MethodPost, "/typo/web.git/git-receive-pack", unlisted, "application/x-git-receive-pack-request"},
		{http.MethodPut, lfsPath("typo/web", "large"), "large", "application/octet-stream"},
		{http.MethodPost, "/typo/web.git/info/lfs/objects/batch", `{"operation": "upload", "objects": []}`, "application/vnd.git-lfs+json"},
	} {
		if status, answer := s.Do(request[0], request[1], token, strings.NewReader(request[2]), "Content-Type", request[3]); !strings.Contains(answer, refusal) {
			t.Errorf("%s %s gives %d %s; want a refusal", request[0], request[1], status, answer)
		}
	}

	w.run("repo", "delete", "acme/web")
	work.Fails(refusal, "push", remote("acme/web"), "main")
	w.fails(refusal, "repo", "undelete", "acme/web", "--as", "typo/web")
	w.run("repo", "undelete", "acme/web")
	work.Git("push", remote("acme/web"), "main:other")

	for _, prefix := range []string{"index/typo/", "data/typo/"} {
		if keys, err := bucket.ListAll(t.Context(), buckettest.Open(t, c.Bucket, "test"), prefix); err != nil || len(keys) > 0 {
			t.Errorf("the refusals left %v: %v", keys, err)
		}
	}
}
