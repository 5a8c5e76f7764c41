package api

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

var seed = flag.Uint64("seed", 6, "of the inputs that are compared with Git")

func inJSON(v any) string {
	data, _ := json.Marshal(v)
	return string(data)
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// A workTree maps paths to files. Its names and lines are those that Git quotes, or that look like a patch's own.
type workTree map[string]struct{ mode, content string }

func oddPath(random *rand.Rand) string {
	return oneOf(random, "", "", "a/", "b/", "src/", "src/deep/", "two words/", "caf\xe9/") +
		oneOf(random, "a", "b", "src", "a.txt", "a0", "a b", "é", "caf\xe8", "caf\xe9", `q"uote`, "tab\t\xe9", `back\`, "end ", "100%+", "-x")
}

func oddText(random *rand.Rand, old string) string {
	lines := strings.SplitAfter(old, "\n")
	for range 1 + random.IntN(oneOf(random, 3, 20)) {
		at := random.IntN(len(lines))
		line := oneOf(random, "", " ", "-- ", "++ b/x", "-- a/x", "@@ -1 +1 @@", `\ No newline`, "dos\r", "Gr\xf6\xdfe", "é", "diff --git a/x b/x",
			fmt.Sprint(random.Int()), fmt.Sprint(random.Int()))
		lines = slices.Replace(lines, at, at+random.IntN(3)/2, line+"\n")
	}
	text := strings.Join(lines, "")
	return oneOf(random, text, text, text, text, text, strings.TrimSuffix(text, "\n"), "")
}

// changed returns the tree after a few edits, renames, copies, deletions and changes of mode.
func (w workTree) changed(random *rand.Rand, edits int) workTree {
	w = maps.Clone(w)
	for range edits {
		path := oneOf(random, append(slices.Sorted(maps.Keys(w)), oddPath(random))...)
		file := w[path]
		switch random.IntN(7) {
		case 0:
			delete(w, path)
			continue
		case 1:
			delete(w, path)
			path = oddPath(random)
		case 2, 3:
			path = oddPath(random)
		case 4:
			file.mode = oneOf(random, "100644", "100755", "120000")
		}
		if file.mode == "" {
			file.mode = "100644"
		}
		if file.mode == "120000" {
			file.content = oneOf(random, "here", "there")
		} else if random.IntN(3) > 0 {
			file.content = oddText(random, file.content)
		}
		for other := range w {
			if strings.HasPrefix(other, path+"/") || strings.HasPrefix(path, other+"/") {
				delete(w, other)
			}
		}
		w[path] = file
	}
	return w
}

// commit returns what git fast-import needs to commit the tree as the branch cN. Parents are such numbers.
func (w workTree) commit(n int, unix int, parents ...int) (script []byte) {
	script = fmt.Appendf(nil, "commit refs/heads/c%d\nmark :%[1]d\ncommitter a <a@b> %d +0530\ndata 4\n%03[1]d\n", n, unix)
	for i, parent := range parents {
		script = fmt.Appendf(script, "%s :%d\n", []string{"from", "merge"}[min(i, 1)], parent)
	}
	script = append(script, "deleteall\n"...)
	quote := strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	for path, file := range w {
		script = fmt.Appendf(script, "M %s inline \"%s\"\ndata %d\n%s\n", file.mode, quote.Replace(path), len(file.content), file.content)
	}
	return script
}

// applied returns the tree that git apply makes, or "" if it refuses.
func applied(r *testcluster.Repo, base string, patch []byte) string {
	r.Git("read-tree", base)
	if _, err := r.Try(patch, "apply", "--cached", "--unidiff-zero"); err != nil {
		return ""
	}
	return r.Git("write-tree")
}

// patched returns the tree that a patch makes on a new branch, or "" and the refusal.
func (c caller) patched(base string, patch []byte) (tree, refusal string) {
	branch := fmt.Sprint("patched/", rand.Int())
	status, answer := c.try("POST "+web+"/commits", inJSON(NewCommit{Branch: branch, Base: base, Message: "m", ExactPatch: patch}))
	if status == http.StatusConflict || status == http.StatusUnprocessableEntity {
		return "", answer
	}
	return get[CommitAt](c, "%s/commits/%s", web, branch).Tree.String(), ""
}

func TestGeneratedPatchesApplyAsInGit(t *testing.T) {
	const pairs = 120
	c, admins := start(t, 1)
	r, a, random := c.Init(t), admins[0], rand.New(rand.NewPCG(*seed, 0))
	var script []byte
	for n := 1; n < 2*pairs; n += 2 {
		base := workTree{}.changed(random, 12)
		script = slices.Concat(script, base.commit(n, 1), base.changed(random, 1+random.IntN(6)).commit(n+1, 2, n))
	}
	r.Pipe(script, "fast-import", "--quiet")
	r.Git("push", "--all", c.Servers[0].Remote("acme/web"))
	for n := 1; n < 2*pairs; n += 2 {
		from, to := fmt.Sprint("c", n), fmt.Sprint("c", n+1)
		command := fmt.Sprint(
			oneOf(random, "", "", "-c core.quotePath=false ", "-c diff.noprefix=true "), oneOf(random, "diff ", "diff ", "format-patch --stdout "),
			oneOf(random, "--no-renames ", "-M ", "-C -C ", "-B --no-renames "), oneOf(random, "", "-U0 ", "-U1 ", "-W ", "--src-prefix=i/ --dst-prefix=w/ "), from, "..", to)
		patch, want := r.Pipe(nil, strings.Fields(command)...), r.ID(to+"^{tree}").String()
		if !bytes.Contains(patch, []byte("diff --git")) {
			continue
		}
		got, refusal := a.patched(from, patch)
		mayBeRefused := strings.Contains(command, "noprefix") && !strings.Contains(command, "src-prefix")
		if got != want && (got != "" || !mayBeRefused) {
			t.Errorf("git %s: got the tree %q, want %s. %s\n%s", command, got, want, refusal, patch)
		}
		// Git looks for a hunk at other lines too, so it may apply what Kedge refuses, but never the reverse.
		if again, _ := a.patched(to, patch); again != "" {
			equal(t, fmt.Sprintf("git %s, applied a second time:\n%s", command, patch), again, applied(r, to, patch))
		}
	}
}

func TestPatchAsItIsPastedOrTyped(t *testing.T) {
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	r.Commit(map[string]string{"f": "1\n"})
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")
	const patch = "diff --git a/src/new b/src/new\nnew file mode 100644\n--- /dev/null\n+++ b/src/new\n@@ -0,0 +1,2 @@\n+1\n+2\n"
	dos := strings.ReplaceAll(patch, "\n", "\r\n")
	for sent, meant := range map[string]string{strings.TrimSpace(patch): patch, "```diff\n" + patch + "```": patch, "\ufeff" + patch: patch, dos: dos} {
		got, refusal := a.patched("main", []byte(sent))
		equal(t, sent+refusal, got, applied(r, "main", []byte(meant)))
	}
	for _, mistake := range [][]string{{"+1,2", "+1"}, {"+1,2", "+1,3"}, {"@@ -0,0 +1,2 @@", "@@"}, {" a/", " ", " b/", " "}, {"/src/", "/./"}} {
		sent := strings.NewReplacer(mistake...).Replace(patch)
		got, _ := a.patched("main", []byte(sent))
		equal(t, sent, got, "")
	}
}
