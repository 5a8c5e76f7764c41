package api

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

// This is the history that landings make, when many agents have begun from one commit.
func TestHistoryOfManyLandingsIsListedWhole(t *testing.T) {
	const landings = 700
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	const commit = "commit refs/heads/%s\nmark :%d\ncommitter A <a@example.com> 1 +0000\ndata 0\n"
	stream := fmt.Appendf(nil, commit, "main", 1)
	for i := range landings {
		file := fmt.Sprintf("M 100644 inline d/%d\ndata 0\n", i)
		stream = fmt.Appendf(stream, commit+"from :1\n%s", "agent", 2, file)
		stream = fmt.Appendf(stream, commit+"merge :2\n%s", "main", 3, file)
	}
	r.Pipe(stream, "fast-import", "--quiet")
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")

	for _, path := range []string{"", "d"} {
		var ids []string
		seen := make(map[git.ID]bool)
		for after := ""; after != "" || ids == nil; {
			page := get[Commits](a, "%s/commits?path=%s&after=%s", web, path, url.QueryEscape(after))
			for _, commit := range page.Commits {
				if slices.ContainsFunc(commit.Parents, func(id git.ID) bool { return seen[id] }) {
					t.Fatalf("%s comes after a parent", commit.ID)
				}
				seen[commit.ID], ids = true, append(ids, commit.ID.String())
			}
			after = page.Next
		}
		equal(t, "the log of "+path, sorted(strings.Join(ids, "\n")), sorted(r.Git(strings.Fields("rev-list main -- "+path)...)))
	}
}

func TestPagesMissNothingOfATreeThatIsOutOfOrder(t *testing.T) {
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	r.Commit(map[string]string{"f": "word\n"})
	var body []byte
	for _, name := range strings.Fields("g f e d c b") {
		body = git.TreeEntry{Mode: git.ModeFile, Name: []byte(name), ID: r.ID("main:f")}.Append(hashtest.Hash, body)
	}
	body = git.TreeEntry{Mode: git.ModeTree, Name: []byte("a"), ID: r.ID("main^{tree}")}.Append(hashtest.Hash, body)
	tree := strings.TrimSpace(string(r.Pipe(body, "hash-object", "-w", "--literally", "-t", "tree", "--stdin")))
	r.Git("push", "-o", "admit=treeNotSorted", c.Servers[0].Remote("acme/web"), r.Git("commit-tree", "-m", "old", tree)+":refs/heads/main")

	want := sorted(r.Git("ls-tree", "-r", "--name-only", tree))
	equal(t, "files", sorted(all(a, "tree?recursive", func(p Tree) (Page, []string) {
		return p.Page, each(p.Entries, func(e Entry) string { return e.Name })
	})), want)
	equal(t, "diff", sorted(all(a, "diff?", func(p Diff) (Page, []string) {
		return p.Page, each(p.Files, func(f Change) string { return f.Path })
	})), want)
	equal(t, "search", sorted(all(a, "grep?pattern=word", func(p Matches) (Page, []string) {
		return p.Page, each(p.Matches, func(m Match) string { return m.Path })
	})), want)
}

func TestArchiveEndsALinkAtANULAsACheckoutDoes(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.ok("POST "+web+"/commits", `{"branch": "main", "message": "m", "files": [{"path": "link", "content": "a\u0000b", "mode": "120000"}]}`)
	plain, err := gzip.NewReader(strings.NewReader(a.ok("GET "+web+"/archive", "")))
	if err != nil {
		t.Fatal(err)
	}
	for archive := tar.NewReader(plain); ; {
		header, err := archive.Next()
		if err != nil {
			t.Fatal(err)
		}
		if header.Typeflag == tar.TypeSymlink {
			equal(t, "the link", header.Linkname, "a")
			return
		}
	}
}

func TestPatchForAnotherFileIsRefused(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.commit("main", "two", "a\nb\n")
	a.commit("main", "open", "a")
	a.ok("POST "+web+"/commits", `{"branch": "main", "message": "m", "files": [{"path": "link", "content": "a", "mode": "120000"}]}`)
	const noNewline = "\\ No newline at end of file\n"
	for _, test := range []struct{ name, code, from, to, rest string }{
		{"ends the file before its end", "conflict", "two", "two", "@@ -1 +1 @@\n-a\n+z\n" + noNewline},
		{"adds to a line that has no end", "conflict", "open", "open", "@@ -1,0 +2 @@\n+z\n"},
		{"takes a link for a file", "conflict", "link", "link", "@@ -1 +1 @@\n-a\n" + noNewline + "+z\n"},
		{"compares two paths", "refused", "two", "README", "@@ -1,2 +1,2 @@\n-a\n+z\n b\n"},
	} {
		t.Run(test.name, func(t *testing.T) {
			patch := fmt.Sprintf("diff --git a/%s b/%s\nindex 1111111..2222222 100644\n--- a/%[1]s\n+++ b/%[2]s\n%s", test.from, test.to, test.rest)
			body, _ := json.Marshal(NewCommit{Branch: strings.ReplaceAll(test.name, " ", "-"), Message: "m", Patch: patch})
			caller{t, a.server, a.token}.fails(test.code, "POST "+web+"/commits", string(body))
		})
	}
}
