package admin_test

import (
	"errors"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestSettingsThatAreCarriedOverKeepADefaultBranchThatIsNotUTF8(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, w, work := c.Servers[0], viaServer(t, c), c.Init(t)
	const branch = "refs/heads/caf\xe9"
	work.Commit(map[string]string{"a": "1"})
	work.Git("push", s.Remote("acme/web"), "main:"+branch)
	w.run("repo", "fork", "acme/web", "ann/web")
	dir := t.TempDir()
	w.run("export", "ann/web", dir)
	w.run("import", "new/web", dir)
	w.run("repo", "set", "new/web", "default_branch="+result[api.Repo](w, "repo", "show", "ann/web").Settings.DefaultBranch)
	if listed := work.Git("ls-remote", "--symref", s.Remote("new/web")); !strings.Contains(listed, "ref: "+branch+"\tHEAD") {
		t.Errorf("the listing is %q, want HEAD to be %q", listed, branch)
	}
}

func TestImportWithNothingToSendFailsIfALossIsKnown(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	w, work := viaServer(t, c), c.Init(t)
	work.Commit(map[string]string{"a": noise(1, 1<<20)})
	w.run("import", "acme/web", work.Dir)
	w.run("repo", "gc", "acme/web")
	w.run("import", "acme/web", work.Dir)

	store := buckettest.Open(t, c.Bucket, "test")
	objects, err := bucket.ListAll(t.Context(), store, "data/acme/web/")
	for _, o := range objects {
		if strings.HasSuffix(o.Key, ".pack") {
			err = errors.Join(err, store.Delete(t.Context(), o.Key))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	w.fails("is missing from the bucket", "verify", "acme/web")
	w.fails(`"When the bucket loses a file" in docs/recovery.md`, "verify", "acme/web")
	w.fails("kedge repair", "import", "acme/web", work.Dir)
	w.run("import", "acme/new", work.Dir)
}
