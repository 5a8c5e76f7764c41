package e2e

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/log/legacy"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// An oldBucket is a copy of the bucket that testdata/writeold.py made, and what its own build said of it.
type oldBucket struct {
	archive, dir  string
	format        wal.Format
	isCopy        bool
	Secret, Token string
	Answers       []oldAnswer
	// Refusals are writes, and Waiting is the commit of a landing that waits for a check. Not every archive has those.
	Refusals []oldAnswer
	Waiting  string
	// Candidate, from format 9 on, is the commit that the queue of acme/queued is testing.
	Candidate string
	// LFS says, for each living repository, whether it has each object.
	LFS map[string]map[string]bool
}

type oldAnswer struct {
	Method, Path, Body, Answer string
	Headers                    map[string]string
	Status                     int
}

func unpackFormat4(t *testing.T) *oldBucket { return unpackOld(t, "testdata/format4/bucket.zip") }

// eachOldBucket runs a test on each archive of each released format.
func eachOldBucket(t *testing.T, test func(*testing.T, *oldBucket)) {
	t.Parallel()
	for format := wal.Format(legacy.Oldest); format < wal.NewestFormat; format++ {
		paths, _ := filepath.Glob(fmt.Sprintf("testdata/format%d/*.zip", format))
		if len(paths) == 0 {
			t.Errorf("no bucket of format %d is stored", format)
		}
		for _, path := range paths {
			t.Run(fmt.Sprint(format, "-", filepath.Base(path)), func(t *testing.T) {
				b := unpackOld(t, path)
				b.format = format
				for i := 0; format < wal.Format9 && i < len(b.Answers); i++ {
					// That expiry has always covered every name that starts so, which now takes a star to say.
					b.Answers[i].Answer = strings.ReplaceAll(b.Answers[i].Answer, `"prefix":"refs/heads/topic"`, `"prefix":"refs/heads/topic*"`)
				}
				test(t, b)
			})
		}
	}
}

func unpackOld(t *testing.T, path string) *oldBucket {
	archive, err := zip.OpenReader(path)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	dir := t.TempDir()
	if err := os.CopyFS(dir, archive); err != nil {
		t.Fatal(err)
	}
	b := &oldBucket{archive: path, dir: filepath.Join(dir, "bucket"), isCopy: filepath.Base(path) == "copy.zip"}
	if err := os.RemoveAll(filepath.Join(b.dir, "cluster/members")); err != nil { // Its server's address is no longer ours.
		t.Fatal(err)
	}
	text, _ := fs.ReadFile(archive, "answers.json")
	if err := json.Unmarshal(text, b); err != nil {
		t.Fatal(err)
	}
	return b
}

// serve retains history for a century, since the bucket's dates are fixed and its history must stay inside the window.
func (b *oldBucket) serve(t *testing.T) *cluster {
	if b.isCopy {
		if out, err := exec.Command(testcluster.Program(t), "bucket", "promote", "file://"+b.dir).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	c := start(t, config{Bucket: "file://" + b.dir, Secret: b.Secret, Flags: []string{"--retain=876000h"}})
	c.Token = b.Token
	return c
}

func (b *oldBucket) level() wal.Format { return level.Parse([]byte(b.under("format")["level"])) }

// levelInUse returns the level that the bucket should have once this build has written to it.
func (b *oldBucket) levelInUse() wal.Format {
	if b.format >= wal.Format8 {
		return b.format
	}
	return wal.NewestFormat
}

func (b *oldBucket) formatOf(t *testing.T, name string) wal.Format {
	t.Helper()
	index, err := wal.DecodeIndex([]byte(b.under("index")[name]))
	if err != nil {
		t.Fatal(err)
	}
	return index.Format
}

// under returns the content of each key in a folder.
func (b *oldBucket) under(folder string) map[string]string {
	found, root := map[string]string{}, os.DirFS(filepath.Join(b.dir, folder))
	fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, _ error) error {
		if data, err := fs.ReadFile(root, path); err == nil {
			found[path] = string(data)
		}
		return nil
	})
	return found
}

// includes reports whether a JSON value has all that another has. Later builds may add fields.
func includes(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		fields, ok := got.(map[string]any)
		if want["no_force"] == true { // It now brings no_delete, in settings from before the upgrade too.
			want["no_delete"] = true
		}
		if source, _ := want["source"].(map[string]any); len(source) == 1 && source["credentials"] != nil { // A mirror no longer records those.
			delete(want, "source")
		}
		for name, value := range want {
			isProse := name == "message" || name == "advice"
			// A list of repositories has the times of the unpacked files. Settings that were never changed are now numbered by their repository's birth.
			mayDiffer := isProse || name == "updated" || (name == "revision" && value == 0.0)
			ok = ok && (mayDiffer || includes(fields[name], value))
		}
		return ok
	case []any:
		items, _ := got.([]any)
		return slices.EqualFunc(items, want, includes)
	}
	return got == want
}

