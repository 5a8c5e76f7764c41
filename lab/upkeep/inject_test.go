package upkeep

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/adler32"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/folder"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/maintain"
)

var (
	injectRate     = flag.Int("rate", 5000, "pushes a second")
	injectFor      = flag.Duration("for", time.Minute, "how long to push")
	injectRetain   = flag.Duration("retain", 24*time.Hour, "the retention window")
	injectProfiles = flag.String("profiles", "", "a folder for a CPU profile of each tenth; go tool pprof -tags shows upkeep's tasks")
	injectThen     = flag.String("then", "", "gc or verify, to time afterwards")
)

const (
	injectRepo   wal.Repo = "lab/injected"
	injectMemory          = 8 << 30
	// The tree is three levels of fanOut entries. A branch gets pushesPerBranch, and then starts again from the first commit.
	fanOut          = 16
	pushesPerBranch = 8
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A slowBucket has the reference latencies, and counts what is written.
type slowBucket struct {
	bucket.Bucket
	written atomic.Int64
	mu      sync.Mutex
	byKind  map[wal.Kind]int64
}

func (b *slowBucket) count(kind wal.Kind, size int64) {
	b.written.Add(size)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.byKind[kind] += size
}

func (b *slowBucket) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...bucket.Option) error {
	b.count(wal.KindOf(key), size)
	time.Sleep(30*time.Millisecond + time.Duration(size)*time.Second/(360<<20)) // Four connections of S3's.
	return b.Bucket.Put(ctx, key, body, size, opts...)
}

func (b *slowBucket) Swap(ctx context.Context, key string, from bucket.Version, data []byte, opts ...bucket.Option) (bucket.Version, error) {
	b.count("index", int64(len(data)))
	time.Sleep(30 * time.Millisecond)
	return b.Bucket.Swap(ctx, key, from, data, opts...)
}

// A version is an object that a later push may use as a base.
type version struct {
	pack.Object
	body []byte
}

// A draft is the objects of one push.
type draft struct {
	objects []version
	bases   []*version
}

func (d *draft) add(t git.Type, body []byte, base *version, level uint32) version {
	v := version{pack.Object{ID: hashtest.Sum(t, body), Type: t, Size: int64(len(body)), Level: level}, body}
	if base != nil && base.Depth < pack.MaxDepth {
		v.Depth = base.Depth + 1
	} else {
		base = nil
	}
	d.objects = append(d.objects, v)
	d.bases = append(d.bases, base)
	return v
}

// pack stores without compression, so that the load costs little.
func (d *draft) pack() []byte {
	var out bytes.Buffer
	w := must(pack.NewWriter(&out, len(d.objects), nil))
	for i, v := range d.objects {
		if base := d.bases[i]; base != nil {
			delta := pack.Delta(base.body, v.body)
			must(0, w.AddDelta(v.Object, base.Object, int64(len(delta)), stored(delta)))
		} else {
			must(0, w.AddCompressed(v.Object, v.Size, stored(v.body)))
		}
	}
	must(0, w.Close())
	return out.Bytes()
}

func stored(b []byte) []byte {
	z := append(make([]byte, 0, len(b)+11), 0x78, 1, 1, byte(len(b)), byte(len(b)>>8), ^byte(len(b)), ^byte(len(b)>>8))
	return binary.BigEndian.AppendUint32(append(z, b...), adler32.Checksum(b))
}

// A checkout is a commit, and the trees on the way to the one folder that its branch changes.
type checkout struct {
	commit version
	trees  [3]version
}

func (d *draft) commit(tree version, parent *version) version {
	body, level := fmt.Appendf(nil, "tree %v\n", tree.ID), uint32(1)
	if parent != nil {
		body, level = fmt.Appendf(body, "parent %v\n", parent.ID), parent.Level+1
	}
	return d.add(git.TypeCommit, append(body, "author A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\nwork\n"...), nil, level)
}

func firstCommit() (c checkout, _ []byte) {
	var d draft
	below, mode := d.add(git.TypeBlob, []byte("first\n"), nil, 0), git.ModeFile
	for i := range c.trees {
		var body []byte
		for n := range fanOut {
			body = git.TreeEntry{Mode: mode, Name: fmt.Appendf(nil, "name%02d", n), ID: below.ID}.Append(hashtest.Hash, body)
		}
		c.trees[i] = d.add(git.TypeTree, body, nil, 0)
		below, mode = c.trees[i], git.ModeTree
	}
	c.commit = d.commit(below, nil)
	return c, d.pack()
}

// next makes a push of eight objects and about 2 KB: four new files, three trees as deltas, and a commit.
func (c checkout) next(r *rand.ChaCha8, folder int) (checkout, []byte) {
	var d draft
	set := func(body []byte, n int, id git.ID) {
		copy(body[(n%fanOut+1)*len(body)/fanOut-hashtest.Hash.Size():], id.Bytes())
	}
	body, first := slices.Clone(c.trees[0].body), int(r.Uint64()%fanOut)
	for i := range 4 {
		file := make([]byte, 280)
		_, _ = r.Read(file)
		set(body, first+i, d.add(git.TypeBlob, file, nil, 0).ID)
	}
	next := c
	next.trees[0] = d.add(git.TypeTree, body, &c.trees[0], 0)
	for i := 1; i < len(c.trees); i, folder = i+1, folder/fanOut {
		body = slices.Clone(c.trees[i].body)
		set(body, folder, next.trees[i-1].ID)
		next.trees[i] = d.add(git.TypeTree, body, &c.trees[i], 0)
	}
	next.commit = d.commit(next.trees[len(c.trees)-1], &c.commit)
	return next, d.pack()
}

