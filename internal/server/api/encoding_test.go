package api

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/repo/browse"
)

// alphabets has letters of each encoding, under the names that people give Git.
var alphabets = []struct{ names, letters string }{
	{"ISO-8859-1 latin1 latin-1 ISO8859-1", "éöß¤"}, {"ISO-8859-15 latin9", "é€œ"}, {"ISO-8859-2", "łőž"}, {"windows-1252 CP1252", "é€“"},
	{"cp1251 KOI8-R CP866", "жЯё"}, {"Shift_JIS SJIS CP932 EUC-JP eucJP ISO-2022-JP", "表ソ日本語"}, {"GBK GB2312 GB18030 CP936", "中文汉"},
	{"BIG5 CP950", "中功許"}, {"EUC-KR CP949", "한국어"}, {"UTF-8 utf8", "é日😀"},
}

func TestEncodedCommitsAreReadAndLandedAsInGit(t *testing.T) {
	c, admins := start(t, 1)
	r, a, random, remote := c.Init(t), admins[0], rand.New(rand.NewPCG(*seed, 0)), c.Servers[0].Remote("acme/web")
	base, change := r.Commit(nil), r.Commit(map[string]string{"theirs": "1"})
	r.Git("reset", "--hard", base.String())
	main := r.Commit(map[string]string{"ours": "1"})
	// source stores the change with some text, as it is, and pushes it with a target for each strategy.
	source := func(encoding, author, message string) string {
		body := fmt.Appendf(nil, "tree %s\nparent %s\nauthor %s <a@b> 1 +0000\ncommitter c <c@d> 1 +0000\nencoding %s\n\n%s\n",
			r.ID(change.String()+"^{tree}"), base, author, encoding, message)
		id := strings.TrimSpace(string(r.Pipe(body, "hash-object", "-wt", "commit", "--stdin")))
		r.Git("push", "-f", remote, id+":refs/heads/source", "main:squash", "main:rebase")
		return id
	}
	landing := func(strategy string) string {
		return inJSON(NewMerge{Source: "source", Target: strategy, Strategy: strategy, Committer: &browse.Person{Name: "Zoë 日"}})
	}
	for _, alphabet := range alphabets {
		for encoding := range strings.FieldsSeq(alphabet.names) {
			text := "a" // Git leaves an encoding with escapes in the state of the last letter.
			for range 8 {
				text = string(oneOf(random, []rune(alphabet.letters+"a")...)) + text
			}
			plain := r.Git("commit-tree", "-m", text, main.String()+"^{tree}")
			encoded := r.Git("log", "-1", "--format=%s", "--encoding="+encoding, plain)
			want := r.Git("log", "-1", "--format=%an: %s", source(encoding, encoded, encoded))
			equal(t, "Git's reading of "+encoding, want, text+": "+text)
			read := get[CommitAt](a, web+"/commits/source")
			equal(t, encoding, read.Author.Name+": "+read.Subject(), want)
			a.ok("POST "+web+"/merges", landing("squash"))
			a.ok("POST "+web+"/merges", landing("rebase"))
			r.Git("fetch", "-f", remote, "squash:squash", "rebase:rebase")
			for _, branch := range []string{"squash", "rebase"} {
				equal(t, encoding+" after a "+branch, r.Git("log", "-1", "--format=%an: %s, %cn", branch), want+", Zoë 日")
			}
		}
	}
	source("unheard-of", "Ren\xe9e", "Gr\xf6\xdfe")
	read := get[CommitAt](a, web+"/commits/source")
	equal(t, "text in an unknown encoding", fmt.Sprintf("%s: %s", read.Author.ExactName, read.ExactMessage), "Ren\xe9e: Gr\xf6\xdfe\n")
	a.fails("refused", "POST "+web+"/merges", landing("squash"))
	a.fails("refused", "POST "+web+"/merges", landing("rebase"))
}

func TestBytesThatAreNotUTF8AreExactOnEveryRoute(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	first := a.create()
	const name, ref = "caf\xe9", "refs/heads/b\xe9"
	write := func(branch, base, content string) string {
		return inJSON(map[string]any{"branch_base64": []byte(branch), "base": base, "message": "m",
			"files": []map[string][]byte{{"path_base64": []byte(name), "content_base64": []byte(content)}}})
	}
	made := call[Committed](a, "POST "+web+"/commits", write(ref, "main", "x\xe9\n"))
	at := "ref=" + url.QueryEscape(ref)
	change, match := get[Diff](a, "%s/diff?%s", web, at).Files[0], get[Matches](a, "%s/grep?pattern=x&%s", web, at).Matches[0]
	_, added, _ := strings.Cut(string(change.ExactPatch), "\n")
	equal(t, "diff", fmt.Sprintf("%s %s", change.ExactPath, added), name+" +x\xe9\n")
	equal(t, "grep", fmt.Sprintf("%s %s", match.ExactPath, match.ExactText), name+" x\xe9")
	equal(t, "file", a.ok("GET "+web+"/files/caf%E9?"+at, ""), "x\xe9\n")
	equal(t, "refs", string(get[Refs](a, web+"/refs").Refs[0].ExactName), ref)
	equal(t, "events", string(get[Events](a, web+"/events?order=desc").Events[0].Updates[0].ExactRef), ref)

	other := call[Committed](a, "POST "+web+"/commits", write("main", "main", "other\n"))
	for route, conflicts := range map[string][][]byte{
		"compare": get[Comparison](a, "%s/compare?source=%s", web, made.ID).ExactConflicts,
		"commits": a.fails("conflict", "POST "+web+"/commits", write(ref, first.ID.String(), "y")).ExactPaths,
		"merges":  a.fails("conflict", "POST "+web+"/merges", inJSON(map[string]any{"source": other.ID, "target_base64": []byte(ref)})).ExactPaths,
	} {
		equal(t, "the conflicts of "+route, fmt.Sprintf("%s", conflicts), "["+name+"]")
	}
	a.ok("POST "+web+"/refs", inJSON(RefUpdates{Updates: []RefUpdate{{Ref: Shown(ref), ExactRef: []byte(ref), Old: made.ID, Delete: true}}}))
	equal(t, "refs that are left", len(get[Refs](a, web+"/refs").Refs), 1)
}
