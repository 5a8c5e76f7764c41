package upkeep

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

// A Loner is a server that has just started. One from StartLoner has no peer to help it.
type Loner struct {
	subject Subject
	cluster *target.Cluster
	// dir is its cache folder, if that is known.
	dir string
	// firstByte is when the last pack began.
	firstByte time.Time
	// Stop kills it.
	Stop func()
}

// A Cost is what one request took, and how much the server read for it.
type Cost struct {
	// FirstByte is the wait for the pack.
	FirstByte, Took      time.Duration
	SentBytes, ReadBytes int64
	// Requests counts those to the bucket.
	Requests   int
	CPUSeconds float64
	// MemoryBytes is the most that the server was seen to take, without mapped files.
	MemoryBytes int64
	// CacheBytes is the most that the cache folder was seen to take.
	CacheBytes int64
}

func (c Cost) String() string {
	return fmt.Sprintf("first byte %.2f s, all %.2f s, %.1f MB sent at %.0f MB/s, %.1f MB read in %d requests, %.1f processor s, memory %.0f MB, cache %.0f MB",
		c.FirstByte.Seconds(), c.Took.Seconds(), float64(c.SentBytes)/1e6, float64(c.SentBytes)/1e6/c.Took.Seconds(), float64(c.ReadBytes)/1e6,
		c.Requests, c.CPUSeconds, float64(c.MemoryBytes)/1e6, float64(c.CacheBytes)/1e6)
}

// StartLoner starts a server with its cache in dir, and more flags of kedge serve.
func (s Subject) StartLoner(ctx context.Context, dir string, flags ...string) (*Loner, error) {
	cluster, stop, err := s.Cluster.StartLoner(ctx, s.Binary, dir, flags...)
	return &Loner{subject: s, cluster: cluster, dir: dir, Stop: stop}, err
}

// Adopt is StartLoner for a server that someone else has just started, and that has the cluster's secret.
func (s Subject) Adopt(url string) *Loner {
	cluster := *s.Cluster
	cluster.Servers = []target.Process{{URL: url}}
	return &Loner{subject: s, cluster: &cluster, Stop: func() {}}
}

// measure times a request, and then checks its answer.
func (l *Loner) measure(ctx context.Context, request func() (sentBytes int64, check func() error, err error)) (c Cost, err error) {
	const metric = `kedge_replica_fetched_bytes_total{source="bucket"}`
	before, err := l.cluster.Scrape(ctx, 0)
	if err != nil {
		return c, err
	}
	began, peaks := time.Now(), l.watch()
	l.firstByte = began
	sent, check, err := request()
	c = Cost{FirstByte: l.firstByte.Sub(began), Took: time.Since(began), SentBytes: sent}
	c.CacheBytes, c.MemoryBytes = peaks()
	if err == nil {
		err = gen.Interruptible(ctx, check)
	}
	if err != nil {
		return c, err
	}
	after, err := l.cluster.Scrape(ctx, 0)
	c.ReadBytes = int64(after[metric] - before[metric])
	c.CPUSeconds = after["process_cpu_seconds_total"] - before["process_cpu_seconds_total"]
	for series, count := range after {
		if strings.HasPrefix(series, "kedge_storage_requests_total{") {
			c.Requests += int(count - before[series])
		}
	}
	return c, err
}

// watch looks at the server's memory, and the disk that its folder takes, until its result is called. That includes the files
// there that have no name, if the system shows those that a process has open.
func (l *Loner) watch() (peaks func() (folderBytes, memoryBytes int64)) {
	var folder, memory int64
	var watcher sync.WaitGroup
	stop := make(chan struct{})
	watcher.Go(func() {
		for ended := false; !ended; {
			select {
			case <-stop:
				ended = true
			case <-time.After(time.Second / 10):
			}
			bytes := namelessBytes(l.dir, l.cluster.Servers[0].PID)
			_ = filepath.WalkDir(l.dir, func(name string, _ fs.DirEntry, _ error) error { // Files come and go meanwhile.
				var info syscall.Stat_t
				if syscall.Lstat(name, &info) == nil {
					bytes += info.Blocks * 512
				}
				return nil
			})
			folder, memory = max(folder, bytes), max(memory, target.AnonBytes(l.cluster.Servers[0].PID))
		}
	})
	return func() (int64, int64) {
		close(stop)
		watcher.Wait()
		return folder, memory
	}
}

func namelessBytes(dir string, pid int) (bytes int64) {
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is well formed.
	for _, name := range open {
		var info syscall.Stat_t
		if path, _ := os.Readlink(name); strings.HasPrefix(path, dir) && syscall.Stat(name, &info) == nil && info.Nlink == 0 {
			bytes += info.Blocks * 512
		}
	}
	return bytes
}

