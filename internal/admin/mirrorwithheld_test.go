package admin_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// gives returns the ways by which a token gets at a commit, or at a blob of it, by their ids.
func (w way) gives(token, repo, commit, blob string) (ways []string) {
	s := w.c.Servers[0]
	for name, id := range map[string]string{"fetch": commit, "fetch-blob": blob} {
		if _, err := w.c.Init(w.t).Try(nil, "fetch", "--no-tags", testcluster.WithToken(s.URL, token)+"/"+repo+".git", id); err == nil {
			ways = append(ways, name)
		}
	}
	for _, path := range []string{"commits/" + commit, "files/secret?ref=" + commit, "diff?to=" + commit, "archive?ref=" + commit} {
		if status, _ := s.Do(http.MethodGet, "/api/v1/repos/"+repo+"/"+path, token, nil); status == http.StatusOK {
			ways = append(ways, path)
		}
	}
	return ways
}

// allWays is how many there are.
const allWays = 6

func TestOnlyAnAdministratorReadsWhatWasDroppedAfterTheWindow(t *testing.T) {
	w, work := forgetful(t)
	old, commit := w.dropBranch(work)
	blob, s := work.Git("rev-parse", "main:secret"), w.c.Servers[0]
	writer := w.c.Mint(auth.Grant{Repos: []string{"*"}, Access: auth.Write})
	check := func(when, token, repo string, want int) {
		t.Helper()
		if got := w.gives(token, repo, commit, blob); len(got) != want {
			t.Fatalf("%s, %s gives it by %q; want %d ways", when, repo, got, want)
		}
	}
	name := func(token string) int {
		body := fmt.Sprintf(`{"updates": [{"ref": "back", "new": %q}]}`, commit)
		status, _ := s.Do(http.MethodPost, "/api/v1/repos/acme/web/refs", token, strings.NewReader(body))
		return status
	}
	check("at first", writer, "acme/web", allWays)
	w.run("mirror", "acme/web", old.url, "--finish")
	w.collect("acme/web")
	check("to a writer", writer, "acme/web", 0)
	check("to an administrator of some refs", w.c.Mint(auth.Grant{Repos: []string{"*"}, Access: auth.Admin, RefPrefixes: []string{"refs/heads/x"}}), "acme/web", 0)
	if status := name(writer); status < http.StatusBadRequest || status >= http.StatusInternalServerError {
		t.Errorf("a writer's ref to the commit gets %d; want a refusal", status)
	}
	w.run("repo", "fork", "acme/web", "ann/web")
	check("in a fork", w.c.Token, "ann/web", 0)
	if again := result[maintain.Report](w, "repo", "gc", "acme/web"); again.WrittenBytes > 4<<10 || len(again.HeldBack) > 0 {
		t.Errorf("a second collection reports %+v; want no more than a checkpoint", again)
	}

	// The rest of its history leaves the refs too, and the server loses its disk.
	parent := work.Git("rev-parse", "main~")
	stranger := w.c.Init(t)
	stranger.Commit(map[string]string{"other": "x"})
	stranger.Git("push", "--force", w.url("acme/web"), "main")
	w.collect("acme/web")
	s.Stop()
	s.Wipe()
	s.Start()
	w.run("verify", "acme/web")
	check("to an administrator", w.c.Token, "acme/web", allWays)
	if got := w.gives(writer, "acme/web", parent, work.Git("rev-parse", "main:a")); len(got) > 0 {
		t.Errorf("a writer gets the dropped value's parent by %q", got)
	}

	if status := name(w.c.Token); status >= http.StatusMultipleChoices {
		t.Fatalf("an administrator's ref to the commit gets %d", status)
	}
	check("once it is back", writer, "acme/web", allWays)
	w.collect("acme/web")
	w.run("verify", "acme/web")
	check("once it is back and collected", writer, "acme/web", allWays)
}

