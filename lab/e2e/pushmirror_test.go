package e2e

import (
	"fmt"
	"testing"
)

// The other host may have the last copy of what a backup lacks. A rollback there stays too.
func TestPushMirrorKeepsWhatARecoveredLogHasLost(t *testing.T) {
	for _, isUsedSince := range []bool{false, true} {
		t.Run(fmt.Sprint(isUsedSince), func(t *testing.T) {
			backup, host, work := "file://"+t.TempDir(), t.TempDir(), t.TempDir()
			c := start(t, config{Bucket: "file://" + t.TempDir()})
			s := c.Servers[0]
			pass := func() error {
				_, err := c.Kedge("mirror", "acme/web", host, "--push", "--work-dir", work, "--server", s.URL, "--token", c.Token)
				return err
			}
			r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
			r.Git("init", "--bare", "--initial-branch=main", host)
			r.Git("push", s.Remote("acme/web"), "main:a", "main:b", "main:c")
			r.Git("checkout", "-b", "bad")
			r.Commit(files{"f": "bad"})
			r.Git("push", s.Remote("acme/web"), "bad:a")
			r.Git("checkout", "main")
			if _, err := c.Kedge("bucket", "copy", c.Bucket, backup, "--work-dir", t.TempDir()); err != nil {
				t.Fatal(err)
			}
			if _, err := c.Kedge("bucket", "promote", backup); err != nil {
				t.Fatal(err)
			}
			r.Commit(files{"f": "2"})
			r.Git("push", s.Remote("acme/web"), "main", "main:late")
			if err := pass(); err != nil {
				t.Fatal(err)
			}
			r.Git("push", "--force", host, "main~:refs/heads/a")
			c.Bucket = backup
			restartWiped(c)
			if isUsedSince {
				r.Git("push", s.Remote("acme/web"), "main~:refs/heads/new", "bad:b")
			}
			for range 2 {
				checkSays(t, fmt.Sprint(pass()), "3 refs were left alone")
			}
			checkRef(t, r, host, "refs/heads/main", "main")
			checkRef(t, r, host, "refs/heads/late", "main")
			checkRef(t, r, host, "refs/heads/a", "main~")
		})
	}
}