// lasts reports whether later entries leave the answer as it is.
func (a oldAnswer) lasts() bool { return strings.Contains(a.Path, "at=") || len(a.Headers) > 0 }

func (a oldAnswer) check(t *testing.T, s *server, token string) {
	t.Helper()
	var headers []string
	for name, value := range a.Headers {
		headers = append(headers, name, value)
	}
	status, text := s.Do(a.Method, a.Path, token, strings.NewReader(a.Body), headers...)
	var got, want any
	json.Unmarshal([]byte(text), &got)
	json.Unmarshal([]byte(a.Answer), &want)
	if status != a.Status || !includes(got, want) {
		t.Errorf("%s %s %s gives\n%d %.1500s\nwant\n%d %.1500s", a.Method, a.Path, a.Body, status, text, a.Status, a.Answer)
	}
}

func (b *oldBucket) checkLFS(t *testing.T, s *server) {
	t.Helper()
	for name, objects := range b.LFS {
		for content, want := range objects {
			if got := servesLFS(s, b.Token, name, content); got != want {
				t.Errorf("%s serves %q: %v, want %v", name, content, got, want)
			}
		}
	}
}

func servesLFS(s *server, token, name, content string) bool {
	batch := fmt.Sprintf(`{"operation": "download", "objects": [{"oid": "%x", "size": %d}]}`, sha256.Sum256([]byte(content)), len(content))
	_, text := s.Do(http.MethodPost, "/"+name+".git/info/lfs/objects/batch", token, strings.NewReader(batch), "Content-Type", "application/vnd.git-lfs+json")
	var answer struct {
		Objects [1]struct {
			Actions struct{ Download struct{ Href string } }
		}
	}
	json.Unmarshal([]byte(text), &answer)
	path, offered := strings.CutPrefix(answer.Objects[0].Actions.Download.Href, s.URL)
	if !offered {
		return false
	}
	_, got := s.Do(http.MethodGet, path, token, nil)
	return got == content
}

func TestOldBucketIsReadInPlace(t *testing.T) { eachOldBucket(t, checkReadInPlace) }

func checkReadInPlace(t *testing.T, b *oldBucket) {
	indexes, data := b.under("index"), b.under("data")
	c := b.serve(t)
	s := c.Servers[0]
	if want := b.levelInUse(); b.level() != want {
		t.Errorf("the server has left the level at %d; want %d", b.level(), want)
	}
	for _, answer := range b.Answers {
		if !b.isCopy || answer.lasts() { // A copy's logs have skipped some positions.
			answer.check(t, s, b.Token)
		}
	}
	b.checkLFS(t, s)
	for name := range b.LFS {
		c.Clone(t, "--bare", s.Remote(name)).Git("fsck", "--strict")
		if _, err := c.Kedge("verify", name, "--server", s.URL, "--token", b.Token); err != nil {
			t.Error(err)
		}
	}
	if !maps.Equal(indexes, b.under("index")) || !maps.Equal(data, b.under("data")) {
		t.Error("reading has changed a repository in the bucket")
	}
}

func TestOldBucketMovesOnWholeAtItsFirstWrite(t *testing.T) { eachOldBucket(t, checkMovesOn) }

