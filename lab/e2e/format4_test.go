package e2e

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// An oldBucket is a copy of the bucket that testdata/format4/write.py made, and what its own build said of it.
type oldBucket struct {
	dir           string
	Secret, Token string
	Answers       []oldAnswer
	// LFS says, for each living repository, whether it has each object.
	LFS map[string]map[string]bool
}

type oldAnswer struct {
	Method, Path, Body, Answer string
	Headers                    map[string]string
	Status                     int
}

func unpackFormat4(t *testing.T) *oldBucket { return unpackOld(t, "testdata/format4/bucket.zip") }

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
	b := &oldBucket{dir: filepath.Join(dir, "bucket")}
	text, _ := fs.ReadFile(archive, "answers.json")
	if err := json.Unmarshal(text, b); err != nil {
		t.Fatal(err)
	}
	return b
}

// serve retains history for a century, since the bucket's dates are fixed and its history must stay inside the window.
func (b *oldBucket) serve(t *testing.T) *cluster {
	c := start(t, config{Bucket: "file://" + b.dir, Secret: b.Secret, Flags: []string{"--retain=876000h"}})
	c.Token = b.Token
	return c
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
		for name, value := range want {
			isProse := name == "message" || name == "advice"
			ok = ok && (isProse || includes(fields[name], value))
		}
		return ok
	case []any:
		items, _ := got.([]any)
		return slices.EqualFunc(items, want, includes)
	}
	return got == want
}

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

func TestFormat4IsReadInPlace(t *testing.T) { unpackFormat4(t).checkReadInPlace(t) }

func (b *oldBucket) checkReadInPlace(t *testing.T) {
	c := b.serve(t)
	s := c.Servers[0]
	indexes, data := b.under("index"), b.under("data")
	for _, answer := range b.Answers {
		answer.check(t, s, b.Token)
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

func TestFormat4MovesOnWholeAtItsFirstWrite(t *testing.T) {
	b := unpackFormat4(t)
	c := b.serve(t)
	s := c.Servers[0]
	kedge := func(args ...string) {
		t.Helper()
		if _, err := c.Kedge(append(args, "--server", s.URL, "--token", b.Token)...); err != nil {
			t.Error(err)
		}
	}
	clones := map[string]*repo{}
	for _, name := range slices.Sorted(maps.Keys(b.LFS)) {
		clones[name] = c.Clone(t, "--bare", s.Remote(name))
		clones[name].Git("tag", "-am", "After the upgrade", "upgraded", "main")
		clones[name].Git("push", "origin", "upgraded")
		if index, err := wal.DecodeIndex([]byte(b.under("index")[name])); err != nil || index.Format == wal.Format4 {
			t.Errorf("%s has not moved on: %v", name, err)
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
		lasts := strings.Contains(answer.Path, "at=") || len(answer.Headers) > 0
		if lasts {
			answer.check(t, s, b.Token)
		}
	}
	b.checkLFS(t, s)
	for name, clone := range clones {
		checkSame(t, c, clone, s.Remote(name))
	}
	for name := range b.LFS {
		kedge("verify", name)
	}
}

// verdicts.txt is what replayFormat4 returned in the build that wrote the bucket.
func TestFormat4EntriesKeepTheirVerdicts(t *testing.T) {
	want, err := os.ReadFile("testdata/format4/verdicts.txt")
	if got := replayFormat4(t, unpackFormat4(t)); err != nil || got != string(want) {
		t.Errorf("the verdicts are not those of verdicts.txt (%v):\n%s", err, got)
	}
}

// replayFormat4 applies each log from its start, and returns a line for each entry.
func replayFormat4(t *testing.T, b *oldBucket) string {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	read := func(_ context.Context, link bucket.Link) ([]byte, error) {
		data, err := os.ReadFile(filepath.Join(b.dir, link.Key))
		check(err)
		return data[link.Offset:][:link.Size], nil
	}
	open := func(links ...bucket.Link) (tables []*refs.Table) {
		for _, link := range links {
			data, _ := read(t.Context(), link)
			table, err := refs.OpenTable(data)
			check(err)
			tables = append(tables, table)
		}
		return tables
	}
	var lines strings.Builder
	indexes := b.under("index")
	for _, name := range slices.Sorted(maps.Keys(indexes)) {
		index, err := wal.DecodeIndex([]byte(indexes[name]))
		check(err)
		records, _, err := index.RecordsAfter(t.Context(), wal.Fingerprint{}, read)
		check(err)
		state := wal.NewState(wal.Repo(name))
		for _, record := range records {
			entries, err := record.Read(t.Context(), state.Repo, read)
			check(err)
			for _, e := range entries {
				if e.Restore != nil {
					e.Restore.Open = func(link bucket.Link) (*refs.Map, error) { return refs.NewMap(open(link)...), nil }
				}
				verdict, err := state.Apply(e)
				check(err)
				if state.Log.Forked == state.Position {
					state.OpenTables(open(state.Tables...))
				}
				fmt.Fprintf(&lines, "%s %d: code %d, %d refs, %d packs\n", name, state.Position, verdict.Code, state.RefStats.Count, len(state.Packs))
			}
			state.EndRecord(record)
		}
	}
	return lines.String()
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
		if index, err := wal.DecodeIndex([]byte(b.under("index")[ancestor])); err != nil || index.Format == wal.Format4 {
			t.Errorf("%s has pinned files, and has not moved on: %v", ancestor, err)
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
