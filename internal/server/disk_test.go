package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/cache"
)

func TestUploadsGetNoMoreRoomThanTheDiskHas(t *testing.T) {
	s := &server{cache: must(cache.Open(t.TempDir(), 0))}
	defer s.cache.Close()
	if room := s.diskBytes(0); room < 1<<20 || room >= 1<<55 {
		t.Errorf("with no limit on the cache, uploads may take %d bytes", room)
	}
}

func TestServerIsNotReadyWhileItsDiskTakesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "cache")
		s := &server{Config: Config{Log: slog.New(slog.DiscardHandler)}, cache: must(cache.Open(dir, 1))}
		defer s.cache.Close()
		s.shareCache()
		check := func(when string, wantFault bool) {
			time.Sleep(time.Second)
			if fault := s.diskFault(); (fault != "") != wantFault {
				t.Errorf("%s: the fault is %q", when, fault)
			}
		}
		check("with a tiny limit", false)
		must(0, os.RemoveAll(dir))
		check("after a wipe", false)
		must(0, os.RemoveAll(dir))
		must(0, os.WriteFile(dir, nil, 0o600))
		check("with no folder", true)
		must(0, os.Remove(dir))
		check("once that is mended", false)
	})
}
