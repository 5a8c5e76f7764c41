package e2e

import (
	"fmt"
	"testing"
)

func TestStoreThatTakesTagsOnlyWithoutQuotes(t *testing.T) {
	c := start(t, config{})
	c.Servers[0].Stop()
	c.Fault("bare-tags")
	c.Fault("loser-error,key=/index/")
	c.Servers[0].Start()
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	ann.Commit(files{"a": "2"})
	ann.Git("push", remote, "main")
	// A command on the bucket itself runs no probe.
	if _, err := c.Kedge("repo", "fork", "acme/web", "acme/fork", "--bucket", c.Bucket, "--work-dir", t.TempDir()); err != nil {
		t.Fatal(err)
	}
	checkSame(t, c, ann, c.Servers[0].Remote("acme/fork"))
}

func TestFullStoreRefusesPushesAndServesClones(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"over its quota": "quota", "holding writes": "hold,ops=put+swap+delete"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, config{})
			remote := c.Servers[0].Remote("acme/web")
			ann := seed(t, c, remote, files{"a": "1"})

			full := c.Fault(fault)
			ann.Fails("may or may not have been applied", "push", remote, "main:first")
			ann.Fails("may be full", "push", remote, "main:second")
			checkSame(t, c, ann, remote)
			full.End()

			ann.Commit(files{"a": "2"})
			ann.Git("push", remote, "main")
			checkRef(t, ann, remote, "refs/heads/main", "main")
			checkRef(t, ann, remote, "refs/heads/second", "")
		})
	}
}

func TestFullStoreRefusesLandings(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"a": "1"})
	ann.Commit(files{"a": "2"})
	full := c.Fault("quota")
	ann.Fails("may or may not have landed", "push", remote, forMain)
	ann.Commit(files{"b": "1"})
	ann.Fails("may be full", "push", remote, forMain)
	full.End()
	ann.Git("push", remote, forMain)
}

func TestBucketCheck(t *testing.T) {
	c := start(t, config{})
	out, err := c.Kedge("bucket", "check", c.Bucket, "--within=80s")
	checkSays(t, fmt.Sprint(out, err), "This store is fit for Kedge")

	c.Fault("quota")
	out, err = c.Kedge("bucket", "check", c.Bucket)
	checkSays(t, out, "FAILED  A swap is refused")
	checkSays(t, fmt.Sprint(err), "do not use this bucket")
}
