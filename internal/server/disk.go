package server

import (
	"errors"
	"io/fs"

	"kedge.dev/kedge/internal/server/flow"
)

// The cache's capacity covers three kinds of file. Fetches' memos have an eighth. Temporary files
// and replicas' files are each sure of a quarter, and may use whatever the other does not.
const (
	maxMemoBytes = 2 << 30
	// Temporary files may take minScratchBytes whatever --cache-limit says, or a tiny one would stop ordinary pushes.
	minScratchBytes = 96 << 20
	// With less than readyScratchBytes for them, a server is not ready.
	readyScratchBytes = 16 << 20
)

func (s *server) memoBytes() int64 { return min(maxMemoBytes, s.cache.Capacity()/8) }

func (s *server) sureScratchBytes() int64 { return max(s.cache.Capacity()/4, minScratchBytes) }

func (s *server) divideCache() {
	s.cache.LimitFiles(flow.MaxOpenFiles() / 4)
	s.cache.Share(s.memoryBytes()/8, func() int64 { return s.memoBytes() + max(s.cache.Capacity()/4, s.cache.TempUsage()) })
}

// shareCache is divideCache for a server that takes pushes.
func (s *server) shareCache() {
	s.divideCache()
	// A push takes twice its size in temporary files.
	switch sure := min(s.sureScratchBytes(), s.cache.DiskCapacity()) / 2; {
	case sure >= s.Limits.PackBytes:
	case s.cache.Capacity() == s.CacheBytes:
		s.Log.Warn("--max-push-bytes allows pushes that --cache-limit may have no room for; those will be refused", "sure_bytes", sure)
	default: // That is so on most disks, and no flag is wrong.
		s.Log.Info("the cache's disk bounds a push before --max-push-bytes does", "sure_bytes", sure)
	}
}

// diskBytes is the room for requests' temporary files, of which they have usedBytes. Blocks are evicted as they take it.
func (s *server) diskBytes(usedBytes int64) int64 {
	othersBytes := s.memoBytes() + max(0, s.cache.TempUsage()-usedBytes)
	room := s.cache.DiskCapacity() - othersBytes - s.cache.PinnedUsage()
	if s.CacheBytes > 0 {
		left := s.CacheBytes - othersBytes - max(s.CacheBytes/4, s.cache.PinnedUsage())
		room = min(room, max(left, s.sureScratchBytes()))
	}
	return max(0, room)
}

// diskFault says why the disk would fail a push, or nothing. What uploads have taken counts as room, so no tenant can cause that.
func (s *server) diskFault() string {
	if err := s.cache.Probe(); err != nil {
		if inner, ok := errors.AsType[*fs.PathError](err); ok { // Anyone may ask, and is not told the path.
			err = inner.Err
		}
		return "the cache's disk takes no file: " + err.Error()
	}
	if s.diskBytes(s.cache.TempUsage()) < readyScratchBytes {
		return "the cache's disk has no room for pushes"
	}
	return ""
}