func checkMovesOn(t *testing.T, b *oldBucket) {
	c := b.serve(t)
	s := c.Servers[0]
	kedge := func(args ...string) {
		t.Helper()
		if _, err := c.Kedge(append(args, "--server", s.URL, "--token", b.Token)...); err != nil {
			t.Error(err)
		}
	}
	if b.level() < wal.NewestFormat {
		if _, err := c.Kedge("bucket", "format", c.Bucket, fmt.Sprint(wal.NewestFormat)); err != nil {
			t.Fatal(err)
		}
		testcluster.Eventually(t, "the server sees the level", func() bool { return s.Metric(levelsBehind) == 0 })
	}
	for _, refusal := range b.Refusals {
		refusal.Answer = regexp.MustCompile(`,"position":\d+`).ReplaceAllString(refusal.Answer, "") // It is logged anew.
		refusal.check(t, s, b.Token)
	}
	clones := map[string]*repo{}
	for _, name := range slices.Sorted(maps.Keys(b.LFS)) {
		clones[name] = c.Clone(t, "--bare", s.Remote(name))
		clones[name].Git("tag", "-am", "After the upgrade", "upgraded", "main")
		clones[name].Git("push", "origin", "upgraded")
		if format := b.formatOf(t, name); format != wal.NewestFormat {
			t.Errorf("after a push, %s has format %d", name, format)
		}
		kedge("repo", "gc", name)
	}
	kedge("repo", "undelete", "acme/deleted")
	kedge("repo", "undelete", "acme/reborn", "--as", "acme/first")
	kedge("repo", "fork", "bob/web", "cat/web")
	b.LFS["cat/web"], clones["cat/web"] = b.LFS["bob/web"], clones["bob/web"]
	b.LFS["acme/deleted"] = map[string]bool{"an object of acme/deleted": true}
	b.LFS["acme/first"] = b.LFS["ann/orphan"]

	s.Kill()
	s.Wipe()
	s.Start()
	for _, answer := range b.Answers {
		if answer.lasts() {
			answer.check(t, s, b.Token)
		}
	}
	b.checkLFS(t, s)
	for name, clone := range clones {
		checkSame(t, c, clone, s.Remote(name))
	}
	if b.Waiting != "" {
		kedge("check", "report", "acme/gated", b.Waiting, "test", "success")
		testcluster.Eventually(t, "the landing that was waiting lands", func() bool {
			_, tip := s.Do(http.MethodGet, "/api/v1/repos/acme/gated/refs/main", b.Token, nil)
			return strings.Contains(tip, b.Waiting)
		})
		_, limits := s.Do(http.MethodGet, "/api/v1/limits", b.Token, nil)
		checkSays(t, limits, "4321")
	}
	if b.Candidate != "" {
		kedge("check", "report", "acme/queued", b.Candidate, "test", "success")
		testcluster.Eventually(t, "the change that was being tested lands", func() bool {
			_, tip := s.Do(http.MethodGet, "/api/v1/repos/acme/queued/refs/main", b.Token, nil)
			return strings.Contains(tip, b.Candidate)
		})
	}
	for name := range b.LFS {
		kedge("verify", name)
	}
}

// An operator who upgrades the copier keeps the copy, both before and after the servers are upgraded.
func TestOldCopyGoesOnFollowingItsSource(t *testing.T) {
	eachOldBucket(t, func(t *testing.T, copied *oldBucket) {
		if !copied.isCopy {
			return
		}
		name := map[bool]string{false: "bucket.zip", true: "features.zip"}[copied.format == wal.Format7]
		source := unpackOld(t, filepath.Join(filepath.Dir(copied.archive), name))
		tool := start(t, config{})
		pass := func() {
			t.Helper()
			if _, err := tool.Kedge("bucket", "copy", "file://"+source.dir, "file://"+copied.dir, "--work-dir", t.TempDir()); err != nil {
				t.Fatal(err)
			}
		}
		pass()
		c := testcluster.Start(t, config{Bucket: "file://" + source.dir, Secret: source.Secret})
		clone := c.Clone(t, "--bare", c.Servers[0].Remote("bob/web"))
		clone.Git("tag", "upgraded", "main")
		clone.Git("push", "origin", "upgraded")
		if _, err := c.Kedge("repo", "gc", "bob/web", "--server", c.Servers[0].URL, "--token", c.Token); err != nil {
			t.Error(err)
		}
		pass()
		out := filepath.Join(t.TempDir(), "out")
		if _, err := tool.Kedge("export", "bob/web", out, "--bucket", "file://"+copied.dir, "--work-dir", t.TempDir()); err != nil {
			t.Fatal(err)
		}
		checkSame(t, c, clone, out)
		if copied.level() != source.level() {
			t.Errorf("the copy is at level %d, and its source at %d", copied.level(), source.level())
		}
	})
}

func TestOldEntriesKeepTheirVerdicts(t *testing.T) {
	eachOldBucket(t, func(t *testing.T, b *oldBucket) {
		if b.isCopy {
			return // It has no records from before its checkpoints.
		}
		file := strings.TrimSuffix(b.archive, ".zip") + ".verdicts"
		want, err := os.ReadFile(file)
		if got := replay(t, b.dir); err != nil || got != string(want) {
			t.Errorf("the verdicts are not those of %s (%v):\n%s", file, err, got)
		}
	})
}

