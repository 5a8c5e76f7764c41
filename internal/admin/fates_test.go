package admin_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

var fateNames = map[fate]string{inFork: "a fork", inUndelete: "an undelete", inCopy: "a copy", inRepair: "a repair", inExport: "an export"}

const fateAdvice = "%s has no declared fate. Add the line `%[1]q: ofLog,` to %s in internal/admin/fatelist_test.go, " +
	"with ofRepository if an undelete must keep it, or ofFiles if a fork must too"

func orPanic[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// first returns what a pointer leads to, or a list's first item. If there is none, that is a zero value.
func first(v reflect.Value) reflect.Value {
	switch {
	case v.Kind() != reflect.Slice && v.Kind() != reflect.Pointer:
		return v
	case v.IsNil():
		return first(reflect.Zero(v.Type().Elem()))
	case v.Kind() == reflect.Slice:
		return first(v.Index(0))
	}
	return v.Elem()
}

// fieldsOf returns the fields that have a row in fieldFates, by their paths. It fails for any that has none.
func fieldsOf(t *testing.T, v reflect.Value, prefix string) map[string]reflect.Value {
	found := map[string]reflect.Value{}
	for field, value := range v.Fields() {
		path := prefix + field.Name
		hasParts := slices.ContainsFunc(slices.Collect(maps.Keys(fieldFates)), func(row string) bool { return strings.HasPrefix(row, path+".") })
		if _, hasRow := fieldFates[path]; hasRow {
			found[path] = value
		} else if hasParts {
			maps.Copy(found, fieldsOf(t, first(value), path+"."))
		} else if field.IsExported() {
			t.Errorf(fateAdvice, path, "fieldFates")
		}
	}
	return found
}

// plant gives a value to all that has none. A link gets one only from link, which is given its path, and may be nil.
func plant(v reflect.Value, path string, link func(path string) bucket.Link) {
	switch {
	case !v.CanSet():
	case link == nil && slices.Contains(namingFiles, v.Type()):
	case v.Type() == reflect.TypeFor[bucket.Link]():
		v.Set(reflect.ValueOf(link(path)))
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			plant(value, strings.TrimPrefix(path+"."+field.Name, "."), link)
		}
	case !v.IsZero():
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		plant(v.Elem(), path, link)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		plant(v.Index(0), path, link)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("planted")
	case v.CanInt():
		v.SetInt(3)
	case v.CanUint():
		v.SetUint(3)
	}
}

var namingFiles = []reflect.Type{reflect.TypeFor[bucket.Link](), reflect.TypeFor[[]wal.LFSKey](), reflect.TypeFor[[]wal.LFSTable]()}

// A fateScene is a bucket with no server, in which acme/web has a value in every field.
type fateScene struct {
	way
	store bucket.Bucket
}

func (s fateScene) at(url string) fateScene {
	return fateScene{way{s.t, s.c, []string{"--bucket", url, "--work-dir", s.t.TempDir()}}, buckettest.Open(s.t, url, "test")}
}

func (s fateScene) read(repo wal.Repo) (*wal.State, *wal.Index) {
	files := orPanic(cache.Open(s.t.TempDir(), 64<<20))
	defer files.Close()
	set := replica.New(replica.Config{Bucket: s.store, Cache: files})
	defer set.Close()
	r := set.Open(repo)
	defer r.Close()
	snap := orPanic(r.Confirm(s.t.Context()))
	defer snap.Release()
	return snap.State, snap.Head.Index
}

func (s fateScene) fetch(ctx context.Context, link bucket.Link) ([]byte, error) {
	return bucket.Read(ctx, s.store, link)
}

func (s fateScene) write(key string, data []byte) bucket.Link {
	orPanic(bucket.Write(s.t.Context(), s.store, key, data))
	return bucket.NewLink(key, data)
}

func (s fateScene) keys() (keys []string) {
	for _, o := range orPanic(bucket.ListAll(s.t.Context(), s.store, "")) {
		keys = append(keys, o.Key)
	}
	return keys
}