func TestWithheldValuesOutlastAnUndeleteAndACopyButNoPurge(t *testing.T) {
	w, work := forgetful(t)
	old, commit := w.dropBranch(work)
	blob, reader := work.Git("rev-parse", "main:secret"), w.c.Mint(auth.Grant{Repos: []string{"*"}, Access: auth.Read})
	work.Git("reset", "--hard", "main~")
	other := work.Commit(map[string]string{"secret": "harmless"}).String()
	otherBlob := work.Git("rev-parse", "main:secret")
	for _, refspec := range []string{other + ":refs/heads/other", ":other"} {
		work.Git("push", old.dir, refspec)
		w.run("mirror", "acme/web", old.url)
	}
	check := func(when string, want ...int) {
		t.Helper()
		w.run("verify", "acme/web")
		got := fmt.Sprint([]int{
			len(w.gives(reader, "acme/web", commit, blob)) + len(w.gives(reader, "acme/web", other, otherBlob)),
			len(w.gives(w.c.Token, "acme/web", commit, blob)), len(w.gives(w.c.Token, "acme/web", other, otherBlob)),
		})
		if got != fmt.Sprint(want) {
			t.Fatalf("%s, a reader has %s ways to the two values, and an administrator to each; want %v", when, got, want)
		}
	}
	w.collect("acme/web")
	copied := "file://" + t.TempDir()
	for _, command := range [][]string{{"bucket", "copy", w.c.Bucket, copied, "--work-dir", t.TempDir()}, {"verify", "acme/web", "--bucket", copied}} {
		if said, err := w.c.Kedge(command...); err != nil {
			t.Fatal(said, err)
		}
	}
	w.run("repo", "delete", "acme/web")
	w.run("repo", "undelete", "acme/web")
	w.collect("acme/web")
	check("after an undelete", 0, allWays, allWays)
	w.run("repo", "purge", "acme/web", blob, "--forget-deleted")
	check("after a purge", 0, 0, allWays)
	w.run("mirror", "acme/web", "--forget-dropped")
	w.collect("acme/web")
	check("once they are forgotten", 0, 0, 0)
}

func TestOnlyAnAdministratorBuildsOnAWithheldCommit(t *testing.T) {
	for name, call := range map[string]struct {
		path, body string
		want       int
	}{
		"merge":  {"merges", `{"source": %q, "target": "main"}`, http.StatusCreated},
		"squash": {"merges", `{"source": %q, "target": "main", "strategy": "squash"}`, http.StatusCreated},
		"branch": {"commits", `{"base": %q, "branch": "new", "message": "m", "files": [{"path": "f", "content": "x"}]}`, http.StatusCreated},
		"edit":   {"commits", `{"base": %q, "branch": "main", "message": "m", "files": [{"path": "f", "content": "x"}]}`, http.StatusCreated},
		"revert": {"reverts", `{"commit": %q, "target": "main"}`, http.StatusUnprocessableEntity},
	} {
		t.Run(name, func(t *testing.T) {
			w, work := forgetful(t)
			old, commit := w.dropBranch(work)
			w.run("mirror", "acme/web", old.url, "--finish")
			w.collect("acme/web")
			if name == "edit" { // The commit is then made as a landing.
				w.run("repo", "set", "acme/web", `protections=[{"pattern": "main", "landings_only": true}]`)
			}
			send := func(token string) (int, string) {
				return w.c.Servers[0].Do(http.MethodPost, "/api/v1/repos/acme/web/"+call.path, token, strings.NewReader(fmt.Sprintf(call.body, commit)))
			}
			if status, answer := send(w.c.Mint(auth.Grant{Repos: []string{"*"}, Access: auth.Write})); status != http.StatusNotFound {
				t.Errorf("a writer gets %d %s; want 404", status, answer)
			}
			if status, answer := send(w.c.Token); status != call.want {
				t.Errorf("an administrator gets %d %s; want %d", status, answer, call.want)
			}
			w.collect("acme/web")
			w.run("verify", "acme/web")
		})
	}
}

