package e2e

import (
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/repo/trail"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestLongerAuditPeriodFailsNoBackup(t *testing.T) {
	long.Test(t)
	c := start(t, config{Flags: []string{"--dev", "--retain=2s"}})
	store, copied := buckettest.Open(t, c.Bucket, "test"), "file://"+t.TempDir()
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": "1"})
	hasTrailAfter := func(args ...string) bool {
		c.Kedge(asOperator(c, args...)...) // Only what it leaves matters.
		found, err := bucket.ListAll(t.Context(), store, trail.Prefix+"acme/")
		if err != nil {
			t.Fatal(err)
		}
		return len(found) > 0
	}
	succeeds := func(args ...string) {
		t.Helper()
		if _, err := c.Kedge(append([]string{"bucket"}, args...)...); err != nil {
			t.Fatal(err)
		}
	}
	testcluster.Eventually(t, "the events move to the trail", func() bool { return hasTrailAfter("repo", "gc", "acme/web") })
	succeeds("copy", c.Bucket, copied, "--work-dir", t.TempDir())
	succeeds("audit", c.Bucket, "0.00002")
	testcluster.Eventually(t, "the trail is swept", func() bool { return !hasTrailAfter("repo", "sweep") })
	succeeds("audit", c.Bucket, "400")
	succeeds("copy", c.Bucket, copied, "--work-dir", t.TempDir())
}