func newFateScene(t *testing.T) fateScene {
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--webhook-private"}})
	w, work := viaServer(t, c), c.Init(t)
	work.Git("checkout", "-b", "trunk")
	work.Commit(map[string]string{".gitattributes": "*.bin filter=lfs\n", "logo.txt": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	w.run("import", "acme/first", work.Dir)
	w.run("repo", "fork", "acme/first", "acme/web")
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(receiver.Close)
	w.run("hook", "add", "acme/web", receiver.URL)
	w.run("repo", "delete", "acme/web")
	w.run("repo", "undelete", "acme/web")
	work.Commit(map[string]string{"noise": noise(1, 300<<10), "icon.txt": lfsPointer("icon"), lfsFile(".git/lfs", "icon"): "icon"})
	w.run("import", "acme/web", work.Dir)
	w.run("repo", "purge", "acme/web", strings.Repeat("1", len(work.ID("HEAD").String())))
	c.Servers[0].Stop()
	s := fateScene{way: w}.at(c.Bucket)
	s.run("repo", "gc", "acme/web")

	state, index := s.read("acme/web")
	m := orPanic(index.Checkpoint.Manifest(t.Context(), s.fetch))
	if m.Position != index.Position {
		t.Fatalf("the checkpoint is at %d, and the log at %d", m.Position, index.Position)
	}
	s.plantFacts(&m.Facts)
	planted := orPanic(state.NewCheckpoint(m, func(kind wal.Kind, data []byte) (bucket.Link, error) {
		return s.write(state.Repo.NewKey(state.Generation, kind), data), nil
	}))
	index.Checkpoint.Inline, index.Checkpoint.Link = planted.Inline, planted.Link
	s.write(state.Repo.IndexKey(), index.Encode())
	return s
}

// plantFacts fills the fields whose values must fit the files, and then all others.
func (s fateScene) plantFacts(f *wal.Facts) {
	const repo wal.Repo = "acme/web"
	last := *f.Packs[len(f.Packs)-1]
	withheld := s.write(repo.NewKey(f.Generation, wal.KindPack), orPanic(bucket.Read(s.t.Context(), s.store, last.Link)))
	f.Withheld = &wal.Pack{Link: withheld, Tail: last.Tail}
	if !last.Tail.IsZero() {
		f.Withheld.Tail.Key = withheld.Key
	}
	f.Derived = []wal.Derived{{Kind: wal.KindPaths, Link: s.write(repo.NewKey(f.Generation, wal.KindPaths), []byte("paths")), Packs: 1}}
	f.Settings.MaxPushBytes, f.Settings.MaxObjectBytes = 1<<30, 1<<30
	f.Descent.LifetimeSeconds = 1 << 30
	f.Listings = wal.ListingsShortened
	f.Gate.Rules = wal.Format10
	s.write(wal.ExpiryNote{Repo: repo, Due: 1 << 50}.Key(), nil)
	s.write(repo.HookKey("planted"), nil)
	f.Log.Banned.Inherited = f.Log.Banned.Objects
	hash, lfs := f.ObjectHash, f.LFS
	for _, part := range []any{f, f.Packs[0]} {
		plant(reflect.ValueOf(part).Elem(), "", nil)
	}
	f.ObjectHash, f.LFS = hash, lfs
	f.Packs[0].LargeBlobs, f.Packs[0].Sealing, f.Packs[0].Condemned = false, nil, false // They would be untrue of its objects.
	f.LFS.Purged = []string{oidOf("purged")}
	f.Hooks[0].Pattern = "refs/heads/*"
}

// checkFields compares what one way has made of a state with fieldFates.
func checkFields(t *testing.T, how fate, before, after *wal.State) {
	had := fieldsOf(t, reflect.ValueOf(before.Facts), "")
	for path, got := range fieldsOf(t, reflect.ValueOf(after.Facts), "") {
		isKept, isDeclared := reflect.DeepEqual(got.Interface(), had[path].Interface()), fieldFates[path]&how != 0
		if mayBeAlike := had[path].IsZero() || (how == inExport && !isDeclared); isKept != isDeclared && !mayBeAlike {
			t.Errorf("%s makes %.200s of %s, which was %.200s; but fieldFates in fatelist_test.go says that it is kept: %t",
				fateNames[how], fmt.Sprintf("%+v", got), path, fmt.Sprintf("%+v", had[path]), isDeclared)
		}
	}
}

// kindOfKey returns its row of keyFates. That of an index is empty.
func kindOfKey(key string) string {
	for row := range keyFates {
		if inData := strings.HasPrefix(key, wal.DataPrefix); !strings.Contains(row, "/") {
			if inData && string(wal.KindOf(key)) == row {
				return row
			}
		} else if strings.HasPrefix(key, row) || (inData && strings.Contains(key, "/"+row)) {
			return row
		}
	}
	return ""
}

// checkKeys compares with keyFates which kinds, among some keys, have one that is kept.
func checkKeys(t *testing.T, how fate, keys []string, isKept func(key string) bool) {
	kept := map[string]bool{}
	for _, key := range keys {
		kept[kindOfKey(key)] = kept[kindOfKey(key)] || isKept(key)
	}
	for kind, isKept := range kept {
		if kind != "" && isKept != (keyFates[kind]&how != 0) {
			t.Errorf("%s keeps a key of the kind %s: %t; keyFates in fatelist_test.go says otherwise", fateNames[how], kind, isKept)
		}
	}
}

// needed returns the keys of the files and the LFS objects that a repository needs.
func (s fateScene) needed(repo wal.Repo) (keys []string) {
	state, index := s.read(repo)
	needs := orPanic(state.Needs(s.t.Context(), index, s.fetch))
	for _, link := range append(needs.Required(), needs.Optional...) {
		keys = append(keys, link.Key)
	}
	for _, key := range orPanic(catalog.All(s.t.Context(), s.store, state.Lineage())) {
		keys = append(keys, key.String())
	}
	return keys
}

// A checkpoint is given a value in each field. The commands then carry the repository over in each way.
func TestEveryStoredFieldAndKeyHasItsDeclaredFate(t *testing.T) {
	t.Parallel()
	if found := fieldsOf(t, reflect.ValueOf(wal.Facts{}), ""); t.Failed() || len(found) != len(fieldFates) {
		t.Fatalf("%d of the %d rows of fieldFates are those of a field", len(found), len(fieldFates))
	}
	s := newFateScene(t)
	before, _ := s.read("acme/web")
	all, needed := s.keys(), s.needed("acme/web")
	check := func(how fate, in fateScene, repo wal.Repo, among, kept []string) {
		after, _ := in.read(repo)
		checkFields(t, how, before, after)
		checkKeys(t, how, among, func(key string) bool { return slices.Contains(kept, key) })
	}

	url, _ := buckettest.StartStandinBefore(t, buckettest.Given(t))
	if _, err := s.c.Kedge("bucket", "copy", s.c.Bucket, url, "--work-dir", t.TempDir()); err != nil {
		t.Fatal(err)
	}
	check(inCopy, s.at(url), "acme/web", all, s.at(url).keys())

	if err := s.store.Delete(t.Context(), needed...); err != nil {
		t.Fatal(err)
	}
	s.run("repair", "acme/web", "--from", url)
	for _, key := range needed {
		checkKeys(t, inRepair, []string{key}, func(string) bool { return bucket.Look(t.Context(), s.store, key) == nil })
	}
	check(inRepair, s, "acme/web", nil, nil)

	dir := t.TempDir()
	s.run("export", "acme/web", dir)
	s.run("import", "bob/web", dir)
	imported := s.needed("bob/web")
	check(inExport, s, "bob/web", nil, nil)
	checkKeys(t, inExport, needed, func(key string) bool {
		object, isObject := wal.OwnerOf(key).ParseLFSKey(key)
		return slices.ContainsFunc(imported, func(k string) bool { return k == key || (isObject && strings.Contains(k, object.OID)) })
	})

	needed = slices.DeleteFunc(needed, func(key string) bool { return wal.KindOf(key) == wal.KindRecord }) // Only its deleted self has a pack in one.
	s.run("repo", "fork", "acme/web", "ann/web")
	check(inFork, s, "ann/web", needed, s.needed("ann/web"))

	s.run("repo", "delete", "acme/web")
	s.run("repo", "undelete", "acme/web", "--as", "acme/back")
	check(inUndelete, s, "acme/back", needed, s.needed("acme/back"))
}

func TestEveryDocumentedKeyHasADeclaredFate(t *testing.T) {
	t.Parallel()
	text, _, _ := strings.Cut(string(orPanic(os.ReadFile("../log/FORMAT.md"))), "## Encoding")
	var kinds []string
	for _, row := range regexp.MustCompile("(?m)^\\| `([^|]+)` \\|").FindAllStringSubmatch(text, -1) {
		kinds = append(kinds, strings.Split(row[1], "`, `")...)
	}
	for _, kind := range kinds {
		if _, isDeclared := keyFates[kind]; !isDeclared {
			t.Errorf(fateAdvice, kind, "keyFates")
		}
	}
	if len(kinds) < len(keyFates) {
		t.Errorf("FORMAT.md has only the kinds %v; remove the others from keyFates", kinds)
	}
}

// Sweeps, pins, copies, verify and repair all go by [wal.Needs].
func TestEveryLinkOfAManifestIsNeeded(t *testing.T) {
	t.Parallel()
	var (
		m     wal.Manifest
		paths []string
	)
	plant(reflect.ValueOf(&m).Elem(), "", func(path string) bucket.Link {
		if !strings.HasSuffix(path, ".Index") { // That is a part of the file beside it.
			paths = append(paths, path)
		}
		return bucket.NewLink(path, []byte(path))
	})
	m.Facts.Life = wal.Alive
	needs := orPanic((&wal.State{Facts: m.Facts}).ShareableNeeds(t.Context(), wal.Checkpoint{}, nil))
	links := slices.Concat(needs.Required(), needs.Optional, wal.Checkpoint{}.Links(&m))
	for _, path := range paths {
		if isNeeded := slices.ContainsFunc(links, func(l bucket.Link) bool { return l.Key == path }); isNeeded == (unneededLinks[path] != "") {
			t.Errorf("the link at %s is needed: %t; have wal.Needs list it, or else give unneededLinks in fatelist_test.go a reason", path, isNeeded)
		}
	}
}