func TestCommandsThatOnlyReadLeaveAnOldBucketAlone(t *testing.T) {
	eachOldBucket(t, func(t *testing.T, b *oldBucket) {
		c, url := start(t, config{}), "file://"+b.dir
		stored := func() map[string]string {
			keys := b.under(".")
			maps.DeleteFunc(keys, func(key, _ string) bool { return strings.HasPrefix(key, ".kedge/") })
			return keys
		}
		before := stored()
		for _, command := range [][]string{
			{"repo", "list"}, {"repo", "show", "ann/web"}, {"repo", "forks", "ann/web"}, {"repo", "undelete", "acme/deleted", "--list"},
			{"repo", "gc", "acme/long", "--dry-run"}, {"log", "bob/web"}, {"check", "list", "bob/web", "main"}, {"landing", "list", "bob/web"},
			{"hook", "list", "acme/web"}, {"limits"}, {"usage"}, {"verify", "bob/web"}, {"export", "acme/long", filepath.Join(t.TempDir(), "out")},
		} {
			if _, err := c.Kedge(append(command, "--bucket", url, "--work-dir", t.TempDir())...); err != nil {
				t.Error(err)
			}
		}
		for _, command := range [][]string{{"bucket", "format", url}, {"bucket", "copy", url, "file://" + t.TempDir(), "--work-dir", t.TempDir()}} {
			if _, err := c.Kedge(command...); err != nil {
				t.Error(err)
			}
		}
		after := stored()
		for key := range maps.Keys(after) {
			if was, found := before[key]; !found || was != after[key] {
				t.Errorf("%s has been written", key)
			}
		}
		if len(after) < len(before) {
			t.Errorf("%d keys have been deleted", len(before)-len(after))
		}
		if b.isCopy {
			return
		}
		if _, err := c.Kedge("repo", "create", "acme/new", "--bucket", url, "--work-dir", t.TempDir()); err != nil {
			t.Error(err)
		}
		if want := b.levelInUse(); b.level() != want || b.formatOf(t, "acme/new") != want {
			t.Errorf("a command has written format %d at level %d; want %d", b.formatOf(t, "acme/new"), b.level(), want)
		}
	})
}

func TestForksOfFormat4MoveToPinsAndOutliveTheirAncestors(t *testing.T) {
	b := unpackFormat4(t)
	c := start(t, config{Bucket: "file://" + b.dir, Secret: b.Secret, Flags: []string{"--retain=0s", "--shorten-retain-from=24h"}})
	c.Token = b.Token
	s := c.Servers[0]
	call := func(method, path string) string {
		t.Helper()
		status, answer := s.Do(method, "/api/v1/repos/"+path, b.Token, nil)
		if status >= http.StatusMultipleChoices {
			t.Fatalf("%s %s: %d %s", method, path, status, answer)
		}
		return answer
	}
	checkSays(t, call(http.MethodGet, "ann/web/forks"), `"bob/web"`)
	clone := c.Clone(t, "--bare", s.Remote("bob/web"))
	clone.Git("tag", "upgraded", "main")
	clone.Git("push", "origin", "upgraded")
	for _, ancestor := range []string{"acme/web", "ann/web"} {
		if b.formatOf(t, ancestor) != wal.NewestFormat {
			t.Errorf("%s has pinned files, and has not moved on", ancestor)
		}
		if len(b.under("data/"+ancestor+"/pins")) == 0 {
			t.Errorf("%s has no pin", ancestor)
		}
	}
	call(http.MethodPost, "ann/web/gc") // It releases the hold.
	checkSays(t, call(http.MethodGet, "ann/web/forks"), `"bob/web"`)
	for _, ancestor := range []string{"ann/web", "acme/web"} {
		call(http.MethodDelete, ancestor)
		testcluster.Eventually(t, "the purge of "+ancestor, func() bool { return strings.Contains(call(http.MethodPost, ancestor+"/gc"), `"purged":true`) })
		if holds := b.under("data/" + ancestor + "/holds"); len(holds) > 0 {
			t.Errorf("%s still has %d holds", ancestor, len(holds))
		}
	}

	s.Kill()
	s.Wipe()
	s.Start()
	b.LFS = map[string]map[string]bool{"bob/web": b.LFS["bob/web"]}
	b.checkLFS(t, s)
	checkSame(t, c, clone, s.Remote("bob/web"))
	if _, err := c.Kedge("verify", "bob/web", "--server", s.URL, "--token", b.Token); err != nil {
		t.Error(err)
	}
}
