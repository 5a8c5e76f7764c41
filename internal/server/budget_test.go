package server

import (
	"testing"

	"kedge.dev/kedge/internal/cache"
)

func TestUploadsGetNoMoreRoomThanTheDiskHas(t *testing.T) {
	s := &server{cache: must(cache.Open(t.TempDir(), 0))}
	defer s.cache.Close()
	if room := s.diskBytes(0); room < 1<<20 || room >= 1<<55 {
		t.Errorf("with no limit on the cache, uploads may take %d bytes", room)
	}
}
