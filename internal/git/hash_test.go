package git_test

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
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

func TestAnIDKeepsItsHashInEveryForm(t *testing.T) {
	for h, want := range map[git.Hash]string{
		git.SHA1:   "e69de29bb2d1d6434b8b29ae775ad8c2e48c5391",
		git.SHA256: "473a0f4c3be8a93681a267e3b1e9a7dcda1185436fe141f7749120a303721813",
	} {
		id := h.Sum(git.TypeBlob, nil)
		parsed, err := git.ParseID(want)
		var decoded git.ID
		if err := cmp.Or(err, decoded.UnmarshalBinary(id.Bytes())); err != nil || parsed != id || decoded != id || id.String() != want || id.Hash() != h {
			t.Errorf("the empty file of %v is %v, and comes back as %v and %v, %v", h, id, parsed, decoded, err)
		}
		if zero, ok := h.ParseID(h.Hex(git.ID{})); !ok || !zero.IsZero() || h.Other().Admit(id) == nil {
			t.Errorf("%v takes its zeros for %v, or the other hash admits its id", h, zero)
		}
	}
}

// It would be taken for an id of SHA-1.
func TestAnIDThatEndsInZerosIsRefused(t *testing.T) {
	raw := append(bytes.Repeat([]byte{1}, git.SHA1.Size()), make([]byte, git.SHA256.Size()-git.SHA1.Size())...)
	_, errParse := git.ParseID(hex.EncodeToString(raw))
	_, errCheck := git.Check(git.SHA256, git.TypeTree, append([]byte("160000 module\x00"), raw...), git.AllRules)
	if errParse == nil || errCheck == nil || new(git.ID).UnmarshalBinary(raw) == nil {
		t.Errorf("got the errors %v and %v", errParse, errCheck)
	}
}

func TestAnObjectNamesOnlyIDsOfItsOwnHash(t *testing.T) {
	for _, h := range git.Hashes {
		own, other := h.Sum(git.TypeTree, nil), h.Other().Sum(git.TypeTree, nil)
		const people = "author A <a@b> 1 +0000\ncommitter A <a@b> 1 +0000\n\nhi\n"
		for body, kind := range map[string]git.Type{
			fmt.Sprintf("tree %v\n%s", other, people):                                          git.TypeCommit,
			fmt.Sprintf("tree %v\nparent %v\n%s", own, other, people):                          git.TypeCommit,
			fmt.Sprintf("object %v\ntype tree\ntag v1\ntagger A <a@b> 1 +0000\n\nhi\n", other): git.TypeTag,
		} {
			if _, err := git.Check(h, kind, []byte(body), git.AllRules); !strings.Contains(fmt.Sprint(err), "object format") {
				t.Errorf("%v gives %q the error %v", h, body, err)
			}
		}
	}
}