func TestWithheldValuesStayWithheldAcrossAnUndelete(t *testing.T) {
	w, work := forgetful(t)
	old, commit := w.dropBranch(work)
	blob, reader := work.Git("rev-parse", "main:secret"), w.c.Mint(auth.Grant{Repos: []string{"*"}, Access: auth.Read})
	w.run("mirror", "acme/web", old.url, "--finish")
	w.collect("acme/web")
	w.retainForLong()
	check := func(repo string) {
		t.Helper()
		w.run("verify", repo)
		if ways, own := w.gives(reader, repo, commit, blob), w.gives(w.c.Token, repo, commit, blob); len(ways) > 0 || len(own) != allWays {
			t.Errorf("%s gives it to a reader by %q, and to an administrator by %q", repo, ways, own)
		}
	}
	for range 2 {
		w.run("repo", "delete", "acme/web")
		w.run("repo", "undelete", "acme/web")
		check("acme/web")
	}
	w.run("repo", "delete", "acme/web")
	w.run("repo", "undelete", "acme/web", "--as", "acme/back")
	check("acme/back")
	w.run("repo", "fork", "acme/back", "ann/web")
	if ways := w.gives(w.c.Token, "ann/web", commit, blob); len(ways) > 0 {
		t.Errorf("a fork gives it by %q", ways)
	}
}

// retainForLong restarts the server, so that it collects nothing by itself and can undelete.
func (w way) retainForLong() {
	s := w.c.Servers[0]
	s.Stop()
	s.Flags = []string{"--retain", "24h"}
	s.Start()
}

