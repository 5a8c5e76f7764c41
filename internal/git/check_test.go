package git_test

import (
	"bytes"
	"compress/zlib"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
)

var (
	emptyTree = hashtest.Sum(git.TypeTree, nil)
	emptyBlob = hashtest.Sum(git.TypeBlob, nil)

	commitText = "tree " + emptyTree.String() + "\nauthor A <a@b> 1 +0000\ncommitter C <c@d> 20 -0130\nencoding x\n\nhi\n"
	tagText    = "object " + emptyTree.String() + "\ntype tree\ntag v1\ntagger T <t@u> 30 +0100\n\nhi\n"
)

// A jury collects objects with Kedge's verdicts on them, then asks stock Git.
type jury struct {
	*testing.T
	repo     *gittest.Repo
	verdicts map[git.ID]error
	bodies   map[git.ID]string
}

func newJury(t *testing.T) *jury {
	j := &jury{t, gittest.New(t), map[git.ID]error{}, map[git.ID]string{}}
	j.store(git.TypeTree, "")
	j.store(git.TypeBlob, "")
	return j
}

func (j *jury) store(t git.Type, body string) git.ID {
	var loose bytes.Buffer
	z, _ := zlib.NewWriterLevel(&loose, zlib.NoCompression)
	z.Write(append(git.AppendHeader(nil, t, int64(len(body))), body...))
	z.Close()
	id := hashtest.Sum(t, []byte(body))
	dir := filepath.Join(j.repo.Dir, ".git", "objects", id.String()[:2])
	if err := os.MkdirAll(dir, 0o755); err != nil {
		j.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, id.String()[2:]), loose.Bytes(), 0o644); err != nil {
		j.Fatal(err)
	}
	j.bodies[id] = body
	return id
}

func (j *jury) add(t git.Type, body string) {
	_, j.verdicts[j.store(t, body)] = git.Check(hashtest.Hash, t, []byte(body), 0)
}

// harmless is the checks of git fsck that Kedge does not make.
var harmless = []string{
	"zeroPaddedFilemode", "badDate", "badDateOverflow", "zeroPaddedDate", "badTimezone", "badName", "badEmail", "missingEmail",
	"missingNameBeforeEmail", "missingSpaceBeforeDate", "missingSpaceBeforeEmail", "multipleAuthors",
}

// compare fails if Kedge and Git, told to ignore what is harmless, disagree.
func (j *jury) compare() {
	var args []string
	for _, check := range harmless {
		args = append(args, "-c", "fsck."+check+"=ignore")
	}
	_, err := j.repo.Try(nil, append(args, "fsck", "--strict", "--no-dangling")...)
	if err == nil {
		j.Fatal("Git rejects nothing")
	}
	rejected := map[string]bool{}
	for _, m := range regexp.MustCompile(`error(?: in \w+|:) (\w{40,64}):`).FindAllStringSubmatch(err.Error(), -1) {
		rejected[m[1]] = true
	}
	for id, verdict := range j.verdicts {
		if rejected[id.String()] != (verdict != nil) {
			j.Errorf("%q: Git rejects: %v, Kedge says: %v", j.bodies[id], rejected[id.String()], verdict)
		}
	}
}

// mutate inserts, replaces or deletes a few bytes, at or after from.
func mutate(r *rand.Rand, text string, from int, pieces ...string) string {
	for range 1 + r.IntN(2) {
		at := from + r.IntN(len(text)-from+1)
		text = text[:at] + pieces[r.IntN(len(pieces))] + text[min(at+r.IntN(3), len(text)):]
	}
	return text
}

func entry(mode, name string, id git.ID) string {
	return mode + " " + name + "\x00" + string(hashtest.Hash.Append(nil, id))
}

func TestCommitsAndTagsAgainstFsck(t *testing.T) {
	j, r := newJury(t), rand.New(rand.NewPCG(1, 1))
	pieces := []string{"", " ", "\n", "<", ">", "0", "+", "\x00", "x", "99999999999999999999", "author B <b> 1 +0000\n"}
	for range 1000 {
		j.add(git.TypeCommit, mutate(r, commitText, 45, pieces...))
		j.add(git.TypeTag, mutate(r, tagText, 47, pieces...))
	}
	for n := range len(commitText) {
		j.add(git.TypeCommit, commitText[:n])
		j.add(git.TypeTag, tagText[:min(n, len(tagText))])
	}
	j.compare()
}

