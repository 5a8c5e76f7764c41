package client_test

import (
	"errors"
	"net/http"
	"testing"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A proxy sends each keyed change twice, and passes on the answer to the second copy. The caller is shut out between the two.
func TestNoChangeThatWasMadeIsCalledRefused(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	ctx, admin := t.Context(), &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	commit := func(k *client.Client, repo, branch, path string) (client.Committed, error) {
		return k.Commit(ctx, repo, client.Commit{Branch: branch, Message: "m", Files: []client.File{{Path: path, Content: []byte{}}}})
	}
	changes := map[string]func(k *client.Client, repo, tip string) (client.Committed, error){
		"commit": func(k *client.Client, repo, _ string) (client.Committed, error) {
			return commit(k, repo, "main", "new")
		},
		"land": func(k *client.Client, repo, _ string) (client.Committed, error) {
			return k.Land(ctx, repo, client.Landing{Source: "topic", Target: "main"})
		},
		"revert": func(k *client.Client, repo, tip string) (client.Committed, error) {
			return k.Revert(ctx, repo, client.Revert{Commit: tip, Target: "main"})
		},
	}
	for name, change := range changes {
		for ending, want := range map[string]string{"revoke": "unauthenticated", "suspend": "forbidden"} {
			owner := name + "-" + ending
			repo := owner + "/web"
			errCreate := admin.Create(ctx, repo)
			_, errFirst := commit(admin, repo, "main", "first")
			tip, errSecond := commit(admin, repo, "main", "second")
			_, errTopic := admin.Commit(ctx, repo, client.Commit{Branch: "topic", Base: tip.ID, Message: "m", Files: []client.File{{Path: "t", Content: []byte{}}}})
			if err := errors.Join(errCreate, errFirst, errSecond, errTopic); err != nil {
				t.Fatal(err)
			}
			k := &client.Client{Server: admin.Server, Token: c.Mint(auth.Grant{ID: owner, Repos: []string{repo}})}
			target := map[string][]string{"revoke": {"token", "revoke", k.Token}, "suspend": {"owner", "suspend", owner}}[ending]
			k.HTTP = &http.Client{Transport: repeating{func() {
				if _, err := c.Kedge(append(target, "--server", admin.Server, "--token", c.Token)...); err != nil {
					t.Error(err)
				}
			}}}
			for _, code := range []string{"unknown_outcome", want} {
				_, err := change(k, repo, tip.ID)
				if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != code || e.Refusal().Code != want {
					t.Errorf("%s: got %v; want %s, and that the server said %s", owner, err, code, want)
				}
			}
		}
	}
}
