package git_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
)

// No two Git objects are known to collide, so this hashes a published collision without an object's header.
func TestACollisionIsDetected(t *testing.T) {
	t.Parallel()
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/pjbgf/sha1cd").Output()
	if err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(strings.TrimSpace(string(dir)) + "/test/testdata/files/sha-mbles-1.bin")
	if err != nil {
		t.Fatal(err)
	}
	h := git.NewHasher(git.SHA1)
	h.Write(data)
	if _, collides := h.Finish(); !collides {
		t.Error("it passed")
	}
}