func TestTreesAgainstFsck(t *testing.T) {
	j, r := newJury(t), rand.New(rand.NewPCG(2, 2))
	names := []string{".git", "git~1", ".", "..", ".gitmodules", "GITMOD~4", "gi7eba~9", "gi7~1234", ".gitignore", "é"}
	pieces := []string{"", "", ".", " ", ":", `\`, "/", "\u200c", "\ufeff", "\xff", "G", "T", "~", "1"}
	for _, name := range names {
		for range 150 {
			j.add(git.TypeTree, entry("120000", mutate(r, name, 0, pieces...), emptyBlob))
		}
	}
	for _, mode := range []string{"100644", "100664", "100755", "100600", "0100644", "", "10064x"} {
		j.add(git.TypeTree, entry(mode, "a", emptyBlob))
	}
	j.add(git.TypeTree, entry("040000", "a", emptyTree))
	j.add(git.TypeTree, entry("160000", "a", git.ID{}))
	j.add(git.TypeTree, entry("160000", "a", hashtest.ID(1)))
	j.add(git.TypeTree, entry("100644", "a", emptyBlob)[:20])
	for range 1000 {
		var body string
		for range 2 + r.IntN(3) {
			name := []string{"a", "a.", "a.b", "a0", "b"}[r.IntN(5)]
			body += []string{entry("100644", name, emptyBlob), entry("40000", name, emptyTree)}[r.IntN(2)]
		}
		j.add(git.TypeTree, body)
	}
	j.compare()
}

func TestSpecialFilesAgainstFsck(t *testing.T) {
	j, r := newJury(t), rand.New(rand.NewPCG(3, 3))
	add := func(name, content string) {
		id := j.store(git.TypeBlob, content)
		j.store(git.TypeTree, entry("100644", name, id))
		e := git.TreeEntry{Mode: git.ModeFile, Name: []byte(name)}
		j.verdicts[id] = e.Special().Check([]byte(content), 0)
	}
	pieces := []string{"", " ", "\n", "\r\n", `"`, `\`, "\\\n", `\n`, "#", "-", "..", "/", "[", "]", "=", "!", "\r", "\x00"}
	for _, setting := range []string{
		"url = -u./x", "URL=../../:x", "url = ./%0ax", "url = ../x", "url = git@host:x", "path = -x",
		"update = !rm", "update = none", "url = https:///x", "url = http::x", "url = https://u:p@host:80/x",
	} {
		text := "[submodule \"a\"]\n\t" + setting + "\n"
		add(".gitmodules", text)
		for i := 0; i < 120 && !strings.Contains(setting, "http"); i++ {
			add("gitmod~1", mutate(r, text, 0, pieces...))
		}
	}
	add(".gitmodules", "[submodule \"../a\"]\npath = a\n")
	add(".gitattributes", strings.Repeat("x", 2047)+"\n")
	add(".GitAttributes", strings.Repeat("x", 2048)+"\n")
	j.compare()
}

func TestRefNamesAgainstGit(t *testing.T) {
	repo, r := gittest.New(t), rand.New(rand.NewPCG(4, 4))
	for range 300 {
		name := mutate(r, "refs/a/b", 5, "", ".", "/", ".lock", "@", "{", "@{", "*", " ", "\x7f", "é", "-", `\`)
		_, want := repo.Try(nil, "check-ref-format", name)
		if got := git.CheckRefName(name); (got == nil) != (want == nil) {
			t.Errorf("CheckRefName(%q) = %v, Git says %v", name, got, want)
		}
	}
	for _, name := range []string{
		"HEAD", "heads/main", "refs/tags", "refs/heads/HEAD", "refs/heads/HEAD/x",
		"refs/" + strings.Repeat("x/", 300) + "x", "refs/heads/" + strings.Repeat("x", 251),
	} {
		if git.CheckRefName(name) == nil {
			t.Errorf("CheckRefName(%.20q) = nil", name)
		}
	}
}

func TestLongestRefNameCanBeFetched(t *testing.T) {
	origin, client := gittest.New(t), gittest.New(t)
	name := "refs/heads/" + strings.Repeat("x", 250) + "/" + strings.Repeat("y", 250)
	if err := git.CheckRefName(name); err != nil || len(name) != git.MaxRefNameBytes {
		t.Fatal(len(name), err)
	}
	origin.Git("update-ref", name, origin.Commit(nil).String())
	client.Git("fetch", origin.Dir, "refs/heads/*:refs/remotes/origin/*")
}

func TestDatesAreReadAsGitReadsThem(t *testing.T) {
	j := newJury(t)
	for _, lines := range []string{
		"committer C <c> 20 +051800", "committer C <c>20+0100", "committer C <c> 0020 +0000", "committer C <<c>> 20 +0000",
		"committer C <c>", "committer C <c> x +0000", "committer nobody", "author B <b> 5 +0000\ncommitter C <c> 20 +0000",
	} {
		body := "tree " + emptyTree.String() + "\nauthor A <a> 1 +0000\n" + lines + "\n\nhi\n"
		c, err := git.ParseCommit([]byte(body))
		id := j.store(git.TypeCommit, body).String()
		if want := j.repo.Git("rev-list", "--timestamp", id); err != nil || fmt.Sprint(c.Time, " ", id) != want {
			// Before 2.41, Git looked for the date after the first bracket.
			if !strings.Contains(lines, ">>") || c.Time != 20 {
				t.Errorf("%q: got %d, %v; Git says %s", lines, c.Time, err, want)
			}
		}
	}
}
