package maintain

import (
	"bytes"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

func TestPacksAreSweptAtEveryReadOfALargeFile(t *testing.T) {
	long(t)
	p := newProject(t)
	file := p.early.folders[0][longFile]
	p.atEveryRead(t, func(s *server) {
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			var got bytes.Buffer
			objects := snap.Objects(s.Context())
			if err := objects.Stream(&got, must(objects.Get(file.id()))); err != nil || !bytes.Equal(got.Bytes(), file.body) {
				s.Errorf("%d bytes are not the file's %d: %v", got.Len(), len(file.body), err)
			}
		})
	})
}

// The blob is larger than the half of the cache that may be held, and the merge makes a delta of it.
func TestPacksAreSweptAtEveryReadOfABlobThatCannotBeHeld(t *testing.T) {
	long(t)
	p := newProject(t)
	file := p.early.folders[0][longFile]
	var missed atomic.Int64
	atEveryStep(t, func(w *world, n int) bool {
		w.turn(nil, p.stages[0])
		s := w.startWith(func(_ *server, config *replica.Config) {
			config.Cache = must(cache.Open(w.TempDir(), 4*pack.BlockBytes))
			config.Cache.Share(8*pack.BlockBytes, func() int64 { return 0 })
			w.Cleanup(func() { _ = config.Cache.Close() })
		})
		reached := p.turnAt(s, n, []int{0, 1}, &missed)
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			var sent bytes.Buffer
			objects, body := snap.Objects(s.Context()), make([]byte, len(file.body))
			entry := must(objects.Entry(must(objects.Get(file.id()))))
			if entry.IsDelta() {
				return // The merge came before the request.
			}
			err := objects.WriteEntry(&sent, entry)
			if err == nil {
				_, err = pack.Inflate(body, sent.Bytes()[len(entry.Append(nil)):])
			}
			if err != nil || !bytes.Equal(body, file.body) {
				s.Errorf("%d bytes are not the file's entry: %v", sent.Len(), err)
			}
		})
		return reached()
	})
	if missed.Load() == 0 {
		t.Error("no read has met a swept pack")
	}
}
