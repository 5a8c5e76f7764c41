package server

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/git/ingest"
	"kedge.dev/kedge/internal/git/scratch"
)

// The memory budget is divided by fixed shares. Each package takes its own:
//
//	3/8   requests and connections     package flow
//	1/4   caches of objects and files  package replica
//	1/8   stacks of landings           package flow
//	1/16  blocks on their way          package blocks
//	1/16  the tables of large pushes   package scratch, off the heap
//	1/16  extra garbage, while busy    garbage.go
//	1/32  the last seconds' records    package blocks
//	1/32  the objects of large pushes  package ingest
//	1/64  the packs of modest pushes   package scratch
//
// The rest is the replicas' states, small caches of fixed size, and room for the garbage collector.

// MinMemoryBytes is the least budget in which the parts of fixed size leave room for requests.
const MinMemoryBytes = 256 << 20

// DefaultMemory returns half of the container's memory, or the machine's. The other half is for the
// kernel, which holds the sockets and the cached files.
func DefaultMemory() int64 {
	total := int64(8 << 30) // Where nothing below can be read.
	if text, err := os.ReadFile("/proc/meminfo"); err == nil {
		_, _ = fmt.Sscanf(string(text), "MemTotal: %d kB", &total) // The kernel's format is fixed.
		total <<= 10
	}
	// A limit may be on any control group above this process's.
	groups, _ := os.ReadFile("/proc/self/cgroup") // With none, only the root is looked at.
	_, group, _ := strings.Cut(string(groups), "0::")
	files := []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"}
	for group = path.Clean("/" + strings.TrimSpace(group)); group != "/"; group = path.Dir(group) {
		files = append(files, "/sys/fs/cgroup"+group+"/memory.max")
	}
	for _, file := range files {
		text, _ := os.ReadFile(file) // A missing file is no limit.
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			total = min(total, limit)
		}
	}
	return max(total/2, MinMemoryBytes)
}

// LimitProcess applies a budget to what all the servers in a process share.
func LimitProcess(memoryBytes int64) {
	scratch.LimitMemory(memoryBytes / 16)
	scratch.LendHeap(memoryBytes / 64)
	ingest.LimitMemory(memoryBytes / 32)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryBytes * 7 / 8)
	}
	if os.Getenv("GOGC") == "" {
		paceCollections(sampleHeap(), memoryBytes/16)
	}
}

func (s *server) memoryBytes() int64 { return cmp.Or(s.MemoryBytes, DefaultMemory()) }

func (s *server) shrink() {
	if s.assembled.Load() {
		s.replicas.Shrink()
	}
}

func (s *server) cachedBytes() int64 {
	if !s.assembled.Load() {
		return 0
	}
	return s.replicas.CachedBytes()
}

func (s *server) restoringBytes() int64 {
	if !s.assembled.Load() {
		return 0
	}
	return s.replicas.RestoringBytes()
}
