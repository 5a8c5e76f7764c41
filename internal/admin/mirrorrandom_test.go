package admin_test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A history makes seeded changes to a source: commits, some with LFS objects, forced updates, tags and deletions.
type history struct {
	*rand.Rand
	work   *testcluster.Repo
	source string
	// store gives the source an LFS object. Some come only after their refs, and wait in late.
	store func(content string)
	late  []string
	made  int
}

func (h *history) step() {
	h.made++
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(h.work.Listed(h.source))), func(name string) bool {
		return name == "HEAD" || name == "refs/heads/main" || strings.HasSuffix(name, "^{}")
	})
	push := func(refspec string) { h.work.Git("push", "-f", "--no-verify", h.source, refspec) }
	switch n := h.IntN(6); {
	case n == 0 && len(others) > 0:
		push(":" + others[h.IntN(len(others))])
	case n == 1:
		h.work.Git("tag", "-f", "-m", fmt.Sprint(h.made), "v1")
		push("v1")
	case n == 2:
		h.work.Git("commit", "--amend", "--allow-empty", "-m", fmt.Sprint(h.made))
		push("main")
	default:
		content := fmt.Sprint("object ", h.made)
		h.work.Commit(map[string]string{"large": lfsPointer(content)})
		h.late = append(h.late, content)
		if h.IntN(3) > 0 {
			h.storeLate()
		}
		push("main:refs/heads/" + []string{"main", "a", "b"}[h.IntN(3)])
	}
}

func (h *history) storeLate() {
	for _, content := range h.late {
		h.store(content)
	}
	h.late = nil
}

// An lfsServer stands beside git http-backend, which has none. It maps ids to contents.
type lfsServer struct{ sync.Map }

func (s *lfsServer) answer(w http.ResponseWriter, r *http.Request) bool {
	base, oid, isLFS := strings.Cut(r.URL.EscapedPath(), "/info/lfs/objects/")
	if !isLFS {
		return false
	}
	body, err := io.ReadAll(r.Body)
	switch content, _ := s.Load(oid); {
	case err != nil:
		w.WriteHeader(http.StatusBadRequest)
	case r.Method == http.MethodPut:
		s.Store(oid, string(body))
	case r.Method == http.MethodGet:
		fmt.Fprint(w, content)
	default:
		s.answerBatch(w, body, "http://"+r.Host+base+"/info/lfs/objects/", r.Header.Get("Authorization"))
	}
	return true
}

func (s *lfsServer) answerBatch(w http.ResponseWriter, body []byte, folder, authorization string) {
	type object = map[string]any
	var batch struct {
		Operation string
		Objects   []object
	}
	_ = json.Unmarshal(body, &batch) // Then it names none.
	for _, o := range batch.Objects {
		if _, has := s.Load(o["oid"]); has == (batch.Operation == "download") {
			o["actions"] = object{batch.Operation: object{"href": fmt.Sprint(folder, o["oid"]), "header": object{"Authorization": authorization}}}
		} else if !has {
			o["error"] = object{"code": http.StatusNotFound, "message": "no such object"}
		}
	}
	w.Header().Set("Content-Type", "application/vnd.git-lfs+json")
	_ = json.NewEncoder(w).Encode(object{"objects": batch.Objects}) // Its client may have been killed.
}

// contentsOf returns what stock Git and Git LFS get from a repository.
func contentsOf(t *testing.T, work *testcluster.Repo, url string) string {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "clone.git")
	work.Git("clone", "--mirror", url, dir)
	work.Git("-C", dir, "lfs", "fetch", "--all")
	objects, _ := filepath.Glob(filepath.Join(dir, "lfs/objects/*/*/*"))
	return refsOf(work, dir) + strings.ReplaceAll(strings.Join(objects, "\n"), dir, "")
}

// Passes are killed or cut off at a random request, and work folders are lost. Whatever succeeds in the end must be whole.
func TestMirrorOfARandomHistoryEndsEqual(t *testing.T) {
	installed.Need(t, "git-lfs")
	t.Parallel()
	const noFault = 1 << 30
	for seed, kind := range []string{"from a folder", "from a Kedge", "to a Kedge's URL", "from http-backend", "to http-backend"} {
		t.Run(kind, func(t *testing.T) {
			m := newMove(t, testcluster.Config{})
			m.work.Commit(nil)
			h := &history{Rand: rand.New(rand.NewPCG(uint64(seed), 57)), work: m.work, source: m.old.url("acme/web")}
			h.store = func(content string) {
				m.old.c.Servers[0].Do(http.MethodPut, "/acme/web.git/info/lfs/objects/"+oidOf(content), m.old.c.Token, strings.NewReader(content))
			}
			var requestsLeft atomic.Int64
			var victim atomic.Pointer[os.Process]
			requestsLeft.Store(noFault)
			fault := func(answer http.ResponseWriter, _ *http.Request) bool {
				if requestsLeft.Add(-1) >= 0 {
					return false
				}
				if process := victim.Load(); process != nil {
					_ = process.Kill() // It may have ended.
				}
				answer.Header().Set("Content-Type", "application/json")
				answer.WriteHeader(http.StatusForbidden)
				fmt.Fprint(answer, `{"error": {"status": 403, "code": "forbidden", "message": "cut off"}}`)
				return true
			}
			args, last, runner, target := m.args("*"), "--finish", m.way, m.url("acme/web")
			switch kind {
			case "from a folder":
				dir := newHost(t, m.work).dir
				h.source = "file://" + dir
				h.store = func(content string) { write(t, lfsFile(dir+"/lfs", content), content) }
				args = []string{"mirror", "acme/web", h.source}
			case "to a Kedge's URL":
				args, last, runner = []string{"mirror", "acme/web", m.url("acme/web"), "--push", "--adopt"}, "--json", m.old
			case "from http-backend":
				objects := new(lfsServer)
				h.source = newHost(t, m.work, fault, objects.answer).url
				h.store = func(content string) { objects.Store(oidOf(content), content) }
				args = []string{"mirror", "acme/web", h.source}
			case "to http-backend":
				target = newHost(t, m.work, fault, new(lfsServer).answer).url
				args, last, runner = []string{"mirror", "acme/web", target, "--push", "--adopt"}, "--json", m.old
			}
			m.work.Git("push", h.source, "main")

			faulty := runner.intercepted(fault)
			for range 8 {
				h.step()
				h.step()
				if h.IntN(3) == 0 {
					faulty = faulty.afresh()
				}
				requestsLeft.Store(h.Int64N(24))
				victim.Store(nil)
				pass := faulty.command(args...)
				if err := pass.Start(); err != nil {
					t.Fatal(err)
				}
				if h.IntN(2) == 0 {
					victim.Store(pass.Process)
				}
				_ = pass.Wait() // Only the last one must succeed.
				requestsLeft.Store(noFault)
			}
			h.storeLate()
			faulty.run(append(args, last)...)
			if got, want := contentsOf(t, m.work, target), contentsOf(t, m.work, h.source); got != want || !strings.Contains(want, "lfs/objects") {
				t.Errorf("the target has\n%s\nand the source\n%s", got, want)
			}
		})
	}
}
