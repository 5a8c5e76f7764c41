package upload_test

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// A snapshot is an upload.Repository in memory.
type snapshot struct {
	refs    []git.Ref
	objects *pack.Set
	version uint64
	pack    packer.Snapshot
	scanned atomic.Int64 // refs yielded
}

func (s *snapshot) DefaultBranch() string { return "refs/heads/main" }
func (s *snapshot) TagsVersion() uint64   { return s.version }
func (s *snapshot) Objects() *pack.Set    { return s.objects }

func (s *snapshot) Segments() []packer.Segment { return nil }

func (s *snapshot) SnapshotPack() packer.Snapshot { return s.pack }
func (s *snapshot) BeginLongListing() error       { return nil }
func (s *snapshot) NoteLongRead()                 {}

func (s *snapshot) search(name string) (int, bool) {
	return slices.BinarySearchFunc(s.refs, name, func(r git.Ref, name string) int { return strings.Compare(r.Name, name) })
}

func (s *snapshot) Ref(name string) (git.Ref, bool, error) {
	if i, ok := s.search(name); ok {
		return s.refs[i], true, nil
	}
	return git.Ref{}, false, nil
}

func (s *snapshot) Refs(prefix, first string) iter.Seq2[git.Ref, error] {
	return func(yield func(git.Ref, error) bool) {
		for i, _ := s.search(max(prefix, first)); i < len(s.refs) && strings.HasPrefix(s.refs[i].Name, prefix); i++ {
			s.scanned.Add(1)
			if !yield(s.refs[i], nil) {
				return
			}
		}
	}
}

func (s *snapshot) RangeVersion(first, end string) ([]byte, bool, error) {
	from, _ := s.search(first)
	to, _ := s.search(end)
	sum := sha256.Sum256(fmt.Append(nil, s.refs[from:to]))
	return sum[:], true, nil
}

// A host serves a copy of a stock repository, its origin, over HTTP.
type host struct {
	t      testing.TB
	origin *gittest.Repo
	url    string
	// stockURL serves the origin itself, through git http-backend.
	stockURL string
	server   *upload.Server
	cache    upload.Cache

	mu      sync.Mutex
	current *snapshot
	tips    []string // all that was ever published
	sent    atomic.Int64
	rounds  atomic.Int64
	// stockSent and stockPosts count what the stock server answers to POSTs, and posts those that Kedge gets.
	stockSent, stockPosts, posts atomic.Int64
}

func newHost(t testing.TB, origin *gittest.Repo) *host {
	origin.Git("config", "uploadpack.allowFilter", "true")
	origin.Git("config", "uploadpack.allowAnySHA1InWant", "true")
	h := &host{t: t, origin: origin, server: upload.NewServer(t.TempDir(), 64<<20)}
	h.current = &snapshot{objects: pack.NewSet(pack.NewCache(8 << 20))}
	server := httptest.NewServer(h)
	t.Cleanup(h.server.Close)
	t.Cleanup(server.Close)
	program, err := exec.LookPath("git")
	if err != nil {
		t.Fatal(err)
	}
	backend := &cgi.Handler{Path: program, Args: []string{"http-backend"}, Env: []string{
		"GIT_PROJECT_ROOT=" + origin.Dir, "GIT_HTTP_EXPORT_ALL=1", "GIT_CONFIG_NOSYSTEM=1",
	}}
	stock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			h.stockPosts.Add(1)
			w = countedResponse{w, counter{&h.stockSent}}
		}
		backend.ServeHTTP(w, r)
	}))
	t.Cleanup(stock.Close)
	h.url, h.stockURL = server.URL, stock.URL+"/.git"
	return h
}

func (h *host) snapshot() *snapshot {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.current
}

// store adds the thin pack that a push of revs would send.
func (h *host) store(revs ...string) { h.storeAs(h.origin.Pack, revs...) }

// storeAs is store for any way to make the pack.
func (h *host) storeAs(makePack func(revs ...string) []byte, revs ...string) {
	ids := strings.Fields(h.origin.Git(append([]string{"rev-parse"}, revs...)...))
	if len(ids) == 0 {
		return
	}
	old := h.snapshot()
	h.replace(old.refs, gittest.Push(h.t, old.objects, makePack(slices.Concat(ids, h.tips)...)))
	for _, id := range ids {
		h.tips = append(h.tips, "^"+id)
	}
}

