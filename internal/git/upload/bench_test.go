//go:build unix

package upload_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/lab/gen"
)

// A monorepo has 100,000 files and 20,000 commits, and on top of them one thin
// pack for each of 4,000 pushes: to main, and to a branch off each of those.
type monorepo struct {
	model    *gen.Repository
	main     []*gen.Commit
	branches []*gen.Commit // branches[i] is a child of main[i]
	objects  *pack.Set
}

func newMonorepo(b *testing.B) *monorepo {
	m := &monorepo{model: gen.New(gen.Spec{Seed: 1, Files: 100_000, Commits: 20_000})}
	m.objects = pack.NewSet(pack.NewCache(32 << 20))
	push := func(write func(io.Writer) error) {
		var data bytes.Buffer
		if err := write(&data); err != nil {
			b.Fatal(err)
		}
		m.objects = gittest.Push(b, m.objects, data.Bytes())
	}
	push(func(w io.Writer) error { return m.model.WritePack(w) })
	random, tip := rand.New(rand.NewPCG(1, 1)), m.model.Tip()
	for range 2000 {
		tip = m.model.Edit(random, tip, 0)
		branch := m.model.Edit(random, tip, 0)
		push(func(w io.Writer) error { return gen.WriteThinPack(w, tip) })
		push(func(w io.Writer) error { return gen.WriteThinPack(w, branch) })
		m.main, m.branches = append(m.main, tip), append(m.branches, branch)
	}
	return m
}

// snapshotPack returns one that is about a hundred commits behind those that are asked for.
func (m *monorepo) snapshotPack(b *testing.B) packer.Snapshot {
	commit, err := history.NewGraph(b.Context(), m.objects, nil).Commit(git.SHA1.ID(m.main[350].ID[:]))
	var out bytes.Buffer
	if err == nil {
		_, err = packer.WriteLayer(b.Context(), &out, layerSpec(m.objects, commit.Tree))
	}
	if err != nil {
		b.Fatal(err)
	}
	return snapshotOf(out.Bytes())
}

// bare writes the same commits for stock Git, in one pack with bitmaps.
func (m *monorepo) bare(b *testing.B) string {
	dir := b.TempDir()
	var data, refs bytes.Buffer
	if err := m.model.WriteBare(b.Context(), dir); err != nil {
		b.Fatal(err)
	}
	if err := gen.WriteThinPack(&data, append(m.main[:len(m.main):len(m.main)], m.branches...)...); err != nil {
		b.Fatal(err)
	}
	fmt.Fprintf(&refs, "update refs/heads/main %s\n", m.main[len(m.main)-1].ID)
	for i, c := range m.branches {
		fmt.Fprintf(&refs, "update refs/heads/b%d %s\n", i, c.ID)
	}
	r := gittest.New(b)
	r.Pipe(data.Bytes(), "-C", dir, "index-pack", "--stdin", "--fix-thin")
	r.Pipe(refs.Bytes(), "-C", dir, "update-ref", "--stdin")
	r.Git("-C", dir, "pack-refs", "--all")
	r.Git("-C", dir, "repack", "-adbq")
	return dir
}

// request returns a fetch of the i'th branch, from a client whose main is behind
// by some commits, or from a new client if behind is negative.
func (m *monorepo) request(i, behind int, shallow bool, more ...string) []byte {
	lines := append(more, "thin-pack", "ofs-delta", "include-tag", "no-progress", "want "+m.branches[i].ID.String())
	switch {
	case behind < 0:
	case shallow:
		lines = append(lines, "shallow "+m.main[i-behind].ID.String(), "have "+m.main[i-behind].ID.String())
	default:
		for c, n := m.main[i-behind], 0; n < 16; c, n = c.Parent, n+1 {
			lines = append(lines, "have "+c.ID.String())
		}
	}
	return v2Request("fetch", lines...)
}

// BenchmarkMonorepo never asks for the same commit twice within 1,600 requests.
// Give it a count of requests, such as -benchtime=100x.
func BenchmarkMonorepo(b *testing.B) {
	m, outer := newMonorepo(b), b
	bare := sync.OnceValue(func() string { return m.bare(outer) })
	snapshotPack := m.snapshotPack(b)
	for _, kind := range []struct {
		name    string
		request func(i int) []byte
	}{
		{"fetch", func(i int) []byte { return m.request(i, 0, false) }},
		{"fetch-behind-100", func(i int) []byte { return m.request(i, 100, false) }},
		{"shallow-fetch", func(i int) []byte { return m.request(i, 0, true, "deepen 1") }},
		{"shallow-fetch-behind-10", func(i int) []byte { return m.request(i, 10, true, "deepen 1") }},
		{"shallow-fetch-behind-100", func(i int) []byte { return m.request(i, 100, true, "deepen 1") }},
		{"snapshot", func(i int) []byte { return m.request(i, -1, false, "deepen 1", "done") }},
		{"snapshot-blobless", func(i int) []byte { return m.request(i, -1, false, "deepen 1", "filter blob:none", "done") }},
		{"clone", func(i int) []byte { return m.request(i, -1, false, "done") }},
	} {
		b.Run("kedge/"+kind.name, func(b *testing.B) {
			server, cache := upload.NewServer(b.TempDir(), 1<<30), new(upload.Cache)
			defer server.Close()
			rebuilt := &workMeter{limit: math.MaxInt64}
			repo := &snapshot{objects: m.objects.Metered(rebuilt), refs: []git.Ref{}, pack: snapshotPack}
			measure(b, syscall.RUSAGE_SELF, kind.request, func(w io.Writer, body []byte) error {
				req, err := upload.ReadRequest(bytes.NewReader(body), 2)
				if err != nil {
					return err
				}
				return server.Serve(b.Context(), w, repo, req, cache)
			})
			b.ReportMetric(float64(rebuilt.bytes.Load())/float64(b.N+2), "rebuilt-B/op")
		})
		b.Run("stock/"+kind.name, func(b *testing.B) {
			dir := bare()
			measure(b, syscall.RUSAGE_CHILDREN, kind.request, func(w io.Writer, body []byte) error {
				cmd := exec.Command("git", "-c", "uploadpack.allowFilter=true", "upload-pack", "--stateless-rpc", dir)
				cmd.Env, cmd.Stdin, cmd.Stdout = append(cmd.Environ(), "GIT_PROTOCOL=version=2"), bytes.NewReader(body), w
				return cmd.Run()
			})
		})
	}
}

// measure reports the CPU time of the first request, which finds every memo
// empty, and the mean CPU time and size of those after the second.
func measure(b *testing.B, who int, request func(int) []byte, serve func(io.Writer, []byte) error) {
	var sent atomic.Int64
	var used time.Duration
	i := 0
	next := func() {
		body := request(400 + i%1600)
		before := cpuTime(who)
		if err := serve(counter{&sent}, body); err != nil {
			b.Fatal(err)
		}
		used, i = used+cpuTime(who)-before, i+1
	}
	next()
	first := used
	next()
	used = 0
	sent.Store(0)
	for b.Loop() {
		next()
	}
	b.ReportMetric(first.Seconds()*1000, "first-cpu-ms")
	b.ReportMetric(used.Seconds()*1000/float64(b.N), "cpu-ms/op")
	b.ReportMetric(float64(sent.Load())/float64(b.N), "sent-B/op")
}

func cpuTime(who int) time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
