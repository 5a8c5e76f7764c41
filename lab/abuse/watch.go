package abuse

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/lab/target"
)

const (
	// killAboveBytes protects the machine from a server that the run has started.
	killAboveBytes = 6_000_000_000
	memoryPause    = 20 * time.Millisecond
	probePause     = 250 * time.Millisecond

	startMetric = "process_start_time_seconds"
	readMetric  = `kedge_storage_bytes_total{direction="received"}`
)

// Server is what an attack did to the attacked server.
type Server struct {
	// MemoryBytes and CacheBytes are peaks. Mapped files are not memory, and scratch
	// files are cache.
	MemoryBytes, CacheBytes int64
	// BucketBytes is what it read from the bucket, up to its last answer.
	BucketBytes int64
	// Cores is how many processors it used, and Denied how many more its threads were waiting for,
	// because something else on the machine had them. Both are averages, and zero if unknown.
	Cores, Denied float64
	// Unready is set if /readyz ever failed, and WhyUnready is the first such answer.
	Unready    bool
	WhyUnready error
	// Died is set if its process ended, or was ended for its size.
	Died bool
}

// A watch follows the attacked server. It looks at the process and the cache
// folder if they are on this machine, and otherwise believes the metrics.
type watch struct {
	cluster  *target.Cluster
	patience time.Duration
	pid      int // zero unless its memory can be read
	before   map[string]float64

	mu   sync.Mutex
	seen Server
}

func (s *stage) newWatch(ctx context.Context) *watch {
	w := &watch{cluster: s.Cluster, patience: s.Patience}
	if pid := s.Cluster.PID(0); target.AnonBytes(pid) > 0 {
		w.pid = pid
	}
	w.before = w.scrape(ctx)
	return w
}

// follow returns once ctx has ended.
func (w *watch) follow(ctx context.Context) Server {
	began := time.Now()
	ranBefore, waitedBefore := threadTimes(w.pid)
	var all sync.WaitGroup
	every := func(pause time.Duration, look func(context.Context)) {
		all.Go(func() {
			for clock.Sleep(ctx, pause) {
				look(ctx)
			}
		})
	}
	every(probePause, w.probe)
	every(probePause, w.readMetrics)
	if w.pid != 0 {
		every(memoryPause, w.readMemory)
		every(probePause, w.measureCache)
	}
	<-ctx.Done()
	ran, waited := threadTimes(w.pid)
	took := time.Since(began).Seconds()
	all.Wait()
	w.seen.Cores = max(0, ran-ranBefore).Seconds() / took
	w.seen.Denied = max(0, waited-waitedBefore).Seconds() / took
	if w.pid != 0 {
		w.readMemory(ctx)
		w.measureCache(ctx)
	}
	w.readMetrics(context.WithoutCancel(ctx))
	return w.seen
}

func (w *watch) note(change func(*Server)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.seen)
}

func (w *watch) probe(ctx context.Context) {
	asking, cancel := context.WithTimeout(ctx, w.patience)
	defer cancel()
	if err := w.cluster.Probe(asking, w.cluster.Servers[0].URL+"/readyz"); err != nil && ctx.Err() == nil {
		w.note(func(s *Server) {
			s.Unready = true
			s.WhyUnready = cmp.Or(s.WhyUnready, err)
		})
	}
}

// scrape returns nothing if the server does not answer, or breaks off.
func (w *watch) scrape(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, w.patience)
	defer cancel()
	metrics, err := w.cluster.Scrape(ctx, 0)
	if err != nil {
		return nil
	}
	return metrics
}

func (w *watch) readMetrics(ctx context.Context) {
	now := w.scrape(ctx)
	if len(now) == 0 || len(w.before) == 0 {
		return
	}
	w.note(func(s *Server) {
		s.BucketBytes = max(s.BucketBytes, int64(now[readMetric]-w.before[readMetric]))
		if w.pid == 0 {
			// A server that can open no more files leaves out its start time.
			started, was := now[startMetric], w.before[startMetric]
			s.Died = s.Died || (started != 0 && was != 0 && started != was)
			s.MemoryBytes = max(s.MemoryBytes, int64(now["go_memstats_sys_bytes"]-now["go_memstats_heap_released_bytes"]))
			s.CacheBytes = max(s.CacheBytes, int64(now["kedge_cache_bytes"]))
		}
	})
}

func (w *watch) readMemory(context.Context) {
	used := target.AnonBytes(w.pid)
	tooLarge := used > killAboveBytes && w.cluster.Supervised()
	if tooLarge {
		_ = syscall.Kill(w.pid, syscall.SIGKILL) // It may have ended already.
	}
	w.note(func(s *Server) {
		s.MemoryBytes = max(s.MemoryBytes, used)
		s.Died = s.Died || tooLarge || (used == 0 && hasEnded(w.pid))
	})
}

// threadTimes returns for how long a process's threads have run, and have been ready to.
func threadTimes(pid int) (ran, waited time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, thread := range threads {
		var r, w time.Duration
		text, _ := os.ReadFile(thread) // One that has ended counts as nothing.
		_, _ = fmt.Sscan(string(text), &r, &w)
		ran += r
		waited += w
	}
	return ran, waited
}

// hasEnded opens no file, since a flood may have taken all that this process can have.
// A process that has ended has no program, even before it is reaped.
func hasEnded(pid int) bool {
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	return err != nil
}

// measureCache adds up the disk that the cache's files take, with those that are open
// and have no name. Files come and go meanwhile, so errors are normal.
func (w *watch) measureCache(context.Context) {
	blocks := map[uint64]int64{} // by inode
	add := func(path string) {
		var stat syscall.Stat_t
		if syscall.Stat(path, &stat) == nil {
			blocks[stat.Ino] = stat.Blocks
		}
	}
	_ = filepath.WalkDir(w.cluster.Servers[0].Cache, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			add(path)
		}
		return nil
	})
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", w.pid))
	for _, descriptor := range descriptors {
		if name, _ := os.Readlink(descriptor); strings.HasSuffix(name, " (deleted)") {
			add(descriptor)
		}
	}
	var total int64
	for _, count := range blocks {
		total += count * 512
	}
	w.note(func(s *Server) { s.CacheBytes = max(s.CacheBytes, total) })
}