// BenchmarkInjectedPushes loads one server's log and upkeep with ready-made pushes, which cost a small part of real ones.
// It prints a line for each tenth of the time. Run it with -benchtime 1x.
func BenchmarkInjectedPushes(b *testing.B) {
	ctx, metrics := b.Context(), prometheus.NewRegistry()
	scratch.LimitMemory(injectMemory / 8)
	store := &slowBucket{Bucket: must(folder.Open(b.TempDir())), byKind: map[wal.Kind]int64{}}
	disk := must(cache.Open(b.TempDir(), 0))
	defer disk.Close()
	var service *maintain.Service
	log := slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelWarn}))
	replicas := propose.New(replica.Config{Bucket: store, Cache: disk, MemoryBytes: injectMemory, Clock: age.NewClock(store, *injectRetain)}, propose.Config{
		OnCommit: func(repo wal.Repo, head commit.Head, added commit.Added) { service.OnCommit(repo, head, added) },
	})
	defer replicas.Close()
	replicas.KeepTime()
	service = maintain.New(maintain.Config{
		Bucket: store, Replicas: replicas, Retain: *injectRetain, MemoryBytes: injectMemory, Metrics: metrics, Log: log,
		Processors: runtime.GOMAXPROCS(0),
	})
	defer service.Close()
	r := replicas.Open(injectRepo)
	defer r.Close()
	var pushes, pushedBytes, refused atomic.Int64
	push := func(name string, from, to git.ID, data []byte) bool {
		snap := must(r.Recent(ctx))
		snap.Release()
		v, err := r.Propose(ctx, snap.State, wal.Entry{Actor: "agent", Inline: data, Push: &wal.Push{Updates: []wal.Update{{Name: name, Old: from, New: to}}}})
		if err != nil || v.Code != wal.Accepted {
			if v.Code != wal.Stale {
				refused.Add(1)
			}
			return false
		}
		pushes.Add(1)
		pushedBytes.Add(int64(len(data)))
		return true
	}
	first, data := firstCommit()
	push("refs/heads/main", git.ID{}, first.commit.ID, data)

	// Each agent pushes once a second.
	began := time.Now()
	var agents sync.WaitGroup
	for i := range *injectRate {
		agents.Go(func() {
			random := rand.NewChaCha8([32]byte{byte(i), byte(i >> 8), byte(i >> 16)})
			name, at, tip := fmt.Sprintf("refs/heads/agent/%d", i), first, git.ID{}
			due := began.Add(time.Duration(i) * time.Second / time.Duration(*injectRate))
			for n := i; time.Since(began) < *injectFor; n, due = n+1, due.Add(time.Second) {
				time.Sleep(time.Until(due))
				if n%pushesPerBranch == 0 {
					at = first
				}
				if next, data := at.next(random, i); push(name, tip, next.commit.ID, data) {
					at, tip = next, next.commit.ID
				}
			}
		})
	}
	for tenth := range 10 {
		before := pushes.Load()
		stop := profile(tenth)
		var most, mostLoose int
		var s *wal.State
		for time.Since(began) < *injectFor*time.Duration(tenth+1)/10 {
			time.Sleep(100 * time.Millisecond)
			_, s = r.Latest()
			loose := len(slices.DeleteFunc(slices.Clone(s.Packs), func(p *wal.Pack) bool { return !p.Loose() }))
			most, mostLoose = max(most, len(s.Packs)-loose), max(mostLoose, loose)
		}
		stop()
		var packBytes int64
		for _, p := range s.Packs {
			packBytes += p.Link.Size
		}
		var heap runtime.MemStats
		runtime.ReadMemStats(&heap)
		fmt.Printf("%4.0f s: %d pushes, %.0f/s, %d refused; at most %d packs and %d loose; %d MB; expired %d; wrote %.2f times; heap %d MB\n",
			time.Since(began).Seconds(), pushes.Load()-before, float64(pushes.Load()-before)*10/injectFor.Seconds(), refused.Load(), most, mostLoose,
			packBytes>>20, s.Expired, float64(store.written.Load())/float64(pushedBytes.Load()), heap.HeapInuse>>20)
	}
	agents.Wait()
	for _, family := range must(metrics.Gather()) {
		line := ""
		for _, m := range family.GetMetric() {
			if value := m.GetCounter().GetValue(); value > 0 && len(m.GetLabel()) == 1 {
				line += fmt.Sprintf(" %s %.4g", m.GetLabel()[0].GetValue(), value)
			}
		}
		fmt.Printf("%s:%s\n", family.GetName(), line)
	}
	store.mu.Lock()
	fmt.Printf("pushed %d bytes, and wrote %v\n", pushedBytes.Load(), store.byKind)
	store.mu.Unlock()
	began = time.Now()
	say := func(line string) { fmt.Printf("%5.1f s: %s\n", time.Since(began).Seconds(), line) }
	defer profile(10)()
	switch *injectThen {
	case "gc":
		say(fmt.Sprintf("%+v", must(service.GC(ctx, injectRepo, maintain.Options{}, say))))
	case "verify":
		say(fmt.Sprintf("%+v", must(service.Verifier.Verify(ctx, injectRepo, say))))
	}
}

func profile(n int) (stop func()) {
	if *injectProfiles == "" {
		return func() {}
	}
	file := must(os.Create(filepath.Join(*injectProfiles, fmt.Sprintf("%02d.prof", n))))
	must(0, pprof.StartCPUProfile(file))
	return func() {
		pprof.StopCPUProfile()
		must(0, file.Close())
	}
}