// Collect runs kedge repo gc on the server.
func (l *Loner) Collect(ctx context.Context) (c Cost, report string, err error) {
	s := l.subject
	s.Cluster = l.cluster
	c, err = l.measure(ctx, func() (_ int64, _ func() error, err error) {
		report, err = s.Collect(ctx)
		return 0, func() error { return nil }, err
	})
	return c, report, err
}

// Loop pushes a new commit to a new branch, and fetches it.
func (l *Loner) Loop(ctx context.Context) (Cost, error) {
	model, ref := l.subject.Model, fmt.Sprintf("refs/heads/cold/%x", rand.Uint64())
	commit := model.Edit(rand.New(rand.NewPCG(rand.Uint64(), 0)), model.Tip(), 0)
	var pack bytes.Buffer
	if err := gen.WriteThinPack(&pack, commit); err != nil {
		return Cost{}, err
	}
	remote := l.cluster.Remote(0, l.subject.Repository).View(ref)
	return l.measure(ctx, func() (int64, func() error, error) {
		session := remote.Open(ctx)
		defer session.Close()
		if err := session.ListForPush(func(_, _ []byte) {}); err != nil {
			return 0, nil, err
		}
		if err := session.Push([]client.Update{{Ref: ref, New: commit.ID}}, pack.Bytes()); err != nil {
			return 0, nil, err
		}
		return l.fetch(ctx, remote, ref, gen.Fetch{Want: commit, Have: model.Tip()}, true)
	})
}

// Clone clones the default branch, to a depth unless that is zero. The answer is
// read at no more than readRate bytes a second, and is dropped unless it is to be checked.
func (l *Loner) Clone(ctx context.Context, depth int, readRate float64, checked bool) (Cost, error) {
	return l.Fetch(ctx, gen.Fetch{Depth: depth}, readRate, checked)
}

// Fetch is Clone for any fetch of the default branch.
func (l *Loner) Fetch(ctx context.Context, f gen.Fetch, readRate float64, checked bool) (Cost, error) {
	remote := l.cluster.Remote(0, l.subject.Repository).View(gen.Main)
	remote.ReadRate = readRate
	f.Want = l.subject.Model.Tip()
	return l.measure(ctx, func() (int64, func() error, error) { return l.fetch(ctx, remote, gen.Main, f, checked) })
}

// Blobs fetches some files of the default branch by id, as a blobless clone does.
func (l *Loner) Blobs(ctx context.Context, count int) (Cost, error) {
	model := l.subject.Model
	ids := model.Blobs(rand.New(rand.NewPCG(1, 1)), model.Tip(), count)
	return l.measure(ctx, func() (int64, func() error, error) {
		session := l.cluster.Remote(0, l.subject.Repository).View(gen.Main).Open(ctx)
		defer session.Close()
		if err := session.Handshake(); err != nil {
			return 0, nil, err
		}
		session.OnPiece = sync.OnceFunc(func() { l.firstByte = time.Now() })
		answer, err := session.Ask(nil, client.Request{Wants: ids, Shallows: []wire.ID{model.Tip().ID}, Filter: "blob:none", NoTags: true})
		return session.Received, func() error { return model.CheckBlobs(ids, answer.Pack) }, err
	})
}

func (l *Loner) fetch(ctx context.Context, remote client.Remote, ref string, f gen.Fetch, checked bool) (int64, func() error, error) {
	session := remote.Open(ctx)
	defer session.Close()
	request := client.Request{Wants: []wire.ID{f.Want.ID}, Depth: f.Depth, Filter: f.Filter, NoTags: true}
	if f.Have != nil {
		request.Haves = []wire.ID{f.Have.ID}
	}
	if f.HaveShallow {
		request.Shallows = request.Haves
		if f.Depth != gen.InfiniteDepth {
			request.Depth, request.Relative = f.Depth-1, true
		}
	}
	if err := session.Handshake(); err != nil {
		return 0, nil, err
	}
	if err := session.ListRefs([]string{ref}, func(_, _ []byte) {}); err != nil {
		return 0, nil, err
	}
	var err, wrong error
	session.OnPiece = sync.OnceFunc(func() { l.firstByte = time.Now() })
	switch {
	case !checked:
		session.Pack = io.Discard
		_, err = session.Ask(nil, request)
	case (f.Depth == 0 || f.Depth == gen.InfiniteDepth) && l.subject.Model.Huge:
		wrong, err = l.subject.Model.CheckArriving(session, request, f)
	default:
		answer, err := session.Ask(nil, request)
		return session.Received, func() error { return l.subject.Model.Check(f, gen.Answer(answer)) }, err
	}
	return session.Received, func() error { return wrong }, err
}
