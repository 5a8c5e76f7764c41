package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestEveryDoorRefusesATreeThatNobodyCanCheckOut(t *testing.T) {
	c, admins := start(t, 1)
	r, a, remote := c.Init(t), admins[0], c.Servers[0].Remote("acme/web")
	file := "100644 blob " + r.Git("hash-object", "-w", "--stdin")
	folder := func(entry string, count int, more string) string {
		for n := range count {
			more += fmt.Sprintf("%s\t%d\n", entry, n)
		}
		return strings.TrimSpace(string(r.Pipe([]byte(more), "mktree")))
	}
	// The base is one path short of the limit: its root, 3,162 times 3,162 paths, and 1,754 more.
	inner := "040000 tree " + folder(file, 3161, "")
	rest := "040000 tree " + folder(file, 1753, "") + "\trest\n"
	commit := func(files string, parents ...string) string {
		listing := rest
		for name := range strings.FieldsSeq(files) {
			listing += file + "\t" + name + "\n"
		}
		return r.Git(append([]string{"commit-tree", "-m", "m", folder(inner, 3162, listing)}, parents...)...)
	}
	base := commit("")
	full := commit("a", "-p", base)
	r.Git("push", remote, full+":refs/heads/main", commit("b", "-p", base)+":refs/heads/side")

	r.Fails("largeTree", "push", remote, commit("a b", "-p", full)+":refs/heads/main")
	r.Fails("largeTree", "push", remote, commit("c", "-p", base)+":refs/for/main")
	bodies := map[string]string{commitBody("main", "b", ""): "commits"}
	for _, strategy := range []string{"merge", "squash", "rebase"} {
		bodies[fmt.Sprintf(`{"source": "side", "target": "main", "strategy": %q}`, strategy)] = "merges"
	}
	for body, route := range bodies {
		if status, answer := a.try("POST "+web+"/"+route, body); status >= http.StatusInternalServerError || !strings.Contains(answer, "largeTree") {
			t.Errorf("%s: got %d %s, want a refusal that names largeTree", body, status, answer)
		}
	}
	equal(t, "main", a.value("main").String(), full)
	a.commit("main", "a", "an edit adds no path")
}

func TestEveryDoorRefusesANewPathThatIsTooLong(t *testing.T) {
	deep := strings.Repeat(strings.Repeat("d", 199)+"/", 20)
	for _, path := range []string{strings.Repeat("n", 256), "src/" + strings.Repeat("n", 256), deep + strings.Repeat("n", 96)} {
		t.Run(fmt.Sprint(len(path)), func(t *testing.T) {
			c, admins := start(t, 1)
			r, a, remote := c.Init(t), admins[0], c.Servers[0].Remote("acme/web")
			commit := func(path, content string, parents ...string) string {
				blob := strings.TrimSpace(string(r.Pipe([]byte(content), "hash-object", "-w", "--stdin")))
				r.Git("update-index", "--add", "--cacheinfo", "100644", blob, path)
				return r.Git(append([]string{"commit-tree", "-m", "m", r.Git("write-tree")}, parents...)...)
			}
			base := commit(path[:len(path)-1], "the longest")
			r.Git("push", remote, base+":refs/heads/main")
			long := commit(path, "too long", "-p", base)
			r.Fails("largePathname", "push", remote, long+":refs/heads/main")
			r.Fails("largePathname", "push", remote, long+":refs/for/main")
			r.Git("push", "-o", "admit=largePathname", remote, long+":refs/heads/side")
			a.commit("main", path[:len(path)-9], "a neighbour")
			for route, body := range map[string]string{
				"commits": commitBody("main", path, ""), "merges": `{"source": "side", "target": "main", "strategy": "squash"}`,
			} {
				if status, answer := a.try("POST "+web+"/"+route, body); status >= http.StatusInternalServerError || !strings.Contains(answer, "largePathname") {
					t.Errorf("%s, %d bytes: got %d %s, want a refusal that names largePathname", route, len(path), status, answer)
				}
			}

			// A branch that has the path goes on.
			r.Git("push", remote, commit(path, "an edit", "-p", commit(path[:len(path)-2], "beside it", "-p", long))+":refs/heads/side")
			a.commit("side", "unrelated", "x")
			a.ok("POST "+web+"/merges", `{"source": "main", "target": "side", "strategy": "merge"}`)
		})
	}
}
