package e2e

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestPurgeInAFolderTakesTheIndexThatAKilledServerWasWriting(t *testing.T) {
	dir := t.TempDir()
	c := start(t, config{Bucket: "file://" + dir})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Commit(files{"f": "secret"})
	r.Git("push", remote, "main:leak")
	r.Git("push", remote, ":leak")
	left := filepath.Join(dir, ".kedge/temp", rand.Text())
	if err := errors.Join(os.WriteFile(left, []byte("secret"), 0o600), os.WriteFile(left+".key", []byte("index/acme/web"), 0o600)); err != nil {
		t.Fatal(err)
	}
	administer(t, c, "repo", "purge", "acme/web", r.Git("rev-parse", "main:f"))
	if _, err := os.Stat(left); err == nil {
		t.Error("the unfinished index is still there")
	}
}
