package clone_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/clone"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/cone"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// objectsOnly is an upload.Repository that has no refs.
type objectsOnly struct {
	upload.Repository
	objects *pack.Set
}

func (o objectsOnly) Objects() *pack.Set          { return o.objects }
func (objectsOnly) SnapshotPack() packer.Snapshot { return packer.Snapshot{} }
func (objectsOnly) Segments() []packer.Segment    { return nil }
func (objectsOnly) TagsVersion() uint64           { return 0 }
func (objectsOnly) BeginLongListing() error       { return nil }
func (objectsOnly) NoteLongRead()                 {}
func (objectsOnly) Refs(string, string) iter.Seq2[git.Ref, error] {
	return func(func(git.Ref, error) bool) {}
}

// serveFilters has the server take filters, and counts its fetches. Kedge's own code answers those if it should take
// the filter of folders. Edit may change a request.
func (r *rig) serveFilters(ofFolders bool, edit func([]byte) []byte) *atomic.Int64 {
	r.origin.Git("config", "uploadpack.allowFilter", "true")
	kedge, repo, fetches := upload.NewServer(r.t.TempDir(), 1<<20), objectsOnly{objects: r.origin.Set()}, new(atomic.Int64)
	r.t.Cleanup(kedge.Close)
	r.front = func(w http.ResponseWriter, request *http.Request, stock http.Handler) {
		var content io.Reader = request.Body
		if request.Header.Get("Content-Encoding") == "gzip" {
			content, _ = gzip.NewReader(content)
			request.Header.Del("Content-Encoding")
		}
		body, _ := io.ReadAll(content)
		isFetch := bytes.Contains(body, []byte("command=fetch"))
		if isFetch {
			fetches.Add(1)
			body = edit(body)
		}
		var err error
		switch {
		case ofFolders && request.Method == http.MethodGet:
			w.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
			err = upload.AdvertiseV2(w, hashtest.Hash)
		case ofFolders && isFetch:
			var parsed *upload.Request
			if parsed, err = upload.ReadRequest(bytes.NewReader(body), 2); err == nil {
				err = kedge.Serve(request.Context(), w, repo, parsed, &upload.Cache{})
			}
		default:
			request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			stock.ServeHTTP(w, request)
		}
		if err != nil && request.Context().Err() == nil {
			r.t.Error(err)
		}
	}
	return fetches
}

func asItIs(request []byte) []byte { return request }

func TestSparseClonesArePartial(t *testing.T) {
	t.Parallel()
	for i, c := range []struct {
		isKedge  bool
		depth    int
		settings string
		fetches  int64
	}{
		{true, 1, "", 1}, {true, 1, "", 1}, {true, 3, "", 1}, {true, 1, "[core]\nautocrlf", 1},
		{true, 0, "", 2}, {true, 9, "", 2}, {false, 1, "", 2}, {false, 0, "[core]\nautocrlf", 2},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.write(".gitconfig", filters+c.settings+"\n")
			r.generate(uint64(200+i), "eol=crlf", "ident", "filter=upper")
			r.origin.Git("reset", "-q", "--hard")
			r.origin.Commit(map[string]string{
				"in/.gitattributes": "*.up filter=upper\n", "in/side/a.up": "text\n", "in/side/plain": "text\n", "in/beside/deep/er/file": "1", "out/deep/er/file": "2",
			})
			o := clone.Options{Depth: c.depth, Sparse: []string{"in/side", "a", "c/b"}, NoTags: true}
			r.filter = "blob:none"
			if c.isKedge && c.depth > 0 {
				r.filter = cone.Filter(o.Sparse)
			}
			fetches := r.serveFilters(c.isKedge, asItIs)
			dir, stderr, err := r.clone(t.Context(), o)
			if err != nil || stderr != fmt.Sprintf("Cloning into '%s'...\n", dir) {
				t.Fatalf("%v: %s", err, stderr)
			}
			r.git(dir, "status")
			if fetches.Load() != c.fetches {
				t.Errorf("the clone and git status made %d fetches, want %d", fetches.Load(), c.fetches)
			}
			r.compare(o)
		})
	}
}

func TestASparseFolderNeedNotBeInUTF8(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"donn\xe9es/table": "1", "other/file": "2"})
	o := clone.Options{Depth: 1, Sparse: []string{"donn\xe9es"}, NoTags: true}
	r.filter = cone.Filter(o.Sparse)
	r.serveFilters(true, asItIs)
	r.compare(o)
}

func TestASparseCloneChecksThatAllHasCome(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"top": "0", "a/b/c/file": "1", "a/file": "2", "d/e/file": "3"})
	o := clone.Options{Depth: 1, Sparse: []string{"a"}}
	line := func(text string) []byte { return pktline.Append(nil, text+"\n") }
	swap := func(old, replacement string) func([]byte) []byte {
		return func(request []byte) []byte { return bytes.Replace(request, line(old), line(replacement), 1) }
	}
	r.serveFilters(true, swap("filter "+cone.FilterPrefix+"a", "filter tree:0"))
	r.fails(o, "did not send object "+r.origin.ID("main^{tree}").String())
	r.serveFilters(true, swap("filter "+cone.FilterPrefix+".", "filter tree:2")) // It lacks only what is outside the checkout.
	r.fails(clone.Options{Depth: 1, Sparse: []string{"."}}, "did not send object")
	r.serveFilters(false, swap("filter blob:none", "filter tree:2"))
	r.fails(o, "did not send object")
	r.serveFilters(false, swap("want "+r.origin.ID("main:a/file").String(), "want "+r.origin.ID("main:d/e/file").String()))
	r.fails(o, "did not send object "+r.origin.ID("main:a/file").String())
}

func TestASparseCloneThatHasLostItsRemoteDropsNoFolder(t *testing.T) {
	t.Parallel()
	for _, isKedge := range []bool{true, false} {
		r := newRig(t)
		r.origin.Commit(map[string]string{"a/file": "1", "b/c/file": "2"})
		r.serveFilters(isKedge, asItIs)
		dir, stderr, err := r.clone(t.Context(), clone.Options{Depth: 1, Sparse: []string{"a"}})
		if err != nil {
			t.Fatalf("%v: %s", err, stderr)
		}
		r.git(dir, "remote", "remove", "origin")
		if out, err := r.try(dir, "sparse-checkout", "disable"); err == nil {
			t.Errorf("Git checked out a file with no remote: %s", out)
		}
		if files := r.git(dir, "ls-files", "b"); !strings.HasSuffix(files, "b/c/file\n") {
			t.Errorf("the index has %q", files)
		}
		if changes := r.git(dir, "status", "--porcelain"); changes != "" {
			t.Errorf("the clone has changes: %s", changes)
		}
	}
}

func TestSparseFoldersAreNamedAsInGit(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.origin.Commit(map[string]string{"docs/Deep/a": "1", "docs/other/b": "2", "donn\xe9es/c": "3", "\u00c9t\u00e9/d": "4", "src/e": "5"})
	r.serveFilters(true, asItIs)
	for _, ignoresCase := range []bool{false, true} {
		r.write(".gitconfig", fmt.Sprintln("[core]\nignorecase =", ignoresCase))
		for _, folders := range [][]string{{"Docs/deep", "\u00e9t\u00e9"}, {"donn\xe9es"}} {
			r.filter = cone.Filter(folders)
			r.compare(clone.Options{Depth: 1, Sparse: folders, NoTags: true})
		}
	}
	for _, folder := range []string{"..", "../src", "/src"} {
		r.fails(clone.Options{Sparse: []string{folder}}, "must be a path within")
	}
}