// publish brings the host up to date with its origin.
func (h *host) publish() {
	h.store("--all")
	var refs []git.Ref
	listing, _ := h.origin.Try(nil, "show-ref", "--dereference") // It fails if there are none.
	for line := range strings.Lines(string(listing)) {
		text, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		if id, _ := git.ParseID(text); strings.HasSuffix(name, "^{}") {
			refs[len(refs)-1].Peeled = id
		} else {
			refs = append(refs, git.Ref{Name: name, ID: id})
		}
	}
	h.replace(refs, h.snapshot().objects)
}

// derive makes the snapshot pack of a commit from the last one, and checks it.
func (h *host) derive(rev string) []byte { return h.deriveLayer(rev, 0) }

// deriveLayer is derive for a layer on the first few.
func (h *host) deriveLayer(rev string, keep int) []byte {
	var out bytes.Buffer
	s, tree := h.snapshot(), h.origin.ID(rev+"^{tree}")
	spec := layerSpec(s.objects, tree)
	spec.Previous, spec.Keep = s.pack, keep
	_, err := packer.WriteLayer(h.t.Context(), &out, spec)
	next := packer.Snapshot{Layers: append(slices.Clip(s.pack.Layers[:keep]), packer.LayerFile{Bytes: out.Bytes()})}
	if err := cmp.Or(err, next.CheckLastLayer(h.t.Context(), s.objects, tree)); err != nil {
		h.t.Fatal(err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.current = &snapshot{refs: s.refs, objects: s.objects, version: s.version, pack: next}
	return out.Bytes()
}

func layerSpec(objects *pack.Set, tree git.ID) packer.LayerSpec {
	return packer.LayerSpec{Objects: objects, Tree: tree, MaxBytes: 1 << 30, MaxObjects: packer.MaxLayerObjects, Parallel: inParallel}
}

func snapshotOf(file []byte) packer.Snapshot {
	return packer.Snapshot{Layers: []packer.LayerFile{{Bytes: file}}}
}

func (h *host) replace(refs []git.Ref, objects *pack.Set) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.current = &snapshot{refs: refs, objects: objects, version: h.current.version + 1, pack: h.current.pack}
}

func (h *host) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, "/peer/") { // A server of another test has had this port, and its peers still call it.
		http.NotFound(w, r)
	} else if err := h.serve(w, r); err != nil && r.Context().Err() == nil {
		h.t.Errorf("%s: %v", r.URL, err)
	}
}

func (h *host) serve(w http.ResponseWriter, r *http.Request) (err error) {
	version := 0
	if r.Header.Get("Git-Protocol") == "version=2" {
		version = 2
	}
	if r.Method == http.MethodGet {
		w.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
		if version == 2 {
			return upload.AdvertiseV2(w, hashtest.Hash)
		}
		w.Write(append(pktline.Append(nil, "# service=git-upload-pack\n"), pktline.Flush...))
		return h.server.AdvertiseV0(r.Context(), w, h.snapshot(), &h.cache, hashtest.Hash)
	}
	h.posts.Add(1)
	var body io.Reader = r.Body
	if r.Header.Get("Content-Encoding") == "gzip" {
		if body, err = gzip.NewReader(body); err != nil {
			return err
		}
	}
	req, err := upload.ReadRequest(body, version)
	if err != nil {
		return err
	}
	if req.Command == upload.CommandFetch {
		h.rounds.Add(1)
	}
	w.Header().Set("Content-Type", "application/x-git-upload-pack-result")
	return h.server.Serve(r.Context(), io.MultiWriter(counter{&h.sent}, w), h.snapshot(), req, &h.cache)
}

type counter struct{ bytes *atomic.Int64 }

func (c counter) Write(data []byte) (int, error) {
	c.bytes.Add(int64(len(data)))
	return len(data), nil
}

type countedResponse struct {
	http.ResponseWriter
	counter counter
}

func (c countedResponse) Write(data []byte) (int, error) {
	return io.MultiWriter(c.counter, c.ResponseWriter).Write(data)
}
