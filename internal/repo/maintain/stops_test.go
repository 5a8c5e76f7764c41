package maintain

import (
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

// A stop brought no entry that would make a collection due.
func TestSweepsDeleteTheStopsOfFormat8(t *testing.T) {
	for name, sweep := range map[string]func(*server){"gc": func(s *server) { s.gc() }, "of all": func(s *server) { s.sweepAll() }} {
		inWorld(t, func(w *world) {
			s := w.start()
			s.litter()
			stop := testRepo.DataPrefix() + "stopped/" + strings.Repeat("a", 48)
			foreign := testRepo.DataPrefix() + "stopped/other.txt"
			must(bucket.Write(w.Context(), w.bucket, stop, nil))
			must(bucket.Write(w.Context(), w.bucket, foreign, nil))
			sweep(s)
			for key, want := range map[string]int{stop: 0, foreign: 1} {
				if keys, _ := w.usage(key); keys != want {
					w.Errorf("%s: %s: %d keys are left, want %d", name, key, keys, want)
				}
			}
		})
	}
}