func TestLFSObjectOfAWithheldValueIsWithheld(t *testing.T) {
	for _, name := range []string{"new", "reused"} {
		t.Run(name, func(t *testing.T) {
			w, work := forgetful(t)
			s, writer := w.c.Servers[0], w.c.Mint(auth.Grant{Subject: "bob", Repos: []string{"*"}, Access: auth.Write})
			if name == "reused" { // Its objects are private, and a collection keeps all their pointers.
				for _, command := range []string{"create", "delete", "create"} {
					w.run("repo", command, "acme/web")
				}
			}
			all := []string{"kept", "logo", "odd", "merged", "again"}
			commitWith := func(contents ...string) string {
				files := map[string]string{".gitattributes": "*.bin filter=lfs\n"}
				for _, content := range contents {
					files[content+".txt"], files[lfsFile(".git/lfs", content)] = lfsPointer(content), content
					if content == "odd" {
						files["odd.txt"] = strings.ReplaceAll(lfsPointer(content), "\n", "\r\n")
					}
				}
				return work.Commit(files).String()
			}
			check := func(when, token, repo string, want ...string) {
				t.Helper()
				got := slices.DeleteFunc(slices.Clone(all), func(content string) bool {
					status, _ := s.Do(http.MethodGet, "/"+repo+".git/info/lfs/objects/"+oidOf(content), token, nil)
					return status != http.StatusOK
				})
				if !slices.Equal(got, want) {
					t.Errorf("%s, %s gives %q; want %q", when, repo, got, want)
				}
			}
			commitWith("kept")
			dropped := map[string]string{}
			for branch, contents := range map[string][]string{"art": {"logo", "odd"}, "merged": {"merged"}, "again": {"again"}} {
				work.Git("checkout", "-b", branch, "main")
				dropped[branch] = commitWith(contents...)
			}
			work.Git("checkout", "main")
			w.run("mirror", "acme/web", work.Dir)
			check("at first", writer, "acme/web", all...)
			work.Git("branch", "-D", "art", "merged", "again")
			w.run("mirror", "acme/web", work.Dir, "--finish")
			w.collect("acme/web")
			w.run("repo", "gc", "acme/web")
			check("after a collection", writer, "acme/web", "kept")
			check("to an administrator", w.c.Token, "acme/web", all...)

			w.retainForLong()
			w.run("repo", "fork", "acme/web", "ann/web")
			check("in a fork", w.c.Token, "ann/web", "kept")
			w.run("repo", "delete", "acme/web")
			w.run("repo", "undelete", "acme/web", "--as", "acme/back")
			check("to an administrator after an undelete", w.c.Token, "acme/back", all...)
			remote := testcluster.WithToken(s.URL, writer) + "/acme/back.git"
			work.Commit(map[string]string{"planted": lfsPointer("again")})
			work.Git("push", "--no-verify", remote, "main:planted")
			w.run("repo", "gc", "acme/back")
			check("for a pointer alone", writer, "acme/back", "kept")

			send := func(method, path, token, body string) {
				t.Helper()
				if status, answer := s.Do(method, path, token, strings.NewReader(body)); status >= http.StatusMultipleChoices {
					t.Fatalf("%s gets %d %s", path, status, answer)
				}
			}
			// An administrator's push brings an object back with its pointer, unless that is there already.
			for token, want := range map[string][]string{writer: all[1:], w.c.Token: {"again"}} {
				asked := slices.DeleteFunc(slices.Clone(all), func(content string) bool {
					body := fmt.Sprintf(`{"operation": "upload", "objects": [{"oid": %q, "size": %d}]}`, oidOf(content), len(content))
					_, answer := s.Do(http.MethodPost, "/acme/back.git/info/lfs/objects/batch", token, strings.NewReader(body), "Content-Type", "application/vnd.git-lfs+json")
					return !strings.Contains(answer, `"upload"`)
				})
				if !slices.Equal(asked, want) {
					t.Errorf("a batch of uploads asks for %q; want %q", asked, want)
				}
			}
			check("after a batch alone", writer, "acme/back", "kept")
			if name == "new" {
				send(http.MethodPost, "/api/v1/repos/acme/back/refs", w.c.Token, fmt.Sprintf(`{"updates": [{"ref": "art", "new": %q}]}`, dropped["art"]))
			} else {
				work.Git("push", "--no-verify", w.url("acme/back"), dropped["art"]+":refs/heads/art")
			}
			send(http.MethodPost, "/api/v1/repos/acme/back/merges", w.c.Token, fmt.Sprintf(`{"source": %q, "target": "main"}`, dropped["merged"]))
			check("once two values are back", writer, "acme/back", all[:4]...)
			send(http.MethodPut, "/acme/back.git/info/lfs/objects/"+oidOf("again"), writer, "again")
			work.Git("push", "--no-verify", remote, dropped["again"]+":refs/heads/again")
			w.run("repo", "gc", "acme/back")
			w.run("verify", "acme/back")
			check("once the last is pushed again", w.c.Mint(auth.Grant{Repos: []string{"*"}, Access: auth.Read}), "acme/back", all...)
		})
	}
}

