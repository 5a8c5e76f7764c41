package e2e

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestMirrorKeepsWhatARecoveredSourceHasLost(t *testing.T) {
	backup, work := "file://"+t.TempDir(), t.TempDir()
	old := start(t, config{Bucket: "file://" + t.TempDir()})
	c := testcluster.Start(t, config{})
	source, target := old.Servers[0].Remote("acme/web"), c.Servers[0].Remote("acme/web")
	pass := func(work string) error {
		_, err := c.Kedge("mirror", "*", old.Servers[0].URL, "--other-token", old.Token, "--work-dir", work, "--server", c.Servers[0].URL, "--token", c.Token)
		return err
	}
	r := seed(t, old, source, files{"f": "1"})
	if _, err := old.Kedge("bucket", "copy", old.Bucket, backup, "--work-dir", t.TempDir()); err != nil {
		t.Fatal(err)
	}
	r.Commit(files{"f": "2"})
	r.Git("push", source, "main", "main:late")
	if err := pass(work); err != nil {
		t.Fatal(err)
	}
	old.Bucket = backup
	restartWiped(old)
	checkSays(t, fmt.Sprint(pass(work)), "gone back to a backup")
	r.Git("push", source, "main")
	checkSays(t, fmt.Sprint(pass(t.TempDir())), "gone back to a backup")
	checkRef(t, r, target, "refs/heads/main", "main")
	checkRef(t, r, target, "refs/heads/late", "main")

	r.Git("push", source, "main:late")
	if err := pass(work); err != nil {
		t.Errorf("once the source has all again, a pass gives %v", err)
	}
}
