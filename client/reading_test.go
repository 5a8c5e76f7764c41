package client_test

import (
	"io"
	"strings"
	"testing"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestReadingWithoutAClone(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	k := &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	work, words := c.Init(t), strings.Repeat("word\n", 150)
	work.Commit(map[string]string{"a/x.go": words, "a/x.txt": words, "vendor/x.go": words})
	work.Git("push", c.Servers[0].Remote("acme/web"), "main")

	found := 0
	for m, err := range k.Grep(t.Context(), "acme/web", client.Search{Pattern: "word", Globs: []string{"**/*.go"}, Exclude: []string{"vendor"}}) {
		found++
		if err != nil || m.Path != "a/x.go" || m.Line != found {
			t.Fatalf("got %+v, %v; want line %d of a/x.go", m, err, found)
		}
		if found == 1 {
			work.Commit(map[string]string{"a/x.go": "word\nnew\n"})
			work.Git("push", c.Servers[0].Remote("acme/web"), "main")
		}
	}
	if found != 150 {
		t.Errorf("got %d matches; want the first commit's 150, though the branch has moved", found)
	}
	for want, o := range map[string]client.FileOptions{
		"new\n": {Lines: client.Lines{First: 2}}, "word\n": {Lines: client.Lines{Last: 1}}, "or": {Offset: 1, Length: 2}, "w\n": {Offset: 7, LFS: true},
	} {
		content, _, err := k.FileWith(t.Context(), "acme/web", "", "a/x.go", o)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(content); err != nil || string(got) != want {
			t.Errorf("%+v: got %q, %v; want %q", o, got, err, want)
		}
		content.Close()
	}
	blame, err := k.Blame(t.Context(), "acme/web", "", "a/x.go", client.Lines{First: 2})
	if err != nil || len(blame.Hunks) != 1 || blame.Hunks[0].Text != "new\n" || blame.Commits[0].ID != work.Git("rev-parse", "main") {
		t.Errorf("got %+v, %v; want the new line, from the last commit", blame, err)
	}
}