func TestCopyNoticesTheLossOfAWithheldLFSObject(t *testing.T) {
	w, work := forgetful(t)
	work.Git("checkout", "-b", "art")
	work.Commit(map[string]string{".gitattributes": "*.bin filter=lfs\n", "logo.txt": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	work.Git("checkout", "main")
	w.run("mirror", "acme/web", work.Dir)
	work.Git("branch", "-D", "art")
	w.run("mirror", "acme/web", work.Dir, "--finish")
	w.collect("acme/web")
	store := buckettest.Open(t, w.c.Bucket, "test")
	objects, err := bucket.ListAll(t.Context(), store, "data/acme/web/lfs/")
	if err != nil || len(objects) != 1 {
		t.Fatalf("the LFS objects are %v (%v); want one", objects, err)
	}
	if err := store.Delete(t.Context(), objects[0].Key); err != nil {
		t.Fatal(err)
	}
	if _, err := w.c.Kedge("bucket", "copy", w.c.Bucket, "file://"+t.TempDir(), "--work-dir", t.TempDir()); err == nil || !strings.Contains(err.Error(), "lost") {
		t.Errorf("the copy gives %v; want it to tell of the loss", err)
	}
}

// earlyFork makes ann/web before any collection. A mirror has dropped the values with the LFS objects "dropped" and "pointed".
// The fork then points to the second, and deletes its own branch with the object "branch". It takes what becomes of the parent.
func earlyFork(t *testing.T, parent string) way {
	w, work := forgetful(t)
	if parent == "reused name" {
		w.run("repo", "create", "acme/web")
		w.run("repo", "delete", "acme/web", "--free-name")
	}
	for _, name := range []string{"dropped", "pointed", "branch"} {
		work.Git("checkout", "-b", name, "main")
		work.Commit(map[string]string{".gitattributes": "*.bin filter=lfs\n", "logo.txt": lfsPointer(name), lfsFile(".git/lfs", name): name})
	}
	work.Git("checkout", "main")
	w.run("mirror", "acme/web", work.Dir)
	work.Git("branch", "-D", "dropped")
	pointed := work.ID("pointed").String()
	work.Git("branch", "-D", "pointed")
	w.run("mirror", "acme/web", work.Dir, "--finish")
	if parent == "grandparent" {
		w.run("repo", "fork", "acme/web", "bob/web")
		w.run("repo", "fork", "bob/web", "ann/web")
	} else {
		w.run("repo", "fork", "acme/web", "ann/web")
	}
	work.Git("-c", "core.hooksPath=/dev/null", "push", w.c.Servers[0].Remote("ann/web"), pointed+":refs/heads/mine", ":branch")
	switch parent {
	case "collected":
		w.collect("acme/web")
	case "deleted":
		w.run("repo", "delete", "acme/web")
	}
	w.collect("ann/web")
	return w
}

func (w way) givesLFS(repo, token, content string) bool {
	status, _ := w.c.Servers[0].Do(http.MethodGet, "/"+repo+".git/info/lfs/objects/"+oidOf(content), token, nil)
	return status == http.StatusOK
}

// checkForkKeepsItsOwn returns a reader's token.
func (w way) checkForkKeepsItsOwn() string {
	reader := w.c.Mint(auth.Grant{Repos: []string{"*"}, Access: auth.Read})
	for _, token := range []string{w.c.Token, reader} {
		if !w.givesLFS("ann/web", token, "pointed") {
			w.t.Error("the fork has lost the object to which it has pointed since")
		}
		if !w.givesLFS("ann/web", token, "branch") {
			w.t.Error("the fork has lost the object of a branch that it has deleted itself")
		}
	}
	w.run("verify", "ann/web")
	return reader
}

func TestForkFromBeforeACollectionLacksTheLFSObjectOfADroppedValue(t *testing.T) {
	for _, parent := range []string{"collected", "not collected", "reused name", "grandparent"} {
		t.Run(parent, func(t *testing.T) {
			w := earlyFork(t, parent)
			reader := w.checkForkKeepsItsOwn()
			if w.givesLFS("ann/web", reader, "dropped") || w.givesLFS("ann/web", w.c.Token, "dropped") {
				t.Error("the fork gives the dropped value's object")
			}
			w.collect("acme/web")
			w.run("repo", "gc", "acme/web")
			if w.givesLFS("acme/web", reader, "dropped") || w.givesLFS("acme/web", reader, "pointed") || !w.givesLFS("acme/web", reader, "branch") {
				t.Error("want the parent to give the object of its branch, and neither dropped value's")
			}
		})
	}
}

func TestForkKeepsItsLFSObjectsOnceAParentWithDroppedValuesIsGone(t *testing.T) {
	earlyFork(t, "deleted").checkForkKeepsItsOwn()
}

func TestPlantedPointerShowsNoLFSObjectThatAnAdministratorFailedToPush(t *testing.T) {
	w, work := forgetful(t)
	writer := w.c.Mint(auth.Grant{Subject: "bob", Repos: []string{"*"}, Access: auth.Write})
	work.Git("checkout", "-b", "art")
	dropped := work.Commit(map[string]string{".gitattributes": "*.bin filter=lfs\n", "a.txt": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	work.Git("checkout", "main")
	w.run("mirror", "acme/web", work.Dir)
	work.Git("branch", "-D", "art")
	w.run("mirror", "acme/web", work.Dir, "--finish")
	w.collect("acme/web")
	w.run("repo", "gc", "acme/web")
	w.run("repo", "set", "acme/web", `protections=[{"pattern": "release/*", "writers": ["bot"]}]`)
	work.Fails("protected", "push", "--no-verify", w.url("acme/web"), dropped.String()+":refs/heads/release/art")
	if w.givesLFS("acme/web", writer, "logo") {
		t.Fatal("the refused push alone shows the object")
	}
	work.Commit(map[string]string{"planted.txt": lfsPointer("logo")})
	work.Git("push", "--no-verify", testcluster.WithToken(w.c.Servers[0].URL, writer)+"/acme/web.git", "main:planted")
	if w.givesLFS("acme/web", writer, "logo") {
		t.Error("the writer gets the object")
	}
}

func TestOnlyAnAcceptedChangeBringsAWithheldLFSObjectBack(t *testing.T) {
	w, work := forgetful(t)
	s, writer := w.c.Servers[0], w.c.Mint(auth.Grant{Subject: "bob", Repos: []string{"*"}, Access: auth.Write})
	dropped := map[string]string{}
	for _, name := range []string{"refused", "offered"} {
		work.Git("checkout", "-b", name, "main")
		dropped[name] = work.Commit(map[string]string{".gitattributes": "*.bin filter=lfs\n", "a.txt": lfsPointer(name), lfsFile(".git/lfs", name): name}).String()
	}
	work.Git("checkout", "main")
	w.run("mirror", "acme/web", work.Dir)
	work.Git("branch", "-D", "refused", "offered")
	w.run("mirror", "acme/web", work.Dir, "--finish")
	w.collect("acme/web")
	w.run("repo", "gc", "acme/web")
	w.run("repo", "set", "acme/web", `protections=[{"pattern": "release/*", "writers": ["bot"]}]`)
	check := func(when, content string, want int) {
		t.Helper()
		if status, _ := s.Do(http.MethodGet, "/acme/web.git/info/lfs/objects/"+oidOf(content), writer, nil); status != want {
			t.Errorf("%s, a reader gets %d; want %d", when, status, want)
		}
	}
	commit := func(content, path string) int {
		body := fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": ".gitattributes", "content": "*.bin filter=lfs"}, {"path": %q, "content": %q}]}`,
			path, lfsPointer(content))
		status, _ := s.Do(http.MethodPost, "/api/v1/repos/acme/web/commits", writer, strings.NewReader(body))
		return status
	}

	if status := commit("offered", "a.bin"); status != http.StatusUnprocessableEntity {
		t.Fatalf("a writer's pointer gets %d", status)
	}
	body := fmt.Sprintf(`{"operation": "upload", "objects": [{"oid": %q, "size": 7}]}`, oidOf("offered"))
	s.Do(http.MethodPost, "/acme/web.git/info/lfs/objects/batch", w.c.Token, strings.NewReader(body), "Content-Type", "application/vnd.git-lfs+json")
	check("after an administrator's batch", "offered", http.StatusNotFound)
	if status := commit("offered", "a.bin"); status != http.StatusCreated {
		t.Errorf("once an administrator has offered the object, a writer's pointer gets %d", status)
	}
	check("after that pointer", "offered", http.StatusOK)

	push := func(branch string) []string {
		return []string{"push", "--no-verify", w.url("acme/web"), dropped["refused"] + ":refs/heads/" + branch}
	}
	work.Fails("protected", push("release/art")...)
	check("after a refused push", "refused", http.StatusNotFound)
	w.run("repo", "gc", "acme/web")
	commit("refused", "planted.txt")
	work.Fails("protected", push("release/art")...)
	check("after a collection, a pointer alone and another refused push", "refused", http.StatusNotFound)
	check("after that collection", "offered", http.StatusOK)
}
